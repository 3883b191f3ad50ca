package proctest

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lockbox/internal/api"
)

// Patience is how long the harness waits for anything. It is generous, since
// it only bounds how long a failure takes to show on a loaded machine.
const Patience = 2 * time.Minute

// A World is a temporary directory of homes, and the processes that run in
// them. Its options are set before the first node is made.
type World struct {
	Dir    string
	Binary string
	// Keep leaves the directory and the processes behind, unless a step fails.
	Keep bool

	t       T
	network *network // nil on loopback
	nodes   []*Node
}

// New returns an empty world on loopback, which runs the program that Main built.
func New(t T) *World {
	t.Helper()
	dir, err := os.MkdirTemp("", "lockbox-")
	if err != nil {
		t.Fatalf("%v", err)
	}
	w := &World{Dir: dir, Binary: os.Getenv(BinaryVar), t: t}
	t.Cleanup(w.close)
	w.WriteFile("unlock", rand.Text())
	return w
}

func (w *World) close() {
	if w.Keep && !w.t.Failed() {
		return
	}
	for _, n := range w.nodes {
		n.end()
		if log := n.Log(); w.t.Failed() && log != "" {
			w.t.Logf("%s logged:\n%s", n.Name, log[max(0, len(log)-4096):])
		}
	}
	w.remove(w.Dir)
}

// remove deletes a tree, read-only directories and all.
func (w *World) remove(root string) {
	if os.RemoveAll(root) == nil {
		return
	}
	w.check(filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() {
			err = os.Chmod(path, 0o700)
		}
		return err
	}))
	w.check(os.RemoveAll(root))
}

func (w *World) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatalf("%v", err)
	}
}

// Path returns the path of a name in the world's directory.
func (w *World) Path(name string) string { return filepath.Join(w.Dir, name) }

// WriteFile writes a file in the world's directory, and returns its path.
func (w *World) WriteFile(name, content string) string {
	w.t.Helper()
	path := w.Path(name)
	w.check(os.MkdirAll(filepath.Dir(path), 0o700))
	w.check(os.WriteFile(path, []byte(content), 0o600))
	return path
}

// Node returns a machine with an address and an empty home.
func (w *World) Node(name string) *Node {
	w.t.Helper()
	n := &Node{Name: name, Home: w.Path(name), world: w, command: []string{"up", "--no-lan"}}
	n.API = api.NewClient(n.Home)
	n.Env = []string{"LOCKBOX_UNLOCK_FILE=" + w.Path("unlock")}
	if w.network != nil {
		w.network.attach(n)
	} else {
		n.Addr = w.freeAddr()
	}
	w.nodes = append(w.nodes, n)
	return n
}

// Circle founds a circle of running devices, and waits until they are in touch.
func (w *World) Circle(names ...string) []*Node {
	w.t.Helper()
	return w.circle(nil, names)
}

func (w *World) circle(initFlags, names []string) []*Node {
	w.t.Helper()
	founder := w.Node(names[0])
	founder.Init(initFlags...)
	founder.Up()
	devices := []*Node{founder}
	for _, name := range names[1:] {
		n := w.Node(name)
		n.Join(founder)
		n.Up()
		devices = append(devices, n)
	}
	w.Settle(devices...)
	return devices
}

// Settle waits until the devices are in touch with each other, agree on the
// log, have rewrapped, and hold the same versions.
func (w *World) Settle(devices ...*Node) {
	w.t.Helper()
	for _, n := range devices {
		w.Eventually(n.Name+" has settled", func() error {
			s := n.Status()
			if s.State != "member" || s.PeersOnline < len(devices)-1 || s.StaleEnvelopes > 0 {
				return fmt.Errorf("its status is %+v", s)
			}
			for _, other := range devices {
				if epoch := other.Status().Epoch; epoch != s.Epoch {
					return fmt.Errorf("its epoch is %s, and %s's is %s", s.Epoch, other.Name, epoch)
				}
			}
			return nil
		})
	}
	if len(devices) > 1 {
		for _, n := range devices {
			n.Run("sync", "--wait", "all", "--timeout", Patience.String())
		}
	}
}

// Eventually waits until holds returns nil. Another process's state can only
// be polled.
func (w *World) Eventually(what string, holds func() error) {
	w.t.Helper()
	deadline := time.Now().Add(Patience)
	for pause := time.Millisecond; ; pause = min(2*pause, 25*time.Millisecond) {
		err := holds()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			w.t.Fatalf("gave up waiting until %s: %v", what, err)
		}
		time.Sleep(pause)
	}
}
