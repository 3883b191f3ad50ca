package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/folder"
)

// erase restarts the device without a part of its home.
func (n *node) erase(part string) {
	n.restart(func() { must.Get(0, os.RemoveAll(filepath.Join(n.home, part))) })
}

// readyNow is Ready for a caller that will not wait.
func (n *node) readyNow() error {
	impatient, cancel := context.WithCancel(n.w.t.Context())
	cancel()
	return n.Ready(impatient)
}

// backUp copies the home, and returns a function that restarts from the copy.
func (n *node) backUp() (restore func()) {
	backup := n.w.t.TempDir()
	n.restart(func() { must.Get(0, os.CopyFS(backup, os.DirFS(n.home))) })
	n.w.connectAll()
	return func() {
		n.restart(func() { must.Get(0, errors.Join(os.RemoveAll(n.home), os.CopyFS(n.home, os.DirFS(backup)))) })
	}
}

// wantDoubt requires that the device neither answers for a path nor lists.
func (n *node) wantDoubt(path string) {
	n.w.t.Helper()
	data, err := n.read(path)
	var listing error
	must.Get(0, n.View(func(*folder.Tree) { listing = n.Doubt(nil) }))
	if state := n.Status().State; !errors.Is(err, ErrCatchingUp) || !errors.Is(listing, ErrCatchingUp) || state != CatchingUp {
		n.w.t.Fatalf("%s: read %d bytes and %v; a listing gave %v; the state is %s", path, len(data), err, listing, state)
	}
}

// wantLost is wantUnserved for a file whose content was here, which may be called damaged.
func (n *node) wantLost(path string) {
	n.w.t.Helper()
	if _, err := n.read(path); !errors.Is(err, ErrDamaged) {
		n.wantUnserved(path)
	}
}

// wantUnserved requires that the device neither serves a path, nor denies it, nor calls it damaged.
func (n *node) wantUnserved(path string) {
	n.w.t.Helper()
	if data, err := n.read(path); !errors.Is(err, ErrCatchingUp) && !errors.Is(err, ErrNotHere) {
		n.w.t.Fatalf("%s: read %d bytes and %v", path, len(data), err)
	}
}

func (n *node) wantCurrent() {
	n.w.t.Helper()
	if s := n.Status(); s.State != "member" {
		n.w.t.Fatalf("status %+v", s)
	}
}

// stepUntil moves frames and time in small steps until done.
func (w *world) stepUntil(done func() bool) {
	w.t.Helper()
	for steps := 0; !done(); steps++ {
		if !w.step() {
			w.now = w.now.Add(20 * time.Millisecond)
		}
		if steps > 10_000 {
			w.t.Fatal("it never happened")
		}
	}
}

func TestEmptiedStoreRefillsAndCountsAsNoCopy(t *testing.T) {
	for _, erased := range []string{"store", "store/chunks"} {
		w, n := newWorld(t, "a", "b")
		small, large := random(100), random(3<<20)
		n[0].put("small", small)
		n[0].put("large", large)
		w.run(time.Second)
		n[1].erase(erased)
		w.run(time.Second)
		if n[1].wantUnserved("small"); erased == "store" {
			n[1].wantDoubt("small")
		} else if s := n[1].Status(); s.Absent != 2 {
			t.Fatalf("without its chunks, the status is %+v", s)
		}

		w.connect(n[0], n[1])
		for n[0].Status().Unsynced != 2 {
			if !w.step() {
				t.Fatalf("without %s, the peer was never dropped as a copy", erased)
			}
		}
		w.run(time.Second)
		n[1].wantFile("small", small)
		n[1].wantFile("large", large)
		if a, b := n[0].Status(), n[1].Status(); a.Unsynced != 0 || b.State != "member" {
			t.Errorf("without %s: statuses %+v and %+v", erased, a, b)
		}
	}
}

func TestDeviceReachedLateStillCatchesUpFirst(t *testing.T) {
	w, n := newWorld(t, "a", "old")
	w.isolate(n[1])
	for i := range 100 {
		n[0].put(fmt.Sprint("f", i), random(10))
	}
	n[1].restart(func() {})
	w.run(3 * time.Second)
	w.connect(n[0], n[1])
	w.settleChecking(func() {
		if s := n[1].Status(); (s.Incoming > 0 || s.Files > 0) && s.Files < 100 && s.State != CatchingUp {
			t.Fatalf("with versions on their way, the status is %+v", s)
		}
	})
	if s := n[1].Status(); s.State != "member" || s.Files != 100 {
		t.Errorf("status %+v", s)
	}
}

