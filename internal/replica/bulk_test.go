package replica

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

func TestRemovalInABulkChangeFollowsTheDraftsOfEarlierSteps(t *testing.T) {
	for _, files := range []int{step, 10 * step} {
		w, n := newWorld(t, "a", "b")
		a, b := n[0], n[1]
		a.put("old/f", []byte("old"))
		w.run(time.Second)
		w.isolate(a)
		lease, writes := a.Lease(lane.Bulk), make([]folder.Write, files)
		for i := range writes {
			ref, key, err := w.codec.Write(lease, bytes.NewReader(random(4<<10)))
			writes[i] = folder.Write{Content: must.Get(ref, err), Key: key}
		}
		made := must.Get(a.Change(lane.Bulk, func(t *folder.Tree) ([]folder.Draft, error) {
			plan := t.At(folder.DirID{}).Plan(rand.Reader, w.now.UnixNano())
			for i := range writes {
				must.Get(0, plan.Put(fmt.Sprint("f", i), writes[i]))
			}
			err := plan.Remove("old/f", false)
			return plan.Drafts, err
		})).Versions
		lease.Release()
		if awaited := a.archive.firm.Awaited(made[len(made)-1].Dot, 2*files); len(awaited) < files {
			t.Errorf("the removal follows %d of %d files", len(awaited), files)
		}
		w.connectAll()
		w.run(time.Second)
		if _, err := b.archive.tree.Lookup("old/f"); err == nil {
			t.Error("the removal never takes effect")
		}
	}
}

// An edit of a file that came back from an earlier tenure is followed by a cut.
func TestCutOfALostSaveIsNotWaitedFor(t *testing.T) {
	w, n := newWorld(t, "b", "a")
	b, a := n[0], n[1]
	w.isolate(a)
	a.write("f0")
	w.run(time.Second)
	a.evictAndRejoin(b)
	w.connectAll()
	w.run(5 * time.Second)
	w.isolate(a)
	a.put("f", random(3<<20))
	w.run(time.Second)
	a.erase("store/chunks")
	w.connectAll()
	w.run(10 * lossDelay)
	if len(a.archive.voidCuts()) == 0 {
		t.Fatal("no cut is left")
	}
	a.mu.Do(func() { a.catchUp.tell() })
	barrier := a.Barrier(Synced)
	w.run(time.Second)
	if a.wantLevel(barrier, Synced, true); a.Status().UnsyncedChanges > 0 {
		t.Error("the status counts it")
	}
}

func TestSyncThatAwaitsTheCutOfATornSaveReturns(t *testing.T) {
	for _, level := range []Level{Synced, All} {
		w, n := newWorld(t, "b", "a")
		b, a := n[0], n[1]
		w.isolate(a)
		a.write("f0")
		w.run(time.Second)
		a.evictAndRejoin(b)
		w.connectAll()
		w.run(5 * time.Second)
		a.restart(func() {})
		packs := a.storeFiles("chunks/*.pack")
		a.put("f", random(3<<20))
		a.kill()
		for _, name := range a.storeFiles("chunks/*.pack") {
			if !slices.Contains(packs, name) {
				must.Get(0, os.Remove(name))
			}
		}
		a.open()
		barrier := a.Barrier(level)
		w.connectAll()
		w.run(10 * lossDelay)
		a.wantLevel(barrier, level, true)
	}
}
