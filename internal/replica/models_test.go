package replica

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// putLike saves a new file as the mount does when its writer has read another.
func (n *node) putLike(model, path string, data []byte) *Receipt {
	lease := n.Lease(lane.Urgent)
	defer lease.Release()
	old := must.Get(n.archive.tree.Lookup(model))
	ref, key, err := n.w.codec.Write(lease, bytes.NewReader(data), old.Content)
	cut := n.Resembles(must.Get(ref, err), old.Content)
	return must.Get(n.Change(lane.Urgent, func(t *folder.Tree) ([]folder.Draft, error) {
		plan := t.At(folder.DirID{}).Plan(rand.Reader, n.w.now.UnixNano())
		err := plan.Put(path, folder.Write{Content: ref, Key: key})
		if cut {
			plan.Drafts[plan.Subject].CutFrom = old.Version.Ref()
		}
		return plan.Drafts, err
	}))
}

func TestASaveByRenamingSendsAPeerItsChangedChunks(t *testing.T) {
	for _, how := range []string{"connected", "apart", "restarted"} {
		w, n := newWorld(t, "a", "b")
		a, b, photo := n[0], n[1], random(6<<20)
		a.put("photo", photo)
		w.connectAll()
		w.settle()
		if w.isolate(a); how == "connected" {
			w.connect(a, b)
			w.settle()
		}
		tagged := slices.Concat(photo[:20], random(300), photo[20:])
		a.putLike("photo", "temp", tagged)
		w.settle()
		a.move("temp", "photo")
		if w.settle(); how == "restarted" {
			a.restart(func() {})
		}
		if how != "connected" {
			w.connect(a, b)
		}
		w.run(time.Minute)
		if sent := w.between(a, b).bytes; sent > 2<<20 {
			t.Errorf("%s, 300 new bytes cost %d", how, sent)
		}
		w.isolate(a)
		b.wantFile("photo", tagged)
	}
}

func TestASaveByRenamingDepositsItsChangedChunks(t *testing.T) {
	for _, how := range []string{"in reach", "later", "restarted"} {
		t.Run(how, func(t *testing.T) {
			w, laptop, desktop, edited := editApart(t)
			w.depot.SetQuota(smallDepot)
			steps := []func(){func() { laptop.putLike("f", "temp", edited) }, func() { laptop.move("temp", "f") }}
			for how != "in reach" && len(steps) > 0 {
				pop(&steps)()
				w.run(time.Second)
			}
			if how == "restarted" {
				laptop.reboot()
			}
			if l := w.visit(laptop, steps...); l.up > 1<<20 {
				t.Errorf("100 new bytes cost %d", l.up)
			}
			w.visit(desktop)
			desktop.wantFile("f", edited)
		})
	}
}

// The desktop keeps no history, and deletes the model. It has the copy's header, and has not read the depot.
func TestTheModelOfADepositedCopyOutlastsItsDeletion(t *testing.T) {
	w, laptop, desktop, edited := editApart(t)
	save := laptop.putLike("f", "copy", edited)
	w.visit(laptop)
	laptop.wantLevel(save, Deposited, true)
	desktop.reboot(func() { desktop.cfg.Retention.Age = folder.None })
	desktop.SetMetered(true)
	w.connect(laptop, desktop)
	w.run(time.Minute)
	desktop.remove("f")
	w.run(time.Minute)
	w.isolate(laptop)
	w.run(2 * time.Hour)
	desktop.mu.Do(func() { desktop.collector.Demand() })
	w.run(time.Minute)
	desktop.SetMetered(false)
	w.visit(desktop)
	desktop.wantFile("copy", edited)
}

func TestAFileStaysUntilWhatWasCutFromItHasCome(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, photo := n[0], random(2<<20)
	a.put("photo", photo)
	w.connectAll()
	w.settle()
	w.isolate(a)
	like := a.putLike("photo", "copy", slices.Concat(photo, random(300))).Versions[0]
	unlike := a.putLike("photo", "other", random(2<<20)).Versions[0]
	if needs := a.put("photo", random(10)).Versions[0].Needs; !slices.Contains(needs, like.Dot) || slices.Contains(needs, unlike.Dot) {
		t.Errorf("a save over the model follows %v, and the copy is %v", needs, like.Dot)
	}
}

func TestAMeteredDeviceIsAskedForNoHistory(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	w.isolate(a)
	a.SetMetered(true)
	mistake := a.put("wrong", random(8<<20)).Versions[0]
	link := w.connect(a, b)
	w.stepUntil(func() bool { return link.bytes > 1<<20 })
	a.remove("wrong")
	if w.run(time.Minute); link.bytes > 6<<20 || b.Has(mistake) {
		t.Fatalf("%d bytes have crossed for a deleted file", link.bytes)
	}
	a.SetMetered(false)
	w.connect(a, b)
	if w.run(time.Minute); !b.Has(mistake) {
		t.Error("its history has not come later")
	}
}
