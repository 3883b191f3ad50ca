package replica

import (
	"crypto/rand"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// The device that deleted the directory may have no history of it, so the other must name it.
func TestDirectoryIsRevivedOnceTheDiskHasRoom(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	a.put("dir/old", []byte("old"))
	w.run(time.Second)
	w.isolate(b)
	b.put("dir/new", []byte("new"))
	a.plan(func(p *folder.Plan) error { return p.Remove("dir", true) })
	w.run(time.Second)
	a.stalled, b.stalled = true, true
	w.connectAll()
	b.store.Reserve.MarkShort()
	b.reconcile()
	b.stalled = false
	w.run(3 * retryTime)
	if e, err := b.archive.tree.At(folder.DirID{}).Lookup("dir"); err != nil || e.Version == nil {
		t.Errorf("the directory has no version: %v", err)
	}
}

func TestRenameOfContentThatNeverCameIsGivenUpWithIt(t *testing.T) {
	for _, to := range []string{"file", "elsewhere"} {
		w, n := newWorld(t, "a", "b")
		a, b := n[0], n[1]
		a.put("file", []byte("old"))
		w.run(time.Second)
		d := b.put("temp", random(3<<20)).Versions[0].Dot
		w.stepUntil(func() bool { return a.archive.tree.Shown.Has(d) })
		w.isolate(b)
		a.move("temp", to)
		a.evict(b)
		w.run(10 * time.Second)
		a.wantNames(1)
		a.wantFile("file", []byte("old"))
	}
}

// A member that acted on the second deletion first would revive the directory for its child.
func TestDeletionOfADirectoryFollowsTheBulkDeletionThatEmptiedIt(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	remove := func(on lane.Lane, path string) {
		must.Get(author.Change(on, func(t *folder.Tree) ([]folder.Draft, error) {
			plan := t.At(folder.DirID{}).Plan(rand.Reader, w.now.UnixNano())
			err := plan.Remove(path, on == lane.Bulk)
			return plan.Drafts, err
		}))
	}
	author.put("x/x/f", nil)
	w.run(time.Minute)
	w.between(author, b).urgentOnly = true
	remove(lane.Bulk, "x/x")
	remove(lane.Urgent, "x")
	w.run(time.Minute)
	w.between(author, b).urgentOnly = false
	w.run(time.Minute)
	for _, n := range n {
		if _, err := n.archive.tree.Lookup("x"); err == nil {
			t.Errorf("%s has the directory again", n.name)
		}
	}
}
