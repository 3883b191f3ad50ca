package sim

import "slices"

// epilogue may add one fault to a circle that has settled. These faults have a
// single right outcome only when every member is known to hold everything.
func (w *world) epilogue() {
	others := slices.DeleteFunc(w.survivors(), func(d *device) bool { return d == w.anchor })
	if w.failure != nil || len(others) == 0 {
		return
	}
	switch d := pick(w, others); w.rng.IntN(6) {
	case 0:
		w.rot(d)
	case 1:
		w.evictOnFullDisks(d)
	}
}

// rot damages one byte of a home, which has to be found and fetched again.
func (w *world) rot(d *device) {
	w.note(d, "rot", d.disk.Rot())
	d.proc.crash(true)
	w.settle()
}

// evictOnFullDisks leaves the members no free byte to see and rewrap with.
func (w *world) evictOnFullDisks(target *device) {
	w.note(target, "evict on full disks")
	for _, d := range w.survivors() {
		d.disk.Full = d.disk.Used()
	}
	w.await(w.now+settleWithin, func() *problem {
		if w.anchor.working() && w.anchor.seen.Live(target.id()) {
			w.evictBy(w.anchor, target.id()) // again, if a crash cut it short
		}
		for _, d := range w.survivors() {
			if d.proc == nil || d.seen.Live(target.id()) || d.proc.replica.Status().StaleEnvelopes > 0 {
				return problemf(Rewrapped, "%v cannot see an eviction and rewrap on a full disk", d)
			}
		}
		return nil
	})
	w.settle()
}
