package replica

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/content"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
)

const (
	// A fetch looks this many missing chunks ahead, so a file of any size
	// takes little memory.
	lookAhead = 64
	// maxSteps bounds the chunks that one hold of the lock walks past.
	maxSteps = 4096
	// listCost is the assumed size of a list of chunks.
	listCost = 8 << 10
)

// fetch is a version whose envelope is stored and whose content is not whole.
// It walks the content's tree, asking only for what the store lacks, so a
// transfer resumes wherever it was cut.
type fetch struct {
	entry    *entry
	stack    []content.Ref // still to look at
	missing  []content.Ref // to ask for
	inFlight int
	opened   map[content.Ref]bool
	sources  mask
	commit   lane.Lane
	// hopeless is set for a stub, and for a list that does not open.
	hopeless bool
	done     bool
}

// startFetch completes e's content, from the given peers or later ones.
func (r *Replica) startFetch(e *entry, sources mask) {
	x := &r.fetcher
	if old := x.byEntry[e]; old != nil {
		sources |= old.sources
		r.endFetch(old)
	}
	if e.shown {
		r.upkeep.everDamaged.Store(true)
		r.disqualify(e)
	}
	t := &fetch{entry: e, stack: []content.Ref{e.Content}, sources: sources & r.peers.flowing(), hopeless: e.Kind == folder.Stub}
	if r.advance(t); !t.done {
		x.fetches, x.byEntry[e] = append(x.fetches, t), t
		x.noteReplacement(r)
	}
}

// offerContent notes that a peer can send e's chunks, if any are missing.
func (r *Replica) offerContent(e *entry, f *flow) {
	if t := r.fetcher.byEntry[e]; t != nil && t.sources&f.slot == 0 {
		t.sources |= f.slot
		f.wake(lane.Urgent)
	}
}

func (r *Replica) endFetch(t *fetch) {
	t.done, t.stack, t.missing, t.opened = true, nil, nil, nil
	if r.fetcher.byEntry[t.entry] == t {
		delete(r.fetcher.byEntry, t.entry)
		r.fetcher.noteReplacement(r)
	}
}

func (r *Replica) advanceAll(fetches []*fetch) {
	for _, t := range fetches {
		r.advance(t)
	}
}

// advance walks on until enough is known to be missing, or nothing is.
func (r *Replica) advance(t *fetch) {
	if t.done || t.hopeless {
		return
	}
	had := len(t.missing)
	for steps := 0; len(t.stack) > 0 && len(t.missing) < lookAhead; steps++ {
		if steps == maxSteps {
			r.fetcher.noteReplacement(r) // the sweep carries on
			break
		}
		ref := t.stack[len(t.stack)-1]
		t.stack = t.stack[:len(t.stack)-1]
		if ref.Stored() && (ref.Level == 0 || !t.opened[ref]) {
			r.step(t, ref)
		}
	}
	if len(t.stack)+len(t.missing)+t.inFlight == 0 && !t.hopeless {
		r.endFetch(t)
		t.entry.whole = true
		r.queueCommit(t.commit, t.entry)
		r.showInOrder(t.entry)
	} else if had == 0 && len(t.missing) > 0 || t.inFlight == 0 {
		for f := range r.peers.flows() {
			if t.sources&f.slot != 0 && f.hasRoom() {
				f.wake(lane.Urgent)
			}
		}
	}
}

func (r *Replica) step(t *fetch, ref content.Ref) {
	commit, here := r.store.Chunks.Has(ref.ID)
	t.commit = max(t.commit, commit)
	if here && ref.Level > 0 {
		children, err := r.children(ref)
		if t.hopeless = t.hopeless || errors.Is(err, errBadList); err == nil || t.hopeless {
			if t.opened == nil {
				t.opened = map[content.Ref]bool{}
			}
			t.opened[ref] = true
			slices.Reverse(children)
			t.stack = append(t.stack, children...)
			return
		}
		here = false
	}
	if !here {
		t.missing = append(t.missing, ref)
	}
}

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

// noteReplacement has the fetches looked over soon. The more there are, the
// later, or a large refill would do little else.
func (x *fetcher) noteReplacement(r *Replica) {
	if len(x.fetches) > 0 && x.sweepAt.IsZero() {
		x.sweepAt = r.cfg.Now().Add(time.Duration(len(x.fetches)/2000) * time.Millisecond)
		r.wakeAt(x.sweepAt)
	}
}

// sweepFetches gives up on replaced versions that nobody can supply. Their
// headers stay, if they say what else was replaced.
func (r *Replica) sweepFetches() {
	x := &r.fetcher
	if x.sweepAt.IsZero() || !r.passed(x.sweepAt) {
		return
	}
	x.sweepAt = time.Time{}
	for _, t := range x.fetches {
		e := t.entry
		switch {
		case t.done:
		case (t.hopeless || t.sources == 0 || r.upkeep.full) && r.catalog.replaced(e):
			r.endFetch(t)
			if e.Kind != folder.Stub || len(e.Replaces) == 0 {
				r.forget(e)
			}
			delete(x.wants, e.key())
			r.queueCommit(lane.Bulk, e)
		case len(t.missing) == 0 && len(t.stack) > 0:
			r.advance(t)
		}
	}
	if x.fetches = slices.DeleteFunc(x.fetches, func(t *fetch) bool { return t.done }); len(x.fetches) == 0 {
		x.fetches = nil
	}
	r.signal(Progress)
}

// incoming returns the versions that are on their way here.
func (r *Replica) incoming() (keys []protocol.Key) {
	for key := range r.fetcher.wants {
		keys = append(keys, key)
	}
	for _, t := range r.fetcher.fetches {
		keys = append(keys, t.entry.key())
	}
	for _, h := range r.order.held {
		keys = append(keys, h.entry.key())
	}
	for _, q := range r.queues {
		for _, e := range q.entries {
			keys = append(keys, e.key())
		}
	}
	return keys
}

// arrived crosses off the versions that are durable and shown, or that no
// online peer can supply. It reports whether none is left.
func (r *Replica) arrived(keys *[]protocol.Key) bool {
	for len(*keys) > 0 && !r.onItsWay((*keys)[0]) {
		pop(keys)
	}
	return len(*keys) == 0
}

func (r *Replica) onItsWay(key protocol.Key) bool {
	e := r.catalog.entries[key]
	if r.fetcher.wants[key] != nil || e == nil {
		return r.fetcher.wants[key] != nil
	}
	if t := r.fetcher.byEntry[e]; t != nil {
		return t.sources != 0 && !t.hopeless
	}
	return e.whole && e.loc.File != 0 && (!e.shown || !e.durable)
}
