package replica

import (
	"crypto/rand"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// inSteps makes a change of any size as package files does.
func (n *node) inSteps(work func(*folder.Plan) error) {
	job := n.archive.tree.At(folder.DirID{}).Plan(rand.Reader, n.w.now.UnixNano()).InSteps(work)
	defer job.Stop()
	for done := false; !done; {
		must.Get(n.Change(lane.Bulk, func(*folder.Tree) (_ []folder.Draft, err error) {
			var step folder.Plan
			done, err = job.Step(&step)
			return step.Drafts, err
		}))
	}
}

// importTiny saves files of a few bytes under t, a hundred to a directory.
func (n *node) importTiny(files int, text string) {
	for first := 0; first < files; first += 32 {
		lease := n.Lease(lane.Bulk)
		var writes []folder.Write
		for i := first; i < min(first+32, files); i++ {
			ref, key, err := n.w.codec.Write(lease, strings.NewReader(fmt.Sprint(text, i)))
			writes = append(writes, folder.Write{Content: must.Get(ref, err), Key: key})
		}
		must.Get(n.Change(lane.Bulk, func(t *folder.Tree) ([]folder.Draft, error) {
			plan := t.At(folder.DirID{}).Plan(rand.Reader, n.w.now.UnixNano())
			for i, w := range writes {
				must.Get(0, plan.Put(fmt.Sprintf("t/%d/f%d", (first+i)/100, first+i), w))
			}
			return plan.Drafts, nil
		}))
		lease.Release()
	}
}

func TestNoHoldOfTheLockGrowsWithTheFolder(t *testing.T) {
	const files = MaxHoldRows / 2 // Nearly all work takes several rows for each.
	w, n := newWorld(t, "a", "b", "late")
	a, b, late := n[0], n[1], n[2]
	for _, d := range n {
		d.Replica.cfg.Tap = func(e Event) {
			if d.cfg.Tap(e); e.Rows > MaxHoldRows {
				t.Errorf("%s held the lock for %d rows:\n%s", d.name, e.Rows, debug.Stack())
			}
		}
	}
	// rest lets the devices finish their chores, without the checks that read everything.
	rest := func(wantFiles, wantCopies int) {
		t.Helper()
		for range 20 {
			w.now = w.now.Add(time.Second)
			w.settle()
		}
		if s := a.Status(); s.Files != wantFiles || s.Conflicts != wantCopies || s.Unsynced > 0 || t.Failed() {
			t.Fatalf("got %+v", s)
		}
	}
	remove := func(p *folder.Plan) error { return p.Remove("t", true) }

	w.isolate(late)
	w.isolate(b)
	a.importTiny(files, "a")
	b.importTiny(files/2, "a") // These are stored twice, and the next conflict.
	w.connect(a, b)
	rest(files, 0)
	w.isolate(b)
	a.importTiny(files/2, "edited")
	b.importTiny(files/2, "b")
	w.connect(a, b)
	rest(files+files/2, files/2)

	a.inSteps(remove)
	rest(0, 0)
	a.inSteps(func(p *folder.Plan) error { return p.Restore("t", "") })
	rest(files+files/2, files/2)
	w.connect(a, late)
	rest(files+files/2, files/2)
	w.isolate(late)

	since := w.now.UnixNano()
	b.inSteps(remove)
	rest(0, 0)
	a.inSteps(func(p *folder.Plan) error { p.Undo(b.self, since, func(folder.Undone) {}); return nil })
	rest(files+files/2, files/2)

	for _, d := range n[:2] {
		d.mu.Do(func() { d.historian.purged = slices.Clone(d.archive.tree.Past); d.collector.Demand() })
	}
	rest(files+files/2, files/2)
	w.connect(a, late) // It takes a checkpoint in place of all that it has.
	rest(files+files/2, files/2)
	a.evict(b)
	rest(files+files/2, files/2)
	if late.events[CheckpointAdopted] == 0 || late.Status().Files != files+files/2 || late.Status().Absent > 0 {
		t.Errorf("the returning device has %+v, after %d checkpoints", late.Status(), late.events[CheckpointAdopted])
	}
}
