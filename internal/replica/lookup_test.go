package replica

import (
	"context"
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// readyFor asks twice without waiting, with time for the peers to answer between.
func (n *node) readyFor(path string) bool {
	impatient, cancel := context.WithCancel(n.w.t.Context())
	cancel()
	_ = n.ReadyFor(impatient, folder.DirID{}, path)
	n.w.settle()
	return n.ReadyFor(impatient, folder.DirID{}, path) == nil
}

func TestAnUntouchedFileIsReadWhileManyHeadersAreStillToCome(t *testing.T) {
	w, n := newWorld(t, "laptop", "desktop", "server")
	for _, name := range []string{"untouched", "edited", "edited on one"} {
		n[0].put(name, []byte("old"))
	}
	w.run(time.Second)
	w.isolate(n[0])
	for i := range 2 * farBehind {
		n[1].put(fmt.Sprint("import/", i), []byte("new"))
	}
	n[1].put("edited", []byte("new"))
	w.run(time.Second)
	w.isolate(n[2])
	n[2].put("edited on one", []byte("new"))
	w.run(time.Second)

	n[0].restart(func() {})
	pipes := []*pipe{w.connect(n[0], n[1]), w.connect(n[0], n[2])}
	for _, p := range pipes {
		p.urgentOnly = true
	}
	w.run(time.Second)
	if n[0].readyNow() == nil {
		t.Fatal("the laptop is not behind")
	}
	for path, ready := range map[string]bool{"untouched": true, "nowhere": true, "edited": false, "edited on one": false, "import/7": false} {
		if n[0].readyFor(path) != ready {
			t.Errorf("%s: ready is %v", path, !ready)
		}
	}
	n[0].wantFile("untouched", []byte("old"))
}

func TestOnlyWhatAUserHasJustSavedIsReadWithoutAskingThePeers(t *testing.T) {
	w, n := newWorld(t, "laptop", "desktop", "server")
	a := n[0]
	a.write("echoed", "moved")
	w.run(time.Second)
	w.isolate(a)
	for i := range 2 * farBehind {
		n[1].put(fmt.Sprint("import/", i), []byte("new"))
	}
	n[1].write("echoed, and edited", "moved, and edited")
	w.run(time.Second)

	a.restart(func() {})
	a.mu.Do(func() { // as an upgrade or a repair does
		must.Get(0, a.reconciler.write([]folder.Draft{must.Get(a.archive.tree.Lookup("e")).Version.Echo()}))
	})
	a.move("m", "old bytes")
	a.write("saved", "temporary")
	a.move("t", "new bytes")
	w.connect(a, n[1]).urgentOnly, w.connect(a, n[2]).urgentOnly = true, true
	w.run(time.Second)
	for path, ready := range map[string]bool{"e": false, "old bytes": false, "s": true, "new bytes": true} {
		if a.readyFor(path) != ready {
			t.Errorf("%s: ready is %v", path, !ready)
		}
	}
}
