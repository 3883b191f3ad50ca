package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/test/scan"
)

// The promised times, counted from the end of the faults.
const (
	agreeWithin  = time.Minute
	settleWithin = 10 * time.Minute
)

// A problem is a check that does not hold yet.
type problem struct {
	check  Check
	detail string
}

func problemf(check Check, format string, args ...any) *problem {
	return &problem{check, fmt.Sprintf(format, args...)}
}

// settle ends every fault, and waits for the promises to come true.
func (w *world) settle() {
	w.climate.stall, w.climate.garble, w.climate.downtime = 0, 0, time.Second
	if w.settling, w.apart = true, false; w.depots != nil {
		w.mendDepots()
	}
	w.heal()
	for _, d := range w.devices {
		d.fuse, d.disk.Full = fuse{blown: d.fuse.blown || d.disk.Full > 0}, 0
		d.endPauses()
		w.wakeUp(d)
	}
	healed := w.now
	w.await(healed+agreeWithin, w.checkAgreed)
	w.await(healed+settleWithin, w.checkSettled)
	w.drainDepots(w.drainAwake)
	for _, d := range w.devices {
		w.checkOpaque(d)
	}
}

// await runs the world until a check holds, and fails it at the deadline.
func (w *world) await(deadline time.Duration, check func() *problem) {
	for wait := 2 * time.Second; w.failure == nil; wait += wait / 2 {
		w.run(min(wait, deadline-w.now))
		if p := check(); p == nil {
			return
		} else if w.now >= deadline {
			w.fail(p.check, "%s", p.detail)
		}
	}
}

// survivors returns the devices that the anchor counts as members.
func (w *world) survivors() []*device {
	return slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return d.stolen != nil || !w.anchor.seen.Live(d.id()) })
}

// checkAgreed also plays the owner, who evicts each member that is not one of
// their devices: a thief whose eviction was lost, or a key that nobody has.
func (w *world) checkAgreed() *problem {
	if d := w.any(func(d *device) bool { return d.proc == nil }); d != nil {
		return problemf(Running, "%v does not stay up", d)
	}
	log, survivors := w.anchor.seen, w.survivors()
	var stranger *problem
	for _, m := range log.Members() {
		if !slices.ContainsFunc(survivors, func(d *device) bool { return d.id() == m.ID }) && w.anchor.working() {
			stranger = problemf(Agreed, "%s cannot be evicted", m.Name)
			w.evictBy(w.anchor, m.ID)
		}
	}
	if stranger != nil {
		return stranger
	}
	for _, d := range w.devices {
		_, known := log.Device(d.id())
		switch {
		case slices.Contains(survivors, d):
			if d.seen.Epoch() != log.Epoch() || d.seen.RecipientDigest() != log.RecipientDigest() {
				return problemf(Agreed, "%v is in epoch %s and %v in %s", d, d.seen.EpochString(), w.anchor, log.EpochString())
			}
		case known && d.honest():
			return problemf(Agreed, "%v has not learnt that it is no member", d)
		}
	}
	if w.hub != nil && w.hub.log.Epoch() != log.Epoch() {
		return problemf(Agreed, "the hub is in epoch %s and %v in %s", w.hub.log.EpochString(), w.anchor, log.EpochString())
	}
	return nil
}

