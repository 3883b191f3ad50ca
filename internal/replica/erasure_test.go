package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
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
	w.isolate(n[2])           // or it would answer by way of the other
	a.put("f", random(4<<10)) // Its marks never become durable, so it may have been synced.
	a.killAndErase()
	w.connect(a, n[1])
	w.run(10 * lossDelay)
	a.wantNoDenial("f")
}

// killAndErase restarts the device with no packs, from an index that knows nothing of its last saves.
func (n *node) killAndErase() {
	n.kill()
	must.Get(0, os.RemoveAll(filepath.Join(n.home, "store/chunks")))
	n.open()
}

// wantNoDenial requires that the device lists a path, or does not vouch for its listing.
func (n *node) wantNoDenial(path string) {
	n.w.t.Helper()
	if _, err := n.archive.tree.Lookup(path); err != nil && n.DoubtAt(folder.DirID{}, path, folder.OneName) == nil {
		n.w.t.Fatalf("%s: %v", n.name, err)
	}
}

func TestErasureDoubtsAFileWhoseDeletionWaitsForAPlaceholder(t *testing.T) {
	w, n := newWorld(t, "erased", "away")
	a, author := n[0], n[1]
	a.write("deleted")
	w.run(time.Second)
	author.stalled = true // It reports no second copy.
	author.put("new", random(4<<10))
	author.remove("d")
	w.run(time.Second)
	a.killAndErase()
	w.run(5 * time.Second)
	if e := must.Get(a.archive.tree.Lookup("d")); a.Doubt(e.Version) == nil {
		t.Error("the deleted file is served")
	}
}

func TestErasureDoubtsAWaivedSaveAfterARestart(t *testing.T) {
	w, n := newWorld(t, "erased", "away")
	a := n[0]
	a.write("older")
	w.run(time.Second)
	w.isolate(a)
	saved := a.put("f", random(4<<10)).Versions[0]
	a.killAndErase()
	a.mu.Do(func() { must.Get(0, a.reconciler.write(folder.Waivers([]causal.Ref{saved.Ref()}))) })
	a.kill()
	a.open()
	w.run(5 * time.Second)
	a.wantNoDenial("f")
}

func TestErasureDoubtsAFileUntilItsSuccessorHasCome(t *testing.T) {
	w, n := newWorld(t, "erased", "b")
	a, b := n[0], n[1]
	a.write("older")
	w.run(time.Second)
	a.stalled = true // It hears of no second copy.
	first := a.put("o-wal", random(4<<10)).Versions[0]
	w.run(time.Second)
	a.killAndErase()
	a.stalled = false
	b.put("o-wal", random(3<<20))
	b.mu.Do(func() { b.historian.expire(b.archive.tree.Get(first.Dot)) })
	w.connect(a, b).urgentOnly = true
	w.run(5 * time.Second)
	a.wantNoDenial("o-wal")
}

func TestEmptiedAuthorWaivesNothingWhileAMemberIsAway(t *testing.T) {
	w, n := newWorld(t, "emptied", "b", "away")
	a, b := n[0], n[1]
	w.isolate(n[2])
	w.between(a, b).urgentOnly = true
	a.put("f", random(3<<20)) // For all that b knows, the member that is away has it.
	w.run(time.Second)
	a.erase("store")
	w.connect(a, b)
	w.run(10 * lossDelay)
	a.wantNoDenial("f")
	b.wantNoDenial("f")

	w.connectAll()
	w.run(10 * lossDelay)
	a.wantNames(0)
	a.wantCurrent()
}

func TestErasedDeviceCallsItselfWholeOnlyOnceItsReportExplainsItsFolder(t *testing.T) {
	w, n := newWorld(t, "erased", "b")
	a, b := n[0], n[1]
	a.write("f0")
	w.run(time.Second)
	a.stalled = true // It commits nothing, so nobody marks the save.
	saved := a.put("f", random(3<<20)).Versions[0]
	w.stepUntil(func() bool { return b.book.Content.Has(saved.Dot) })
	a.killAndErase()
	a.stalled = false
	p := w.connect(a, b)
	p.urgentOnly = true
	w.run(time.Minute)
	a.stalled, p.urgentOnly = true, false
	w.stepUntil(func() bool { return a.archive.tree.Shown.Has(saved.Dot) })
	if a.mu.Do(a.catchUp.review); a.catchUp.Claim.Whole() {
		t.Error("it is whole, though a peer could not tell from its report that the save is to be had")
	}
	a.stalled = false
	w.stepUntil(func() bool { return a.catchUp.Claim.Whole() })
}

