package replica

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
)

// A firm mark says that a version has been synced. It retires what that replaces on every device, for good.

// A Ground is why a device takes a version to have been synced.
type Ground uint8

// The grounds. The first three make a mark that no device may have had, and the rest repeat one.
const (
	// TwoCopies is that two members report its content.
	TwoCopies Ground = 1 + iota
	// OnlyMember is that it is durable in a circle of one.
	OnlyMember
	// LastOfItsFile is that it is lost, as is the firm version before it, so that it retires nothing.
	LastOfItsFile
	// MembersWord is a mark in a report, a note or a shipment.
	MembersWord
	// OwnDisk is a mark in a segment.
	OwnDisk
	// RootRecord is that an earlier run has noted it as settled, and no version that replaces it.
	RootRecord
	// CheckpointsWord is that a checkpoint has vouched for it, and a later one has taken that back.
	CheckpointsWord
	// Format2 is that an index of that format counts it as synced.
	Format2
)

// markFirm is the way to a mark for versions that are in the tree. One that is being entered gets its own in judge.
// The caller advances.
func (a *archive) markFirm(ground Ground, dots causal.Set) {
	if len(dots) == 0 {
		return
	}
	a.r.health.tap(Event{Kind: Marked, Ground: ground, Dots: dots})
	a.firm.Synced(dots)
	a.noteFirm(a.log.Frontier.Within(dots).Minus(a.firm.Pending()))
}

// noteCopies is called with versions that have gained a copy. In a circle of one, a
// durable version is as safe as it can be.
func (a *archive) noteCopies(dots causal.Set) {
	r := a.r
	if lone := dots.Intersect(r.catchUp.Lone.Withheld); len(lone) > 0 {
		a.releaseMarks(lone.Minus(r.book.Thin(lone)))
	}
	if dots = dots.Intersect(a.firm.Pending()); len(dots) == 0 {
		return
	} else if len(r.book.Peers) == 0 && r.log.Live(r.self) {
		a.markFirm(OnlyMember, dots)
	} else {
		a.markFirm(TwoCopies, dots.Minus(r.book.Thin(dots)))
	}
	a.advance()
}

// releaseMarks passes on those that the device made while it was alone, for versions that are now synced.
func (a *archive) releaseMarks(synced causal.Set) {
	if dots := a.r.catchUp.Lone.Release(synced); len(dots) > 0 {
		a.noteFirm(dots.Intersect(a.r.book.Firm))
	}
}

// hearFirm is markFirm for a list that may have old marks too.
func (a *archive) hearFirm(ground Ground, dots causal.Set) {
	if dots = dots.Minus(a.r.book.Firm); len(dots) == 0 {
		return
	}
	a.markFirm(ground, dots)
	a.advance()
}

// isPending reports whether that very version is in the tree, and has yet to settle.
func (a *archive) isPending(h *causal.Signed) bool {
	if !a.firm.Pending().Has(h.Dot) {
		return false
	}
	v := a.tree.Get(h.Dot)
	return v != nil && v.ID == h.ID
}

// noteFirm adds versions to the report, and to what the next mark records.
func (a *archive) noteFirm(dots causal.Set) {
	r := a.r
	if dots = dots.Minus(dots.Intersect(a.log.Covered()).Minus(a.log.Pending())); len(dots) == 0 {
		return
	}
	r.book.Firm.AddAll(dots)
	r.committer.unrecorded.AddAll(dots)
	r.depot.stir()
	r.index.touch()
	for f := range r.peers.flows() {
		// A writer who waits for all members waits to hear this from a cache.
		if news := dots.Minus(f.report.Firm); len(news) > 0 || r.cache.on() || r.meter.on {
			f.untold.NoteFirm(dots)
			f.wake(lane.Urgent)
		}
	}
}
