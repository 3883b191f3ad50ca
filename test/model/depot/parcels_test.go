//go:build !race

package depot

const (
	laptop = iota // The one that may be evicted.
	desktop
	third
	devices

	versions = 2
)

var names = [devices]string{"laptop", "desktop", "third"}

// A log is what one party knows of the membership.
type log struct{ evicted, joined bool }

func (l log) live() set {
	live := one(desktop)
	if !l.evicted {
		live |= one(laptop)
	}
	if l.joined {
		live |= one(third)
	}
	return live
}

func (l log) union(o log) log { return log{l.evicted || o.evicted, l.joined || o.joined} }

// A parcel has one version. It is held while it has a slip.
type parcel struct{ slips, stored set }

type keeper struct {
	log     log
	behind  bool                      // It was restored, and has asked nobody since.
	parcels [devices][versions]parcel // By depositor.
}

type device struct {
	log log
	has set
}

type world struct {
	devices [devices]device
	keepers [2]keeper
	follows [versions]set
	written int8
	faults  int8

	// What really happened, which no party reads.
	heard   set // Keepers that have ever seen the eviction.
	hadBy   [versions]set
	leaked  bool
	dropped bool
}

// rules are the parcels' rules under one mutant.
type rules struct {
	scenario
	mutant mutant
}

func (r rules) learn(w *world, k int, l log) {
	at := &w.keepers[k]
	if at.log = at.log.union(l); !at.log.evicted {
		return
	}
	w.heard |= one(k)
	if r.mutant == "slips-stay" {
		return
	}
	for by := range devices {
		for v := range versions {
			at.parcels[by][v].slips &^= one(laptop)
		}
	}
}

// open starts a session, and reports whether it may carry parcels.
func (r rules) open(w *world, d, k int) bool {
	if !w.devices[d].log.live().has(d) || w.keepers[k].behind && r.mutant != "no-catching-up" {
		return false
	}
	r.learn(w, k, w.devices[d].log)
	w.devices[d].log = w.keepers[k].log
	return w.devices[d].log.live().has(d)
}

func (r rules) deposit(w *world, d, k, v int) {
	dev, at := &w.devices[d], &w.keepers[k]
	if !dev.has.has(v) {
		return
	}
	lacking := dev.log.live() &^ w.holders(v) // The other model shows how reports tell it that.
	for by := range devices {
		p := at.parcels[by][v]
		if !dev.log.live().has(by) && r.mutant != "left-work-counts" {
			continue
		}
		if lacking &^= p.slips; p.slips != 0 && r.mutant == "once-for-all" {
			lacking = 0
		}
	}
	if lacking != 0 {
		at.parcels[d][v].slips |= lacking
		at.parcels[d][v].stored |= one(d)
	}
}

// collect takes a parcel. Only if its user has asked does a device take a removed one's.
func (r rules) collect(w *world, d, k, by, v int, asked bool) {
	dev, p := &w.devices[d], &w.keepers[k].parcels[by][v]
	switch {
	case !p.slips.has(d):
	case !dev.log.live().has(by) && !asked:
		if r.mutant == "left-work-is-refused" {
			r.release(w, d, k, by, v)
		}
	case !dev.has.covers(w.follows[v]):
		if r.mutant == "early-is-refused" {
			r.release(w, d, k, by, v)
		}
	default:
		w.leaked = w.leaked || d == laptop && w.heard.has(k)
		dev.has |= one(v)
		w.hadBy[v] |= one(d)
		p.stored |= one(d)
		r.release(w, d, k, by, v)
	}
}

func (r rules) release(w *world, d, k, by, v int) {
	at := &w.keepers[k]
	if at.parcels[by][v].slips &^= one(d); at.parcels[by][v].slips == 0 {
		at.parcels[by][v] = parcel{}
		w.dropped = w.dropped || w.hadBy[v]&at.log.live() == 0 // One is enough, as it deposits for the rest.
	}
}

// expire is what a keeper may do after 30 days, or when the quota is full.
func (r rules) expire(w *world, k, by, v int) {
	p := w.keepers[k].parcels[by][v]
	if r.mutant != "the-removed-count" {
		p.stored &= w.keepers[k].log.live()
	}
	if p.slips != 0 && p.stored.several() {
		w.keepers[k].parcels[by][v] = parcel{}
		w.dropped = w.dropped || !(w.hadBy[v] & w.keepers[k].log.live()).several()
	}
}

func (r rules) passOn(w *world, k int) {
	from, to := &w.keepers[k], &w.keepers[1-k]
	if r.mutant != "keepers-skip-the-epoch" {
		r.learn(w, k, to.log)
		r.learn(w, 1-k, from.log)
	}
	for by := range devices {
		for v := range versions {
			to.parcels[by][v].slips |= from.parcels[by][v].slips
			to.parcels[by][v].stored |= from.parcels[by][v].stored
		}
	}
}

// catchUp gives a restored keeper the log, from the other keepers or the admins.
func (r rules) catchUp(w *world, k int) {
	if w.keepers[k].behind {
		w.keepers[k].behind = false
		r.learn(w, k, w.truth())
	}
}

func (w *world) truth() log {
	return log{w.heard != 0 || w.devices[desktop].log.evicted, w.devices[third].log.joined}
}

func (w *world) holders(v int) (holders set) {
	for d, dev := range w.devices {
		if dev.has.has(v) {
			holders |= one(d)
		}
	}
	return holders
}
