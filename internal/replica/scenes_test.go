package replica

import (
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// Each of these is the heart of a schedule that failed in the simulator, with its order of events fixed.

func TestTheDepotSessionRestsAfterADueVersionIsForgotten(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a := n[0]
	w.together(a, n[1], func() { a.put("f", random(100)) })
	s := w.dial(a).session
	w.run(time.Second)
	strike := must.Get(a.Change(lane.Urgent, func(tree *folder.Tree) ([]folder.Draft, error) {
		return folder.Strikes([]causal.Ref{must.Get(tree.Lookup("f")).Version.Ref()}), nil
	})).last
	a.mu.Do(func() { // A checkpoint covers it ahead of its commit.
		if s.plan(); !s.due.Content.Has(strike) {
			t.Error("the deletion is not due")
		}
		s.due.Headers = nil // as if it had come from the depot
		a.archive.tree.Drop(a.archive.tree.Get(strike))
		a.committer.disown(causal.SetOf(strike))
	})
	for range 100 {
		if f, retry := s.next(lane.Urgent, nil); f == nil && !retry {
			return
		}
	}
	t.Fatal("the session spins")
}

func TestASaveThatShowsOnlyHereIsNotDeposited(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop := n[0]
	w.together(laptop, n[1], func() { laptop.put("video", random(100)) })
	laptop.inOrder = true
	video := laptop.put("video", random(3<<20))
	save := laptop.put("note", random(100))
	w.run(time.Second)
	laptop.damage(video)
	laptop.verify()
	w.visit(laptop)
	laptop.wantLevel(save, Deposited, false)
}

func TestARestoreOverAMoveNeedsItsBytes(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	a, cache := n[0], n[2]
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	v := a.put("f", random(3<<20)).Versions[0]
	w.run(time.Second)
	w.connectAll()
	w.run(5 * time.Second)
	cache.collector.Demand()
	w.run(5 * time.Second)
	a.move("f", "g")
	cache.remove("f")
	w.run(5 * time.Second)
	cache.plan(func(p *folder.Plan) error {
		must.Get(0, p.Restore("g", v.ID.String()))
		if err := cache.RequireWhole(p.Drafts); !errors.Is(err, ErrNotHere) {
			t.Errorf("a restore of %d drafts without its bytes gives %v", len(p.Drafts), err)
		}
		p.Drafts = nil
		return nil
	})
}

func TestTheRecordMarksNoSaveThatOnlySettledUnderAnother(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	a.write("f0")
	w.run(time.Second)
	w.isolate(a)
	skipped := a.put("f", random(3<<20)).last
	last := a.put("f", random(5000))
	w.connect(a, n[1])
	w.stepUntil(func() bool { _, ok := a.Reached(last, Synced); return ok })
	w.isolate(a)
	must.Get(0, a.saveRecord())
	if a.killAndErase(); a.book.Firm.Has(skipped) {
		t.Error("a save that never had a second copy is marked as synced")
	}
}

// The deletion is in no member's report, so the record does not have that.
func TestTheRecordMarksNoSaveThatOnlySettledUnderADeletion(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	w.isolate(a)
	save := a.put("f", random(3<<20))
	p := w.connect(a, b)
	p.urgentOnly = true
	w.stepUntil(func() bool { return a.book.Peer(b.self).Headers.Has(save.last) })
	w.isolate(a)
	a.remove("f")
	w.run(time.Second)
	must.Get(0, a.saveRecord())
	if a.catchUp.Firm.Has(save.last) {
		t.Error("the record calls it firm")
	}
	a.killAndErase()
	if a.book.Firm.Has(save.last) {
		t.Error("a save that never had a second copy is marked as synced")
	}
}

func TestAWaiverOutlastsTheRepairOfItsSavesHeader(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	w.isolate(author)
	d := author.put("f", random(3<<20)).last
	w.run(time.Second)
	author.erase("store/chunks")
	w.connectAll()
	w.run(10 * lossDelay)
	w.isolate(author)
	b.mu.Do(func() { // as when the header has rotted
		b.archive.retract(b.archive.log.Floor(d.Chain))
		must.Get(0, b.reconciler.restate())
	})
	w.connectAll()
	w.run(10 * lossDelay)
	b.wantNames(0)
}

func TestARenameIsSaidAgainOnceAnEditBringsItsFileBack(t *testing.T) {
	w, n := newWorld(t, "editor", "lost", "renamer")
	editor, lost, renamer, data := n[0], n[1], n[2], random(5000)
	w.isolate(lost)
	save := lost.put("f", random(3<<20))
	editor.hearOf(save, lost)
	renamer.hearOf(save, lost)
	bytes := editor.put("scratch", data).Versions[0].Content
	editor.plan(func(p *folder.Plan) error { return p.Put("f", folder.Write{Content: bytes}) })
	renamer.move("f", "g")
	renamer.evict(lost)
	witness := w.admit(renamer, "witness")
	w.isolate(witness)
	w.connect(renamer, witness)
	w.run(10 * lossDelay)
	w.connect(renamer, editor)
	w.connect(witness, editor)
	w.run(10 * lossDelay)
	editor.wantFile("g", data)
	renamer.wantFile("g", data)
}

func TestADeletionThatIsBlockedHereSyncsNoSave(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	w.isolate(a)
	save := a.put("f", random(3<<20))
	b.hearOf(save, a)
	strike := b.plan(func(p *folder.Plan) error { return p.Remove("f", false) }).last
	b.expireAll()
	w.connectAll()
	a.mu.Do(func() { a.book.Blocked.Add(strike) }) // as until the commit of what it follows
	a.wantLevel(save, Synced, false)
	a.mu.Do(func() { a.book.Blocked.Remove(strike) })
	a.wantLevel(save, Synced, true)
}
