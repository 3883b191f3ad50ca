package proctest

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"lockbox/internal/front/api"
)

// NewIsolated is New with each node in a network namespace of its own, on a
// private switch that can be partitioned. It needs Linux, iproute2, util-linux,
// and either root or user namespaces.
func NewIsolated(t T) *World {
	t.Helper()
	w := New(t)
	w.network = &network{world: w, macs: map[*Node]string{}}
	create := []string{"unshare", "--net"}
	if os.Geteuid() != 0 {
		create = append(create, "--map-root-user")
	}
	_, w.network.enter = w.network.hold(create)
	w.network.ip(w.network.enter, "link add switch type bridge", "link set switch up")
	return w
}

// A network is a switch in a namespace of its own. Each namespace is kept by a
// process that ends with ours, so nothing outlives even a killed test.
type network struct {
	world *World
	enter []string
	macs  map[*Node]string
	hosts int
	cuts  [][2]*Node
}

// hold makes a namespace, and returns its holder's pid and how to enter it.
func (nw *network) hold(create []string) (pid string, enter []string) {
	w := nw.world
	w.t.Helper()
	cmd := exec.Command(create[0], append(create[1:], "sh", "-c", "echo; exec cat")...)
	cmd.Stderr = os.Stderr
	stdin, err := cmd.StdinPipe()
	w.check(err)
	stdout, err := cmd.StdoutPipe()
	w.check(err)
	w.check(cmd.Start())
	w.t.Cleanup(func() { _, _ = stdin.Close(), cmd.Wait() })
	if _, err := bufio.NewReader(stdout).ReadByte(); err != nil {
		w.t.Fatalf("cannot make a network namespace: %v", err)
	}
	pid = strconv.Itoa(cmd.Process.Pid)
	enter = []string{"nsenter", "--target", pid, "--net"}
	if os.Geteuid() != 0 {
		enter = append(enter, "--user", "--preserve-credentials")
	}
	return pid, enter
}

func (nw *network) ip(enter []string, commands ...string) {
	nw.world.t.Helper()
	cmd := exec.Command(enter[0], slices.Concat(enter[1:], []string{"ip", "-batch", "-"})...)
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		nw.world.t.Fatalf("ip %q: %v: %s", commands, err, out)
	}
}

func (nw *network) attach(n *Node) {
	n.holder, n.Wrapper = nw.hold(slices.Concat(nw.enter, []string{"unshare", "--net"}))
	port := fmt.Sprint("port", len(nw.macs))
	nw.macs[n] = fmt.Sprintf("02:00:00:00:01:%02x", len(nw.macs))
	nw.ip(nw.enter,
		fmt.Sprintf("link add %s type veth peer name eth0 address %s netns %s", port, nw.macs[n], n.holder),
		fmt.Sprintf("link set %s master switch up", port))
	nw.ip(n.Wrapper, "link set lo up", "link set eth0 addrgenmode none", "link set eth0 up")
	n.Move()
}

// LimitDisk gives a new node of an isolated world a home on a disk of its own,
// of the given size. Only the node's own processes see it at Home.
func (n *Node) LimitDisk(size int) { n.ownDisk("tmpfs", fmt.Sprint("mode=700,size=", size)) }

// PlainDisk is LimitDisk with no limit, on a file system that lacks fallocate.
func (n *Node) PlainDisk() { n.ownDisk("ramfs", "mode=700") }

func (n *Node) ownDisk(kind, options string) {
	w := n.world
	w.t.Helper()
	w.check(os.Mkdir(n.Home, 0o700))
	pid, enter := w.network.hold(slices.Concat(n.Wrapper, []string{"unshare", "--mount"}))
	n.Wrapper = slices.Concat(enter, []string{"--mount"})
	n.API = api.NewClient("/proc/" + pid + "/root" + n.Home)
	n.Exec("mount", "-t", kind, "-o", options, kind, n.Home)
}

// Exec runs another program as if on the node, and returns its output.
func (n *Node) Exec(command ...string) string {
	n.world.t.Helper()
	line := slices.Concat(n.Wrapper, command)
	out, err := exec.Command(line[0], line[1:]...).CombinedOutput()
	if err != nil {
		n.world.t.Fatalf("%s: %q: %v: %s", n.Name, command, err, out)
	}
	return string(out)
}

func (n *Node) host() string {
	host, _, _ := strings.Cut(n.Addr, ":")
	return host
}

// Move gives a node of an isolated world a new address in place of its last.
func (n *Node) Move() {
	nw := n.world.network
	nw.hosts++
	n.Addr = fmt.Sprintf("192.0.2.%d:7700", nw.hosts)
	nw.ip(n.Wrapper, "address flush dev eth0", "address add "+n.host()+"/24 dev eth0")
}

// Drop silently loses all that one node of an isolated world sends to another.
func (w *World) Drop(from, to *Node) {
	w.network.cuts = append(w.network.cuts, [2]*Node{from, to})
	w.network.route(from, to, "02:00:00:00:00:00") // Nobody has this address.
}

// Pass undoes Drop.
func (w *World) Pass(from, to *Node) { w.network.route(from, to, w.network.macs[to]) }

func (nw *network) route(from, to *Node, mac string) {
	nw.ip(from.Wrapper, fmt.Sprintf("neighbour replace %s lladdr %s dev eth0", to.host(), mac))
}

// Partition silently loses all traffic between nodes on different sides.
func (w *World) Partition(sides ...[]*Node) {
	for i, side := range sides {
		for _, to := range slices.Concat(slices.Concat(sides[:i]...), slices.Concat(sides[i+1:]...)) {
			for _, from := range side {
				w.Drop(from, to)
			}
		}
	}
}

// Heal ends every Drop and Partition.
func (w *World) Heal() {
	for _, cut := range w.network.cuts {
		w.Pass(cut[0], cut[1])
	}
	w.network.cuts = nil
}
