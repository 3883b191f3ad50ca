package replica

import (
	"errors"
	"time"

	"lockbox/internal/content"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
)

const (
	// window bounds the bytes asked of one peer and not yet received, and
	// maxRequests their number.
	window      = 8 << 20
	maxRequests = 8192
	// A peer that has answered nothing for stallTime loses its requests to the
	// others.
	stallTime = 1500 * time.Millisecond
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
	// sweepDue is set when a version still being fetched may have been replaced.
	sweepDue bool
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

// source is a flow's part in fetching.
type source struct {
	ready    []*want
	requests []*request // sent, in order
	inFlight int        // their bytes
	// waitingSince is when the peer last answered, or was asked after a pause.
	waitingSince time.Time
	stalled      bool
}

// request is for a version, or for a chunk on behalf of some fetches.
type request struct {
	want    *want
	ref     content.Ref
	fetches []*fetch
	cost    int
	// void is set once the job has been handed back for others to do.
	void bool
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

func (f *flow) hasRoom() bool { return f.inFlight < window && len(f.requests) < maxRequests }

// appendRequests fills the flow's window: the rest of small files first, then
// versions, then large files.
func (r *Replica) appendRequests(frame []byte, f *flow) []byte {
	if f.stalled {
		return frame
	}
	// A full disk asks only for deletions. The rest is offered again once it
	// has room, since its sessions then start anew.
	full := r.isFull()
	if !full {
		frame = r.requestChunks(frame, f, true)
	}
	for len(f.ready) > 0 && f.hasRoom() {
		if w := pop(&f.ready); r.fetcher.wants[w.key] == w && !w.asked && w.sources&f.slot != 0 && (!full || w.deletion) {
			w.asked = true
			frame = r.request(frame, f, &request{want: w, cost: int(w.cost)})
		}
	}
	if !full {
		frame = r.requestChunks(frame, f, false)
	}
	return frame
}

func (r *Replica) request(frame []byte, f *flow, q *request) []byte {
	if len(f.requests) == 0 {
		f.waitingSince = r.cfg.Now()
		r.wakeAt(f.waitingSince.Add(stallTime))
	}
	f.requests, f.inFlight = append(f.requests, q), f.inFlight+q.cost
	if q.want != nil {
		return protocol.AppendRequest(frame, protocol.Request{Version: q.want.key})
	}
	return protocol.AppendRequest(frame, protocol.Request{Chunk: q.ref.ID})
}

// served closes the oldest n requests. What did not come, the peer lacks.
func (r *Replica) served(f *flow, n uint64) error {
	if n == 0 {
		return nil
	} else if n > uint64(len(f.requests)) {
		return errors.New("the peer answered requests that were not made")
	}
	f.waitingSince, f.stalled = r.cfg.Now(), false
	r.wakeAt(f.waitingSince.Add(stallTime))
	var touched []*fetch
	for range n {
		q := pop(&f.requests)
		f.inFlight -= q.cost
		lacks := f.slot
		if r.isFull() && (q.want == nil || !q.want.deletion) {
			lacks = 0 // it may have come, and found no room
		}
		touched = r.handBack(q, lacks, touched)
	}
	r.advanceAll(touched)
	f.wake(lane.Urgent)
	return nil
}

// handBack ends a request. If it brought nothing, failed stops being a source.
// It adds the fetches that can now go on to touched.
func (r *Replica) handBack(q *request, failed mask, touched []*fetch) []*fetch {
	if q.void {
		return touched
	}
	q.void = true
	if q.want != nil {
		q.want.sources &^= failed
		r.requeue(q.want)
		return touched
	}
	delete(r.fetcher.asked, q.ref.ID)
	_, here := r.store.Chunks.Has(q.ref.ID)
	for _, t := range q.fetches {
		t.inFlight--
		if t.stack = append(t.stack, q.ref); !here {
			if t.sources &^= failed; t.sources == 0 {
				r.fetcher.noteReplacement(r) // if it is replaced, only its header is left to pass on
			}
		}
		if n := len(touched); n == 0 || touched[n-1] != t {
			touched = append(touched, t)
		}
	}
	return touched
}

func (r *Replica) handBackAll(f *flow) {
	var touched []*fetch
	for _, q := range f.requests {
		touched = r.handBack(q, 0, touched)
	}
	r.advanceAll(touched)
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
	r.fetcher.noteReplacement(r)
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
