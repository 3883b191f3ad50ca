package replica

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
)

// oweMark leaves the device with a firm mark that it has yet to append.
func (n *node) oweMark() {
	d := n.write("f0").Versions[0].Dot
	n.w.run(time.Second)
	n.committer.unrecorded = causal.SetOf(d)
}

func TestMarksAreNotCalledSecureWhileAFullDiskRefusesThem(t *testing.T) {
	_, n := newWorld(t, "a")
	a, refuse := n[0], false
	a.hook(func(call, name string) error {
		if refuse && call == "create" && strings.HasSuffix(name, ".seg") {
			return syscall.ENOSPC
		}
		return nil
	})
	a.oweMark()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.archive.shelf.Finish()
	a.space.NoteFull()
	if refuse = true; a.committer.secureMarks() == nil {
		t.Error("they are called secure")
	}
	refuse = false // The disk is still called full, and has room in its reserve.
	if err := a.committer.secureMarks(); err != nil || len(a.committer.unrecorded) > 0 {
		t.Errorf("%v are left, with %v", a.committer.unrecorded, err)
	}
}

func TestMarksAreNotCalledSecureWhileAnotherCallerCommitsThem(t *testing.T) {
	_, n := newWorld(t, "a")
	a, during := n[0], func() {}
	a.hook(func(call, name string) error {
		if call == "sync" && strings.HasSuffix(name, ".seg") {
			during()
		}
		return nil
	})
	a.oweMark()
	var released atomic.Bool
	early := make(chan bool, 1)
	during = func() {
		during = func() {}
		locked := make(chan struct{})
		go a.mu.Do(func() {
			close(locked)
			early <- a.committer.secureMarks() == nil && !released.Load()
		})
		<-locked
		a.mu.Do(func() { released.Store(true) }) // The second caller has returned, or waits.
	}
	a.mu.Do(func() { must.Get(0, a.committer.secureMarks()) })
	if <-early {
		t.Error("the second caller did not wait for the fsync")
	}
}

// The index knows of both headers, and not of the content that came after it was saved.
func TestSaveThatReplacedAnUnsentOneShowsAsSoonAsTheDeviceStarts(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	w.isolate(author)
	author.put("f", random(3<<20))
	last := author.put("f", random(3<<20)).Versions[0]
	p := w.connect(author, b)
	w.stepUntil(func() bool { return b.archive.tree.Waiting.Has(last.Dot) })
	must.Get(0, b.snapshots.save(true))
	b.stalled, p.urgentOnly = true, false
	w.stepUntil(func() bool { return b.archive.tree.Shown.Has(last.Dot) })
	must.Get(0, b.store.Commit(lane.Bulk))
	b.kill()
	if b.open(); !b.archive.tree.Shown.Has(last.Dot) {
		t.Error("the save that it showed is waiting again")
	}
}

func TestRemovalDuringARewriteIsNoFailureOfTheDisk(t *testing.T) {
	_, n := newWorld(t, "a", "b")
	a := n[0]
	a.oweMark()
	n[1].evict(a)
	must.Get(0, a.Merge(n[1].Log().Since(a.Log().Heads())))
	a.mu.Do(func() {
		// A rewrite or a collection goes on from here, having let go of the lock.
		err := a.committer.secureMarks()
		if a.health.diskError(err); err == nil {
			t.Error("marks that cannot be written are called durable")
		}
	})
	if err := a.Err(); err != nil {
		t.Errorf("the device has stopped: %v", err)
	}
}

// A rewrite moves a segment's marks into its versions. The index has the video, and is older than its mark.
func TestAMarkOutlivesTheRewriteOfItsSegmentAndAKill(t *testing.T) {
	w, n := newWorld(t, "author", "b", "c")
	author, b := n[0], n[1]
	b.SetMetered(true)
	w.isolate(author)
	w.run(time.Second)
	author.inOrder = true
	video := author.put("video", random(3<<20)).Versions[0]
	author.mkdir("later")
	w.connect(author, b)
	w.run(time.Second)
	must.Get(0, b.snapshots.save(true))
	w.connect(author, n[2])
	w.stepUntil(func() bool { return !b.archive.firm.Pending().Has(video.Dot) })
	b.mu.Do(func() {
		must.Get(0, b.committer.secureMarks())
		b.archive.shelf.Condemn(b.archive.tree.Get(video.Dot).Segment)
	})
	b.Do(Rewrap)
	b.kill()
	if b.open(); b.archive.firm.Pending().Has(video.Dot) || len(b.archive.tree.Waiting) > 0 {
		t.Errorf("the mark is lost\n%s", Describe(b.Replica))
	}
}
