package replica

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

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
