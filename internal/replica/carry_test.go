package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/root"
	"lockbox/internal/storage/store"
)

// carrierOf stores some bytes, and describes them as the nth version of a file of format 1.
func (n *node) carrierOf(name string, nth uint32, data []byte) folder.Draft {
	lease := n.Lease(lane.Bulk)
	n.w.t.Cleanup(lease.Release)
	ref, _, err := n.w.codec.Write(lease, bytes.NewReader(data))
	must.Get(0, err)
	d := folder.Draft{Meta: folder.Meta{Kind: folder.File, File: folder.FileID{name[0], byte(nth)}, Name: name, Content: ref}}
	d.SetOrigin(&folder.Origin{ID: folder.VersionID{name[0], byte(nth)}, Time: int64(nth), Place: folder.Cut{Line: [16]byte{name[0]}, N: nth}})
	return d
}

// An upgraded laptop has edits that nobody else has, and is lost when only the small one has arrived.
func TestUpgradedEditsReplaceTheirFilesOneByOne(t *testing.T) {
	for _, format2 := range []bool{false, true} {
		w, n := newWorld(t, "desktop", "laptop")
		desktop, laptop := n[0], n[1]
		write := func(n *node, drafts ...folder.Draft) {
			n.mu.Do(func() { must.Get(0, carry(n.Replica, slices.Values(drafts), false, nil)) })
		}
		w.isolate(laptop) // A device upgrades before it meets anyone.
		write(desktop, desktop.carrierOf("note", 1, []byte("old note")), desktop.carrierOf("video", 1, []byte("old video")))
		var edits []folder.Draft
		for _, d := range []folder.Draft{laptop.carrierOf("note", 2, []byte("new note")), laptop.carrierOf("video", 2, random(10*tooLarge))} {
			if cut := []folder.Cut{{Line: [16]byte{d.Name[0]}, N: 1}}; format2 { // Its cuts follow nothing.
				write(laptop, d)
				write(laptop, folder.CutDrafts(cut)...)
			} else {
				d.Cuts = cut
				edits = append(edits, d)
			}
		}
		write(laptop, edits...)
		w.run(time.Second)
		w.connect(desktop, laptop)
		w.stepUntil(func() bool {
			return desktop.archive.log.Frontier.Dots().Includes(laptop.archive.log.Frontier.Dots()) && desktop.book.Content.Len() > 2
		})
		w.isolate(laptop)
		desktop.evict(laptop)
		w.wantEverywhere(n[:1], "new note", "old video")
	}
}

func TestNewCircleRemembersADeletedLink(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	a.write("f0")
	a.plan(func(p *folder.Plan) error { return p.Link("f", "g", nil) })
	w.run(time.Minute)
	a.remove("g")
	a.refound()
	w.wantEverywhere(n, "f0")
	a.plan(func(p *folder.Plan) error { return p.Restore("g", "") })
	a.wantFile("g", []byte("f0"))
}

func TestSalvagedCacheCountsTheHistoryThatItLacks(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	a, cache := n[0], n[2]
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	a.put("f", random(tooLarge))
	w.run(time.Second)
	a.remove("f")
	w.connectAll()
	w.run(5 * time.Second)
	for i, want := range []int{0, 0, 1} {
		n[i].restart(func() { n[i].cfg.Salvage, n[i].stalled = true, true })
		if got := n[i].HistoryElsewhere(); got != want {
			t.Errorf("%s counts %d, want %d", n[i].name, got, want)
		}
	}
}

