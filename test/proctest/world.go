package proctest

import (
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"

	"lockbox/internal/front/demo/machine"
)

// Patience is how long the harness waits for anything.
const Patience = machine.Patience

// A World is a temporary directory of homes, and the processes that run in
// them. Its options are set before the first node is made.
type World struct {
	Dir    string
	Binary string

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
	w.WriteFile(machine.UnlockFile, rand.Text())
	return w
}

func (w *World) close() {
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
	n := &Node{Machine: machine.New(w.Binary, w.Dir, name), world: w}
	if w.network != nil {
		w.network.attach(n)
	} else {
		var err error
		n.Addr, err = machine.FreeAddr()
		w.check(err)
	}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *World) newNodes(names []string) (nodes []*Node) {
	w.t.Helper()
	for _, name := range names {
		nodes = append(nodes, w.Node(name))
	}
	return nodes
}

// Circle founds a circle of running devices, and waits until they are in touch.
func (w *World) Circle(names ...string) []*Node {
	w.t.Helper()
	devices := w.newNodes(names)
	w.check(machine.StartCircle(machines(devices)))
	return devices
}

// Settle waits until the devices are in touch with each other, agree on the
// log, have rewrapped, and hold the same versions.
func (w *World) Settle(devices ...*Node) {
	w.t.Helper()
	w.check(machine.Settle(machines(devices)...))
}

// Eventually waits until holds returns nil.
func (w *World) Eventually(what string, holds func() error) {
	w.t.Helper()
	w.check(machine.Poll(what, holds))
}
