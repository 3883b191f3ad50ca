package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/folder"
)

func TestSyncStillFailsForALostFileAfterAMemberGoes(t *testing.T) {
	w, n := newWorld(t, "b", "c")
	n[0].put("f", random(3<<20))
	w.run(time.Second)
	w.isolate(n[0])
	n[0].erase("store/chunks")
	n[1].erase("store/chunks")
	w.connectAll()
	w.run(10 * lossDelay)
	a := w.admit(n[0], "a")
	w.connectAll()
	w.run(10 * lossDelay)
	if s := n[0].Status(); s.Unsynced > 0 || s.Unheld != 1 || s.AbsentThin != 1 {
		t.Errorf("a file that is nowhere is said to be only here: %+v", s)
	}
	if report := a.verify(); report.Damaged != 1 || report.Repaired != 0 || !slices.Equal(report.Lost, []string{"f"}) {
		t.Errorf("a device that never had the file verifies with %+v", report)
	}
	barrier := a.Barrier(Synced)
	w.run(time.Second)
	a.wantLevel(barrier, Synced, false)
	w.isolate(n[1])
	w.run(2 * reconnectTime)
	a.wantLevel(barrier, Synced, false)
	if err := a.outcome(barrier); !errors.Is(err, ErrUnheld) || !strings.HasSuffix(err.Error(), "(f)") {
		t.Errorf("the sync ends with %v", err)
	}
	n[0].remove("f")
	w.run(time.Second)
	a.wantSync(nil)
}

// outcome runs the world until a barrier is synced, or has failed.
func (n *node) outcome(barrier *Receipt) error {
	n.w.t.Helper()
	for end := n.w.now.Add(10 * lossDelay); n.w.now.Before(end); n.w.now = n.w.now.Add(50 * time.Millisecond) {
		for busy := true; busy; busy = n.w.step() {
			if _, ok := n.Reached(barrier, Synced); ok || barrier.Err() != nil {
				return barrier.Err()
			}
		}
	}
	n.w.t.Fatal("the sync neither succeeds nor fails")
	return nil
}

func (n *node) wantSync(want error) {
	n.w.t.Helper()
	if err := n.outcome(n.Barrier(Synced)); !errors.Is(err, want) {
		n.w.t.Fatalf("the sync ends with %v, want %v", err, want)
	}
}

func TestOneSyncTellsOfAllThatIsLost(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	w.isolate(a)
	a.write("f0", "h0")
	a.move("f", "g")
	w.run(time.Second)
	a.erase("store/chunks")
	w.connect(a, n[1])
	a.wantSync(ErrLost)
	a.wantSync(nil)
	w.run(10 * lossDelay)
	a.wantSync(nil)
	if report := a.verify(); report.Damaged > 0 {
		t.Errorf("verify then says %+v", report)
	}
}

// loseSaves has the first device give up so many saves, with the second in reach.
func loseSaves(t *testing.T, count int) (a *node, paths []string) {
	w, n := newWorld(t, "a", "b")
	w.isolate(n[0])
	for i := range count {
		paths = append(paths, fmt.Sprint("f", i))
		n[0].put(paths[i], random(1000))
	}
	w.run(time.Second)
	n[0].erase("store/chunks")
	w.connect(n[0], n[1])
	w.run(10 * lossDelay)
	return n[0], paths
}

func TestASyncNamesAllTheLostSavesThatItForgets(t *testing.T) {
	a, paths := loseSaves(t, 8)
	err := a.outcome(a.Barrier(Synced))
	if lost, ok := errors.AsType[*LostError](err); !ok || !errors.Is(err, ErrLost) || !slices.Equal(lost.Paths, paths) {
		t.Errorf("the sync ends with %#v", err)
	}
	a.wantSync(nil)
}

func TestAQuietSyncLeavesLostSavesUntold(t *testing.T) {
	a, paths := loseSaves(t, 2)
	if err := a.outcome(a.QuietBarrier(Synced)); err != nil || a.Status().Lost != len(paths) {
		t.Errorf("it ends with %v, and %d are left to tell of", err, a.Status().Lost)
	}
	a.wantSync(ErrLost)
}

func TestSyncFailsOnceForTheRenameOfALostPlaceholder(t *testing.T) {
	for _, late := range []bool{false, true} {
		w, n := newWorld(t, "author", "b", "away")
		author, b := n[0], n[1]
		w.isolate(n[2])
		headerOnly(author, b, "f")
		rename := b.move("f", "g")
		w.run(time.Second)
		author.damage(author.ReceiptFor(b.archive.editsUnder(&rename.Versions[0].Meta)...))
		author.scrub()
		w.connect(author, b)
		for !b.archive.tree.Waiting.Has(rename.last) {
			if w.run(50 * time.Millisecond); w.now.Sub(time.Unix(0, rename.Versions[0].Time)) > time.Minute {
				t.Fatal("the placeholder stays")
			}
		}
		if b.wantLevel(rename, InEffect, false); late {
			w.run(10 * lossDelay)
		}
		b.wantSync(ErrLost)
		b.wantSync(nil)
	}
}

func TestChangeToAFileWhoseOnlyCopyIsLostShowsUntilItIsCalledLost(t *testing.T) {
	for name, change := range map[string]func(*folder.Plan) error{
		"link": func(p *folder.Plan) error { return p.Link("f", "g", nil) },
		"mode": func(p *folder.Plan) error { return p.SetAttrs("f", folder.Attrs{Mode: new(uint32(0o600))}) },
	} {
		w, n := newWorld(t, "a", "b")
		a := n[0]
		w.isolate(a)
		saved := a.write("f" + string(random(3<<20)))
		w.run(time.Second)
		a.damage(saved)
		a.scrub()
		w.run(time.Second)
		receipt := a.plan(change)
		w.connect(a, n[1])
		for end := w.now.Add(10 * lossDelay); receipt.Err() == nil; w.run(50 * time.Millisecond) {
			if _, ok := a.Reached(receipt, InEffect); ok && !a.archive.tree.Shown.Has(receipt.last) || w.now.After(end) {
				t.Fatalf("%s: it is called saved and does not show, or is never called lost", name)
			}
		}
	}
}

