package sim

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/parcel"
)

var depositDoctorings = []doctoring{
	{"holds", "the change does not wait for the slow save", func(r *record, explained bool) excuse {
		note, e := r.put("note")
		if r.saved.slow = true; explained {
			e.Version.Needs = []causal.Dot{r.report.Dot}
			delete(r.headers, e.Dot)
			r.headers.enter(r.a, e.Version)
		}
		return holdsIf(note.restsOnASlowSave(r.saves, r.headers))
	}},
	{"holds", "no slow save has replaced the one that waits", func(r *record, explained bool) excuse {
		r.put("report", r.report)
		heir := r.saves[len(r.saves)-1]
		other, _ := r.put("other")
		heir.slow, other.slow = explained, true
		return holdsIf(r.saved.waitsForASlowHeir(r.saves, r.saved.versions, r.headers))
	}},
	{"holds", "the device has had what was edited", func(r *record, explained bool) excuse {
		edit, _ := r.put("report", r.report)
		note, _ := r.put("note")
		edit.text.from, note.follows = r.saved.text, edit
		delete(edit.text.beenOn, r.b)
		if explained {
			delete(r.saved.text.beenOn, r.b)
		}
		return holdsIf(note.followsAnEditWithoutItsBase(r.b))
	}},
	{"holds", "the marked bytes were on one device", func(r *record, explained bool) excuse {
		if !explained {
			delete(r.saved.text.beenOn, r.b)
		}
		return holdsIf(len(r.headers.neverSynced(r.saved.versions, r.texts)) == 0)
	}},
	{lostByAKeeper, "it lost another parcel", harmedDeposit(func(h *harm, _ *promise) { h.Whole = causal.SetOf(causal.Dot{Seq: 99}) })},
	{lostByAKeeper, "the parcel had only the header, which is there", harmedDeposit(func(h *harm, _ *promise) { h.Dots, h.Whole = h.Whole, nil })},
	{lostByAKeeper, "the author has seen the listing since", harmedDeposit(func(h *harm, p *promise) { p.listedAt = h.at + 1 })},
	{restedOnALostMember, "the member never had the bytes", depositOnALostDisk(func(r *record) { clear(r.headers[r.report.Dot].held) })},
	{restedOnALostMember, "the member got them after its loss", depositOnALostDisk(func(r *record) { r.headers[r.report.Dot].firstOn[r.b] = r.tick() })},
	{restedOnALostMember, "the member has reported since", depositOnALostDisk(func(r *record) { r.saved.deposit.heard = map[*device]int{r.b: r.tick()} })},
	{restedOnALostMember, "it is the author that is lost", depositOnALostDisk(func(r *record) { r.saved.by = r.b })},
	{restedOnALostMember, "the listed bytes are not lost", shownWithoutBytes(func(r *record) { r.saved.text.lost = false })},
	{restedOnALostMember, "a sound holder let go of the listed bytes", shownWithoutBytes(func(r *record) { r.saved.text.expired = true })},
	{restedOnALostMember, "no holder of the listed bytes was lost", shownWithoutBytes(func(r *record) { r.b.lostAt = 0 })},
	{restedOnALostMember, "the renamed bytes are not given up", renamedAndGivenUp(func(_ *record, waiver *folder.Version) { waiver.Replaces = nil })},
	{restedOnALostMember, "the renamed bytes were on two devices", renamedAndGivenUp(func(r *record, _ *folder.Version) { r.saved.text.beenOn[r.a] = holding{at: 1} })},
	{restedOnALostMember, "no holder of the renamed bytes was lost", renamedAndGivenUp(func(r *record, _ *folder.Version) { r.b.lostAt = 0 })},
	{restedOnALie, "no liar was a member", func(r *record, explained bool) excuse {
		if r.saved.deposit, r.saved.text.boasted = new(promise), true; explained {
			r.saved.deposit.claimed = r.boasts()
		}
		return r.whyNoBytes(&depots{})
	}},
	{restedOnALie, "the liar claimed it only afterwards", func(r *record, explained bool) excuse {
		r.saved.text.boasted = explained
		r.saved.deposit = &promise{claimed: r.boasts()}
		r.saved.text.boasted = true
		return r.whyNoBytes(&depots{})
	}},
	{restedOnALie, "the verdict names only the author", headerOnALiarsWord(func(_ *record, holders *[]*device, _ *gap) { *holders = (*holders)[:1] })},
	{restedOnALie, "the verdict names an honest member too", headerOnALiarsWord(func(r *record, holders *[]*device, _ *gap) { *holders = append(*holders, r.b) })},
	{restedOnALie, "the thief that it names does not lie", headerOnALiarsWord(func(_ *record, holders *[]*device, _ *gap) { (*holders)[1].stolen.asked = nil })},
	{restedOnALie, "the claimed version does not follow the header", headerOnALiarsWord(func(r *record, _ *[]*device, g *gap) {
		later, _ := r.put("later")
		g.headers = later.versions
	})},
	{"holds", "a header is missing too, which no fault struck", func(r *record, explained bool) excuse {
		g := gap{contents: r.saved.versions}
		if r.saved.deposit = new(promise); !explained {
			g.headers = r.saved.versions
		}
		w := &world{ledger: *r.ledger, watch: watch{twin: r.headers}, depots: &depots{harms: []harm{{&deposit.Label{Whole: r.saved.versions}, r.tick()}}}}
		return holdsIf(w.explainsEach(r.saved, g, nil))
	}},
	{lostByAKeeper, "an orphan lacks another header too", orphaned(func(r *record, h *harm) { h.Dots.Remove(r.report.Dot) })},
	{lostByAKeeper, "an orphan lacks its bytes too, which it did not lose", orphaned(func(_ *record, h *harm) { h.Whole = nil })},
	{"holds", "the listing was true of that parcel", func(_ *record, explained bool) excuse {
		truth := []parcel.Entry{{ID: parcel.ID{1}}, {ID: parcel.ID{2}}}
		said := []parcel.Entry{{ID: parcel.ID{1}, Gone: explained}}
		return holdsIf(slices.Contains(misreported(truth, said), parcel.ID{1}))
	}},
	{discardedByItsOwner, "other work was discarded", func(r *record, explained bool) excuse {
		other, _ := r.put("other")
		if r.saved.deposit = new(promise); explained {
			other = r.saved
		}
		return r.whyNoBytes(&depots{discarded: other.versions})
	}},
	{leftIncomplete, "a whole change was not taken", leftBehind([2]bool{false, true}, [2]bool{false, false})},
	{leftIncomplete, "the carried bytes have their header", carriedAlone(func(s *stock, dots causal.Set) { s.headers = dots })},
	{leftIncomplete, "the carried bytes have a bare header", carriedAlone(func(s *stock, dots causal.Set) { s.bare = dots })},
	{leftIncomplete, "all was taken", leftBehind([2]bool{true, true}, [2]bool{true, true})},
	{historyUnfit, "the device keeps no cache", func(r *record, explained bool) excuse {
		if explained {
			r.a.cacheSize = 1
		}
		return whyUnfit(r.a.cacheSize, r.headers, func(twinHeader) bool { return true })
	}},
	{historyUnfit, "it has all the history", func(r *record, explained bool) excuse {
		return whyUnfit(1, r.headers, func(twinHeader) bool { return explained })
	}},
}

