package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/checkpoint"
	"lockbox/internal/rules/upkeep"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

func TestSaveOfAnySizeReachesEveryoneOnce(t *testing.T) {
	for _, size := range []int{0, 100, 300 << 10, 5 << 20} {
		w, n := newWorld(t, "a", "b", "c")
		data := random(size)
		receipt := n[0].put("dir/file", data)
		n[0].wantLevel(receipt, Saved, false)
		w.run(time.Second)
		n[0].wantLevel(receipt, All, true)
		for _, node := range n {
			node.wantFile("dir/file", data)
			if s := node.Status(); s.Unsynced != 0 || s.State != "member" || s.BytesReceived > int64(size+size/50+30_000) {
				t.Errorf("%d bytes: status %+v", size, s)
			}
		}
	}
}

func TestSyncedWaitsForThePeersCommit(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	receipt := n[0].put("file", random(100))
	n[0].Do(CommitUrgent)
	n[0].wantLevel(receipt, Saved, true)
	ends := w.pipes[0].ends
	for range 3 {
		for i := range ends {
			if frame := ends[i].Next(lane.Urgent, nil); frame != nil {
				must.Get(0, ends[1-i].Receive(lane.Urgent, frame))
			}
		}
	}
	n[1].wantFile("file", must.Get(n[0].read("file")))
	n[0].wantLevel(receipt, Synced, false)
	w.settle()
	n[0].wantLevel(receipt, Synced, true)
}

func TestFrozenPeerDelaysNothing(t *testing.T) {
	for frozen := 1; frozen <= 2; frozen++ {
		w, n := newWorld(t, "a", "b", "c")
		w.between(n[0], n[frozen]).frozen = true
		tiny := n[0].put("tiny", random(100))
		w.settle()
		n[0].wantLevel(tiny, Synced, true)
		hedged := n[0].put("hedged", random(200<<10))
		w.run(200 * time.Millisecond)
		n[0].wantLevel(hedged, Synced, true)
		n[0].wantLevel(hedged, All, false)
		// The other peer passes both on.
		w.run(time.Second)
		n[frozen].wantFile("hedged", must.Get(n[0].read("hedged")))
	}
}

func TestSaveNeedsNoHeaderOfAnEarlierFlood(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	w.isolate(n[1])
	for i := range 200 {
		n[0].put(fmt.Sprint("backlog", i), random(100))
	}
	w.run(2 * freshTime)
	receipt := n[0].put("fresh", random(100))
	p := w.connect(n[0], n[1])
	p.urgentOnly = true
	w.run(time.Second)
	if n[0].wantLevel(receipt, Synced, true); p.bytes > 20_000 {
		t.Errorf("it took %d bytes", p.bytes)
	}
}

func TestSaveIsPushedToAPeerThatHasCaughtUpFromAnother(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	a, b, c := n[0], n[1], n[2]
	w.isolate(c)
	for i := range 100 {
		b.put(fmt.Sprint("f", i), random(100))
	}
	w.run(time.Second)
	w.connect(a, c).urgentOnly = true
	w.settle()
	for f := range a.peers.flows() {
		if f.session.peer == c.self { // as when a save needs more than maxPast of them
			f.outbox.blocked.Add(causal.Dot{Chain: causal.ChainID{1}, Seq: 1})
			a.sender.queue.Refuse(&f.peer, causal.Dot{}, w.now)
		}
	}
	w.connect(b, c)
	w.run(3 * time.Second)
	w.between(a, b).frozen = true
	receipt := a.put("save", random(30_000))
	w.run(200 * time.Millisecond)
	a.wantLevel(receipt, Synced, true)
}

func TestSaveDoesNotWaitForAHeaderOnTheBulkLane(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	w.isolate(n[1])
	n[0].put("backlog", random(100))
	w.run(2 * freshTime)
	p := w.connect(n[0], n[1])
	p.urgentOnly = true
	w.run(time.Second)
	if p.ends[0].Next(lane.Bulk, nil) == nil {
		t.Fatal("the backlog did not take the bulk lane")
	}
	receipt := n[0].put("fresh", random(100))
	w.settle()
	n[0].wantLevel(receipt, Synced, true)
}