func TestRefilledDeviceDoesNotDenyAFileThatWaitsForAnother(t *testing.T) {
	w, n := newWorld(t, "emptied", "b")
	a, b := n[0], n[1]
	b.write("f0")
	w.run(time.Second)
	a.erase("store")
	b.inOrder = true
	b.put("f", random(3<<20))
	second := b.write("g0").Versions[0]
	p := w.connect(a, b)
	w.stepUntil(func() bool { return a.catchUp.Filled })
	p.urgentOnly = true
	w.stepUntil(func() bool { return a.committer.has(second.Dot) })
	if a.archive.tree.Shown.Has(second.Dot) {
		t.Fatal("it waits for nothing")
	}
	a.wantNoDenial("g")
	if w.run(time.Second); a.readyNow() == nil || a.readyFor("g") {
		t.Error("a reader is refused, and not made to wait")
	}
	p.urgentOnly = false
	w.run(time.Second)
	if err := a.Doubt(nil); err != nil {
		t.Error(err)
	}
}

// The edit's content is on no member in reach, so the file before it is the answer.
func TestReaderThatAStartLetsGoIsNotRefused(t *testing.T) {
	w, n := newWorld(t, "a", "holder", "author")
	a, holder, author := n[0], n[1], n[2]
	author.write("f0")
	w.run(time.Second)
	w.isolate(a)
	w.between(author, holder).urgentOnly = true
	edit := author.put("f", random(3<<20)).Versions[0]
	w.run(time.Second)
	w.isolate(author)
	w.connect(a, holder)
	w.run(time.Minute)
	a.mu.Do(func() { // The edit came during a start, which this review ends.
		a.catchUp.Starting = true
		a.catchUp.noteWaiting(edit, nil)
		a.catchUp.review()
	})
	if err := a.Doubt(must.Get(a.archive.tree.Lookup("f")).Version); err != nil {
		t.Error(err)
	}
}

// All that a founder has saved alone is pending, so one program's files wait for each other.
func TestSecondDeviceAnswersDuringItsFirstSync(t *testing.T) {
	for name, tc := range map[string]struct {
		members []string
		erased  bool
		want    error
	}{
		"joined":              {[]string{"founder", "new"}, false, nil},
		"joined, then erased": {[]string{"founder", "new"}, true, ErrCatchingUp},
		"joined as the third": {[]string{"founder", "new", "away"}, false, ErrCatchingUp},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, tc.members...)
			founder, joiner := n[0], n[1]
			w.isolate(founder)
			log := joiner.Log()
			joiner.restart(func() {
				must.Get(0, errors.Join(os.RemoveAll(filepath.Join(joiner.home, "store")), Join(joiner.cfg.Disk, joiner.cfg.Tenure, log)))
			})
			if tc.erased {
				joiner.erase("store")
			}
			founder.inOrder = true
			founder.put("film", random(8<<20))
			founder.put("sequel", random(8<<20))
			note := founder.write("note").Versions[0]
			p := w.connect(joiner, founder)
			w.stepUntil(func() bool { // The link is slow.
				w.now = w.now.Add(200 * time.Millisecond)
				return joiner.catchUp.Filled
			})
			p.urgentOnly = true
			if w.run(time.Second); !joiner.committer.has(note.Dot) || joiner.archive.tree.Shown.Has(note.Dot) {
				t.Fatal("nothing waits for the films:", Describe(joiner.Replica))
			}
			if err := joiner.Doubt(nil); !errors.Is(err, tc.want) || (joiner.readyNow() == nil) != (tc.want == nil) {
				t.Errorf("a listing meets %v, and Ready says %v", err, joiner.readyNow())
			}
			if joiner.recorded().Joined {
				t.Error("a filled store still passes for a new one")
			}
		})
	}
}
