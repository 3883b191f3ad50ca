package networks

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/internal/front/doctor"
	"lockbox/test/proctest"
)

func TestMain(m *testing.M) { proctest.Main(m) }

type node = proctest.Node

// anywhere makes a device listen on all its addresses, as it does by default.
const anywhere = "--listen=:7700"

// A transfer of fileSize under the slow limit lasts long enough to interrupt.
const (
	fileSize = 8 << 20
	slow     = "2MiB"
)

// homeWorkers returns two devices of one user, each behind its own router.
func homeWorkers(t *testing.T, hubs int, nat proctest.NAT, flags ...string) (w *proctest.World, org *proctest.Org, a, b, routerB *node) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("NAT needs nft, from nftables, on the PATH")
	}
	t.Parallel()
	w = proctest.NewIsolated(t)
	org = w.Org(hubs)
	org.Admin.Run("admin", "enrol", "ada", "--out", w.Path("ada.enrol"))
	a, b = w.Node("laptop"), w.Node("desktop")
	a.BehindNAT(nat)
	routerB = b.BehindNAT(nat)
	a.Init("--enrol", w.Path("ada.enrol"))
	a.Up(append(flags, anywhere)...)
	a.Await("is on a hub", onHub)
	b.Join(a)
	b.Up(anywhere)
	w.Settle(a, b)
	return w, org, a, b, routerB
}

func onHub(s api.Status) bool { return s.HubConnected }

func peer(n, other *node) api.Device {
	var devices []api.Device
	n.JSON(&devices, "devices")
	return devices[slices.IndexFunc(devices, func(d api.Device) bool { return d.ID == other.ID })]
}

func awaitPath(w *proctest.World, a, b *node, relayed bool) {
	w.Eventually(fmt.Sprint("the session has relayed=", relayed), func() error {
		path := map[bool]string{false: "direct", true: "relay"}[relayed]
		if x, y := peer(a, b), peer(b, a); x.Path != path || y.Path != path || x.Relayed != relayed || y.Relayed != relayed {
			return fmt.Errorf("the two ends say %+v and %+v", x, y)
		}
		return nil
	})
}

func awaitLogged(w *proctest.World, n *node, anyOf ...string) {
	w.Eventually(fmt.Sprintf("%s has logged %q", n.Name, anyOf), func() error {
		if log := n.Log(); !slices.ContainsFunc(anyOf, func(text string) bool { return strings.Contains(log, text) }) {
			return errors.New(log)
		}
		return nil
	})
}

// interrupt runs fault while a file is on its way, and checks that the file
// arrives without starting again.
func interrupt(t *testing.T, from, to *node, fault func()) {
	content := proctest.Random(fileSize)
	from.Save("film", content)
	to.Await("has a third of the file", func(s api.Status) bool { return s.BytesReceived > fileSize/3 })
	fault()
	t.Logf("%d%% had arrived at the fault", 100*to.Status().BytesReceived/fileSize)
	from.Run("sync", "--timeout", proctest.Patience.String())
	if to.Cat("film") != content {
		t.Error("the file differs")
	}
	if got := to.Status().BytesReceived; got > fileSize*5/4 {
		t.Errorf("%d bytes were received for a file of %d", got, fileSize)
	}
}

func examine(t *testing.T, n *node, wantStatus int) doctor.Report {
	t.Helper()
	var report doctor.Report
	result := n.Try(nil, "doctor", "--json")
	if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil || result.Status != wantStatus {
		t.Fatalf("doctor: %+v", result)
	}
	return report
}

func TestBothBehindNATThenADirectPathOpens(t *testing.T) {
	w, _, a, b, routerB := homeWorkers(t, 1, proctest.RandomPorts)
	awaitPath(w, a, b, true)
	a.Put("there", "from the laptop")
	b.Put("back", "from the desktop")
	if b.Cat("there") != "from the laptop" || a.Cat("back") != "from the desktop" {
		t.Error("a relayed file differs")
	}
	report := examine(t, a, 0)
	if p := report.Peers[0]; !p.Relayed || len(p.Probes) == 0 || slices.ContainsFunc(p.Probes, func(p doctor.Probe) bool { return p.Outcome == doctor.Answers }) {
		t.Errorf("doctor says %+v", report)
	}
	routerB.Forward(b)
	awaitPath(w, a, b, false)
	a.Put("later", "direct")
}