func TestSavesInOrderNeverOvertakeABacklog(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	n[0].inOrder = true
	w.isolate(n[1])
	saved := 0
	save := func() { n[0].put(fmt.Sprint("f", saved), random(20<<10)); saved++ }
	for range 200 {
		save()
	}
	w.settle()
	w.connect(n[0], n[1])
	for range 60 {
		save()
		w.step()
		w.now = w.now.Add(250 * time.Millisecond) // a slow link
		if files := n[1].Status().Files; files > 0 {
			if _, err := n[1].read(fmt.Sprint("f", files-1)); err != nil {
				t.Fatalf("the peer has %d files, but not the first %d: %v", files, files, err)
			}
		}
	}
	if files := n[1].Status().Files; files < 200 {
		t.Errorf("new saves starved the backlog: %d files arrived", files)
	}
	w.run(time.Second)
	if received, size := n[1].Status().BytesReceived, int64(saved)*(21<<10+16); received > size+30_000 {
		t.Errorf("%d bytes of files took %d", size, received)
	}
	receipt := n[0].put("pushed again", nil)
	w.step()
	w.step()
	n[0].wantLevel(receipt, Synced, true)
}

func TestCatchingUpCostsWhatChanged(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "a", "b")
	for i := range 3000 {
		n[0].put(fmt.Sprint("f", i), random(20))
	}
	w.run(time.Second)
	w.isolate(n[1])
	for i := range 5 {
		n[0].put(fmt.Sprint("f", i), []byte("new"))
	}
	n[1].restart(func() {})
	p := w.connect(n[0], n[1])
	w.run(time.Second)
	n[1].wantFile("f4", []byte("new"))
	if p.bytes > 25_000 {
		t.Errorf("five changes took %d bytes", p.bytes)
	}
}

func TestCopyThatIsAnnouncedAsDevicesMeetIsCounted(t *testing.T) {
	for steps := range 8 {
		w, n := newWorld(t, "a", "b", "c")
		w.between(n[1], n[2]).reset = true
		w.run(time.Second)
		n[0].put("f", random(10))
		late := w.connect(n[1], n[2])
		for range steps {
			w.step()
		}
		late.frozen = true
		w.run(time.Second)
		late.frozen = false
		all := n[2].Barrier(All)
		w.run(time.Second)
		n[2].wantLevel(all, All, true)
	}
}

func TestSyncNeverPassesOverADamagedSave(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	w.isolate(n[1])
	id := n[0].put("file", random(1000)).Versions[0].Content.ID
	w.settle()
	n[0].flip("chunks/*.pack", must.Get(n[0].stock.Append(nil, id)))
	n[0].scrub()
	w.settle()
	w.connectAll()
	for _, level := range []Level{Synced, All} {
		barrier := n[0].Barrier(level)
		w.run(time.Second)
		n[0].wantLevel(barrier, level, false)
	}
}

func TestCopiesAreRememberedAcrossARestart(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	n[0].put("synced", random(10))
	w.run(time.Second)
	w.isolate(n[1])
	n[0].put("alone", random(10))
	n[0].restart(func() {})
	if s := n[0].Status(); s.Files != 2 || s.Unsynced != 1 {
		t.Errorf("status %+v, want one of two files unsynced", s)
	}
}

func TestCopiesOfALostSegmentAreNotCreditedToTheNext(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	a.put("synced", random(10))
	a.put("synced too", random(10))
	w.run(time.Second)
	w.isolate(n[1])
	newest := a.archive.shelf.Position()
	a.restart(func() {
		must.Get(0, a.cfg.Disk.Remove(fmt.Sprintf("%s/%08d.seg", store.IndexDir(a.cfg.Tenure), newest)))
	})
	w.run(time.Second)
	alone := a.put("alone", random(10)).Versions[0]
	w.settle()
	a.kill() // before it saves what peers hold
	a.open()
	if s := a.Status(); s.Unsynced == 0 || len(a.Holders(alone)) != 1 || a.mayLeave() {
		t.Errorf("%d of %d files are unsynced, though no peer has the last", s.Unsynced, s.Files)
	}
}

