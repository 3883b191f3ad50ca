package replica

import (
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A power cut can take a save from a device and leave the waiver, which is in another segment.
func TestWaiverCountsForASaveThatComesAfterIt(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w, n := newWorld(t, "author", "b")
		author, b := n[0], n[1]
		w.isolate(author)
		lost := author.put("f", random(3<<20)).Versions[0]
		b.mu.Do(func() { must.Get(0, b.reconciler.write(folder.Waivers([]causal.Ref{lost.Ref()}))) })
		if restart {
			b.restart(func() {})
		}
		w.connect(author, b).urgentOnly = true
		if w.run(time.Second); !b.archive.tree.Waiting.Has(lost.Dot) {
			t.Fatalf("with a restart: %v, the save is listed, or has not come", restart)
		}
	}
}

func TestRenameOfALostNewFileGivesBackWhatItReplaced(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	w.isolate(b)
	a.write("f0")
	b.write("f1")
	w.connectAll()
	w.run(time.Second)
	a.remove("f") // The conflict copy keeps its name.
	w.run(time.Second)
	before := must.Get(a.archive.tree.List(""))
	w.isolate(b)
	b.write("t0")
	b.move("t", "f")
	w.run(time.Second)
	b.erase("store/chunks")
	w.connectAll()
	w.run(10 * lossDelay)
	for _, n := range n {
		if after := must.Get(n.archive.tree.List("")); len(after) != 1 || after[0].Path != before[0].Path {
			t.Errorf("%s lists %d files, the first as %q, want only %q", n.name, len(after), after[0].Path, before[0].Path)
		}
	}
}

func TestRenameOfAFormerMembersLostSaveShowsEverywhere(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	a, b := n[0], n[1]
	a.write("f0")
	w.run(time.Second)
	w.isolate(n[2])
	d := a.write("f1").Versions[0].Dot
	w.stepUntil(func() bool { return b.archive.tree.Shown.Has(d) })
	w.isolate(a)
	b.move("f", "g")
	b.evict(a)
	if w.run(time.Second); !b.archive.firm.Pending().Has(d) {
		t.Fatal("the save was synced")
	}
	b.erase("store/chunks")
	w.connect(b, n[2])
	w.run(10 * lossDelay)
	b.wantFile("g", []byte("f0"))
	n[2].wantFile("g", []byte("f0"))
}

func TestSaveIsWaivedOnceTheSearchForItsContentHasEnded(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author := n[0]
	w.isolate(author)
	lost := author.put("f", random(3<<20)).Versions[0]
	w.run(time.Second)
	w.unreconciled = true
	author.erase("store/chunks")
	w.connectAll()
	w.run(time.Minute)
	author.mu.Do(func() {
		author.wants.Unqueue(lost.Dot)
		author.wants.start(lost, nil)
		author.alarms[Reconcile].Soon()
	})
	author.again[Reconcile], w.unreconciled = author.Do(Reconcile), false
	w.run(10 * lossDelay)
	n[1].wantNames(0)
}

func TestRenameOfADeletedPlaceholderWaitsForItsContent(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	w.isolate(author)
	data := random(3 << 20)
	author.put("temp", data)
	author.move("temp", "doc")
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	w.isolate(author)
	b.remove("temp")
	w.run(10 * lossDelay)
	b.wantNames(0)
	w.connectAll()
	w.run(time.Second)
	b.wantFile("doc", data)
}

func TestAuthorWaivesTheRenameOfALostFile(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author := n[0]
	w.isolate(author)
	author.write("f0")
	author.move("f", "g")
	author.write("g1")
	rename := author.move("g", "h").Versions[0].Dot
	w.run(time.Second)
	author.erase("store/chunks")
	w.connectAll()
	w.run(10 * lossDelay)
	for _, n := range n {
		if n.wantNames(0); !n.archive.firm.Waived().Has(rename) {
			t.Errorf("%s would have later changes wait for the rename", n.name)
		}
	}
}

func TestRenameOfALostSaveCarriesAnEditMadeApart(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	w.isolate(author)
	author.put("f", random(3<<20))
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	w.isolate(author)
	renamed := b.move("f", "g")
	w.run(time.Second)
	author.erase("store/chunks")
	author.write("f1")
	w.connectAll()
	w.stepUntil(func() bool { _, ok := b.Reached(renamed, Synced); return ok })
	author.wantFile("g", []byte("f1"))
	w.run(10 * lossDelay)
	for _, n := range n {
		n.wantNames(1)
		n.wantFile("g", []byte("f1"))
	}
}

