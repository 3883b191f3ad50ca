package sim

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/test/sim/simdisk"
)

// Joining again loses nothing. A device is owed each text that it showed whole just before, or a
// successor of it that can be read, for as long as its disk is sound.

// A belonging is such a text.
type belonging struct {
	folder.Entry
	at int
	// heirs have replaced it, and showed whole at a later join, though they had yet to be synced to the disk.
	heirs []*text
}

// indexedAt returns the ledger's clock when the device last began an index.
func (d *device) indexedAt() int { return max(d.lostAt, d.joinedAt) }

// noteBelongings is called with a stopped device that is about to join again. A power cut may
// still take what it had not synced, so a text counts if it shows either way.
func (w *world) noteBelongings(d *device) {
	d.joinedAt = w.ledger.tick()
	cached, inEffect := w.shownWhole(d, d.disk.Cached())
	synced, _ := w.shownWhole(d, d.disk.Synced())
	for _, e := range synced {
		if slices.ContainsFunc(cached, func(other folder.Entry) bool { return other.Content == e.Content }) {
			d.belongings = append(d.belongings, belonging{Entry: e, at: d.joinedAt})
		}
	}
	// What has been replaced here since the last time is owed no more, though no survivor may ever get that header.
	all := slices.Clone(d.belongings)
	d.belongings = slices.DeleteFunc(d.belongings, func(b belonging) bool {
		t := w.ledger.textOf(b.Entry)
		return t != nil && b.at < d.joinedAt && slices.ContainsFunc(t.removals, func(r removal) bool {
			return r.by.by == d && r.by.at > b.at || slices.ContainsFunc(all, func(next belonging) bool {
				return next.at == d.joinedAt && r.by.leadsTo(w.ledger.textOf(next.Entry))
			})
		})
	})
	d.belongings = slices.DeleteFunc(d.belongings, func(b belonging) bool {
		t := w.ledger.textOf(b.Entry)
		return t == nil || b.at < d.joinedAt && t.wasDeleted(0, func(s *save) bool { return s.receipt != nil && inEffect.Includes(s.versions) })
	})
	for i, b := range d.belongings {
		for _, e := range cached {
			next := w.ledger.textOf(e)
			if b.at < d.joinedAt && slices.ContainsFunc(w.ledger.textOf(b.Entry).removals, func(r removal) bool { return r.by.leadsTo(next) }) {
				d.belongings[i].heirs = append(d.belongings[i].heirs, next)
			}
		}
	}
}

// wasDeleted reports whether a deletion that counts has taken t since some time, or a text that replaced it.
func (t *text) wasDeleted(since int, counts func(*save) bool) bool {
	return slices.ContainsFunc(t.removals, func(r removal) bool {
		s := r.by
		return s.at > since && (s.text == nil && counts(s) || s.text != nil && s.text.wasDeleted(s.at, counts))
	})
}

// leadsTo reports whether s has saved t, or a text that later saves have replaced, one by one, with t.
func (s *save) leadsTo(t *text) bool {
	return s.text != nil && (s.text == t || slices.ContainsFunc(s.text.removals, func(r removal) bool { return r.by.at > s.at && r.by.leadsTo(t) }))
}

// shownWhole also returns the versions that have taken effect on that disk.
func (w *world) shownWhole(d *device, on *simdisk.Disk) (shown []folder.Entry, inEffect causal.Set) {
	cfg := w.config(d, on.Mount())
	cfg.Salvage = true
	r := must.Get(replica.Open(cfg))
	frontier := replica.Frontier(r)
	must.Get(0, r.View(func(t *folder.Tree) {
		shown, inEffect = files(list(t, "")), frontier.Minus(t.Waiting)
		for i := range shown {
			r.Earlier(&shown[i])
		}
	}))
	return slices.DeleteFunc(shown, func(e folder.Entry) bool { return w.checkContent(r.Lease(lane.Urgent).Local(), e.Content) != nil }), inEffect
}