// whyNoBytes judges a deposited report whose bytes are nowhere, though both devices are members.
func (r *record) whyNoBytes(d *depots) excuse {
	w := &world{ledger: *r.ledger, watch: watch{twin: r.headers}, depots: d, devices: []*device{r.a, r.b}}
	return w.whyUndeposited(r.saved, gap{contents: r.saved.versions}, w.devices)
}

// headerOnALiarsWord has the report's header nowhere, and a verdict whose holders are its author and a liar.
func headerOnALiarsWord(spoil func(r *record, holders *[]*device, g *gap)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		liar := &device{index: 2, stolen: &theft{asked: map[*device]*protocol.Copies{}}}
		w := &world{watch: watch{twin: r.headers}, depots: new(depots), devices: []*device{r.a, r.b, liar}}
		for i, d := range w.devices {
			d.key = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize))
		}
		holders, g := []*device{r.a, liar}, gap{headers: r.saved.versions}
		if !explained {
			spoil(r, &holders, &g)
		}
		var ids []circle.DeviceID
		for _, d := range holders {
			ids = append(ids, d.id())
		}
		r.saved.deposit = &promise{vouched: w.vouchedByLiars(r.saved, ids)}
		return w.whyUndeposited(r.saved, g, w.devices[:2])
	}
}

