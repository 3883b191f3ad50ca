package replica

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
)

// putLong saves a file that takes several short walks to check. It is mostly holes.
func (n *node) putLong(path string) *Receipt {
	lease := n.Lease(lane.Urgent)
	defer lease.Release()
	editor := n.w.codec.NewEditor(lease, content.Ref{})
	defer editor.Close()
	for i := range int64(6000) {
		must.Get(editor.WriteAt(random(16), i<<20))
	}
	ref, key, err := editor.Commit()
	must.Get(0, err)
	return n.plan(func(p *folder.Plan) error { return p.Put(path, folder.Write{Content: ref, Key: key}) })
}

func TestLargeSaveIsNotCalledLostWhileItIsChecked(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "a")
	a := n[0]
	receipt := a.putLong("f")
	a.Do(CommitUrgent)
	if _, saved := a.Reached(receipt, Saved); saved || receipt.Err() != nil {
		t.Errorf("before its chunks are checked, it is saved: %v, with error %v", saved, receipt.Err())
	}
	w.run(time.Second)
	a.wantLevel(receipt, Saved, true)
}

// mostlyFetched returns a device that is offline, with f whole and all but the end of a
// large file called t.
func mostlyFetched(t *testing.T) (w *world, server, laptop *node, large *folder.Version) {
	w, n := newWorld(t, "server", "laptop")
	server, laptop = n[0], n[1]
	server.put("f", []byte("whole"))
	w.run(time.Second)
	w.isolate(laptop)
	large = server.putLong("t").Versions[0]
	w.run(time.Second)
	w.connect(server, laptop).urgentOnly = true
	w.run(time.Second)
	w.isolate(laptop)
	var chunks [][]byte
	last := 0
	server.stock.Walker(func(ref content.Ref) {
		if ref.Level == 0 {
			last = len(chunks)
		}
		chunks = append(chunks, must.Get(server.stock.Append(nil, ref.ID)))
	}).Whole(large.Content)
	must.Get(laptop.stock.Take(lane.Bulk, append(chunks[:last], chunks[last+1:]...)))
	if _, found := laptop.wants.fetcher.Try(large.Content); found != fetch.Unsure {
		t.Fatalf("a short walk finds %d", found)
	}
	return w, server, laptop, large
}

func TestLargeFileThatIsMostlyHereIsNotWhole(t *testing.T) {
	t.Parallel()
	w, _, laptop, large := mostlyFetched(t)
	plan := laptop.archive.tree.At(folder.DirID{}).Plan(rand.Reader, w.now.UnixNano())
	must.Get(0, plan.Rename("t", "f", folder.RenameOptions{}))
	if _, absent := errors.AsType[*AbsentError](laptop.RequireWhole(plan.Drafts)); !absent {
		t.Error("it may be renamed over another file without a fetch")
	}
	if reach := laptop.Reach(large); reach != folder.OutOfReach {
		t.Errorf("its reach is %d", reach)
	}
	// An undo writes without that check.
	laptop.move("t", "f")
	w.run(time.Second)
	if e := must.Get(laptop.archive.tree.Lookup("f")); !laptop.Has(e.Version) {
		t.Error("it has hidden a whole file")
	}
}

func TestLargeFileThatIsMostlyHereIsWholeAfterAFetch(t *testing.T) {
	t.Parallel()
	w, server, laptop, _ := mostlyFetched(t)
	w.connect(server, laptop)
	w.run(time.Second)
	plan := laptop.archive.tree.At(folder.DirID{}).Plan(rand.Reader, w.now.UnixNano())
	must.Get(0, plan.Rename("t", "f", folder.RenameOptions{}))
	if err := errors.Join(laptop.fetch("t"), laptop.RequireWhole(plan.Drafts)); err != nil {
		t.Error(err)
	}
}

func TestMoveOfALargeFileThatIsMostlyHereIsSaved(t *testing.T) {
	t.Parallel()
	w, _, laptop, _ := mostlyFetched(t)
	receipt := laptop.move("t", "u")
	w.run(time.Second)
	laptop.wantLevel(receipt, Saved, true)
}
