//go:build !race

package room

import (
	"fmt"
	"slices"
)

// The numbers in failures are those of the invariants in journal/depot-at-size.md.

func (w *world) noteCalledDeposited(d int) {
	pl := w.plan(d)
	for _, v := range w.devices[d].unsynced {
		if pl.deposited(v) && !slices.Contains(w.promised, v) {
			w.promised = append(w.promised, v)
		}
	}
}

func (w *world) checkDrop(p *parcel) {
	thin := func(i item) bool { return (w.hadBy[i] & w.live).count() < 2 }
	if len(p.versions) > 0 && (!p.yields || w.left(p)) && slices.ContainsFunc(p.items, thin) {
		w.fail("1: the hub drops what fewer than two of today's members have had")
	}
}

// checkPromises holds after every step.
func (w *world) checkPromises() {
	held := w.held()
	w.promised = only(w.promised, func(v *version) bool {
		thin := only(v.items(), func(i item) bool { return w.hadBy[i].count() < 2 })
		if !held.covers(thin) {
			w.fail("1: a save that was called deposited is gone")
		}
		return len(thin) > 0
	})
}

// checkDevice holds whenever an honest device has called.
func (w *world) checkDevice(d int) {
	disk, pl := w.devices[d].disk, w.plan(d)
	shown, arrived := w.inEffect(d), w.arrived(d)
	var baseless set // An edit that lacks its base here, and what follows one.
	for i, v := range w.versions {
		edited := v.replaces != nil && len(v.pieces) > 1 && slices.Contains(v.replaces.pieces, v.pieces[1])
		if edited && !disk.items.covers(v.pieces[1:]) || slices.ContainsFunc(v.follows, func(u *version) bool { return baseless.has(u.header) }) {
			baseless.add(v.header)
		}
		if disk.whole.has(v.header) && !disk.items.covers(v.pieces) {
			w.fail("6: a part of a file is given as the whole")
		}
		if w.disturbed || v.author == d {
			continue
		}
		passed := func(u *version) bool {
			return u.author == v.author && arrived.lacks(u.header) && w.reporters(w.live, u.items()).count() < 2
		}
		if len(v.pieces) == 0 && shown.has(v.header) && slices.ContainsFunc(w.versions[:i], passed) {
			w.fail("7: a deletion shows before an earlier save of its program")
		} else if len(v.pieces) > 0 && v.small() && !w.crowded && shown.lacks(v.header) && baseless.lacks(v.header) {
			w.fail("8: a small save is not there")
		}
	}
	own := only(w.parcels, func(p *parcel) bool { return p.by == d && !p.bulk && w.worth(p) == oneCopy })
	sealed := only(w.parcels, func(p *parcel) bool { return p.bulk && w.worth(p) == oneCopy && (p.claims || w.disturbed || w.crowded) })
	for _, v := range w.current(disk) {
		switch {
		case v.author != d || w.live.count() < 2 || pl.deposited(v) || pl.reporters(pl.others, v.items()) != 0:
		case v.small() && w.used(own)+v.size < quota/32:
			w.fail("2: a small save is not deposited, though its author has room")
		case !v.small() && v.size <= partSize && pl.alone(v.pieces[0]) && pl.safe.has(v.header) && !pl.savedOften(v) && w.used(sealed)+v.size <= quota*14/16:
			w.fail("9: a file with one copy is kept out by what is worth less")
		}
	}
}

// checkEnd has the members in use take turns, with no more saves.
func (w *world) checkEnd(s schedule) {
	if w.stolen {
		w.do(step{verb: evict})
	}
	var round []int
	for d := range (w.live &^ one(spare)).each {
		if s.viaFirst && len(round) > 1 {
			round = append(round, round[0])
		}
		round = append(round, d)
	}
	play := func(gap int) (sent int) {
		sent = w.sent
		for _, d := range round {
			w.sleep()
			w.now += gap
			w.wake(d)
			w.do(step{verb: recoverWork})
		}
		w.sleep()
		return w.sent - sent
	}
	gap := hour
	if s.weekly && len(round) <= 4 {
		gap = 7*day + hour
	}
	for rounds := 0; (rounds == 0 || !w.level(round)) && w.failure == ""; rounds++ {
		play(gap)
		if rounds > 12+6*w.saved/quota {
			w.fail("3: the folders stay different")
		}
	}
	for start := w.now; w.now < start+4*retention && w.failure == ""; w.now += 25 * day {
		sent := play(hour)
		if sent > 0 && w.now > start+2*retention {
			w.fail("5: bytes are still sent, long after the last save")
		}
	}
}

func (w *world) level(members []int) bool {
	first := w.current(w.devices[members[0]].disk)
	return !slices.ContainsFunc(members, func(d int) bool { return !slices.Equal(first, w.current(w.devices[d].disk)) })
}

// checkSpare compares two worlds that differ only in a member that has never called.
func (w *world) checkSpare(without *world) {
	if w.disturbed || w.crowded || without.crowded || w.on == nobody {
		return
	}
	headers := func(w *world) string {
		var all []item
		for _, v := range w.current(w.devices[w.on].disk) {
			all = append(all, v.header)
		}
		return fmt.Sprint(all)
	}
	if headers(w) != headers(without) {
		w.fail("4: " + names[w.on] + " would have other files without the spare")
	}
}
