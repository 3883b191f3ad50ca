package replica

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// The desktop has the headers, and has not fetched the video.
func TestADeletionThatIsOnlyHereMakesNoChangeDeposited(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.together(laptop, desktop, func() { laptop.put("note", random(100)) })
	desktop.SetMetered(true)
	laptop.inOrder = true
	var change *Receipt
	w.together(laptop, desktop, func() {
		laptop.put("video", random(3<<20))
		change = laptop.plan(func(p *folder.Plan) error { return p.Remove("note", false) })
	})
	laptop.wantLevel(change, Deposited, false)
	laptop.remove("video")
	w.run(time.Second)
	laptop.wantLevel(change, Deposited, false)
	w.visit(laptop)
	laptop.wantLevel(change, Deposited, true)
}

func TestAWaiverThatIsOnlyHereMakesNoChangeDeposited(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.together(laptop, desktop, func() { laptop.put("note", random(100)) })
	desktop.SetMetered(true)
	laptop.inOrder = true
	var video, change *Receipt
	w.together(laptop, desktop, func() {
		video = laptop.put("video", random(3<<20))
		change = laptop.plan(func(p *folder.Plan) error { return p.Remove("note", false) })
	})
	laptop.mu.Do(func() { must.Get(0, laptop.waive(causal.SetOf(video.last))) })
	w.run(time.Second)
	laptop.wantLevel(change, Deposited, false)
	w.visit(laptop)
	laptop.wantLevel(change, Deposited, true)
}

// The desktop gets the directory as a bare header, which passes only with its deletion. That follows the video.
func TestADeletionThatWouldWaitMakesNoChangeDeposited(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.together(laptop, desktop, func() { laptop.put("video", random(100)) })
	desktop.SetMetered(true)
	laptop.inOrder = true
	laptop.put("drafts/note", random(100))
	change := laptop.plan(func(p *folder.Plan) error { return p.Remove("drafts/note", false) })
	laptop.put("video", random(3<<20))
	laptop.plan(func(p *folder.Plan) error { return p.Remove("drafts", true) })
	must.Get(0, laptop.during(func(ctx context.Context) (err error) {
		_, err = laptop.Purge(ctx, slices.Clone(laptop.archive.tree.Past))
		return err
	}))
	w.together(laptop, desktop, func() {})
	if !desktop.archive.firm.Waiting().Has(change.last) {
		t.Fatal("the change does not wait on the desktop")
	}
	laptop.wantLevel(change, Deposited, false)
	w.visit(laptop)
	laptop.wantLevel(change, Deposited, true)
}

// The change follows a draft, which passes only with its deletion. That follows the video, whose own
// deletion the desktop has not had.
func TestAChangeIsNotDepositedBehindADeletionThatWaits(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.together(laptop, desktop, func() { laptop.put("note", random(100)) })
	desktop.SetMetered(true)
	laptop.inOrder = true
	var change *Receipt
	w.together(laptop, desktop, func() {
		laptop.put("draft", random(3<<20))
		change = laptop.plan(func(p *folder.Plan) error { return p.Remove("note", false) })
		laptop.put("video", random(3<<20))
		laptop.remove("draft")
	})
	laptop.wantLevel(change, Deposited, false)
	laptop.remove("video")
	w.run(time.Second)
	if !desktop.archive.firm.Waiting().Has(change.last) {
		t.Fatal("the change does not wait on the desktop")
	}
	laptop.wantLevel(change, Deposited, false)
	w.visit(laptop)
	laptop.wantLevel(change, Deposited, true)
}

func TestALargeDeletionOfUnsentFilesIsDeposited(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop := n[0]
	w.together(laptop, n[1], func() { laptop.put("note", random(100)) })
	var last *Receipt
	for i := range folder.StepRows + 10 {
		name := fmt.Sprint("scratch", i)
		laptop.put(name, random(100))
		last = laptop.plan(func(p *folder.Plan) error { return p.Remove(name, false) })
	}
	laptop.wantLevel(last, Deposited, false)
	w.visit(laptop)
	laptop.wantLevel(last, Deposited, true)
}

