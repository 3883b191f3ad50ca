package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestErasedContentIsCalledCatchingUpUntilEveryMemberHasAnswered(t *testing.T) {
	w, n := newWorld(t, "erased", "holder", "stale")
	n[0].put("everywhere", []byte("first"))
	w.run(time.Second)
	w.isolate(n[2])
	n[0].put("synced", []byte("second"))
	w.run(time.Second)
	w.isolate(n[1])
	n[0].put("only here", []byte("third"))
	n[0].erase("store/chunks")
	awaits := func(paths ...string) {
		t.Helper()
		w.run(5 * time.Second)
		for _, path := range paths {
			if _, err := n[0].read(path); !errors.Is(err, ErrCatchingUp) {
				t.Fatalf("%s: %v", path, err)
			}
		}
		if s := n[0].Status(); s.State != CatchingUp || s.Damaged > 0 {
			t.Fatalf("the status is %+v", s)
		}
	}
	awaits("everywhere", "synced", "only here")
	w.connect(n[0], n[2])
	awaits("synced", "only here")
	n[0].wantFile("everywhere", []byte("first"))
	n[0].restart(func() {})
	awaits("synced", "only here")

	w.connectAll()
	w.run(5 * time.Second)
	n[0].wantFile("synced", []byte("second"))
	n[0].wantCurrent()
	if _, err := n[0].read("only here"); err == nil || errors.Is(err, ErrCatchingUp) {
		t.Errorf("what no member has gives %v", err)
	}
}

func TestErasureNeverUncoversTheVersionBeforeASyncedOne(t *testing.T) {
	w, n := newWorld(t, "erased", "holder")
	n[0].put("f", []byte("first"))
	w.run(time.Second)
	w.isolate(n[0])
	// The save may have been synced, with a mark that had yet to become durable.
	n[0].put("f", []byte("second"))
	w.run(time.Second)
	n[0].erase("store/chunks")
	w.run(5 * time.Second)
	if e := must.Get(n[0].archive.tree.Lookup("f")); !errors.Is(n[0].Doubt(e.Version), ErrCatchingUp) {
		t.Errorf("the version of %d bytes is served", e.Content.Size)
	}
}

func TestErasedNewFileIsNotCalledLostWhileAMemberIsAway(t *testing.T) {
	w, n := newWorld(t, "erased", "b", "away")
	a := n[0]
	a.put("older", random(4<<10))
	w.run(time.Second)
	w.isolate(a)
	a.put("f", random(4<<10)) // Its marks never become durable, so it may have been synced.
	a.kill()
	must.Get(0, os.RemoveAll(filepath.Join(a.home, "store/chunks")))
	a.open()
	w.connect(a, n[1])
	w.run(10 * lossDelay)
	if _, err := a.archive.tree.Lookup("f"); err != nil && a.Doubt(nil) == nil {
		t.Fatal(err)
	}
}
