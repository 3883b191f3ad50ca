package folder

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
)

// maxTrail bounds the versions that are followed from a past one towards the view.
const maxTrail = 64

// A trail is a past version, and what has replaced it, directly or not.
type trail struct {
	*Version
	later causal.Set
	// broken is set if some of that is unknown, as after a checkpoint.
	broken bool
}

func (t *records) trailOf(v *Version) trail {
	tr, steps := trail{Version: v}, 0
	for work := []*Version{v}; len(work) > 0; work = work[1:] {
		for i, d := range append([]causal.Dot{work[0].by.Dot}, work[0].alsoBy...) {
			if deleted := i == 0 && work[0].by.Deleted && d != (causal.Dot{}); deleted || tr.later.Has(d) {
				continue
			}
			steps++
			if next := t.Get(d); next == nil || steps > maxTrail {
				tr.broken = true
			} else if tr.later.Add(d); !t.Shown.Has(d) && !next.Strike {
				work = append(work, next)
			}
		}
	}
	return tr
}

func (tr trail) replaces(other trail) bool { return slices.Contains(tr.Replaces, other.Ref()) }

// closerTo returns the order of trails that puts first the best to stand in for a head.
// Of two that are as good, it keeps the order.
func closerTo(head *Version) func(a, b trail) int {
	return func(a, b trail) int {
		if known := btoi(b.later.Has(head.Dot)) - btoi(a.later.Has(head.Dot)); known != 0 {
			return known
		} else if a.by.Dot == b.by.Dot && a.by.Time == b.by.Time && !a.replaces(b) && !b.replaces(a) {
			return nameOrder(a.Version, b.Version) // They were the sides of a conflict.
		}
		return 0
	}
}

// MayReadAs reports whether a past edit can be given to a reader of a shown one. In a conflict that
// takes proof of its descent, since one whose fate is unknown may belong to another side.
func (t *records) MayReadAs(head, past *Version) bool {
	rival := func(v *Version) bool { return v.Role == Edit && v.Content != head.Content }
	sides, later := t.Siblings(&head.Meta), t.trailOf(past).later
	return !slices.ContainsFunc(sides, rival) || slices.ContainsFunc(sides, func(v *Version) bool {
		return v.Role == Edit && !rival(v) && later.Has(v.Dot)
	})
}

// StandIns returns, for each of some shown edits of one file, the best among its past edits to
// take that one's place, or nil. That is the latest which the edit has replaced, and so never
// another side of a conflict. Only if none is known to be so may it be one whose fate is unknown.
func (t *records) StandIns(heads, past []*Version) []*Version {
	trails, best := make([]trail, len(past)), make([]*Version, len(heads))
	for i, v := range t.byAge(past) {
		trails[len(past)-1-i] = t.trailOf(v)
	}
	for i, h := range heads {
		fit := slices.DeleteFunc(slices.Clone(trails), func(tr trail) bool { return !tr.broken && !tr.later.Has(h.Dot) })
		if len(fit) > 0 {
			best[i] = slices.MinFunc(fit, closerTo(h)).Version
		}
	}
	return best
}

// Skips reports whether a past edit, in the place of some shown ones, would pass over another that
// counts, and that came between them. Unless sure is set, not all that came between are known.
func (t *records) Skips(past *Version, heads []*Version, counts func(*Version) bool) (skips, sure bool) {
	matters := func(v *Version) bool { return v.Role == Edit && v.Content != past.Content && counts(v) }
	tr := t.trailOf(past)
	for v := range t.Each(tr.later) {
		if !t.Shown.Has(v.Dot) && !v.Strike && matters(v) && slices.ContainsFunc(t.StandIns(heads, []*Version{v}), func(fit *Version) bool { return fit != nil }) {
			return true, true
		}
	}
	for _, v := range heads {
		// A forerunner's trail may end at its deletion.
		for steps := 0; steps < maxTrail && v.File != past.File; steps++ {
			if v = t.before(v); v == nil || v.Dot == past.Dot {
				break
			} else if matters(v) {
				return true, true
			}
		}
	}
	return false, !tr.broken
}

// RivalsAfter returns the edits that have replaced a past one and still show, but have neither its bytes nor those of some heads.
func (t *records) RivalsAfter(past *Version, heads []*Version) (rivals []*Version) {
	for v := range t.Each(t.trailOf(past).later.Intersect(t.Shown)) {
		alike := func(other *Version) bool { return v.Content == other.Content }
		if v.Role == Edit && !v.Strike && !alike(past) && !slices.ContainsFunc(heads, alike) {
			rivals = append(rivals, v)
		}
	}
	return rivals
}

// Forerunner returns the last whole version of another file whose place a shown edit has taken, or
// nil if the edit's own file has one. Saving over a conflict copy makes a new file, and so does
// deleting a file before writing it, as git and tar do.
func (t *records) Forerunner(head *Version, whole func(*Version) bool) *Version {
	v := head
	for steps := 0; steps < maxTrail && len(t.Past) > 0; steps++ {
		if v = t.before(v); v == nil || v.Kind != File || !t.Past.Has(v.Dot) {
			break
		} else if whole(v) && v.File == head.File {
			break
		} else if whole(v) {
			return v
		}
	}
	return nil
}

// before returns the one edit that v has replaced, or that v's author had just deleted from its name.
func (t *records) before(v *Version) *Version {
	var found []*Version
	for _, ref := range v.Replaces {
		if old := t.Named(ref); old != nil && old.Role == Edit && (old.File == v.File || LooksLikeCopy(v.Name) || old.at == v.link()) {
			found = append(found, old)
		}
	}
	if len(v.Replaces) == 0 {
		for _, old := range t.firstUnder(key(historyRows, v.Parent[:], v.Name, "\x00"), 4*maxTrail) {
			gap := time.Duration(v.Time - old.by.Time)
			if old.Role != Edit || !old.by.Deleted || !slices.Contains(old.by.Authors, v.Author) || gap < 0 || gap > vacancyTime {
				continue
			} else if found == nil || old.by.Time > found[0].by.Time {
				found = []*Version{old}
			} else if old.by.Time == found[0].by.Time {
				found = append(found, old)
			}
		}
	}
	if len(found) != 1 {
		return nil
	}
	return found[0]
}
