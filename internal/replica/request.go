package replica

import (
	"errors"
	"time"

	"lockbox/internal/content"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
)

const (
	// window bounds the bytes asked of one peer and not yet received, and
	// maxRequests their number.
	window      = 8 << 20
	maxRequests = 8192
	// listCost is the assumed size of a list of chunks.
	listCost = 8 << 10
	// A peer that has answered nothing for stallTime loses its requests to the
	// others.
	stallTime = 1500 * time.Millisecond
)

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

// requestChunks asks for what the fetches of small files lack, or of large ones.
func (r *Replica) requestChunks(frame []byte, f *flow, small bool) []byte {
	x := &r.fetcher
	for _, t := range x.fetches {
		if !f.hasRoom() {
			break
		}
		if t.sources&f.slot == 0 || t.hopeless || small != (t.entry.Content.Size <= smallFile) {
			continue
		}
		for len(t.missing) > 0 && f.hasRoom() {
			ref := pop(&t.missing)
			if q := x.asked[ref.ID]; q != nil && q.ref == ref {
				q.fetches = append(q.fetches, t)
				t.inFlight++
			} else if _, here := r.store.Chunks.Has(ref.ID); here && ref.Level == 0 {
				t.stack = append(t.stack, ref)
			} else {
				q = &request{ref: ref, fetches: []*fetch{t}, cost: listCost}
				if ref.Level == 0 {
					q.cost = int(min(ref.Size, content.MaxChunk))
				}
				x.asked[ref.ID] = q
				t.inFlight++
				frame = r.request(frame, f, q)
			}
			if len(t.missing) == 0 {
				if r.advance(t); t.done {
					r.signal(Progress)
				}
			}
		}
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
				r.sweepSoon() // if it is replaced, only its header is left to pass on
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
