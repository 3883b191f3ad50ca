package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"lockbox/internal/causal"
	"lockbox/internal/fetch"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
)

// The most versions that are fetched at once, and how many of them may be large.
const (
	maxFetches = 2048
	maxLarge   = 4
)

// wants decides which content to fetch, and in what order. A version whose content
// is not here is being fetched, or is in one of its queues.
type wants struct {
	r       *Replica
	fetcher fetch.Fetcher
	// The queues, most pressing first. A version may be in the first by mistake.
	current, large, history causal.Set
	// unfit has those for which the disk has no room.
	unfit causal.Set
	// unchecked has queued versions whose content may be here after all.
	unchecked causal.Set
	// damaged has the versions that were whole here, and are not.
	damaged causal.Set
	// watching has sets that also get each version that is found damaged.
	watching []*causal.Set
	sweepAt  time.Time

	// chunkLost is set, without the lock, when a chunk has failed its check.
	chunkLost atomic.Bool
}

// consider is called with a version whose content is not known to be here. x is
// how it has arrived, or nil.
func (w *wants) consider(v *folder.Version, x *arrival) {
	r, tree := w.r, w.r.archive.tree
	if r.committer.has(v.Dot) || v.Kind == folder.Stub && !v.Strike {
		return
	}
	commit, whole := w.fetcher.Try(v.Content)
	all, _ := w.fetcher.Active()
	switch {
	case whole && (v.Strike || !tree.Stubs.Has(v.Dot)):
		w.arrived(v.Dot, commit)
	case tree.Stubs.Has(v.Dot):
	case x == nil || x.own || r.snapshots.replaying:
		w.start(v, nil) // It may be a long walk from whole.
	case tree.Past.Has(v.Dot):
		w.history.Add(v.Dot)
		w.poke()
	case x.notes.Held && all < 2*maxFetches && (x.notes.Pushed || tree.Waiting.Has(v.Dot)):
		w.start(v, x.from.source)
	default:
		w.current.Add(v.Dot)
		w.poke()
	}
	if tree.Waiting.Has(v.Dot) {
		r.catchUp.noteWaiting(v)
		for _, ref := range v.Replaces {
			if tree.Waiting.Has(ref.Dot) {
				w.demote(ref.Dot)
			}
		}
	}
}

func (w *wants) start(v *folder.Version, offered *fetch.Source) {
	w.fetcher.Start(v.Dot, v.Content, offered)
	w.sweepSoon()
}

// arrived is called when a version's content is all here.
func (w *wants) arrived(d causal.Dot, commit lane.Lane) {
	r := w.r
	w.unqueue(d)
	if v := r.archive.tree.Get(d); v != nil && (v.Kind != folder.Stub || v.Strike) {
		r.committer.hold(v, commit)
		r.archive.prove(causal.SetOf(d))
	}
	w.sweepSoon()
	w.poke()
}

func (w *wants) unqueue(d causal.Dot) (was bool) {
	w.unchecked.Remove(d)
	for _, queue := range [...]*causal.Set{&w.current, &w.large, &w.history, &w.unfit} {
		was = queue.Remove(d) || was
	}
	return was
}

// retired is called when v has become history.
func (w *wants) retired(v *folder.Version) { w.demote(v.Dot) }

// demote puts off a version that has been replaced. A small one that is on its way
// may as well come, or a file that is saved often would never show.
func (w *wants) demote(d causal.Dot) {
	if w.fetcher.Finishing(d) {
		return
	}
	unchecked := w.unchecked.Has(d)
	if stopped := w.fetcher.Stop(d); w.unqueue(d) || stopped {
		if w.history.Add(d); stopped || unchecked {
			w.unchecked.Add(d)
		}
		w.sweepSoon()
	}
}

// forget is called when a version's content is no longer wanted.
func (w *wants) forget(d causal.Dot) {
	w.fetcher.Stop(d)
	w.unqueue(d)
	w.damaged.Remove(d)
}

// poke has the flows look through the queues again.
func (w *wants) poke() {
	if len(w.current)+len(w.large)+len(w.history) == 0 {
		return
	}
	for f := range w.r.peers.flows() {
		if !f.mayOffer {
			f.mayOffer = true
			f.wake(lane.Urgent)
		}
	}
}

// fill starts fetches of what a peer has. What no other peer has goes first.
func (w *wants) fill(f *flow) {
	r, tree := w.r, w.r.archive.tree
	all, large := w.fetcher.Active()
	if !f.mayOffer || all > maxFetches/2 || r.space.isFull() {
		return
	}
	take := func(queue *causal.Set, n int) (versions []*folder.Version) {
		offered := queue.Intersect(f.report.Content)
		rare := offered
		for _, p := range r.book.Peers {
			if p != f.report {
				rare = rare.Minus(p.Content)
			}
		}
		if len(rare) > 0 {
			offered = rare
		}
		for _, d := range offered.Take(n) {
			if v := tree.Get(d); queue.Remove(d) && v != nil {
				versions = append(versions, v)
			}
		}
		return versions
	}
	found := take(&w.current, 2*step)
	for _, v := range found {
		switch {
		case !w.damaged.Has(v.Dot) && (tree.Past.Has(v.Dot) || v.Superseded && tree.Waiting.Has(v.Dot)):
			w.history.Add(v.Dot)
		case v.Content.Size > fetch.Small:
			w.large.Add(v.Dot)
		default:
			w.start(v, nil)
		}
	}
	if len(found) > 0 {
		f.wake(lane.Urgent)
		return
	}
	more := false
	found = take(&w.large, max(0, maxLarge-large))
	if len(found) == 0 && large == 0 && all < step && r.space.fitsHistory(0) {
		for _, v := range take(&w.history, step) {
			if v.Content.Size > fetch.Small && slices.ContainsFunc(found, func(v *folder.Version) bool { return v.Content.Size > fetch.Small }) {
				w.history.Add(v.Dot)
			} else if r.space.fitsHistory(v.Content.Size) {
				found = append(found, v)
			} else {
				w.unfit.Add(v.Dot)
				f.wake(lane.Urgent)
				more = true
			}
		}
	}
	for _, v := range found {
		w.start(v, nil)
	}
	f.mayOffer = more
}