func TestBothBehindNATMeetDirectlyAndOutliveTheHub(t *testing.T) {
	t.Parallel()
	for name, nat := range map[string]proctest.NAT{"same ports": proctest.SamePorts, "other ports": proctest.OtherPorts} {
		t.Run(name, func(t *testing.T) {
			w, org, a, b, _ := homeWorkers(t, 1, nat)
			awaitPath(w, a, b, false)
			org.Hubs[0].Kill()
			content := proctest.Random(fileSize)
			if a.Put("film", content); b.Cat("film") != content {
				t.Error("the file differs")
			}
			b.Stop()
			b.Up(anywhere)
			b.Put("after", "a restart with no hub")
		})
	}
}

func TestRelayingHubKilledMidTransfer(t *testing.T) {
	w, org, a, b, _ := homeWorkers(t, 3, proctest.NoUDP, "--upload-limit", slow)
	interrupt(t, a, b, func() {
		// The one hub that has sent a third of the file is the relay.
		relay := slices.MaxFunc(org.Hubs, func(x, y *node) int { return bytesSent(t, x) - bytesSent(t, y) })
		if sent := bytesSent(t, relay); sent < fileSize/3 {
			t.Fatalf("the busiest hub has sent only %d bytes", sent)
		}
		relay.Kill()
	})
	awaitPath(w, a, b, true)
}

// bytesSent reads the counter of the node's network interface.
func bytesSent(t *testing.T, n *node) (sent int) {
	table, err := os.ReadFile(fmt.Sprintf("/proc/%d/net/dev", n.PID()))
	_, row, _ := strings.Cut(string(table), "eth0:")
	if err == nil {
		_, err = fmt.Sscan(strings.Fields(row)[8], &sent)
	}
	if err != nil {
		t.Fatal(err)
	}
	return sent
}

func TestAddressChangesMidTransfer(t *testing.T) {
	t.Parallel()
	for i, mover := range []string{"sender", "receiver"} {
		t.Run(mover, func(t *testing.T) {
			t.Parallel()
			w := proctest.NewIsolated(t)
			d := w.Circle("sender", "receiver")
			for _, n := range d {
				n.Stop()
				n.Up(anywhere, "--upload-limit", slow)
			}
			w.Settle(d...)
			interrupt(t, d[0], d[1], d[i].Move)
			// It has reset its session, and not left it to time out. A send can fail before the news comes.
			awaitLogged(w, d[i], "the network changed")
			awaitLogged(w, d[i], "address changed", "network is unreachable")
		})
	}
}

func TestAddressChangesBehindNAT(t *testing.T) {
	t.Parallel()
	for name, nat := range map[string]proctest.NAT{"direct": proctest.SamePorts, "relayed": proctest.RandomPorts} {
		t.Run(name, func(t *testing.T) {
			_, _, a, b, _ := homeWorkers(t, 1, nat, "--upload-limit", slow)
			interrupt(t, a, b, func() {
				subnet, _, _ := strings.Cut(b.Addr, ".2:")
				b.Shell("ip address flush dev eth0; ip address add " + subnet + ".9/24 dev eth0; ip route replace default via " + subnet + ".1")
			})
		})
	}
}

func TestWakeUpReconnects(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	d := w.Circle("laptop", "desktop")
	d[0].Pause()
	time.Sleep(13 * time.Second) // The length of the sleep is the input.
	d[1].Save("note", "written meanwhile")
	d[0].Resume()
	awaitLogged(w, d[0], "woke from sleep")
	w.Settle(d...)
	if got := d[0].Cat("note"); got != "written meanwhile" {
		t.Errorf("got %q", got)
	}
}

