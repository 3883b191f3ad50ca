package replica

import (
	"slices"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
)

// This file keeps a large file that is saved often from filling the depot. Its saves go as drafts, which may give way
// and are never called deposited. The newest is sealed by a second parcel with the same chunks.

// drafting is a session's part in that.
type drafting struct {
	// drafts has this device's as they were at the last plan, and drafted their contents.
	drafts  []*deposit.Item
	drafted causal.Set
	// resting has those of them that are not to be sealed before sealAt.
	resting causal.Set
	sealAt  time.Time
}

// planDrafts is part of each plan.
func (s *DepotSession) planDrafts() {
	d := &s.r.depot
	s.drafting = drafting{drafts: d.listing.Drafts()}
	for _, it := range s.drafts {
		s.drafted.AddAll(it.Label.Whole)
	}
	d.awaited = d.awaited.Intersect(s.r.archive.firm.Pending())
}

// draftUntil returns when a version with one copy is to be sealed, or the zero time if that is now.
func (r *Replica) draftUntil(v *folder.Version) time.Time {
	const longest = 4 * step
	d, tree := &r.depot, r.archive.tree
	if d.hurrying > 0 || !d.listing.Ranks() {
		return time.Time{}
	}
	line, met, work := []causal.Dot{v.Dot}, causal.SetOf(v.Dot), r.sourcesOf(v)
	for ; len(work) > 0 && len(line) < longest; work = work[1:] {
		if old := tree.Named(work[0]); old != nil && !met.Has(old.Dot) && r.archive.firm.Pending().Has(old.Dot) {
			met.Add(old.Dot)
			line, work = append(line, old.Dot), append(work, r.sourcesOf(old)...)
		}
	}
	if len(line) == 1 {
		return time.Time{}
	}
	// A clock that was set back must not put it off.
	if until, now := d.listing.DraftUntil(line, d.awaited), r.cfg.Now(); until.After(now) && until.Sub(now) <= deposit.DraftTime+time.Minute {
		return until
	}
	return time.Time{}
}

// draftUntil is the replica's, for a version that a load is to bring. One that has been sealed goes to a newcomer sealed too.
func (s *DepotSession) draftUntil(x *load, v *folder.Version) time.Time {
	if len(x.marks.Has) > 0 || !s.stock.OnlyHere.Content.Has(v.Dot) {
		return time.Time{}
	}
	return s.r.draftUntil(v)
}

// rests reports whether a version's draft is in the depot, and is enough for now. Otherwise it marks the load that is to bring it.
func (s *DepotSession) rests(x *load, v *folder.Version) bool {
	until := s.draftUntil(x, v)
	x.marks.Yields = !until.IsZero()
	if !x.marks.Yields || !s.drafted.Has(v.Dot) {
		return false
	}
	s.resting.Add(v.Dot)
	s.sealAt = clock.Earliest(s.sealAt, until)
	s.r.clock.WakeAt(until)
	return true
}

// turnsToDraft is called just before a large load is sealed. Only by now may a file that is saved by renaming have its name.
func (s *DepotSession) turnsToDraft(x *load) {
	if len(x.Whole) == 0 || x.replaces != nil || x.marks.Yields || s.drafted.Includes(x.Whole) {
		return
	} else if v := s.r.archive.tree.Get(x.Whole.First()); v != nil {
		x.marks.Yields = !s.draftUntil(x, v).IsZero()
	}
}

// withdrawDrafts takes back those that are outdated or sealed. It waits for the newer ones, which may share their chunks.
func (s *DepotSession) withdrawDrafts() {
	if len(s.drafts) == 0 || !s.labelled {
		return
	}
	r := s.r
	open := s.free().Content.Minus(s.later).Minus(s.resting).Minus(s.unfit.Content).Minus(s.split).Union(s.busy(lane.Bulk).Content)
	if len(open.Intersect(s.stock.Scarce).Intersect(s.large)) > 0 {
		return
	}
	sealed := s.stock.Scarce.Intersect(s.stock.Content).Minus(s.stock.OnlyHere.Content)
	s.withdraw(slices.DeleteFunc(s.drafts, func(it *deposit.Item) bool {
		v := r.archive.tree.Get(it.Label.Whole.First())
		return v != nil && !sealed.Has(v.Dot) && (r.archive.live(v.Dot) || s.stock.Content.Has(v.Dot) && s.worthBringing(v))
	}))
	s.drafts = nil
}