func (w *world) checkSettled() *problem {
	if p := w.checkAgreed(); p != nil {
		return p
	}
	survivors := w.survivors()
	if p := w.checkDepots(survivors); p != nil {
		return p
	}
	if p := w.checkBeliefs(survivors); p != nil {
		return p
	}
	for _, d := range survivors {
		if p := checkStatus(d); p != nil {
			return p
		}
	}
	final := w.anchor.listing()
	for _, d := range survivors {
		if theirs := d.listing(); !slices.EqualFunc(theirs, final, sameEntry) {
			return problemf(Same, "%v shows %v and %v shows %v", d, names(theirs), w.anchor, names(final))
		}
	}
	var used []excuse
	excused := func(e excuse) { used = append(used, e) }
	final, p := w.readable(files(final), survivors, excused)
	if p != nil {
		return p
	}
	for _, d := range survivors {
		if n := d.proc.replica.Status().UnsyncedChanges; n > w.lostVersions(d) && len(survivors) > 1 {
			return problemf(Durable, "%v has %d changes with one copy", d, n)
		} else if w.lostVersions(d) == 0 && len(d.proc.barriers) > 0 && len(survivors) > 1 {
			return problemf(Same, "%v's sync never returns", d)
		}
		for _, s := range d.proc.waiting {
			if len(survivors) == 1 {
				break
			}
			held := func(t *text) bool { return t.heldByAny(survivors) }
			why := cmp.Or(s.whyNeverSynced(held), s.whyLostBeforeItsReceipt(w.ledger.saves, held))
			if why == "" {
				return problemf(Durable, "%v is never called synced", s)
			}
			excused(why)
		}
	}
	end := ending{
		ledger: &w.ledger, final: final, headers: w.watch.twin.within(replica.Frontier(w.anchor.proc.replica)), excused: excused,
		held: func(t *text) bool { return t.heldByAny(survivors) },
		owed: slices.DeleteFunc(slices.Clone(w.ledger.saves), func(s *save) bool { return !w.owed(s, survivors, excused) }),
	}
	for _, d := range w.devices {
		if d.stolen != nil {
			end.thieves = append(end.thieves, d.id())
		}
	}
	if p := cmp.Or(end.check(), w.checkBelongings(&end, survivors), w.checkCaches(final, survivors)); p != nil {
		return p
	}
	for _, d := range survivors {
		if p := cmp.Or(w.checkStore(d, final), w.checkHistory(d, final), w.watch.twin.check(d, survivors, w.ledger.texts, excused)); p != nil {
			return p
		}
	}
	w.counts["save owed"] += len(end.owed)
	for _, e := range used {
		w.excuse(e)
	}
	return nil
}

// readable leaves out the files whose content no survivor has. Whether one of them was
// owed is for the ending to say.
func (w *world) readable(final []folder.Entry, survivors []*device, excused func(excuse)) (left []folder.Entry, _ *problem) {
	for _, e := range final {
		if slices.ContainsFunc(survivors, func(d *device) bool { return !d.proc.lacks(e.Content) }) {
			left = append(left, e)
			continue
		}
		t := w.ledger.textOf(e)
		why := t.whyListed(survivors, len(e.Version.Replaces) == 0 && w.anchor.seen.Live(e.Version.Author))
		if why == "" {
			return nil, problemf(Honest, "%s is listed, though nobody has its content and no fault explains that", e.Path)
		}
		excused(why)
		t.lost, t.expired, t.secured = true, why == movedAsDeleted, t.secured && why != movedAsDeleted
	}
	return left, nil
}

func (s *save) whyNeverSynced(held func(*text) bool) excuse {
	if slices.ContainsFunc(s.borrowed, func(t *text) bool { return !held(t) }) {
		return neverSynced
	}
	return ""
}

// whyLostBeforeItsReceipt returns the excuse, if a cache has rightly dropped one file of an import while another lacked
// a second copy, and no survivor has the first.
func (s *save) whyLostBeforeItsReceipt(saves []*save, held func(*text) bool) excuse {
	if slices.ContainsFunc(saves, func(part *save) bool {
		return part.receipt == s.receipt && part.text != nil && part.text.secured && !held(part.text)
	}) {
		return droppedThenLost
	}
	return ""
}

func (t *text) heldByAny(devices []*device) bool {
	return slices.ContainsFunc(devices, func(d *device) bool { return !d.proc.lacks(t.ref) })
}

