package sim

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
)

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
	case 2:
		w.loseAmongStalePeers(d)
	}
}

// rot damages one byte of a home, which has to be found and fetched again.
func (w *world) rot(d *device) {
	w.note(d, "rot", d.disk.Rot())
	d.rotten, d.damagedAt = true, w.ledger.tick()
	d.proc.crash(true)
	w.settle()
}

// loseAmongStalePeers has d share some saves with the anchor alone, and make one
// that nobody gets. It then loses its data, and for a while reaches only devices
// that missed them all.
func (w *world) loseAmongStalePeers(d *device) {
	w.note(d, "loss among stale peers")
	move := func(side int, devices ...*device) {
		for _, d := range devices {
			d.side = side
		}
		w.rewire()
	}
	save := func(on *device) {
		if p := on.proc; on.working() {
			p.do(0, 0, func() { p.put(lane.Urgent, w.path(), nil) })
		}
		w.run(time.Second)
	}
	move(1, d, w.anchor)
	save(d)
	save(w.anchor)
	move(2, d)
	save(d)
	w.lose(w.anyLoss, d)
	move(0, d)
	for range 2 {
		w.run(w.upTo(time.Minute))
		if d.proc != nil {
			d.proc.crash(w.oneIn(2))
		}
	}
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
