package replica

import (
	"time"

	"lockbox/internal/content"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
)

const (
	// A version that a third device has received is probably on its way from
	// its author. It is asked for after pushGrace without any push, or at the
	// latest after maxPushGrace.
	pushGrace    = 300 * time.Millisecond
	maxPushGrace = 5 * time.Second
	// maxWants bounds what peers can make the device remember.
	maxWants  = 1 << 22
	manyWants = 64
)

// fetcher gets what peers have and this device lacks, asking one peer for each
// thing and every peer for something.
type fetcher struct {
	wants    map[protocol.Key]*want
	later    []*want // not to be asked for yet, oldest first
	lastPush time.Time

	fetches []*fetch // oldest first
	byEntry map[*entry]*fetch
	asked   map[content.ChunkID]*request
	// sweepAt is when the fetches are next looked over, or zero: see sweepSoon.
	sweepAt time.Time
	// grown is set from when there are manyWants until there are none.
	grown bool
}

func (x *fetcher) init() {
	x.wants, x.byEntry, x.asked = map[protocol.Key]*want{}, map[*entry]*fetch{}, map[content.ChunkID]*request{}
}

// want is a version that a peer has announced.
type want struct {
	key      protocol.Key
	place    folder.Place
	cost     uint32
	holders  mask
	sources  mask // holders that have not failed to send it
	heardAt  time.Time
	deletion bool
	ready    bool
	asked    bool
}

// takeHave learns that a peer holds a version.
func (r *Replica) takeHave(f *flow, h protocol.Have) {
	e := r.catalog.entries[h.Key]
	if e != nil {
		f.acknowledged(e)
		r.offerContent(e, f)
	}
	replaced := r.catalog.tree.Replaced(h.Place)
	switch {
	case e == nil && (h.Replaces || !replaced), e != nil && r.lacksEnvelope(e):
		r.addWant(f, h)
	case !h.Offer:
	case e == nil && len(r.catchUp.unoffered) > 0:
		r.addWant(f, h) // what replaced it here may be damaged, and so no copy of it
	case e != nil && e.durable:
		f.tell(e.have(false))
	case e == nil:
		// Its replacement is here, and may still be on its way to the disk.
		h.Offer = false
		r.queues[lane.Bulk].answers = append(r.queues[lane.Bulk].answers, answer{f, h})
		r.cfg.Wake(CommitBulk)
	}
}

func (r *Replica) addWant(f *flow, h protocol.Have) {
	x := &r.fetcher
	w := x.wants[h.Key]
	if w == nil {
		if len(x.wants) >= maxWants {
			return
		}
		if !x.grown && len(x.wants) > manyWants {
			x.grown = true
			r.showOrphans()
		}
		w = &want{key: h.Key, place: h.Place, cost: h.Cost, deletion: h.Deletion, heardAt: r.cfg.Now()}
		if x.wants[h.Key] = w; !h.Offer {
			x.later = append(x.later, w)
			r.wakeAt(w.heardAt.Add(pushGrace))
		}
	}
	known := w.sources&f.slot != 0
	w.holders |= f.slot
	w.sources |= f.slot
	if h.Offer && !w.ready {
		r.requeue(w)
	} else if w.ready && !w.asked && !known {
		f.ready = append(f.ready, w)
		f.wake(lane.Urgent)
	}
}

// requeue lets any of w's sources be asked for it, or drops it if it has none.
func (r *Replica) requeue(w *want) {
	if r.fetcher.wants[w.key] != w {
		return
	}
	if w.ready, w.asked = true, false; w.sources == 0 {
		r.dropWant(w)
	}
	for f := range r.peers.flows() {
		if w.sources&f.slot != 0 {
			if f.ready = append(f.ready, w); len(f.ready) == 1 {
				f.wake(lane.Urgent)
			}
		}
	}
}

// dropWant is called when no online peer can send w.
func (r *Replica) dropWant(w *want) {
	if delete(r.fetcher.wants, w.key); r.catchUp.phase == refilling {
		r.catchUp.miss(w.key, gap{place: w.place})
	}
}

// addSource tries a new flow for all unfinished content.
func (r *Replica) addSource(f *flow) {
	for _, t := range r.fetcher.fetches {
		t.sources |= f.slot
	}
}

func (r *Replica) dropSource(f *flow) {
	for _, w := range r.fetcher.wants {
		w.holders &^= f.slot
		if w.sources &^= f.slot; w.sources == 0 {
			r.dropWant(w)
		}
	}
	for _, t := range r.fetcher.fetches {
		t.sources &^= f.slot
	}
	r.handBackAll(f)
	r.sweepSoon()
}

func (r *Replica) tickFetcher() {
	x := &r.fetcher
	for len(x.later) > 0 {
		w := x.later[0]
		if x.wants[w.key] == w && !w.ready {
			quiet := r.passed(w.heardAt.Add(pushGrace)) && r.passed(x.lastPush.Add(pushGrace))
			if !quiet && !r.passed(w.heardAt.Add(maxPushGrace)) {
				break
			}
			r.requeue(w)
		}
		pop(&x.later)
	}
	for f := range r.peers.flows() {
		// With no one else to ask, asking again would only double the traffic.
		if len(f.requests) > 0 && !f.stalled && r.peers.flowing() != f.slot && r.passed(f.waitingSince.Add(stallTime)) {
			f.stalled = true
			r.handBackAll(f)
		}
	}
	r.sweepFetches()
	// Maps never shrink by themselves.
	if x.grown && len(x.wants)+len(x.asked) == 0 {
		x.grown, x.wants, x.asked = false, map[protocol.Key]*want{}, map[content.ChunkID]*request{}
		r.showOrphans()
	}
}
