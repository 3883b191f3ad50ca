package replica

import (
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
)

// An edit goes first as its difference from a member's copy, so that it arrives though the lid closes at once. That
// member may free its copy, so the edit is deposited only once the rest has followed. journal/whole-deposits.md has the reasons.

// maxUnasked bounds the files of which the rest goes though no command waits for it.
const maxUnasked = 64 << 20

// ErrRestUnfit ends a wait for an edit of which the depot can hold only the difference.
var ErrRestUnfit = errors.New("the depot has what has changed, and no room for the rest of the file")

// Differences are the files of which the depot has only what has changed, and whose rest waits for a command.
type Differences struct {
	Count int
	Paths []string
	// Unfit says that one is larger than the depot.
	Unfit bool
}

// placed returns what another member has reported or can collect. differences has the part of that content which needs a member's copy.
func (r *Replica) placed() (all deposit.Goods, differences causal.Set) {
	tree := r.archive.tree
	all, differences = r.depot.listing.Elsewhere(r.sureReports(), tree.Files)
	if len(differences) > 0 { // A move may share a parcel with one.
		differences = differences.Minus(differences.Intersect(tree.Shown).Minus(tree.Files))
	}
	return all, differences
}

// elsewhere returns what is sure to be left without this device.
func (r *Replica) elsewhere() deposit.Goods {
	all, differences := r.placed()
	return all.Minus(deposit.Goods{Content: differences})
}

// askedWhole returns the contents that members have failed to make of what the depot has.
func (r *Replica) askedWhole() (dots causal.Set) {
	for _, p := range r.away() {
		dots = dots.Union(r.member(p.ID).Content)
	}
	return dots
}

// parcelWithAllOf returns one for which the depot keeps every chunk of a version, or nil.
func (r *Replica) parcelWithAllOf(v *folder.Version) *deposit.Item {
	listing := &r.depot.listing
	return deposit.Newest(listing.Holding(causal.SetOf(v.Dot)), func(it *deposit.Item) bool {
		return !it.Label.Partial.Has(v.Dot) && !it.Marks.Yields && listing.ByMember(it)
	})
}

// withholdsRest reports whether the rest of an edit goes only once a command waits for it, and none has.
func (r *Replica) withholdsRest(v *folder.Version) bool {
	d := &r.depot
	if !r.meter.on && v.Content.Size <= min(maxUnasked, d.listing.Quota/16) || d.insisted.Has(v.Dot) {
		return false
	}
	for old := range r.keptUnder(v) { // A wait passes to the successor.
		if d.insisted.Has(old.Dot) {
			return false
		}
	}
	return true
}

// outgrows reports whether some content has been found too large for the depot, even if that were empty.
func (s *DepotSession) outgrows(d causal.Dot) bool {
	return s.needs[d].bytes > s.r.depot.listing.MostSealed()
}

// leaveOutRests is given edits whose rests do not fit. Those never go in parts, since the differences bring the files.
func (s *DepotSession) leaveOutRests(dots causal.Set) {
	for _, d := range dots.Take(step) {
		if s.outgrows(d) {
			s.deferred.Add(d)
			s.due.Content.Remove(d)
		} else {
			s.leaveOut(deposit.Goods{Content: causal.SetOf(d)})
		}
	}
}

// differencesAmong is given the versions that are neither synced nor deposited.
func (r *Replica) differencesAmong(waiting causal.Set) (found Differences) {
	if !r.depot.expected || len(waiting) == 0 {
		return found
	}
	_, differences := r.placed()
	tree, s := r.archive.tree, r.depot.session
	var dots causal.Set
	for v := range tree.Each(causal.SetOf(differences.Intersect(waiting).Intersect(tree.Files).Take(step)...)) {
		if unfit := s != nil && s.outgrows(v.Dot); unfit || r.withholdsRest(v) {
			dots.Add(v.Dot)
			found.Unfit = found.Unfit || unfit || v.Content.Size > r.depot.listing.MostSealed()
		}
	}
	found.Count, found.Paths = dots.Len(), somePaths(tree, dots)
	return found
}

// InsistOnDeposits has each wait for Deposited send the rest of its edits, and the files whose other copies have
// been forgotten, at any size and on any link, until end is called. Such a wait fails as soon as that cannot help.
func (r *Replica) InsistOnDeposits() (end func()) {
	r.mu.Do(func() { r.depot.insisting++ })
	return func() { r.mu.Do(func() { r.depot.insisting-- }) }
}

// awaitDeposit is called while someone waits for a receipt to be deposited, or more. It has the drafts
// sealed, and the rests sent, that the wait needs. It returns why the wait cannot end, if that is so.
func (r *Replica) awaitDeposit(t *Receipt, level Level) error {
	d, s, pending := &r.depot, r.depot.session, r.archive.firm.Pending()
	if !d.expected {
		return nil
	}
	if t.barrier != nil {
		t.ahead = slices.Clone(pending)
	} else if !t.lookedAhead && s != nil && len(s.drafted)+len(s.stock.Differences)+len(s.short.Content) > 0 {
		t.ahead, t.lookedAhead = r.archive.firm.Ahead(t.left[level]), true
	}
	needed := t.left[level].Union(t.ahead)
	if !d.awaited.Includes(needed.Intersect(pending)) {
		d.awaited = d.awaited.Union(needed).Intersect(pending)
		if s != nil && len(s.drafted) > 0 {
			d.stir()
		}
	}
	if level != Deposited || d.insisting == 0 {
		return nil
	}
	if fresh := needed.Minus(d.insisted); len(fresh) > 0 {
		d.insisted.AddAll(fresh)
		if s != nil && (len(s.deferred) > 0 || d.presumesAny(fresh.Intersect(s.stock.Scarce))) {
			d.reconsider()
		}
	}
	if s == nil || !s.hasSentAll() || r.peers.anyFlow() || r.wants.reconnecting() || t.barrier != nil && !t.crossed(r) {
		return nil
	}
	return s.whyUnfit(needed)
}

// presumesAny reports whether one of some contents is kept back for a member whose copies have been forgotten.
func (d *depot) presumesAny(among causal.Set) bool {
	for _, m := range d.members {
		if len(among.Intersect(m.MayHave())) > 0 {
			return true
		}
	}
	return false
}

// whyUnfit returns the reason if one of some versions cannot be deposited until another member has been on.
func (s *DepotSession) whyUnfit(among causal.Set) error {
	r := s.r
	rests := among.Intersect(s.stock.Differences)
	for _, d := range rests.Intersect(s.deferred.Union(s.short.Content)).Take(step) {
		if s.outgrows(d) || s.short.Content.Has(d) {
			return fmt.Errorf("%w (%s, in a depot of %s): switch another device on, which can complete it from its own copy, or ask for a larger --depot-size",
				ErrRestUnfit, text.Files(1, somePaths(r.archive.tree, causal.SetOf(d))), text.Bytes(r.depot.listing.Quota))
		}
	}
	if e, ok := errors.AsType[*TooLarge](r.depot.refusal); ok && len(r.heirsOf(e.Dot, among, hasContentOf)) > 0 {
		return e
	}
	return nil
}