// orphaned has an edit of the report, of which and of whose past no member or depot has anything.
func orphaned(spoil func(*record, *harm)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		edit, _ := r.put("report", r.report)
		h := harm{&deposit.Label{Dots: r.headers.past(edit.versions, true), Whole: edit.versions}, r.tick()}
		if edit.deposit = new(promise); !explained {
			spoil(r, &h)
		}
		w := &world{ledger: *r.ledger, watch: watch{twin: r.headers}, depots: &depots{harms: []harm{h}}}
		return w.whyOrphaned(edit, nil)
	}
}

func harmedDeposit(spoil func(*harm, *promise)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		h := harm{&deposit.Label{Whole: r.saved.versions}, r.tick()}
		if r.saved.deposit = new(promise); !explained {
			spoil(&h, r.saved.deposit)
		}
		return r.whyNoBytes(&depots{harms: []harm{h}})
	}
}

func depositOnALostDisk(spoil func(*record)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		h := r.headers[r.report.Dot]
		h.firstOn[r.b], h.held[r.b], r.b.lostAt = r.tick(), r.tick(), r.tick()
		if r.saved.deposit = new(promise); !explained {
			spoil(r)
		}
		return r.whyNoBytes(&depots{})
	}
}

// shownWithoutBytes has the report listed with no content, which only a member that has lost its disk had.
func shownWithoutBytes(spoil func(*record)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		h := r.headers[r.report.Dot]
		h.firstOn[r.b], h.held[r.b], r.b.lostAt = r.tick(), r.tick(), r.tick()
		if r.saved.deposit, r.saved.text.lost = new(promise), true; !explained {
			spoil(r)
		}
		w := &world{ledger: *r.ledger, watch: watch{twin: r.headers}, depots: new(depots), devices: []*device{r.a, r.b}}
		return w.whyBytesLost(r.saved, w.devices)
	}
}

// renamedAndGivenUp is shownWithoutBytes for a rename whose bytes have been waived, and so are not listed.
func renamedAndGivenUp(spoil func(r *record, waiver *folder.Version)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		return shownWithoutBytes(func(r *record) {
			waiver := &folder.Version{Header: causal.Header{Dot: causal.Dot{Seq: 99}, GivesUp: true, Replaces: []causal.Ref{{Dot: r.report.Dot}}}}
			r.saved.what, r.saved.text.lost = renames, false
			delete(r.saved.text.beenOn, r.a)
			if !explained {
				spoil(r, waiver)
			}
			r.headers.enter(r.a, waiver)
		})(r, false)
	}
}

// leftBehind has one change taken and one incomplete, or else each taken and whole as given.
func leftBehind(otherwise ...[2]bool) func(*record, bool) excuse {
	return func(_ *record, explained bool) excuse {
		states := otherwise
		if explained {
			states = [][2]bool{{true, true}, {false, false}}
		}
		why, _ := whyIncomplete(causal.SetOf(causal.Dot{Seq: 1}, causal.Dot{Seq: 2}), func(d causal.Dot) (taken, whole bool) {
			return states[d.Seq-1][0], states[d.Seq-1][1]
		})
		return why
	}
}

