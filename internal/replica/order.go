package replica

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/wanted"
	"lockbox/internal/storage/fetch"
)

// rank is how pressing a fetch is, unless it is of a fresh save.
func (w *wants) rank(v *folder.Version) fetch.Rank {
	if w.r.archive.live(v.Dot) && (len(w.r.book.Holders(v.Dot)) < 2 || w.r.pins.Versions().Has(v.Dot)) {
		return fetch.Needed
	}
	return fetch.Spare
}

// mostPressing returns the queued, current versions that a peer should supply next.
func (w *wants) mostPressing(f *supplier) (causal.Set, fetch.Rank) {
	r := w.r
	if r.meter.on {
		return r.affordable(w.Current.Union(w.Large)).Intersect(f.report.Content), fetch.Needed
	} else if edits := w.Edits(f.report, r.archive.tree.Waiting); len(edits) > 0 {
		return edits, fetch.Needed
	} else if r.cache.unsure() {
		return nil, fetch.Spare
	}
	dots, needed := w.Next(f.report, r.book.Peers, r.pins.Versions())
	if needed {
		return dots, fetch.Needed
	}
	return dots, fetch.Spare
}

func (w *wants) noteAge(v *folder.Version) {
	w.NoteAge(v.Dot, w.r.cfg.Now().Sub(time.Unix(0, v.MTime)))
	if w.fresh(v) {
		w.NoteFresh(v.Dot)
	}
}

func (w *wants) fresh(v *folder.Version) bool {
	return v.Content.Size <= fetch.Small && wanted.IsFresh(w.r.cfg.Now().Sub(time.Unix(0, v.Time)))
}

// fillFresh starts on the fresh saves that have not been passed on to this device. Someone may be
// about to open them, so they are asked for as a reader's are.
func (w *wants) fillFresh(f *supplier) {
	if all, _ := w.fetcher.Active(fetch.Awaited); all >= wanted.MaxFresh || w.r.meter.on || w.r.cache.unsure() {
		return
	}
	dots := w.Fresh(f.report)
	w.fillSmall(dots)
	for d := range dots.All() {
		w.fetcher.Promote(d, fetch.Awaited)
	}
}

// take removes up to n of some versions from a queue, and returns those that are
// still wanted.
func (w *wants) take(queue *causal.Set, among causal.Set, n int) (versions []*folder.Version, any bool) {
	for _, d := range queue.Intersect(among).Take(n) {
		any = queue.Remove(d)
		if v := w.r.archive.tree.Get(d); v != nil && w.r.cache.admits(v) {
			versions = append(versions, v)
		} else {
			w.Unqueue(d)
		}
	}
	return versions, any
}

// putOff reports whether content that nobody waits for is put off: the disk is full, or the
// names have yet to come.
func (w *wants) putOff() bool {
	return w.r.space.Full() || !w.r.catchUp.Filled && w.r.puller.from != nil
}

// fill starts fetches of what a peer has.
func (w *wants) fill(f *supplier) {
	if !f.mayOffer || w.putOff() {
		return
	}
	w.guess(f)
	w.fillFresh(f)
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
		f.source.Wake()
	}
}

// fillSmall also sorts out the versions that belong in other queues. Like the next
// two, it reports whether another call may start more.
func (w *wants) fillSmall(dots causal.Set) bool {
	tree := w.r.archive.tree
	for _, d := range w.Current.Intersect(dots).Take(2 * step) {
		switch v := tree.Get(d); {
		case !w.Current.Remove(d) || v == nil:
		case !w.damaged.Has(d) && (tree.Past.Has(d) || v.Superseded && tree.Waiting.Has(d)):
			w.History.Add(d)
		case v.Content.Size > fetch.Small:
			w.Large.Add(d)
		case w.r.cache.admits(v):
			w.start(v, nil)
		default:
			w.Unqueue(d)
		}
		dots = nil
	}
	return dots == nil
}

func (w *wants) fillLarge(dots causal.Set, room int) bool {
	found, any := w.take(&w.Large, dots, max(0, room))
	for _, v := range found {
		w.start(v, nil)
	}
	return any
}

// notJustHistory returns what a peer has of the replaced versions that are needed all the same: those that are
// being recovered, and the latest waiting ones, once nothing that could replace them is on its way.
func (w *wants) notJustHistory(f *supplier) (dots causal.Set) {
	r, offered := w.r, w.r.affordable(w.History).Intersect(f.report.Content)
	if s := r.depot.session; s != nil {
		dots = offered.Intersect(s.recovering.Union(r.record.Taken.Due))
	}
	if waiting := offered.Intersect(r.archive.tree.Waiting); len(waiting) > 0 && len(w.coming()) == 0 {
		dots = dots.Union(r.archive.tree.Latest(waiting))
	}
	return dots
}

func (w *wants) fillHistory(f *supplier) (more bool) {
	among, needed, relieving := f.report.Content, w.notJustHistory(f), w.r.affordable(w.r.depot.relieving())
	if w.r.meter.on || f.frugal || !w.r.space.Disk().FitsHistory(0) {
		among = needed.Union(among.Intersect(relieving))
	}
	isLarge := func(v *folder.Version) bool { return v.Content.Size > fetch.Small }
	var started []*folder.Version
	found, any := w.take(&w.History, among, step)
	for _, v := range found {
		if isLarge(v) && slices.ContainsFunc(started, isLarge) {
			w.History.Add(v.Dot)
		} else if disk := w.r.space.Disk(); needed.Has(v.Dot) || disk.FitsHistory(v.Content.Size) || relieving.Has(v.Dot) && disk.FitsDeposit(v.Content.Size) {
			if w.start(v, nil); !w.r.Has(v) { // One whose bytes were here ends no fetch, which would ask for the next.
				started = append(started, v)
			}
		} else {
			w.Unfit.Add(v.Dot)
		}
	}
	return any && started == nil
}

// guess starts on this device's own versions that no member has whole. They have borrowed
// content, of which any peer may have some under another version's name.
func (w *wants) guess(f *supplier) {
	r, waiting := w.r, w.r.archive.firm.Waiting()
	f.guessed = f.guessed.Intersect(waiting)
	unheld, _ := r.book.Count(waiting.Intersect(w.Current).Union(waiting.Intersect(w.Large)).Minus(f.guessed).Minus(w.Expected))
	for _, d := range r.archive.own(r.affordable(unheld)).Take(step) {
		if all, _ := w.fetcher.Active(fetch.Spare); all > maxFetches {
			return
		} else if v := r.archive.tree.Get(d); v != nil && v.Content.Level > 0 {
			w.Unqueue(d)
			w.start(v, f.source)
		} else {
			f.guessed.Add(d)
		}
	}
}
