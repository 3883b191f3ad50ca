package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/storage/fetch"
)

// This file collects parts. Their chunks are kept as those of any unfinished fetch are: by the version's
// lists. What has come is found by looking at the disk, so a restore or a lost chunk needs no rule.

// gathering is a session's part in that.
type gathering struct {
	// part is the one that has been asked for, or is being fetched.
	part *deposit.Item
	// fetched has those whose chunks are here, and that no survey has covered.
	fetched []*deposit.Item
	// survey, if not nil, waits for its commit. surveyed is set once the first has begun.
	survey   *survey
	surveyed bool
	// ranges is what the last survey has found, and gathered has the parts that are done with.
	ranges   *[]deposit.Unfinished
	gathered map[*deposit.Item]parcel.Verdict
}

// A survey is what was here of the unfinished versions before a bulk commit began.
type survey struct {
	commit uint64
	ranges []deposit.Unfinished
	parts  []*deposit.Item
}

// takesParts reports whether this device has room for a file that is larger than a depot.
func (r *Replica) takesParts() bool { return !r.cache.on() && !r.wants.short() }

// lacksLive reports whether a version shows or waits here, and its content is not durable.
func (r *Replica) lacksLive(d causal.Dot) bool {
	return r.archive.live(d) && !r.archive.missing.Has(d) && !r.book.Content.Has(d)
}

// partsToTake returns the parts that this device means to fetch, or to answer for, now.
func (s *DepotSession) partsToTake() (parts []*deposit.Item) {
	r, listing := s.r, &s.r.depot.listing
	for _, it := range listing.Parts() {
		if d := it.Label.Part.Dot; listing.Brings(it, r.self) && s.told[it.ID] == 0 && r.lacksLive(d) && r.takesParts() && !r.tooCostly(d) {
			parts = append(parts, it)
		}
	}
	return parts
}

// partsComing returns the versions of which parts are being collected.
func (d *depot) partsComing() (dots causal.Set) {
	if s := d.open(); s != nil {
		for _, it := range s.partsToTake() {
			dots.Add(it.Label.Part.Dot)
		}
	}
	return dots
}

// gather takes a step on the bulk lane. It may let go of the lock.
func (s *DepotSession) gather() {
	if !s.collected || s.oneWay {
		return
	}
	if s.survey != nil && s.r.committer.finished >= s.survey.commit {
		s.endSurvey()
	}
	if s.survey == nil && (!s.surveyed || len(s.fetched) > 0) {
		s.beginSurvey()
	}
	if s.part == nil && s.surveyed && !s.closed {
		s.askForPart()
	}
}

func (s *DepotSession) askForPart() {
	r := s.r
	for _, it := range s.partsToTake() {
		done := s.gathered[it] != 0 || slices.Contains(s.fetched, it) || s.survey != nil && slices.Contains(s.survey.parts, it)
		if !done && s.mayFetchPart(it.Label.Part.Dot) {
			s.part = it
			r.depot.partly.Add(it.Label.Part.Dot)
			s.request(request{Item: it, whole: true, deliver: s.fetchPart})
			return
		}
	}
}

// mayFetchPart reports whether a version is not being fetched, and cannot be fetched whole.
func (s *DepotSession) mayFetchPart(d causal.Dot) bool {
	r, w := s.r, &s.r.wants
	return r.lacksLive(d) && !r.committer.has(d) && !w.fetcher.Has(d) && !w.putOff() && (len(r.peers.offered(causal.SetOf(d))) == 0 || w.History.Has(d))
}

func (s *DepotSession) fetchPart(d *delivery) {
	r, w, it := s.r, &s.r.wants, s.part
	if d == nil || !d.whole {
		s.endPart(false, true)
		return
	}
	v := r.archive.tree.Get(it.Label.Part.Dot)
	if v == nil || !s.mayFetchPart(v.Dot) {
		s.endPart(false, false)
		return
	}
	w.Unqueue(v.Dot)
	w.fetcher.StartPart(v.Dot, v.Content, w.rank(v), &fetch.Part{Chunks: d.chunks, Bytes: it.Size, From: s.source, Ended: func(here, lacked bool) {
		if here { // Whoever else ends a fetch also queues the version.
			w.Current.Add(v.Dot)
			w.poke()
		}
		s.endPart(here, lacked)
	}})
	w.sweepSoon()
}

