package replica

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
)

// recentTimes are the ages of files that are fetched before older ones.
var recentTimes = [...]time.Duration{48 * time.Hour, 30 * 24 * time.Hour}

// noteAge is called with a version that is being queued.
func (w *wants) noteAge(v *folder.Version) {
	for i, age := range recentTimes {
		if w.r.cfg.Now().Sub(time.Unix(0, v.MTime)) < age {
			w.recent[i].Add(v.Dot)
		}
	}
}

// rank is how pressing a fetch is, unless it is of a fresh save.
func (w *wants) rank(v *folder.Version) fetch.Rank {
	if w.r.archive.live(v.Dot) && (len(w.r.book.Holders(v.Dot)) < 2 || w.r.pins.Versions().Has(v.Dot)) {
		return fetch.Needed
	}
	return fetch.Spare
}

// mostPressing returns the queued, current versions that a peer should supply next:
// small edits that wait to be shown, then what has no other copy, then what is
// pinned, and then the rest. Of each kind the recent go first.
func (w *wants) mostPressing(f *flow) (dots causal.Set, rank fetch.Rank) {
	r := w.r
	if edits := w.current.Intersect(r.archive.tree.Waiting).Intersect(f.report.Content).Minus(w.expected.dots); len(edits) > 0 {
		return edits, fetch.Needed
	} else if r.cache.unsure() {
		return nil, fetch.Spare
	}
	offered := w.current.Union(w.large).Intersect(f.report.Content).Minus(w.expected.dots)
	dots = offered
	for _, p := range r.book.Peers {
		if p != f.report {
			dots = dots.Minus(p.Content)
		}
	}
	if pinned := offered.Intersect(r.pins.Versions()); len(dots) == 0 {
		dots = pinned
	} else if both := dots.Intersect(pinned); len(both) > 0 {
		dots = both
	}
	if rank = fetch.Needed; len(dots) == 0 {
		dots, rank = offered, fetch.Spare
	}
	for _, recent := range w.recent {
		if some := dots.Intersect(recent); len(some) > 0 {
			return some, rank
		}
	}
	return dots, rank
}

// take removes up to n of some versions from a queue, and returns those that are
// still wanted.
func (w *wants) take(queue *causal.Set, among causal.Set, n int) (versions []*folder.Version, any bool) {
	for _, d := range queue.Intersect(among).Take(n) {
		any = queue.Remove(d)
		if v := w.r.archive.tree.Get(d); v != nil && w.r.cache.admits(v) {
			versions = append(versions, v)
		} else {
			w.unqueue(d)
		}
	}
	return versions, any
}

// paused reports whether content that nobody waits for is put off: the disk is full, or the
// names have yet to come.
func (w *wants) paused() bool {
	return w.r.space.Full() || !w.r.catchUp.Filled && w.r.puller.from != nil
}

// fill starts fetches of what a peer has.
func (w *wants) fill(f *flow) {
	if !f.mayOffer || w.paused() {
		return
	}
	w.guess(f)
	dots, rank := w.mostPressing(f)
	all, large := w.fetcher.Active(rank)
	switch {
	case all > maxFetches/2:
		f.mayOffer = false
	case len(dots) > 0:
		f.mayOffer = w.fillSmall(dots) || w.fillLarge(dots, maxLarge-large)
	default:
		f.mayOffer = large == 0 && all < step && !w.r.catchUp.Starting && w.fillHistory(f)
	}
	if f.mayOffer {
		f.wake(lane.Urgent)
	}
}

// fillSmall also sorts out the versions that belong in other queues. Like the next
// two, it reports whether another call may start more.
func (w *wants) fillSmall(dots causal.Set) bool {
	tree := w.r.archive.tree
	for _, d := range w.current.Intersect(dots).Take(2 * step) {
		switch v := tree.Get(d); {
		case !w.current.Remove(d) || v == nil:
		case !w.damaged.Has(d) && (tree.Past.Has(d) || v.Superseded && tree.Waiting.Has(d)):
			w.history.Add(d)
		case v.Content.Size > fetch.Small:
			w.large.Add(d)
		case w.r.cache.admits(v):
			w.start(v, nil)
		default:
			w.unqueue(d)
		}
		dots = nil
	}
	return dots == nil
}

func (w *wants) fillLarge(dots causal.Set, room int) bool {
	found, any := w.take(&w.large, dots, max(0, room))
	for _, v := range found {
		w.start(v, nil)
	}
	return any
}

func (w *wants) fillHistory(f *flow) (more bool) {
	if !w.r.space.Disk().FitsHistory(0) {
		return false
	}
	isLarge := func(v *folder.Version) bool { return v.Content.Size > fetch.Small }
	var started []*folder.Version
	found, any := w.take(&w.history, f.report.Content, step)
	for _, v := range found {
		if isLarge(v) && slices.ContainsFunc(started, isLarge) {
			w.history.Add(v.Dot)
		} else if w.r.space.Disk().FitsHistory(v.Content.Size) {
			started = append(started, v)
			w.start(v, nil)
		} else {
			w.unfit.Add(v.Dot)
		}
	}
	return any && started == nil
}

// guess starts on this device's own versions that no member has whole. They have borrowed
// content, of which any peer may have some under another version's name.
func (w *wants) guess(f *flow) {
	r, waiting := w.r, w.r.archive.firm.Waiting()
	f.guessed = f.guessed.Intersect(waiting)
	unheld, _ := r.book.Count(waiting.Intersect(w.current).Union(waiting.Intersect(w.large)).Minus(f.guessed).Minus(w.expected.dots))
	for _, d := range r.archive.own(unheld).Take(step) {
		if all, _ := w.fetcher.Active(fetch.Spare); all > maxFetches {
			return
		} else if v := r.archive.tree.Get(d); v != nil && v.Content.Level > 0 {
			w.unqueue(d)
			w.start(v, f.source)
		} else {
			f.guessed.Add(d)
		}
	}
}