// The desktop has deleted the file, so it strikes the change of mode at once, and keeps only its header.
func TestABareHeaderIsNotDepositedAheadOfTheCommitOfItsSuccessor(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "phone")
	laptop, desktop := n[0], n[1]
	desktop.reboot(func() { desktop.cfg.Retention = noHistory })
	laptop.put("note", random(100))
	w.shift(laptop, desktop, n[2], laptop, desktop)
	desktop.remove("note")
	w.run(time.Second)
	change := laptop.plan(func(p *folder.Plan) error { return p.SetAttrs("note", folder.Attrs{Mode: new(uint32(0o700))}) })
	desktop.stalled = true
	w.connect(laptop, desktop)
	w.stepUntil(func() bool { return desktop.archive.tree.Get(change.last) != nil })
	desktop.Do(CommitUrgent)
	desktop.Do(CommitBulk)
	w.isolate(laptop)
	w.run(time.Second)
	desktop.mu.Do(func() { must.Get(0, desktop.reconciler.write(desktop.archive.tree.Chores())) })
	if desktop.mu.Do(func() { desktop.historian.letGo(desktop.archive.tree.Past) }); !desktop.archive.tree.Stubs.Has(change.last) {
		t.Fatalf("the change is no bare header\n%s", Describe(desktop.Replica))
	}
	deposited := func() bool { return desktop.depot.listing.For(n[2].self).Headers.Has(change.last) }
	w.dial(desktop)
	if w.run(5 * time.Second); deposited() {
		t.Fatal("the header is deposited, and its successor is not durable")
	}
	desktop.stalled = false
	if w.run(5 * time.Second); !deposited() {
		t.Fatal("the header is never deposited")
	}
}

// The laptop changes the mode of a save that only it has. The desktop has saved over that.
func TestAChangeOfModeIsDepositedWithBytesThatNoEditHasAnyMore(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	desktop.SetMetered(true)
	w.together(laptop, desktop, func() { laptop.put("note", random(3<<20)) })
	desktop.SetMetered(false)
	other := desktop.put("other", random(5000)).Versions[0]
	desktop.plan(func(p *folder.Plan) error { return p.Put("note", folder.CopyOf(&other.Meta)) })
	w.visit(desktop)
	laptop.inOrder = true
	change := laptop.plan(func(p *folder.Plan) error { return p.SetAttrs("note", folder.Attrs{Mode: new(uint32(0o700))}) })
	later := laptop.put("later", []byte("text"))
	w.shift(laptop)
	laptop.wantLevel(change, Deposited, true)
	laptop.wantLevel(later, Deposited, true)
	w.shift(desktop)
	if len(desktop.archive.firm.Waiting()) > 0 {
		t.Errorf("what was deposited waits\n%s", Describe(desktop.Replica))
	}
}

// The desktop has the headers, and a checkpoint that lists both changes as pending.
func TestADeletionThatIsOnlyHereFreesNothingUnderACheckpoint(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.together(laptop, desktop, func() {
		laptop.put("note", random(100))
		laptop.put("note", random(100))
	})
	laptop.expireAll() // The checkpoint needs something to forget.
	desktop.SetMetered(true)
	laptop.inOrder = true
	var change *Receipt
	w.together(laptop, desktop, func() {
		laptop.put("video", random(3<<20))
		change = laptop.plan(func(p *folder.Plan) error { return p.Remove("note", false) })
		w.run(time.Second)
		w.checkpoint(laptop)
	})
	if !laptop.archive.log.Pending().Has(change.last) {
		t.Fatal("no checkpoint lists the change as pending")
	}
	laptop.remove("video")
	w.run(time.Second)
	laptop.wantLevel(change, Deposited, false)
	w.visit(laptop)
	laptop.wantLevel(change, Deposited, true)
}

func TestTheFirstStatusCountsAllOfALargeDeposit(t *testing.T) {
	const files = 2*folder.StepRows + 10
	w, n := newTown(t, "laptop", "desktop")
	laptop := n[0]
	w.together(laptop, n[1], func() { laptop.put("note", random(100)) })
	for i := range files {
		laptop.put(fmt.Sprint("photo", i), random(100))
	}
	w.visit(laptop)
	if s := laptop.Status(); s.Deposited != files {
		t.Errorf("%d of %d are deposited", s.Deposited, files)
	}
}

