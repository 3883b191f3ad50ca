package replica

import (
	"cmp"
	"slices"
	"time"
	"unique"

	"lockbox/internal/circle"
)

// holdBack is how long a version waits for earlier ones of its run, so that
// programs such as git find states that once existed on the author's device.
// It never delays an acknowledgement.
const holdBack = 200 * time.Millisecond

// order shows each run's versions in the order that they were made.
type order struct {
	runs map[runID]*runOrder
	held []heldEntry // by deadline
}

// runID includes the author, since anyone can sign another's run number.
type runID struct {
	author unique.Handle[circle.DeviceID]
	number uint64
}

type runOrder struct {
	reached uint64   // no version up to this is waited for
	waiting []*entry // by Seq
}

type heldEntry struct {
	entry    *entry
	deadline time.Time
}

func (o *order) run(e *entry) *runOrder {
	id := runID{e.Author, e.Run}
	run := o.runs[id]
	if run == nil {
		run = new(runOrder)
		o.runs[id] = run
	}
	return run
}

// showInOrder shows a peer's version that has become whole, now or soon.
func (r *Replica) showInOrder(e *entry) {
	run := r.order.run(e)
	if e.Seq <= run.reached+1 {
		r.show(e)
		r.releaseRun(run, e.Seq)
		return
	}
	i, _ := slices.BinarySearchFunc(run.waiting, e.Seq, func(w *entry, seq uint64) int { return cmp.Compare(w.Seq, seq) })
	run.waiting = slices.Insert(run.waiting, i, e)
	deadline := r.cfg.Now().Add(holdBack)
	r.order.held = append(r.order.held, heldEntry{e, deadline})
	r.wakeAt(deadline)
}

// releaseRun stops waiting for anything up to seq.
func (r *Replica) releaseRun(run *runOrder, seq uint64) {
	run.reached = max(run.reached, seq)
	for len(run.waiting) > 0 && run.waiting[0].Seq-1 <= run.reached {
		e := pop(&run.waiting)
		run.reached = max(run.reached, e.Seq)
		if e.whole {
			r.show(e)
		}
	}
}

func (r *Replica) tickOrder() {
	for len(r.order.held) > 0 {
		h := r.order.held[0]
		if !h.entry.shown && !r.passed(h.deadline) {
			return
		}
		pop(&r.order.held)
		if !h.entry.shown {
			r.releaseRun(r.order.run(h.entry), h.entry.Seq)
			r.signal(Progress)
		}
	}
}

// show puts e in the folder, in place of what it replaces.
func (r *Replica) show(e *entry) {
	if e.shown {
		return
	}
	tree, now := r.catalog.tree, r.cfg.Now()
	e.shown, e.shownAt = true, uint32(now.Unix())
	tree.SetNow(now.UnixNano())
	tree.Show(&e.Version)
	if e.replacesAny() {
		for _, v := range tree.Prior(&e.Version) {
			if prior := r.catalog.of(v); prior != nil && prior.next == nil && e.next == nil && prior != e {
				prior.next = e
				r.noteHistory(prior)
			}
		}
		r.sweepSoon()
	}
	if r.catalog.essential(e) {
		r.catalog.recount(e)
	}
	r.tap(Event{Kind: VersionShown, ID: e.ID, Version: &e.Version})
}