func TestSaveThatACheckpointForgotWithoutItsContentComesBack(t *testing.T) {
	for name, c := range map[string]struct{ edit, started bool }{
		"new, started before it joins":  {false, true},
		"new, joins straight away":      {false, false},
		"edit, started before it joins": {true, true},
		"edit, joins straight away":     {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "desktop", "laptop")
			desktop, laptop, video := n[0], n[1], random(tooLarge)
			want := []string{string(video)}
			if c.edit {
				want = append(want, "first")
				laptop.put("video", []byte("first"))
				w.run(time.Second)
			}
			w.isolate(laptop)
			save := laptop.put("video", video)
			w.run(time.Second)
			desktop.hearOf(save, laptop)
			desktop.evict(laptop)
			// Format 2 gave a save up by saving the old bytes anew, and striking it.
			if c.edit {
				desktop.put("video", []byte("first"))
			}
			desktop.mu.Do(func() { must.Get(0, desktop.reconciler.write(folder.Strikes([]causal.Ref{save.Versions[0].Ref()}))) })
			desktop.historian.purged.AddAll(desktop.archive.tree.Past)
			desktop.historian.purged.Add(save.Versions[0].Dot)
			desktop.collector.Demand()
			w.run(5 * time.Second)
			if desktop.checkpointNow(); !desktop.archive.log.Dead().Has(save.Versions[0].Dot) {
				t.Fatal("no checkpoint has forgotten the save")
			}
			must.Get(0, store.Touch(laptop.cfg.Disk, "store/format-2"))
			// Format 2 did not say what it had inherited either. A start does.
			remove := func() { laptop.editRecord(func(r *root.Record) { r.Inherited, r.Sorted = nil, false }) }
			if c.started {
				laptop.restart(remove)
			} else {
				remove()
			}
			laptop.joinAgain(desktop)
			w.wantEverywhere(n, want...)
		})
	}
}

func TestDeletedSaveStaysAwayThoughItsAuthorNeverHeardThatItWasSynced(t *testing.T) {
	w, n := newWorld(t, "desktop", "laptop")
	desktop, laptop := n[0], n[1]
	dot := laptop.put("video", random(tooLarge)).Versions[0].Dot
	w.stepUntil(func() bool { return desktop.book.Content.Has(dot) })
	if w.isolate(laptop); !laptop.archive.firm.Pending().Has(dot) {
		t.Fatal("the laptop has heard")
	}
	w.run(time.Second)
	desktop.evict(laptop)
	desktop.remove("video")
	w.run(time.Second)
	desktop.historian.purged.Add(dot)
	desktop.collector.Demand()
	w.run(5 * time.Second)
	if desktop.checkpointNow(); !desktop.archive.log.Dead().Has(dot) {
		t.Fatal("no checkpoint has forgotten the save")
	}
	laptop.joinAgain(desktop)
	w.wantEverywhere(n)
}

func TestForgottenFileComesBackOnlyIfFormat2MayHaveGivenItUp(t *testing.T) {
	for name, c := range map[string]struct{ format2, authorOut, authorReturns, back bool }{
		"received from a device that is out": {true, true, false, true},
		"received from a member":             {true, false, false, false},
		"received in format 3":               {false, true, false, false},
		"written in format 3":                {false, true, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "desktop", "author", "receiver")
			desktop, author, returning, video := n[0], n[1], n[2], random(tooLarge)
			if c.authorReturns {
				returning = author
				w.isolate(author)
			}
			w.isolate(desktop)
			save := author.put("video", video)
			w.run(5 * time.Second)
			desktop.hearOf(save, author)
			w.isolate(returning)
			desktop.evict(n[2])
			if c.authorOut {
				desktop.evict(author)
			} else {
				w.connect(desktop, author)
			}
			desktop.mu.Do(func() { must.Get(0, desktop.reconciler.write(folder.Strikes([]causal.Ref{save.Versions[0].Ref()}))) })
			w.run(5 * time.Second)
			w.ageHistory()
			desktop.checkpointNow()
			if w.run(5 * time.Second); desktop.archive.tree.Get(save.Versions[0].Dot) != nil {
				t.Fatal("no checkpoint has forgotten the save")
			}
			if c.format2 {
				must.Get(0, store.Touch(returning.cfg.Disk, "store/format-2"))
			}
			returning.editRecord(func(r *root.Record) { r.Inherited, r.Sorted = nil, false })
			returning.joinAgain(desktop)
			w.connect(returning, desktop)
			w.run(10 * lossDelay)
			desktop.wantNames(btoi(c.back))
		})
	}
}