// worthBringing reports whether the content of a replaced version is to be deposited all the same. A large one
// is not if it was only the last but one name of a save that has been replaced in its turn.
func (s *DepotSession) worthBringing(v *folder.Version) bool {
	r, tree := s.r, s.r.archive.tree
	next := tree.Get(v.ReplacedBy())
	if next != nil && next.Content == v.Content && v.Content.Size > parcelTarget && next.Role == folder.Edit && !r.archive.live(next.Dot) {
		return r.brings(next)
	}
	return r.brings(v)
}

// slow returns the unsettled saves that later changes are not to follow: drafts, files that go in parts, and the large
// ones that wait while all of those together would not fit. With no depot in reach it goes by the room last heard of.
func (r *Replica) slow() causal.Set {
	d, tree, pending := &r.depot, r.archive.tree, r.archive.firm.Pending()
	if !d.expected || d.memory.Quota == 0 || len(r.book.Peers) == 0 {
		return nil
	}
	fresh := pending.Minus(d.weighed)
	some := causal.SetOf(append(fresh.Intersect(r.author.written).Take(4*step), fresh.Minus(r.author.written).Take(step)...)...)
	d.weighed = d.weighed.Intersect(pending).Union(some)
	for v := range tree.Each(some) {
		if !r.isHeavy(v) || d.burden.Dots.Has(v.Dot) || r.onlyRenames(v) {
			continue
		}
		d.burden.Add(v.Dot, v.Content.Size)
		if r.archive.live(v.Dot) && !r.draftUntil(v).IsZero() {
			d.burden.Drafts.Add(v.Dot)
		}
	}
	if len(d.burden.Dots) == 0 {
		return nil
	}
	placed, _ := r.placed()
	d.burden.Keep(pending.Minus(placed.Content).Minus(d.memory.Placed), tree.Past.Union(tree.Stubs))
	slow := d.burden.Slow(d.memory.Room, r.inParts())
	var passing causal.Set // These pass with a successor that is in the depot, and hold nothing up.
	for _, dot := range slices.Backward(slow.Minus(tree.Shown).Minus(tree.Waiting).Take(step)) {
		v := tree.Get(dot)
		if v == nil {
			continue
		} else if by := v.ReplacedBy(); placed.Content.Has(by) || d.memory.Placed.Has(by) || passing.Has(by) {
			passing.Add(dot)
		}
	}
	return slow.Minus(passing)
}

// isHeavy reports whether a version is a save by this device of which an import would need the shared room.
func (r *Replica) isHeavy(v *folder.Version) bool {
	return v.Author == r.self && v.Role == folder.Edit && v.Content.Size > min(maxResent, max(r.depot.memory.Quota/64, 4<<10))
}

// onlyRenames reports whether a version has the bytes of one that it replaces, and those are elsewhere.
func (r *Replica) onlyRenames(v *folder.Version) bool {
	return slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool {
		old := r.archive.tree.Named(ref)
		if old == nil || old.Content != v.Content {
			return false
		}
		placed, _ := r.placed()
		return r.depot.memory.Placed.Has(old.Dot) || placed.Content.Has(old.Dot)
	})
}

// noteWeight is called once it is known what room some content needs, and whether it goes as a draft.
func (r *Replica) noteWeight(v *folder.Version, bytes int64, draft bool) {
	if b := &r.depot.burden; r.isHeavy(v) && r.archive.firm.Pending().Has(v.Dot) {
		b.Keep(r.archive.firm.Pending(), nil)
		b.Add(v.Dot, bytes)
		if draft {
			b.Drafts.Add(v.Dot)
		}
	}
}