// whyListed returns the excuse, if there is one, for listing a text that nobody has. awaited
// says that it replaces nothing, and that its author is a member.
func (t *text) whyListed(survivors []*device, awaited bool) excuse {
	if t == nil {
		return ""
	}
	// A holder that was neither lost nor damaged, and kept no cache, can only have let it go as history.
	// A kill explains the loss only of a copy that may not have been durable.
	letGo := slices.ContainsFunc(survivors, func(d *device) bool {
		held, was := t.beenOn[d]
		sound := max(d.damagedAt, d.lostAt)
		return was && (max(sound, d.killedAt) < held.at || sound < t.countedOn[d]) && !slices.Contains(t.droppedBy, d)
	})
	switch {
	case letGo && len(t.removals) > 0 && t.maySeemSynced():
		return movedAsDeleted
	case letGo:
		return ""
	case len(t.beenOn) > 1 || t.alone:
		return lostWithItsHolders
	case t.boasted:
		return lostToALie
	case awaited:
		return placeholder
	}
	return ""
}

// lostVersions counts the versions that d shows, and whose content readable has excused.
func (w *world) lostVersions(d *device) (n int) {
	must.Get(0, d.proc.replica.View(func(t *folder.Tree) {
		for v := range t.Each(t.Shown) {
			if text := w.ledger.texts[v.Content.Sum]; text != nil && text.lost {
				n++
			}
		}
	}))
	return n
}

// checkStatus takes a device's word that it is not done, but never that it is.
func checkStatus(d *device) *problem {
	switch s := d.proc.replica.Status(); {
	case s.State != circle.Member.String() || s.DiskFull || s.Incoming > 0:
		return problemf(Same, "%v is still %s, with %d incoming and disk full %t", d, s.State, s.Incoming, s.DiskFull)
	case s.StaleEnvelopes > 0:
		return problemf(Rewrapped, "%v has %d stale envelopes", d, s.StaleEnvelopes)
	}
	return nil
}

func (d *device) listing() (entries []folder.Entry) {
	must.Get(0, d.proc.replica.View(func(t *folder.Tree) { entries = list(t, "") }))
	return entries
}

func sameEntry(a, b folder.Entry) bool {
	return a.Path == b.Path && a.ID == b.ID && a.Content == b.Content
}

func names(entries []folder.Entry) (names []string) {
	for _, e := range entries {
		names = append(names, fmt.Sprintf("%s=%.6s", e.Path, e.ID))
	}
	return names
}

// checkStore reads every file back, and looks through the disk for old wraps.
func (w *world) checkStore(d *device, final []folder.Entry) (p *problem) {
	lease := d.proc.replica.Lease(lane.Urgent)
	defer lease.Release()
	for _, e := range final {
		if err := w.checkContent(lease.Local(), e.Content); err != nil && (d.cacheSize == 0 || !errors.Is(err, replica.ErrNotHere)) {
			return problemf(Honest, "%v reading %s: %v", d, e.Path, err)
		}
	}
	// Only what is synced counts: a power cut must not bring old wraps back.
	synced, wrapped := d.disk.Synced(), map[folder.VersionID]bool{}
	must.Get(0, scan.Home(synced.Mount(), func(s scan.Envelope) {
		if wrapped[s.ID] = true; !wrappedForMembers(s.Envelope, s.Table, d.seen) {
			p = problemf(Rewrapped, "%v keeps %.6s under an old epoch in %s", d, s.ID, s.File)
		}
	}))
	for _, e := range final {
		if !wrapped[e.Version.ID] {
			return problemf(Durable, "%v shows %s but has no durable envelope for it", d, e.Path)
		}
	}
	for name, data := range synced.Files() {
		for _, wrap := range w.watch.wraps {
			if wrap.on == d && wrap.epoch != d.seen.Epoch() && bytes.Contains(data, wrap.bytes) {
				return problemf(Rewrapped, "%v keeps the bytes of an old wrap in %s", d, name)
			}
		}
	}
	return p
}