// lacking returns the current versions whose content is not here, and would fit.
func (w *wants) lacking() causal.Set {
	return w.current.Union(w.large).Union(w.fetcher.Dots()).Minus(w.r.archive.tree.Past)
}

// coming returns those of them that a peer in reach can supply.
func (w *wants) coming() (dots causal.Set) {
	lacking := w.lacking()
	for f := range w.r.peers.flows() {
		dots = dots.Union(lacking.Intersect(f.report.Content))
	}
	return dots.Union(lacking.Intersect(w.fetcher.Dots()))
}

// checking reports whether some content may be here that the report lacks.
func (w *wants) checking() bool { return len(w.unchecked) > 0 || w.fetcher.Walking() }

// sweepSoon has the fetches looked over soon. The more there are, the later, or a
// large refill would do little else.
func (w *wants) sweepSoon() {
	if w.sweepAt.IsZero() {
		all, _ := w.fetcher.Active()
		w.sweepAt = w.r.cfg.Now().Add(time.Duration(all/256) * time.Millisecond)
		w.r.clock.wakeAt(w.sweepAt)
	}
}

func (w *wants) tick() {
	r := w.r
	w.fetcher.Tick(r.clock.passed)
	if w.sweepAt.IsZero() || !r.clock.passed(w.sweepAt) {
		return
	}
	w.sweepAt = time.Time{}
	unserved, unfit := w.fetcher.Sweep()
	for _, d := range unserved {
		if r.archive.live(d) {
			w.current.Add(d)
		} else {
			w.history.Add(d)
		}
	}
	for _, d := range unfit {
		w.unfit.Add(d)
		r.space.noteUnfit()
	}
	for _, d := range w.unchecked.Take(step) {
		v := r.archive.tree.Get(d)
		if w.unchecked.Remove(d); v == nil || r.committer.has(d) {
			w.unqueue(d)
		} else if _, whole := w.fetcher.Try(v.Content); whole || v.Content.Level > 1 || v.Kind == folder.Stub {
			w.unqueue(d)
			w.consider(v, nil)
		}
	}
	if w.checking() {
		w.sweepSoon()
	}
	if len(unserved)+len(unfit) > 0 {
		w.poke()
	}
	for f := range r.peers.flows() {
		f.answerPing()
	}
	r.clock.signal(Progress)
}

// retryUnfit is called when the disk has more room than it had.
func (w *wants) retryUnfit() {
	w.current, w.unfit = w.current.Union(w.unfit), nil
	w.poke()
}

// noteDamage is called, with or without the lock, when a chunk has been dropped.
func (w *wants) noteDamage() {
	w.chunkLost.Store(true)
	w.r.cfg.Wake(Upkeep)
}

// recheck stops vouching for the versions that have lost a chunk. It lets go of the
// lock meanwhile.
func (w *wants) recheck() error {
	r := w.r
	for checked := causal.Set(nil); ; {
		// A version that has become whole meanwhile may be built on the damage too.
		held := r.book.Content.Union(r.committer.undurable()).Minus(checked)
		if checked = checked.Union(held); len(held) == 0 {
			return nil
		}
		var broken causal.Set
		last := held.Len() <= step
		walk := func() error {
			walker := r.stock.Walker(nil)
			for v := range r.archive.tree.Each(held) {
				if !walker.Whole(v.Content) {
					broken.Add(v.Dot)
				}
			}
			return walker.Err
		}
		if err := unlocked(r, walk); err != nil {
			return err
		}
		w.lose(broken.Intersect(r.archive.bodies()))
		if last {
			return nil
		}
	}
}

// lose queues versions whose content was here.
func (w *wants) lose(dots causal.Set) {
	w.r.committer.disown(dots)
	w.noteDamaged(dots)
	w.requeue(dots)
}

func (w *wants) noteDamaged(dots causal.Set) {
	w.damaged.AddAll(dots)
	for _, s := range w.watching {
		s.AddAll(dots)
	}
}

// requeue queues versions whose content may or may not be here.
func (w *wants) requeue(dots causal.Set) {
	if dots = dots.Minus(w.fetcher.Dots()); len(dots) == 0 {
		return
	}
	w.history.RemoveAll(dots)
	w.large.RemoveAll(dots)
	w.current.AddAll(dots)
	w.unchecked.AddAll(dots)
	w.sweepSoon()
	w.poke()
}
