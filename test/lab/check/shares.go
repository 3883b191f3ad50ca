package check

import (
	"maps"
	"slices"
	"time"

	"lockbox/test/lab/plan"
)

// Share counts the cases in which something was so, and those in which it would be with
// perfect syncing, with a depot and without.
type Share struct{ Of, Got, Best, BestNoDepot int }

func (s *Share) add(part Share) {
	*s = Share{s.Of + part.Of, s.Got + part.Got, s.Best + part.Best, s.BestNoDepot + part.BestNoDepot}
}

// ideals are a circle's best with a depot, and without.
type ideals [2]*plan.Ideal

// count adds a case to a share.
func (both ideals) count(s *Share, got bool, would func(*plan.Ideal) bool) {
	one := map[bool]int{true: 1}
	s.add(Share{1, one[got], one[would(both[0])], one[would(both[1])]})
}

// countShares goes through all the saves but a thief's, and the devices that were evicted.
func (s *story) countShares() {
	best, uses := ideals{s.Ideal(true), s.Ideal(false)}, s.Uses()
	for _, o := range s.ops {
		missed := o.done != nil && o.done.Miss
		if o.Verb == plan.Read || missed || s.Role(o.Slot, o.Due) == plan.Thief || o.done == nil && s.devices[o.Slot].gone {
			continue
		}
		best.count(&s.SyncedShare, o.synced != nil && o.synced.At <= o.Due+timedSpan, func(x *plan.Ideal) bool {
			_, known := x.Copied(o.Slot, o.Due)
			return known < o.Due+timedSpan
		})
		if move, moves := plan.NextMove(uses, o.Op); moves && !s.devices[move.Slot].gone {
			s.countThere(best, o, move)
		}
	}
	for _, step := range s.Steps {
		if step.Do == plan.Evict && !step.Thief && s.Role(step.On, step.At-1) == plan.Member {
			s.countTaken(best, step)
		}
	}
}

func (s *story) countThere(best ideals, o *operation, move plan.Use) {
	by := move.From + plan.ThereWithin
	could := func(x *plan.Ideal) bool { return x.Arrival(o.Slot, move.Slot, o.Due) < by }
	at := o.first(func(o *operation) (time.Duration, bool) { return s.readAt(move.Slot, o), true })
	best.count(&s.ThereShare, at <= by, could)
	w := Wait{At: move.From, Took: Never, Circle: s.Index, Slot: move.Slot, Op: o.N}
	if at <= by {
		w.Took = max(0, at-move.From)
	}
	// What only a depot has when its author is removed waits until the owner asks for it.
	copied, _ := best[0].Copied(o.Slot, o.Due)
	unasked := could(best[0]) && s.Role(o.Slot, copied) == plan.Member
	if unasked {
		s.There = append(s.There, w)
	}
	switch {
	case at <= by:
	case unasked:
		s.Absences = append(s.Absences, Absence{w, s.whyAbsent(o, move)})
	case could(best[0]):
		s.Absences = append(s.Absences, Absence{w, AuthorRemoved})
	default:
		s.Absences = append(s.Absences, Absence{w, ImpossibleInTime})
	}
}

// readAt returns when a device first gave a reader what a save had left.
func (s *story) readAt(slot int, o *operation) time.Duration {
	at := Never
	for _, e := range s.devices[slot].looks[o.Result()] {
		if e.Content == o.began.Content && e.At >= o.began.At && (!e.Miss || s.knewOf(slot, o, e.At)) {
			at = min(at, e.At)
		} else if o.Verb == plan.Delete && !e.Miss && e.Content != o.began.Base && e.At >= o.began.At {
			// Another device's edit outlives a deletion that did not know of it.
			at = min(at, max(e.At, s.devices[slot].shows(o)))
		}
	}
	return at
}

// knewOf reports whether a device had heard of a deleted file by time t. If not, the file's
// absence there says nothing.
func (s *story) knewOf(slot int, deletion *operation, t time.Duration) bool {
	return deletion.Path < s.Files && slot < s.Founders || slices.ContainsFunc(s.ops, func(o *operation) bool {
		if o.Result() != deletion.Path {
			return false
		}
		at, shown := s.devices[slot].shownAt(o)
		return shown && at <= t || o.Slot == slot && o.saved() && o.done.At <= t
	})
}

// countTaken finds whether an evicted device had written something that no other ever got.
func (s *story) countTaken(best ideals, eviction plan.Step) {
	work := slices.DeleteFunc(slices.Clone(s.ops), func(o *operation) bool {
		return o.Slot != eviction.On || o.Due >= eviction.At || !o.saved() || o.Bytes == 0 || s.Role(o.Slot, o.Due) != plan.Member
	})
	copied := func(o *operation) (time.Duration, bool) {
		found := o.synced != nil || o.Slot != eviction.On
		for slot, d := range s.devices {
			_, shown := d.shownAt(o)
			found = found || slot != eviction.On && (shown || d.final != nil && slices.Contains(slices.Collect(maps.Values(d.final.Files)), o.began.Content))
		}
		return 0, found
	}
	took := slices.ContainsFunc(work, func(o *operation) bool { return o.first(copied) == Never })
	best.count(&s.TookWork, took, func(x *plan.Ideal) bool {
		return slices.ContainsFunc(work, func(o *operation) bool {
			at, _ := x.Copied(o.Slot, o.Due)
			return at == Never
		})
	})
}