func TestLANDiscovery(t *testing.T) {
	t.Parallel()
	for family, address := range map[string]string{"IPv4": "172.20.0.%d/24", "IPv6": "fd00:20::%d/64 nodad"} {
		t.Run(family, func(t *testing.T) {
			t.Parallel()
			w := proctest.NewIsolated(t)
			d := w.Circle("laptop", "desktop")
			for i, n := range d {
				n.Stop()
				n.Shell("ip address flush dev eth0; ip address add " + fmt.Sprintf(address, i+1) + " dev eth0")
			}
			// Every remembered address is now wrong, and there is no hub.
			for _, n := range d {
				n.UseLAN()
				n.Up(anywhere)
			}
			w.Settle(d...)
			d[0].Put("note", family)
			if got := d[1].Cat("note"); got != family {
				t.Errorf("got %q", got)
			}
			// A socket on any other address would take unicast queries from the system's responder.
			sockets := strings.TrimSpace(d[0].Exec("ss", "--udp", "--all", "--numeric", "--no-header", "sport", "5353"))
			for _, socket := range strings.Split(sockets, "\n") {
				if !strings.Contains(socket, "224.0.0.251") && !strings.Contains(socket, "ff02::fb") {
					t.Errorf("it listens on %q", socket)
				}
			}
		})
	}
}

func TestIPv6Only(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	admin, hub, a, b := w.Node("admin"), w.Node("hub"), w.Node("laptop"), w.Node("desktop")
	for i, n := range []*node{admin, hub, a, b} {
		n.Addr = fmt.Sprintf("[fd00:6::%d]:7700", i+1)
		n.Shell(fmt.Sprintf("ip address flush dev eth0; ip address add fd00:6::%d/64 dev eth0 nodad", i+1))
	}
	admin.Run("admin", "init", "--name", "helpdesk", "--hub", hub.Addr)
	admin.Run("admin", "hub-config", hub.Addr, "--out", w.Path("hub.config"))
	admin.Run("admin", "enrol", "ada", "--out", w.Path("ada.enrol"))
	hub.RunHub(w.Path("hub.config"))
	a.Init("--enrol", w.Path("ada.enrol"))
	a.Up(anywhere)
	b.Join(a)
	b.Up(anywhere)
	w.Settle(a, b)
	awaitPath(w, a, b, false)
	b.Await("is on a hub", onHub)
	admin.Run("admin", "evict", "ada", "laptop", "--yes")
	a.Await("knows of its eviction", func(s api.Status) bool { return s.State == "evicted" })
}

func TestLimitsHold(t *testing.T) {
	t.Parallel()
	for i, flag := range []string{"--upload-limit", "--download-limit"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			w := proctest.New(t)
			d := w.Circle("sender", "receiver")
			d[i].Stop()
			d[i].Up(flag, slow)
			w.Settle(d...)
			start := time.Now()
			d[0].Put("film", proctest.Random(fileSize))
			if took := time.Since(start); took < 3*time.Second {
				t.Errorf("8 MiB at 2 MiB/s took %v", took)
			}
		})
	}
}

func TestDoctorExplains(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	org := w.Org(2)
	d := org.Circle("ada", "laptop", "stopped", "frozen", "cut-off")
	if report := examine(t, d[0], 0); !report.Healthy || len(report.Peers) != 3 || len(report.Hubs) != 2 {
		t.Errorf("with all well: %+v", report)
	}
	d[0].Stop()
	d[1].Stop()
	d[2].Pause()
	w.Partition(d[:1], d[3:])
	org.Hubs[1].Kill()
	want := map[string]doctor.Outcome{
		d[1].Addr: doctor.Refused, d[2].Addr: doctor.Frozen, d[3].Addr: doctor.Silent,
		org.Hubs[0].Addr: doctor.Answers, org.Hubs[1].Addr: doctor.Refused,
	}
	report := examine(t, d[0], 1)
	got := map[string]doctor.Outcome{}
	for _, p := range append(report.Peers, doctor.Peer{Probes: report.Hubs}) {
		for _, probe := range p.Probes {
			got[probe.Address] = probe.Outcome
		}
	}
	if !maps.Equal(got, want) || report.Running {
		t.Errorf("got %v, want %v", got, want)
	}
	t.Log(d[0].Try(nil, "doctor").Stdout)
}