func TestErasedContentIsAwaitedAndEndsAsWhatWasSynced(t *testing.T) {
	w, n := newWorld(t, "erased", "holder", "stale")
	w.isolate(n[2])
	n[0].put("synced", []byte("text"))
	n[0].put("edited", []byte("synced"))
	w.run(time.Second)
	w.isolate(n[1])
	n[0].put("edited", []byte("never synced"))
	n[0].erase("store/chunks")
	w.connect(n[0], n[2])
	w.run(3 * time.Second)
	n[0].wantUnserved("synced")
	w.connectAll()
	n[0].wantFile("synced", []byte("text"))
	w.run(5 * lossDelay)
	for _, node := range n {
		node.wantFile("edited", []byte("synced"))
	}
}

func TestPeerThatRefillsMeanwhileIsNoWitness(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "full", "first", "second")
	for i := range 2000 {
		n[0].put(fmt.Sprint("f", i), nil)
	}
	w.run(time.Second)
	for _, emptied := range n[1:] {
		emptied.erase("store")
	}
	slow := w.connect(n[1], n[2])
	w.run(time.Second)
	slow.frozen = true
	w.connect(n[0], n[1])
	w.run(time.Second)
	slow.frozen = false // its hello now overtakes its announcements
	for range 200 {
		if w.step(); w.between(n[1], n[2]) == nil {
			w.connect(n[1], n[2])
		}
		w.now = w.now.Add(20 * time.Millisecond)
		if _, err := n[2].read("f1999"); err != nil && !errors.Is(err, ErrCatchingUp) {
			t.Fatalf("a read gave %v", err)
		}
	}
	n[2].wantFile("f1999", nil)
}

func TestRestartsDuringAndAfterARefillKeepTheSyncedVersion(t *testing.T) {
	t.Parallel()
	for _, midway := range []bool{true, false} {
		w, n := newWorld(t, "erased", "holder")
		n[0].put("edited", []byte("synced"))
		n[0].put("large", random(12<<20))
		w.run(time.Second)
		w.isolate(n[1])
		n[0].put("edited", []byte("never synced"))
		n[0].erase("store/chunks")
		if midway {
			w.connect(n[0], n[1])
			w.stepUntil(func() bool { return len(n[0].store.Chunks.Packs()) > 0 })
			n[0].restart(func() {})
			w.run(time.Second)
			n[0].wantUnserved("large")
		}
		w.connectAll()
		w.run(5 * lossDelay)
		n[0].wantFile("edited", []byte("synced"))
		n[0].restart(func() {})
		w.run(time.Second)
		n[0].wantFile("edited", []byte("synced"))
		n[0].wantCurrent()
	}
}

func TestStaleWitnessCannotDenyWhatTheIndexNames(t *testing.T) {
	for _, envelope := range []bool{false, true} {
		w, n := newWorld(t, "a", "holder", "stale")
		n[0].put("everywhere", []byte("text"))
		w.run(time.Second)
		w.isolate(n[2])
		body := n[0].storedBody(n[0].put("file", []byte("synced")))
		w.run(time.Second)
		if envelope {
			n[0].restart(func() { n[0].flip("index-*/*.seg", body); n[0].dropIndex() })
		} else {
			n[0].erase("store/chunks")
		}
		for range 2 {
			w.connect(n[0], n[2])
			w.run(3 * time.Second)
			n[0].wantUnserved("file")
			if n[0].wantNewestOrNothing("everywhere", "text"); !envelope {
				n[0].wantFile("everywhere", []byte("text"))
			}
			n[0].restart(func() {})
		}
		w.connectAll()
		n[0].wantFile("file", []byte("synced"))
		n[0].wantCurrent()
	}
}

func TestMembersCanBeAskedOneAtATime(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	w.isolate(n[0])
	w.isolate(n[2]) // or it would answer by way of the other
	n[0].put("never synced", []byte("text"))
	n[0].erase("store/chunks")
	for _, peer := range n[1:] {
		n[0].wantUnserved("never synced")
		w.connect(n[0], peer)
		w.run(3 * time.Second)
		w.isolate(n[0])
	}
	n[0].wantCurrent()
}