// checkBelongings requires each to be in the folder, or to have been rightly taken from it.
func (w *world) checkBelongings(e *ending, survivors []*device) *problem {
	accounted := e.accounted()
	for _, d := range survivors {
		for _, b := range d.belongings {
			t := e.textOf(b.Entry)
			// What it has removed itself before a later join, it no longer showed at that one.
			removed := func(r removal) bool { return r.by.by == d && b.at < r.by.at && r.by.at < d.joinedAt }
			if b.at < max(d.lostAt, d.damagedAt) || slices.ContainsFunc(t.removals, removed) {
				continue
			}
			w.counts["file owed to a returning device"]++
			if accounted[t] || slices.ContainsFunc(b.heirs, func(next *text) bool { return accounted[next] }) {
				continue
			} else if why := e.whyNotBack(d, b, w.watch.twin, accounted); why != "" {
				e.excused(why)
			} else {
				return problemf(Kept, "%v had %s (%.6s) whole when it joined again, and that is gone", d, b.Path, b.ID)
			}
		}
	}
	return nil
}

// whyNotBack returns the excuse, if there is one, for a belonging that is gone. Before the join, an undo
// on its device replaced that very version with bytes that were elsewhere, and those are accounted for.
// The circle has them already, so no survivor gets the undo's header, which is among all.
func (e *ending) whyNotBack(d *device, b belonging, all twin, accounted map[*text]bool) excuse {
	for _, r := range e.textOf(b.Entry).removals {
		if r.by.by != d || r.by.what != undoes || r.by.at > b.at {
			continue
		}
		for dot := range r.by.versions.All() {
			h := all[dot]
			if next := e.texts[h.content.Sum]; h.file == b.File && h.victims().Has(b.Dot) && slices.Contains(r.by.borrowed, next) && accounted[next] {
				return undoneBeforeItReturned
			}
		}
	}
	return ""
}

// playReturns is a random script in which devices are evicted, and join again, while changes are
// half sent. Random schedules seldom leave a returning device as a file's last holder.
func playReturns(s stage) {
	w := s.w
	w.climate.gap = pick(w, []time.Duration{30, 100, 500}) * time.Millisecond
	moment := func(do func(*world)) {
		do(w)
		w.run(w.upTo(w.climate.gap))
	}
	changes := []func(*world){(*world).put, (*world).put, (*world).putTwice, (*world).autosave, (*world).rename, (*world).remove, (*world).edit}
	change := func() {
		for range w.rng.IntN(4) {
			w.climate.huge = w.oneIn(3)
			moment(pick(w, changes))
		}
		w.climate.huge = false
	}
	s.save(0, "0", "-a/1")
	s.rest()
	for range 2 {
		moment((*world).partition)
		change()
		w.run(w.upTo(5 * time.Second))
		change()
		moment((*world).evict)
		moment((*world).evict)
		moment((*world).heal)
		change()
		moment((*world).rejoin)
		moment((*world).evict)
		moment((*world).rejoin)
		w.run(w.upTo(10 * time.Second))
	}
}

// playLastHolder has device 3 hear of a synced save, and keep the version before. Every device that
// has had the file is then evicted, and device 3 joins again.
func playLastHolder(s stage) {
	w := s.w
	apart := func(d int) {
		for other := range w.devices {
			if other != d {
				s.cut(d, other)
			}
		}
	}
	apart(0)
	s.save(1, "report")
	s.rest()
	apart(3)
	s.save(1, "report") // A change to what a peer has would come with its header.
	w.climate.huge = true
	s.save(1, "report")
	s.rest()
	s.heal()
	apart(0)
	s.hears(3)
	apart(3)
	for _, d := range w.devices[1:] {
		w.evictBy(w.anchor, d.id())
		s.rest()
	}
	key, kems := w.newIdentity()
	w.admit(w.anchor, w.devices[3], key, kems)
	s.rest()
}
