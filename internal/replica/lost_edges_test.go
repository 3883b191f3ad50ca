package replica

import (
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

func TestLostRenameIsWaivedThoughALaterEditOfItsFileFollowsIt(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	w.isolate(author)
	author.inOrder = true
	author.write("f1")
	author.move("f", "g")
	author.put("dir/lost", []byte("text"))
	w.run(time.Second)
	author.erase("store/chunks")
	author.put("dir/kept", []byte("text"))
	author.write("f2", "y0")
	w.connectAll()
	w.run(10 * lossDelay)
	b.wantFile("y", []byte("y0"))
}

// The save shows on its author, and waits on the other for the waiver of the one before it.
func TestRefilledDeviceDoubtsASaveThatWaitsForAWaiver(t *testing.T) {
	for _, part := range []string{"store", "store/chunks"} {
		w, n := newWorld(t, "author", "emptied")
		author, emptied := n[0], n[1]
		author.write("f0")
		w.run(time.Second)
		w.isolate(author)
		author.inOrder = true
		lost := author.put("first", random(3<<20))
		author.write("f1")
		w.connect(author, emptied).urgentOnly = true
		w.run(time.Second)
		w.unreconciled = true
		w.isolate(author)
		author.damage(lost)
		author.scrub()
		emptied.erase(part)
		w.unreconciled = false
		w.connectAll()
		for range 100 {
			w.run(lossDelay / 10)
			if data, err := emptied.read("f"); err == nil && string(data) != "f1" {
				t.Fatalf("without %s it served %q", part, data)
			}
		}
		emptied.wantFile("f", []byte("f1"))
	}
}

func TestHiddenSaveShowsAgainOnlyOnceItsContentIsFound(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author := n[0]
	w.isolate(author)
	hidden := author.write("f0").Versions[0].Dot
	w.run(time.Second)
	last := author.write("f1")
	w.run(time.Second)
	author.mu.Do(func() {
		author.committer.disown(causal.SetOf(hidden)) // as a kill before its commit does
		author.wants.lose(causal.SetOf(last.Versions[0].Dot))
		if !author.archive.firm.Waiting().Has(hidden) {
			t.Error("it is in effect again, though nothing has looked for its content")
		}
	})
	w.run(time.Second)
	author.wantFile("f", []byte("f1"))
}

func TestWaivedSaveLeavesTheFolderThoughTheIndexIsOlder(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author := n[0]
	author.write("f0")
	w.run(time.Second)
	w.isolate(author)
	lost := author.write("f1").Versions[0]
	w.run(time.Second)
	author.mu.Do(func() { // This is all that a replay of the waiver does.
		author.committer.disown(causal.SetOf(lost.Dot))
		author.wants.requeue(causal.SetOf(lost.Dot))
		must.Get(0, author.reconciler.write(folder.Waivers([]causal.Ref{lost.Ref()})))
	})
	if author.reconcile(); author.archive.tree.Shown.Has(lost.Dot) {
		t.Error("it shows on its author, and on no other device")
	}
}

func TestWaitingEditKeepsItsDeletedDirectoryPastHistory(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.put("dir/f", []byte("old"))
	w.run(time.Second)
	w.isolate(author)
	edit := author.put("dir/f", random(3<<20)).Versions[0]
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	w.isolate(author)
	b.plan(func(p *folder.Plan) error { return p.Remove("dir", true) })
	w.loseHistory(b)
	if !b.archive.tree.Waiting.Has(edit.Dot) || len(b.archive.tree.Past) > 0 {
		t.Fatal("the edit does not wait, or history is left")
	}
	if _, _, known := b.archive.tree.DirPath(edit.Parent); !known {
		t.Error("the device no longer knows where the edit would show")
	}
}

// The only member that knew the last save to be synced has lost it, and had let go of the one before.
func TestFileWhoseLastTwoVersionsAreLostIsListedAsLost(t *testing.T) {
	w, n := newWorld(t, "author", "gone", "away")
	author, gone, away := n[0], n[1], n[2]
	author.write("f0")
	w.run(time.Second)
	w.isolate(away)
	second := author.write("f1").Versions[0]
	w.loseHistory(author, gone)
	w.checkpoint(author)
	w.isolate(gone)
	last := author.write("f2").Versions[0]
	w.run(time.Second)
	author.mu.Do(func() { author.historian.expire(author.archive.tree.Get(second.Dot)) })
	author.evict(gone)
	w.run(time.Minute) // Its envelope is not rewrapped.
	author.erase("store/chunks")
	w.connect(author, away)
	w.run(20 * lossDelay)
	for _, n := range []*node{author, away} {
		if e, err := n.archive.tree.Lookup("f"); err != nil || e.Dot != last.Dot {
			t.Errorf("%s lists %v: %v", n.name, e.Dot, err)
		}
	}
	away.wantSync(ErrUnheld)
}

func TestFileIsNotDeletedByItsRenameAlone(t *testing.T) {
	w, n := newWorld(t, "author", "holder", "away")
	author, away := n[0], n[2]
	w.isolate(away)
	author.write("f0", "f1")
	w.ageHistory()
	w.checkpoint(author)
	away.cutOffAtCheckpoint(author)
	rename := author.move("f", "g").Versions[0]
	w.run(time.Second)
	item, _, err := author.archive.shelf.Read(author.archive.tree.Get(rename.Dot).Segment, rename.Dot)
	must.Get(0, err)
	away.mu.Do(func() {
		in := intake{archive: &away.archive}
		in.admit(&arrival{Item: item, meta: rename.Meta})
		must.Get(in.finish())
	})
	must.Get(away.archive.tree.Lookup("g"))
	_, err = away.ChangeInOrder(1, func(t *folder.Tree) ([]folder.Draft, error) {
		plan := t.At(folder.DirID{}).Plan(nil, w.now.UnixNano())
		err := plan.Remove("g", false)
		return plan.Drafts, err
	})
	if !errors.Is(err, ErrCatchingUp) {
		t.Errorf("a deletion that would bring back the old name gave %v", err)
	}
	w.connectAll()
	w.run(time.Second)
	away.remove("g")
	w.run(time.Second)
	author.wantNames(0)
}

func TestMarkOutlivesACheckpointThatTakesBackItsWord(t *testing.T) {
	w, n := newWorld(t, "a", "b", "away")
	a, away := n[0], n[2]
	a.write("f0")
	w.run(time.Second)
	w.isolate(away)
	synced := a.write("f1").Versions[0].Dot
	w.loseHistory(n[:2]...)
	w.checkpoint(a)
	for _, text := range []string{"g0", "h0"} { // No start will read the mark again.
		a.restart(func() {})
		n[1].restart(func() {})
		w.connect(a, n[1])
		a.write(text)
		w.run(time.Second)
	}
	later := a.checkpoints.compute() // as by two members that lack the save
	later = causal.NewCheckpoint(a.cfg.Circle, later.Frontier, later.Live, causal.SetOf(synced))
	for _, n := range n[:2] {
		later.Sign(n.cfg.Sign)
	}
	for _, n := range n[:2] {
		n.checkpoints.keep(later, func() bool { return true })
	}
	for _, n := range n[:2] {
		n.erase("store/chunks")
	}
	w.connectAll()
	w.run(10 * lossDelay)
	for _, n := range []*node{a, away} {
		if !n.archive.tree.Shown.Has(synced) {
			t.Errorf("%s does not list the synced save", n.name)
		}
	}
}

func TestSavedRenameOfAPlaceholderShowsAfterAKillWithNoPacks(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	w.isolate(author)
	b.hearOf(author.put("f", random(3<<20)), author)
	b.erase("store/chunks")
	w.run(time.Minute)
	renamed := b.move("f", "g")
	w.settle()
	b.wantLevel(renamed, InEffect, true)
	b.killAndErase()
	if _, err := b.archive.tree.Lookup("g"); err != nil {
		t.Error(err)
	}
}

func TestSavedRenameOfAPlaceholderThatWasListedLateShowsAfterAKill(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	w.isolate(author)
	author.inOrder = true
	author.put("earlier", random(3<<20))
	data := random(3 << 20)
	author.put("f", data)
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	w.isolate(author)
	if _, err := b.archive.tree.Lookup("f"); err == nil {
		t.Fatal("f is listed ahead of the save that it follows")
	}
	b.plan(func(p *folder.Plan) error { return p.Put("earlier", folder.Write{}) })
	b.move("f", "g")
	renamed := b.move("g", "h")
	w.settle()
	b.wantLevel(renamed, Saved, true)
	b.kill()
	b.open()
	for name, want := range map[string]bool{"f": false, "g": false, "h": true} {
		if _, err := b.archive.tree.Lookup(name); (err == nil) != want {
			t.Errorf("looking up %s gives %v", name, err)
		}
	}
	w.connectAll()
	w.run(time.Minute)
	author.wantFile("h", data)
	b.wantFile("h", data)
}

// The content that lists the placeholder has come since the index was saved, so a start finds it only after the replay.
func TestRenameOfAPlaceholderThatFollowsLateContentShowsAfterAKill(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	w.isolate(author)
	author.inOrder = true
	author.put("earlier", random(3<<20))
	author.put("f", random(12<<20))
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	w.isolate(author)
	b.restart(func() {})
	w.connect(author, b)
	b.stalled = true
	w.stepUntil(func() bool { _, err := b.archive.tree.Lookup("f"); return err == nil })
	w.isolate(author)
	b.move("f", "g")
	b.kill()
	b.open()
	if _, err := b.archive.tree.Lookup("g"); err != nil {
		t.Error(err)
	}
}

func TestSavedRenameOfAPlaceholderThatFollowsAGroupShowsAfterAKill(t *testing.T) {
	w, n := newWorld(t, "author", "b", "holder")
	author, b, holder := n[0], n[1], n[2]
	w.isolate(author)
	w.isolate(b)
	author.inOrder = true
	author.put("earlier", random(3<<20))
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	w.isolate(author)
	author.put("earlier", random(3<<20))
	w.connect(author, holder)
	w.run(time.Second)
	w.isolate(author)
	author.put("f", random(3<<20))
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	w.isolate(author)
	renamed := b.move("f", "g")
	w.settle()
	b.wantLevel(renamed, Saved, true)
	b.kill()
	b.open()
	for name, want := range map[string]bool{"f": false, "g": true} {
		if _, err := b.archive.tree.Lookup(name); (err == nil) != want {
			t.Errorf("looking up %s gives %v", name, err)
		}
	}
}
