package replica

import (
	"fmt"
	"slices"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/deposit"
)

// A removed device's parcels may carry members' changes that cannot be admitted here. A discard drops
// those only once it is known that a header which they follow is nowhere.

// whyKeep returns the refusal to drop some such changes, or nil.
func (x *recovery) whyKeep(carried []*arrival) error {
	if len(carried) == 0 {
		return nil
	}
	r := x.r
	name := func(id circle.DeviceID) string {
		d, _ := r.log.Device(id)
		return text.Safe(d.Name)
	}
	const refusal = "nothing is dropped, since that device also deposited changes of %s, which follow %s: %w"
	admissible := x.admissible()
	for _, v := range carried {
		if admissible.Has(v.Header.Dot) {
			return fmt.Errorf(refusal, name(v.Header.Author), "its own", ErrLeftCarries)
		}
	}
	for _, p := range r.book.Peers {
		if !r.hasHeadersOf(p.ID) && !r.hasHeadersNotedBy(p) {
			return fmt.Errorf(refusal, name(carried[0].Header.Author), "others that "+name(p.ID)+" may have", ErrLeftCarries)
		}
	}
	if r.depot.listing.Partial {
		return errLeftElsewhere
	}
	return nil
}

// admissible returns the headers that would be here if all in the depot were taken. Those
// in parcels that have not been opened count whatever they follow.
func (x *recovery) admissible() causal.Set {
	r, opened := x.r, slices.Clone(x.versions)
	for _, d := range x.session.stalled {
		opened = append(opened, d.versions...)
	}
	var dots causal.Set
	for _, it := range r.depot.listing.Items() {
		if it.Label != nil && !it.Garbage && (it.Depositor != x.of || r.depot.listing.ByMember(it)) {
			dots.AddAll(it.Label.Dots)
		}
	}
	for _, v := range opened {
		dots.Remove(v.Header.Dot)
	}
	for _, d := range x.checkpoints {
		dots.AddAll(d.checkpoint.Frontier.Dots())
	}
	dots.AddAll(r.archive.log.Frontier.Dots())
	absent := func(d causal.Dot) bool { return d.Seq > 0 && !dots.Has(d) }
	for before := 0; before != len(opened); {
		before = len(opened)
		opened = slices.DeleteFunc(opened, func(v *arrival) bool {
			r.mu.Pace()
			h := &v.Header
			if absent(causal.Dot{Chain: h.Chain, Seq: h.Seq - 1}) || slices.ContainsFunc(h.Past(), absent) {
				return false
			}
			dots.Add(h.Dot)
			return true
		})
	}
	return dots
}

// hasHeadersNotedBy is hasHeadersOf for a member out of reach, by a note that it has left since the last change of members.
func (r *Replica) hasHeadersNotedBy(p *copies.Report) bool {
	return slices.ContainsFunc(r.depot.listing.Of(deposit.Notes), func(it *deposit.Item) bool {
		fresh := it.Depositor == p.ID && it.Label != nil && it.Label.Report != nil && slices.Equal(it.Heads, r.log.Heads())
		return fresh && r.catchUp.levelWithNote(it.Label.Report)
	})
}