// carriedAlone has a removed device's parcel with the report's bytes, whose header is nowhere.
func carriedAlone(spoil func(*stock, causal.Set)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		var all stock
		if !explained {
			spoil(&all, r.saved.versions)
		}
		why, _ := whyIncomplete(all.headless(r.saved.versions), func(causal.Dot) (taken, whole bool) { return false, false })
		return why
	}
}

// A save is said to be deposited, whether or not its author is in reach of the depot.
func TestADepositMustShowWithoutItsAuthor(t *testing.T) {
	for name, c := range map[string]struct{ offline, evicted, fails bool }{
		"in reach": {}, "offline": {offline: true, fails: true}, "with nobody to collect": {offline: true, evicted: true},
	} {
		w := newWorld(Schedule{Seed: 1, Scene: "doctored"}, nil)
		w.perform(scene{devices: 2, depot: true, script: func(s stage) {
			if w.keepApart(); c.offline {
				w.anchor.side = 1
			}
			if w.endShift(w.devices[1]); c.evicted {
				w.setHubLog(must.Get(w.hub.log.Add(must.Get(w.hub.log.AdminEvict(w.devices[1].id(), w.cert)), w.admin)))
			}
			s.save(0, "report")
			s.rest()
			w.ledger.saves[0].deposit = new(promise)
			w.anchor.proc.checkDeposited([]*save{w.ledger.saves[0]})
		}})
		if excused := w.counts[excusePrefix+string(nobodyToCollect)] > 0; (w.failure != nil) != c.fails || excused != c.evicted {
			t.Errorf("%s: got %v, and excused %t", name, w.failure, excused)
		}
	}
}

// A parcel that is said to have no slip for a member is the depositor's fault, unless that member has joined since.
func TestAParcelForTheGoneExcusesOnlyALaterMember(t *testing.T) {
	w := newWorld(Schedule{Seed: 1, Scene: "doctored"}, nil)
	w.perform(scene{devices: 3, depot: true, script: func(s stage) {
		w.keepApart()
		w.endShift(w.devices[1])
		w.endShift(w.devices[2])
		s.save(0, "report")
		s.until(func() bool { return w.ledger.saves[0].deposit != nil })
		saved, member := w.ledger.saves[0], w.devices[2]
		parcels := slices.Clone(w.depots.hoard.parcels)
		defer copy(w.depots.hoard.parcels, parcels)
		for i, sealed := range parcels {
			without := *sealed
			without.Slips = slices.DeleteFunc(slices.Clone(sealed.Slips), func(slip parcel.Slip) bool { return slip.To == member.id() })
			w.depots.hoard.parcels[i] = &without
		}
		g, later := gap{headers: saved.versions}, new(device)
		later.key, later.kems = w.newIdentity()
		if w.wasSealedForTheGone(saved, g, []*device{member}) {
			t.Error("a member that was left out is excused")
		}
		if !w.wasSealedForTheGone(saved, g, []*device{later}) {
			t.Error("a member that joined later is not excused")
		}
		log := saved.deposit.log
		defer func() { saved.deposit.log = log }()
		saved.deposit.log = must.Get(circle.Empty(log.ID()).Merge(log.Since(nil)[:log.Len()-1]))
		if saved.deposit.log.Live(member.id()) || !saved.deposit.log.Live(w.devices[1].id()) {
			t.Error("the last record is not the member's join")
		} else if w.wasSealedForTheGone(saved, g, []*device{member}) {
			t.Error("a member that the depositor knew and left out is excused, since the author had not heard of it")
		}
	}})
}

func TestOnlyASaveThatDidNotFitMayBePassed(t *testing.T) {
	d := &device{rooms: []roomNews{{at: 1, room: 10, quota: 20}, {at: 3, room: 100, quota: 200}, {at: 6, room: 50, quota: 200}}}
	if room, quota := d.leastRoomSince(5); room != 50 || quota != 200 {
		t.Errorf("it has believed in a room of %d, and a quota of %d", room, quota)
	}
	d.killedAt = 7
	if room, _ := d.leastRoomSince(8); room != 10 {
		t.Errorf("after a kill it may believe in a room of %d", room)
	}
}