func TestBarrierWaitsForWhatPeersHold(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	data := random(4 << 20)
	n[1].put("file", data)
	n[1].Do(CommitBulk)
	barrier := n[0].Barrier(Synced)
	for _, ok := n[0].Reached(barrier, Synced); !ok; _, ok = n[0].Reached(barrier, Synced) {
		if !w.step() {
			t.Fatal("the barrier was never crossed")
		}
	}
	n[0].wantFile("file", data)
}

func TestManySavesOfOneFileStayBounded(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "a", "b")
	var data []byte
	for range 6000 {
		data = random(8 << 10)
		n[0].put("file", data)
		w.now = w.now.Add(time.Millisecond) // A burst is committed only as time passes.
		w.settle()
	}
	w.run(2 * upkeep.QuietTime)
	const guarded = 1000 // the most that a device keeps of another's burst of saves
	for i, node := range n {
		node.wantFile("file", data)
		var size int64
		for _, name := range node.storeFiles("*/*") {
			size += must.Get(os.Stat(name)).Size()
		}
		if node.archive.kept().Len() > 600+i*guarded+checkpoint.MinNeedless || node.archive.bodies().Len() > 600+i*guarded || size > 30<<20 {
			t.Errorf("%d bodies, %d headers and %d bytes are kept", node.archive.bodies().Len(), node.archive.kept().Len(), size)
		}
	}
	// Only the guard, and headers that wait for the next checkpoint, may go beyond 600.
	n[0].checkpointNow()
	n[0].wantAtMost(600)
	n[1].wantAtMost(600 + guarded)
	w.outliveHistory(n[0])
	n[0].wantAtMost(1)
	n[1].wantAtMost(1)
}

// mayLeave is the test that Leave makes.
func (n *node) mayLeave() bool { return len(n.attic.dirs)+len(n.book.Thin(n.archive.owed())) == 0 }

func (n *node) storeFiles(pattern string) []string {
	return must.Get(filepath.Glob(filepath.Join(n.home, "store", pattern)))
}

func TestNoSaveSlipsInAheadOfALeave(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, leaving := n[0], false
	a.hook(func(call, name string) error {
		if leaving && call == "create" && strings.HasPrefix(name, sidecar.LogName) {
			if _, err := a.tryPut("late", []byte("text")); !errors.Is(err, ErrRemoved) {
				t.Errorf("a save after the hand-over gave %v", err)
			}
			if _, err := a.read("early"); !errors.Is(err, ErrRemoved) {
				t.Errorf("a read after a refused save gave %v", err)
			}
		}
		return nil
	})
	draft := must.Get(a.Log().Leave(a.self))
	must.Get(0, draft.Sign(a.cfg.Sign))
	a.put("early", []byte("text"))
	if a.Depart() != nil {
		t.Fatal("the device left with the only copy")
	}
	a.put("after a refusal", []byte("text"))
	w.connectAll()
	departure := a.Depart()
	w.settle()
	if leaving = true; !must.Get(departure.Leave(draft.Marshal())) || a.Log().Live(a.self) {
		t.Fatal("the device did not leave")
	}
}

func TestSaveTakesAlongTheLinksThatAPeerLacks(t *testing.T) {
	w, n := newWorld(t, "a", "unreachable", "survivor")
	a, unreachable, survivor := n[0], n[1], n[2]
	a.put("file", []byte("1"))
	w.run(time.Second)
	w.between(unreachable, survivor).reset = true
	for _, data := range []string{"2", "3"} {
		unreachable.put("file", []byte(data))
		w.settle()
	}
	last := a.put("file", []byte("4"))
	w.settle()
	a.wantLevel(last, Synced, true)

	w.isolate(survivor) // The other two are lost.
	survivor.restart(func() {})
	w.run(5 * time.Second)
	survivor.wantFile("file", []byte("4"))
	survivor.wantNames(1)
}

func TestLargeSaveFromBeforeThePeerDoesNotOvertakeSmallFiles(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	w.isolate(n[1])
	doc := n[0].put("doc", random(100)).Versions[0]
	w.run(2 * freshTime)
	n[0].put("video", random(8<<20))
	w.settle()
	w.connect(n[0], n[1])
	for steps := 0; !n[1].Has(doc) && steps < 10_000; steps++ {
		w.step()
	}
	if stored := n[1].store.Chunks.Written(); !n[1].Has(doc) || stored > 2<<20 {
		t.Errorf("%d bytes have come first", stored)
	}
}
