package replica

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/content"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
)

const (
	// A fetch looks this many missing chunks ahead, so a file of any size
	// takes little memory.
	lookAhead = 64
	// maxSteps bounds the chunks that one hold of the lock walks past.
	maxSteps = 4096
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
		r.sweepSoon()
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
		r.sweepSoon()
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
			r.sweepSoon() // which carries on from here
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

// sweepSoon has the fetches looked over soon. The more there are, the
// later, or a large refill would do little else.
func (r *Replica) sweepSoon() {
	if x := &r.fetcher; len(x.fetches) > 0 && x.sweepAt.IsZero() {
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