func TestOffersOutlastThePeerThatMadeThem(t *testing.T) {
	w, n := newWorld(t, "emptied", "holder", "stale")
	w.isolate(n[2])
	n[0].put("file", []byte("synced"))
	w.run(time.Second)
	n[0].erase("store")
	w.connect(n[0], n[1]).urgentOnly = true
	w.stepUntil(func() bool { return n[0].Status().Incoming > 0 })
	w.isolate(n[1])
	w.connect(n[0], n[2])
	w.run(3 * time.Second)
	n[0].wantDoubt("file")
}

func TestHalfRefilledDeviceServesNoHistoryAsCurrent(t *testing.T) {
	w, n := newWorld(t, "emptied", "holder")
	n[0].put("file", []byte("old"))
	n[0].put("file", random(12<<20))
	w.run(time.Second)
	n[0].erase("store")
	w.connect(n[0], n[1])
	w.stepUntil(func() bool { return n[0].Status().Files > 0 })
	w.isolate(n[1])
	w.run(3 * time.Second)
	n[0].wantUnserved("file")
	n[0].put("new", []byte("text"))
	n[0].wantFile("new", []byte("text"))
}

func TestOldDiskThatIsStillCatchingUpIsNoWitness(t *testing.T) {
	w, n := newWorld(t, "holder", "old", "emptied")
	restore := n[1].backUp()
	data := random(100)
	n[0].put("file", data)
	w.run(time.Second)
	restore()
	n[0].restart(func() {}) // so that it pushes nothing
	n[2].erase("store")
	slow := w.connect(n[0], n[1])
	w.stepUntil(func() bool { return n[1].Status().Incoming > 0 })
	slow.frozen = true
	w.connect(n[1], n[2])
	w.run(3 * time.Second)
	n[2].wantDoubt("file")
	slow.frozen = false
	w.run(time.Second)
	n[2].wantFile("file", data)
	n[2].wantCurrent()
}

func TestOldDiskFoundOutLateStillRefills(t *testing.T) {
	w, n := newWorld(t, "old", "holder")
	restore := n[0].backUp()
	n[0].put("small", []byte("text"))
	n[0].put("large", random(12<<20))
	w.run(time.Second)
	restore()
	w.run(2 * catchup.LateContact)
	w.connect(n[0], n[1])
	w.stepUntil(func() bool { return n[0].Status().Files > 0 })
	w.isolate(n[1])
	w.run(time.Second)
	n[0].wantUnserved("large")
}

func TestDamagedPeerIsNoWitness(t *testing.T) {
	for _, known := range []bool{true, false} {
		w, n := newWorld(t, "damaged", "emptied", "away")
		data := random(1000)
		id := n[0].put("file", data).Versions[0].Content.ID
		w.run(time.Second)
		w.isolate(n[2])
		n[1].erase("store")
		if n[0].flip("chunks/*.pack", must.Get(n[0].stock.Append(nil, id))); known {
			n[0].scrub()
			w.settle()
		}
		for range 2 {
			w.connect(n[0], n[1])
			w.run(3 * time.Second)
			n[1].wantUnserved("file")
		}
		w.connect(n[0], n[2])
		w.run(time.Second)
		n[1].wantFile("file", data)
		n[1].wantCurrent()
	}
}

func TestWitnessOffersAFileWhoseNextVersionIsNotYetDurable(t *testing.T) {
	w, n := newWorld(t, "author", "witness", "emptied")
	n[0].put("file", []byte("synced"))
	w.run(time.Second)
	n[2].erase("store")
	n[1].stalled = true
	n[0].put("file", []byte("newer"))
	w.settle()
	w.connect(n[1], n[2])
	w.run(3 * time.Second)
	if _, err := n[2].read("file"); err != nil && !errors.Is(err, ErrCatchingUp) {
		t.Fatalf("a read gave %v", err)
	}
}