func TestAMembersNewCopyDoesNotEmptyTheStandIn(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.together(laptop, desktop, func() { laptop.put("note", random(100)) })
	video := laptop.put("video", random(3<<20))
	w.visit(laptop)
	laptop.wantLevel(video, Deposited, true)
	starts := laptop.depot.standIn.starts
	desktop.SetMetered(true)
	w.together(laptop, desktop, func() { desktop.put("list", random(100)) })
	if s := laptop.Status(); s.Deposited != 1 || laptop.depot.standIn.starts != starts {
		t.Errorf("%d are deposited, after %d more starts", s.Deposited, laptop.depot.standIn.starts-starts)
	}
}

// The desktop would park the later save, since it continues a state that lacks the video's bytes.
func TestASaveInAUnitIsNotDepositedAheadOfItsState(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.together(laptop, desktop, func() { laptop.put("talk.key/index", random(100)) })
	desktop.SetMetered(true)
	var later *Receipt
	w.together(laptop, desktop, func() {
		laptop.put("talk.key/media/video", random(3<<20))
		later = laptop.put("talk.key/notes/first", []byte("text"))
	})
	laptop.wantLevel(later, Deposited, false)
	w.visit(laptop)
	laptop.wantLevel(later, Deposited, true)
	desktop.SetMetered(false)
	w.visit(desktop)
	desktop.wantFile("talk.key/notes/first", []byte("text"))
}

// An import is not in stock before its commit, and is overwritten elsewhere meanwhile. Its bytes then leave only with the change.
func TestAChangeOfModeIsNotDepositedAheadOfItsBytes(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	l := w.dial(laptop)
	w.run(time.Second)
	lease := laptop.Lease(lane.Bulk)
	defer lease.Release()
	ref, key, err := w.codec.Write(lease, bytes.NewReader(random(5000)))
	must.Get(0, err)
	laptop.stalled = true
	must.Get(laptop.Change(lane.Bulk, func(t *folder.Tree) ([]folder.Draft, error) {
		p := t.At(folder.DirID{}).Plan(rand.Reader, w.now.UnixNano())
		err := p.Put("f", folder.Write{Content: ref, Key: key})
		return p.Drafts, err
	}))
	laptop.Do(CommitUrgent)
	w.run(time.Second)
	l.frozen[lane.Urgent] = true
	w.visit(desktop, func() { desktop.plan(func(p *folder.Plan) error { return p.Put("f", folder.Write{}) }) })
	change := laptop.plan(func(p *folder.Plan) error { return p.SetAttrs("f", folder.Attrs{Mode: new(uint32(0o700))}) })
	// So it is when the import's commit has synced the chunks, and has yet to end.
	laptop.mu.Do(func() { laptop.committer.pending[lane.Urgent].Add(change.last) })
	l.frozen[lane.Urgent] = false
	w.run(time.Second)
	laptop.stalled = false
	w.run(maxShun)
	laptop.wantLevel(change, Deposited, true)
	l.hangUp()
	w.visit(desktop)
	if desktop.archive.tree.Waiting.Has(change.last) {
		t.Errorf("the change does not show\n%s", Describe(desktop.Replica))
	}
}

// The laptop's changes follow its film, which the desktop has deleted. On the laptop that deletion waits for the desktop's video.
func TestADeletionThatWaitsOnlyHereKeepsNoChangeFromBeingDeposited(t *testing.T) {
	w, n := tightTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	laptop.inOrder, desktop.inOrder = true, true
	laptop.put("film", random(3*tight))
	w.sit(laptop, desktop)
	w.visit(desktop, func() {
		desktop.put("video", random(3*tight))
		desktop.remove("film")
	})
	w.sit(laptop)
	var save *Receipt
	laptop.reboot()
	w.visit(laptop, func() { save = laptop.put("list", random(100)) }, func() {
		laptop.wantLevel(save, Deposited, true)
		laptop.remove("video")
		save = laptop.put("note", random(100))
	})
	laptop.wantLevel(save, Deposited, true)
}