func TestUndoIsInEffectOnlyOnceItShows(t *testing.T) {
	w, n := newWorld(t, "holder", "b", "thief")
	holder, b, thief := n[0], n[1], n[2]
	w.isolate(b)
	text := "f" + string(random(3<<20))
	holder.write(text)
	w.run(2 * time.Second)
	theft := w.now
	thief.write("f-ransom")
	w.run(time.Second)
	w.isolate(thief)
	w.connect(holder, b)
	w.stepUntil(func() bool { _, err := b.archive.tree.Lookup("f"); return err == nil && b.archive.tree.Past.Len() > 0 })
	w.isolate(b)
	undo := b.plan(func(p *folder.Plan) error { p.Undo(thief.self, theft.UnixNano(), func(folder.Undone) {}); return nil })
	w.run(2 * reconnectTime)
	b.wantLevel(undo, Saved, true)
	b.wantLevel(undo, InEffect, false)
	b.wantLevel(b.Barrier(InEffect), InEffect, false)
	b.wantLevel(b.Barrier(Synced), Synced, false)
	w.connect(holder, b)
	w.stepUntil(func() bool { _, ok := b.Reached(undo, InEffect); return ok })
	w.isolate(b)
	b.wantFile("f", []byte(text))
}

func TestAnUndoThatShowsByItsMarkIsSavedOnlyWithThat(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache", "thief")
	cache, thief := n[2], n[3]
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	n[0].put("f", random(3<<20))
	w.run(2 * time.Second)
	theft := w.now
	thief.write("f-ransom")
	w.run(time.Second)
	w.connectAll()
	w.run(2 * time.Second)
	cache.mu.Do(func() { cache.meter.on = true }) // It fetches nothing of the undo.
	undo := cache.plan(func(p *folder.Plan) error { p.Undo(thief.self, theft.UnixNano(), func(folder.Undone) {}); return nil })
	restored := undo.Versions[0]
	w.stepUntil(func() bool { _, ok := cache.Reached(undo, InEffect); return ok })
	if _, err := cache.Wait(t.Context(), undo, InEffect); err != nil || cache.Has(restored) {
		t.Fatalf("got %v, and it has the bytes: %t", err, cache.Has(restored))
	}
	if c := &cache.committer; len(c.unrecorded) > 0 || c.secured < c.recorded {
		t.Error("the undo is called saved, and its mark is not durable")
	}
}

func TestVerifyNamesNoWholeFileForTheBytesOfItsRename(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	first := a.write("f" + string(random(3<<20)))
	w.run(time.Second)
	w.isolate(a)
	a.move("f", "g")
	b.write("f1")
	w.connectAll()
	for _, member := range n {
		w.isolate(member)
		member.damage(first)
		member.scrub()
	}
	w.connectAll()
	w.run(10 * lossDelay)
	a.wantSync(nil)
	a.wantFile("g", []byte("f1"))
	if report, status := a.verify(), a.Status(); len(report.Lost) > 0 || status.Damaged > 0 {
		t.Errorf("verify says %+v, and status has %d damaged", report, status.Damaged)
	}
}

func TestSyncThatBeginsBetweenTwoConnectionsWaitsForTheMember(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	w.isolate(a)
	b.write("f0")
	barrier := a.Barrier(Synced)
	w.run(reconnectTime / 2)
	a.wantLevel(barrier, Synced, false)
	w.connect(a, b)
	if err := a.outcome(barrier); err != nil {
		t.Fatal(err)
	}
	a.wantFile("f", []byte("f0"))
}

func TestSyncWaitsForAMemberWhoseConnectionIsReplaced(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	w.between(a, b).urgentOnly = true
	b.put("f", random(3<<20))
	barrier := a.Barrier(Synced)
	w.run(time.Second)
	a.wantLevel(barrier, Synced, false)
	w.isolate(a)
	a.wantLevel(barrier, Synced, false)
	w.connect(a, b).urgentOnly = true
	w.settleChecking(func() {
		a.wantLevel(barrier, Synced, false)
	})
	w.isolate(a)
	w.run(2 * reconnectTime)
	a.wantLevel(barrier, Synced, true) // It is away after all.
}

func TestWaitForAllOutlastsAReplacedConnection(t *testing.T) {
	w, n := newWorld(t, "a", "b", "slow")
	a := n[0]
	n[2].stalled = true
	receipt := a.write("f0")
	w.run(time.Second)
	a.wantLevel(receipt, All, false)
	w.isolate(n[2])
	a.wantLevel(receipt, All, false)
	w.run(2 * reconnectTime)
	a.wantLevel(receipt, All, true)
}

func TestRestartCountsNoBlockedChangeOfAnAbsentMember(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("x0")
	w.run(time.Second)
	w.isolate(b)
	author.inOrder = true
	author.put("first", random(3<<20))
	author.remove("x")
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	w.isolate(b)
	blocked := author.book.Peer(b.self).Blocked
	author.restart(func() {})
	if knowers := author.book.Knowers(blocked.First()); len(knowers) > 1 {
		t.Errorf("%d members count for a deletion that shows on one", len(knowers))
	}
	w.wantEverywhere(n, author.texts()...)
	author.wantSync(nil)
}
