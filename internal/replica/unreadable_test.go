package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// With no pack left, a power cut during the first save looks like an erasure.
func TestLoneDeviceDoesNotListItsFirstSaveIfThatIsTorn(t *testing.T) {
	_, n := newWorld(t, "lone")
	n[0].put("f", random(1000))
	n[0].killAndErase()
	n[0].wantNames(0)
}

// The link has first set the synced side of the conflict apart, which leaves the file no edit.
func TestLinkToALostSideOfAConflictListsNothingUnreadable(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	w.isolate(author)
	b.write("f1")
	w.run(time.Second)
	author.put("f", random(3<<20))
	w.connect(author, b).urgentOnly = true
	w.run(time.Second)
	must.Get(author.read(author.archive.tree.At(folder.DirID{}).CopiesOf("f")[0].Path))
	w.isolate(author)
	author.plan(func(p *folder.Plan) error { return p.Link("f", "g", nil) })
	w.run(time.Second)
	author.erase("store/chunks")
	w.connectAll()
	w.run(10 * lossDelay)
	for _, n := range n {
		n.wantFile("f", []byte("f1"))
		n.wantNames(1)
	}
}

// lostFromAFormerMember has a save reach b alone, whose author is then evicted. b loses it after meddle.
func lostFromAFormerMember(t *testing.T, meddle func(b *node)) (b, c *node) {
	w, n := newWorld(t, "author", "b", "c")
	author, b, c := n[0], n[1], n[2]
	w.isolate(c)
	author.stalled = true // It reports no copy.
	author.put("f", random(1000))
	w.run(time.Second)
	w.isolate(author)
	meddle(b)
	b.evict(author)
	w.run(time.Second)
	b.killAndErase()
	w.connect(b, c)
	w.run(10 * lossDelay)
	return b, c
}

func (n *node) mkdir(path string) *Receipt {
	return n.plan(func(p *folder.Plan) error { return p.Mkdir(path, folder.Attrs{}, false) })
}

// The save comes back from the other member, and the file that it follows does not.
func TestOwnSaveDoesNotWaitForGoodBehindAFormerMembersLostSave(t *testing.T) {
	w, n := newWorld(t, "author", "b", "c")
	author, b, c := n[0], n[1], n[2]
	w.isolate(c)
	author.stalled = true // It reports no copy.
	author.put("f", random(3<<20))
	w.run(time.Second)
	w.isolate(author)
	b.evict(author)
	b.move("f", "g")
	b.inOrder = true
	b.write("saved")
	w.connect(b, c).urgentOnly = true
	w.run(time.Second)
	b.killAndErase()
	w.connect(b, c)
	w.run(10 * lossDelay)
	b.wantFile("s", []byte("saved"))
	c.wantFile("s", []byte("saved"))
}

func TestOwnChangeDoesNotWaitForGoodBehindAFormerMembersLostSave(t *testing.T) {
	b, c := lostFromAFormerMember(t, func(b *node) {
		b.move("f", "g")
		b.mkdir("dir")
	})
	b.wantNames(1)
	c.wantNames(1)
}

func TestFormerMembersLostSaveFailsOneSync(t *testing.T) {
	b, _ := lostFromAFormerMember(t, func(*node) {})
	if s := b.Status(); s.Damaged != 0 || s.Lost != 1 {
		t.Errorf("%d are damaged and %d lost, though the user can delete nothing", s.Damaged, s.Lost)
	}
	for _, want := range []bool{false, true} {
		sync := b.Barrier(Synced)
		b.w.run(time.Second)
		if b.wantLevel(sync, Synced, want); (sync.Err() == nil) != want {
			t.Errorf("the sync gave %v", sync.Err())
		}
	}
}