// endPart gives up a part that the depot has failed to supply. Its depositor has all of it, and sends it again.
func (s *DepotSession) endPart(here, lacked bool) {
	if here {
		s.fetched = append(s.fetched, s.part)
	} else if lacked {
		s.noteGathered(s.part, parcel.Refused)
	}
	s.part = nil
	s.link.Wake(lane.Bulk)
}

func (s *DepotSession) noteGathered(it *deposit.Item, v parcel.Verdict) {
	if s.gathered == nil {
		s.gathered = map[*deposit.Item]parcel.Verdict{}
	}
	if !it.Gone {
		s.gathered[it] = v
	}
	s.r.depot.stir()
}

// beginSurvey lets go of the lock meanwhile.
func (s *DepotSession) beginSurvey() {
	r, d := s.r, &s.r.depot
	for _, u := range s.ownRanges() {
		d.partly.Add(u.Dot)
	}
	for _, it := range s.partsToTake() {
		d.partly.Add(it.Label.Part.Dot)
	}
	var versions []*folder.Version
	for v := range r.archive.tree.Each(d.partly) {
		if r.lacksLive(v.Dot) && len(versions) < deposit.MaxUnfinished {
			versions = append(versions, v)
		}
	}
	x := &survey{parts: s.fetched}
	s.fetched, s.surveyed, d.partly = nil, true, nil
	if len(versions)+len(x.parts) == 0 {
		s.ranges = &x.ranges
		return
	}
	for _, v := range versions {
		d.partly.Add(v.Dot)
	}
	x.ranges = lock.Without(&r.mu, func() (found []deposit.Unfinished) {
		for _, v := range versions {
			found = append(found, deposit.Unfinished{Dot: v.Dot, Ranges: r.stock.Held(v.Content, deposit.MaxRanges)})
		}
		return found
	})
	x.commit, s.survey = r.committer.started+1, x
	r.committer.wakeBulk()
	for i, v := range versions {
		r.wants.reviewUnfinished(v, x.ranges[i].Ranges)
	}
	r.wants.recheckUnheldLater() // Another version may have the same chunks.
}

// reviewUnfinished is called with the ranges that are here of a version. Only the ordinary fetch calls it whole.
func (w *wants) reviewUnfinished(v *folder.Version, held content.Ranges) {
	r, rest := w.r, v.Content.Size-held.Size()
	switch {
	case !r.lacksLive(v.Dot) || r.committer.has(v.Dot):
	case rest == 0:
		w.fetcher.Stop(v.Dot)
		w.Unqueue(v.Dot)
		w.consider(v, nil)
	case !v.Superseded && !w.fetcher.Has(v.Dot) && !r.space.Fits(rest): // It would fill the disk, be freed, and come again.
		w.Unqueue(v.Dot)
		w.noteUnfit(v.Dot)
	}
}

func (s *DepotSession) endSurvey() {
	x := s.survey
	s.survey, s.ranges = nil, &x.ranges
	for _, it := range x.parts {
		s.noteGathered(it, parcel.Stored)
	}
	s.r.depot.stir()
}

// noteCommit is called when a bulk commit has ended.
func (d *depot) noteCommit() {
	if s := d.session; s != nil && s.survey != nil {
		s.link.Wake(lane.Bulk)
	}
}

// surveying reports whether the depot has yet to be told of something that has come.
func (s *DepotSession) surveying() bool { return s.survey != nil || len(s.fetched) > 0 }

// ownRanges returns what this device has of the versions that come in parts. Until it has looked, its last note stands.
func (s *DepotSession) ownRanges() []deposit.Unfinished {
	if s.ranges != nil {
		return *s.ranges
	} else if last := s.ownNote(); last != nil {
		return last.Label.Report.Ranges
	}
	return nil
}

// verdictOnPart is verdictOn for another device's part.
func (s *DepotSession) verdictOnPart(it *deposit.Item) parcel.Verdict {
	r, a, d := s.r, &s.r.archive, it.Label.Part.Dot
	known := a.log.Frontier.Has(d) && !a.missing.Has(d) || len(a.forkedOf(causal.SetOf(d))) > 0
	switch {
	case r.book.Content.Has(d):
		return parcel.Stored
	case !r.depot.listing.ByMember(it):
		if known && !a.live(d) && len(r.leftIn(it)) == 0 { // It no longer yields, and nobody needs it.
			return parcel.Discarded
		}
		return 0
	case s.gathered[it] != 0:
		return s.gathered[it]
	case r.committer.has(d):
		return 0
	case it.Damaged, !r.takesParts(), known && !a.live(d), !known && s.pastHope(it):
		return parcel.Refused
	}
	return 0
}
