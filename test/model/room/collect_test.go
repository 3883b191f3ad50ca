//go:build !race

package room

import "slices"

// call is a device's whole conversation with the hub.
func (w *world) call(d int) {
	w.called[d] = w.now
	w.tidy()
	w.collect(d, false)
	w.deposit(d, false)
}

// collect takes every parcel that the device can open, and then leaves a note.
func (w *world) collect(d int, recovering bool) {
	for more := true; more; {
		before := slices.Clone(w.devices[d].items)
		for _, p := range w.parcels {
			w.devices[d].seen.add(p.items...)
			if (p.slips | p.told).has(d) && w.take(d, p, recovering || !w.left(p)) {
				p.stored |= one(d)
			}
		}
		more = !slices.Equal(before, w.devices[d].items)
	}
	for _, p := range w.parcels { // A newcomer has no slip, so it could never be a parcel's second copy.
		if p.slips.has(d) && w.worth(p) >= yielding && !w.broken("newcomers-never-count") {
			p.told |= w.live &^ p.slips
		}
	}
	w.leaveNote(d)
	w.tidy()
}

// take reports whether the device has all of a parcel. A header needs its past, and a piece its header.
func (w *world) take(d int, p *parcel, admits bool) bool {
	disk := &w.devices[d].disk
	for _, v := range p.versions {
		if admits && disk.items.lacks(v.header) && slices.Contains(p.items, v.header) && disk.hasPast(v) {
			w.store(d, v.header)
		}
	}
	if len(p.versions) == 0 || slices.ContainsFunc(p.versions, func(v *version) bool { return disk.items.lacks(v.header) }) {
		return false
	} else if p.claims && slices.ContainsFunc(p.versions[0].pieces, func(i item) bool { return disk.items.lacks(i) && !slices.Contains(p.items, i) }) {
		return false
	}
	w.store(d, p.items...)
	if p.yields && w.broken("a-part-claims-the-file") {
		disk.whole.add(p.versions[0].items()...)
	}
	return true
}

func (d *disk) hasPast(v *version) bool {
	lacks := func(u *version) bool { return u != nil && d.items.lacks(u.header) }
	return !lacks(v.replaces) && !slices.ContainsFunc(v.follows, lacks)
}

func (w *world) leaveNote(d int) {
	disk := &w.devices[d].disk
	for _, v := range w.versions {
		if disk.whole.lacks(v.header) && disk.items.has(v.header) && disk.items.covers(v.pieces) {
			disk.whole.add(v.items()...)
		}
	}
	w.notes[d] = disk.clone()
}

// meet has two devices on together, so that each gets all that the other has whole.
func (w *world) meet(a, b int) {
	w.call(b)
	for _, v := range w.versions {
		for _, pair := range [][2]int{{a, b}, {b, a}} {
			if from := w.devices[pair[0]]; from.whole.has(v.header) {
				w.store(pair[1], v.items()...)
			} else if from.items.has(v.header) {
				w.store(pair[1], v.header)
			}
		}
	}
	w.collect(b, false)
	w.call(a)
}

// current returns the versions that are whole on a disk, and that nothing whole there has replaced.
func (w *world) current(d disk) (versions []*version) {
	var replaced set
	for _, v := range slices.Backward(w.versions) {
		if v.replaces != nil && (d.whole.has(v.header) || replaced.has(v.header)) {
			replaced.add(v.replaces.header)
		}
		if d.whole.has(v.header) && replaced.lacks(v.header) {
			versions = append(versions, v)
		}
	}
	slices.Reverse(versions)
	return versions
}

// arrived returns the headers of the versions whose content, or a successor's, is at the device or on two members.
func (w *world) arrived(d int) (headers set) {
	for _, v := range slices.Backward(w.versions) {
		synced := w.reporters(w.live, v.items()).count() >= 2
		if w.devices[d].items.has(v.header) && (w.devices[d].whole.has(v.header) || synced || headers.has(v.header)) {
			headers.add(v.header)
			if v.replaces != nil {
				headers.add(v.replaces.header)
			}
		}
	}
	return headers
}

// inEffect returns the headers of those that have arrived, with all that they follow.
func (w *world) inEffect(d int) (headers set) {
	arrived := w.arrived(d)
	for _, v := range w.versions {
		if arrived.has(v.header) && !slices.ContainsFunc(v.follows, func(u *version) bool { return headers.lacks(u.header) }) {
			headers.add(v.header)
		}
	}
	return headers
}

// reporters returns those of some members whose notes have all of some items.
func (w *world) reporters(among group, items []item) (g group) {
	for d := range among.each {
		if w.notes[d].items.covers(items) {
			g |= one(d)
		}
	}
	return g
}