// The author sees a save settle once it has deleted the one before. Its holder needs that deletion too.
func TestSaveIsNotSyncedUntilItsHolderCanShowIt(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.inOrder = true
	w.isolate(b)
	author.put("first", random(3<<20))
	second := author.write("second")
	link := w.connect(author, b)
	link.urgentOnly = true
	w.run(time.Second)
	if d := second.Versions[0].Dot; !b.book.Content.Has(d) || b.archive.tree.Shown.Has(d) {
		t.Fatal("the second save is not waiting on its holder")
	}
	link.frozen = true
	author.remove("first")
	w.run(time.Second)
	author.wantLevel(second, Synced, false)
	if n := author.Status().UnsyncedChanges; n != 2 {
		t.Errorf("%d changes are unsynced, want the save and the deletion", n)
	}
	b.restart(func() {})
	w.connect(author, b).urgentOnly = true
	w.stepUntil(func() bool { _, ok := author.Reached(second, Synced); return ok })
	w.isolate(author)
	b.restart(func() {})
	b.wantFile("s", []byte("second"))
}

func TestSyncedSaveStillShowsAfterAKillInTheMiddleOfACheckpoint(t *testing.T) {
	w, n := newWorld(t, "a", "b", "author", "holder")
	a, author, holder := n[0], n[2], n[3]
	author.inOrder = true
	author.write("f0", "t0")
	w.run(time.Second)
	a.write("t1")
	w.run(time.Second)
	w.isolate(author)
	w.isolate(holder)
	a.write("f1", "f2")
	w.ageHistory()
	w.checkpoint(a)
	w.connect(author, holder)
	saved := author.write("x0")
	w.run(time.Second)
	author.wantLevel(saved, Synced, true)
	w.isolate(author)
	w.connect(a, holder)
	w.stepUntil(holder.archive.staging)
	holder.kill()
	holder.open()
	holder.wantFile("x", []byte("x0"))
}

func TestSaveThatComesWhileACheckpointIsWrittenIsSyncedOnlyOnceAKillWouldKeepIt(t *testing.T) {
	w, n := newWorld(t, "a", "b", "author", "holder")
	a, author, holder := n[0], n[2], n[3]
	var during func()
	holder.hook(func(call, name string) error {
		if f := during; f != nil && call == "create" && strings.Contains(name, "checkpoints") {
			during = nil
			f()
		}
		return nil
	})
	w.connectAll()
	author.inOrder = true
	author.write("f0", "t0")
	w.run(time.Second)
	a.write("t1")
	w.run(time.Second)
	w.isolate(author)
	w.isolate(holder)
	a.write("f1", "f2")
	w.ageHistory()
	w.checkpoint(a)
	w.connect(author, holder)
	w.run(time.Second)
	var saved *Receipt
	during = func() {
		w.unreconciled, saved = true, author.write("x0")
		w.settle()
		author.wantLevel(saved, Synced, false)
	}
	holder.checkpoints.keep(a.archive.log.Checkpoints()[0], func() bool { return true })
	w.settle()
	author.wantLevel(saved, Synced, true)
	holder.kill()
	holder.open()
	holder.wantFile("x", []byte("x0"))
}

// Such a rename has no copy, and is held along with its header.
func TestRenameOfAFileThatNobodyHasIsNotSyncedUntilAMemberCanShowIt(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	author.erase("store/chunks")
	b.erase("store/chunks")
	w.connectAll()
	w.run(10 * lossDelay)
	w.isolate(b)
	author.inOrder = true
	author.put("first", random(3<<20))
	renamed := author.move("f", "g")
	link := w.connect(author, b)
	link.urgentOnly = true
	if w.run(time.Second); !b.archive.tree.Waiting.Has(renamed.Versions[0].Dot) {
		t.Fatal("the rename is not waiting on the other member")
	}
	link.frozen = true
	author.remove("first")
	w.run(time.Second)
	author.wantLevel(renamed, Synced, false)
	link.frozen = false
	w.run(time.Second)
	author.wantLevel(renamed, Synced, true)
}

// A power cut can take a header from under the one that replaces it.
func TestSaveThatComesAfterItsSuccessorSettlesWithIt(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	w.isolate(author)
	old := author.put("f", random(3<<20)).Versions[0]
	author.restart(func() {})
	next := author.write("f1").Versions[0]
	for _, v := range []*folder.Version{next, old} {
		item, _, err := author.archive.shelf.Read(author.archive.tree.Get(v.Dot).Segment, v.Dot)
		must.Get(0, err)
		b.mu.Do(func() {
			in := intake{archive: &b.archive}
			in.admit(&arrival{Item: item, meta: v.Meta})
			must.Get(in.finish())
		})
	}
	b.mu.Do(func() { b.archive.hearFirm(MembersWord, causal.SetOf(next.Dot)) })
	if pending := b.archive.firm.Pending(); len(pending) > 0 {
		t.Errorf("%v would hold up all that follows it", pending)
	}
}

func TestRenameIsWholeOnceItsEditIsThoughNobodyOffersIt(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	w.isolate(author)
	author.put("f", random(3<<20))
	link := w.connect(author, b)
	link.urgentOnly = true
	w.run(time.Second)
	author.stalled = true // It commits nothing, and so never reports the rename.
	rename := b.move("f", "g").Versions[0].Dot
	w.run(time.Second)
	link.urgentOnly = false
	if w.run(time.Second); !b.book.Content.Has(rename) {
		t.Error("the rename waits for bytes that are here")
	}
}