func TestNewerLogFromALatePeerMeansCatchingUp(t *testing.T) {
	w, n := newWorld(t, "old", "b", "gone")
	w.isolate(n[0])
	n[1].evict(n[2])
	n[1].put("file", nil)
	n[0].restart(func() {})
	w.run(3 * time.Second)
	w.connect(n[0], n[1])
	w.stepUntil(func() bool { return n[0].Log().Epoch() == n[1].Log().Epoch() })
	if s := n[0].Status(); s.State != CatchingUp {
		t.Errorf("status %+v", s)
	}
	w.run(time.Second)
	n[0].wantCurrent()
}

func TestDeviceThatReachesNobodyWaitsToBeDialled(t *testing.T) {
	for _, dialled := range []bool{false, true} {
		w, n := newWorld(t, "a", "b")
		n[0].restart(func() {})
		n[1].put("file", nil)
		n[0].DialsSettled()
		w.run(3 * time.Second)
		if n[0].readyNow() == nil {
			t.Fatal("it answers before a peer's next round of dials")
		}
		if !dialled {
			w.run(time.Second)
			must.Get(0, n[0].readyNow())
			continue
		}
		w.connect(n[0], n[1])
		w.stepUntil(func() bool { return n[0].readyNow() == nil })
		n[0].wantFile("file", nil)
	}
}

func TestDeviceWaitsToBeDialledByWhomTheHubIntroduces(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	n[0].restart(func() {})
	n[0].HubAnswered(true)
	w.run(1200 * time.Millisecond)
	if n[0].readyNow() == nil {
		t.Fatal("it answers before a member that was told of it has dialled")
	}
	w.run(time.Second)
	must.Get(0, n[0].readyNow())
}

func TestHistoryKeepsAVersionUntilItsSuccessorIsDurable(t *testing.T) {
	w, n := newWorld(t, "witness", "emptied")
	n[0].inOrder = true
	n[0].put("file", []byte("synced"))
	w.run(time.Second)
	n[1].erase("store")
	n[0].stalled = true
	n[0].put("file", []byte("newer"))
	w.now = w.now.Add(2 * folder.DefaultAge)
	n[0].mu.Do(n[0].historian.thin)
	w.connect(n[0], n[1])
	w.run(3 * time.Second)
	if _, err := n[1].read("file"); err != nil && !errors.Is(err, ErrCatchingUp) {
		t.Fatalf("a read gave %v", err)
	}
}

func TestWitnessWaitsForTheCommitOfAVersionThatSkippedAnother(t *testing.T) {
	w, n := newWorld(t, "author", "witness", "emptied")
	author, witness, emptied := n[0], n[1], n[2]
	author.put("file", []byte("synced"))
	w.run(time.Second)
	emptied.erase("store")
	w.between(author, witness).urgentOnly, witness.stalled = true, true
	author.put("file", random(3<<20))
	author.put("file", []byte("newest"))
	w.run(time.Second)
	witness.Do(Timers)
	witness.wantFile("file", []byte("newest"))
	w.connect(witness, emptied)
	w.run(5 * time.Second)
	if _, err := emptied.read("file"); err != nil && !errors.Is(err, ErrCatchingUp) {
		t.Fatalf("a read gave %v", err)
	}
	witness.stalled = false
	w.run(time.Second)
	emptied.wantFile("file", []byte("newest"))
}

func TestWitnessWaitsForALinkThatItIsStillFetching(t *testing.T) {
	w, n := newWorld(t, "a", "b", "witness", "emptied", "stale")
	a, b, witness, emptied, stale := n[0], n[1], n[2], n[3], n[4]
	a.put("file", []byte("first"))
	w.run(time.Second)
	w.isolate(stale)
	emptied.erase("store")
	slow := []*pipe{w.between(a, witness), w.between(b, witness)}
	slow[0].urgentOnly, slow[1].urgentOnly = true, true
	b.put("file", random(3<<20))
	w.run(time.Second)
	a.put("file", []byte("last"))
	w.run(time.Second)
	witness.wantFile("file", []byte("last"))

	w.connect(witness, emptied)
	w.connect(stale, emptied)
	w.run(time.Second)
	if emptied.Doubt(nil) == nil {
		emptied.wantNames(1)
	}
	slow[0].urgentOnly, slow[1].urgentOnly = false, false
	w.run(3 * time.Second)
	emptied.wantCurrent()
	emptied.wantNames(1)
	emptied.wantFile("file", []byte("last"))
}
