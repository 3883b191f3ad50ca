// Package checkpoint decides when a device makes a checkpoint, what that lists, and how far
// the device believes one that others made. Package causal has the checkpoints themselves.
//
// Every checkpoint that a member passes on is taken on, so that all devices end with
// the same ones. What it removes from this device's folder is believed only if two
// devices signed it, and this one cannot check it. Otherwise those versions are said
// again, so a false checkpoint ends with nothing changed.
//
// The package has no clock, disk or peer, and changes nothing that it is given.
package checkpoint

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/firm"
	"lockbox/internal/rules/folder"
)

// Local is what one device has, at one moment.
type Local struct {
	Circle  circle.ID
	Self    circle.DeviceID
	Members *circle.Log
	Log     *causal.Log
	Firm    *firm.State
	Tree    *folder.Tree
	Copies  *copies.Book
	// Kept has the versions that the tree has, and Missing those whose envelopes are wanted.
	Kept, Missing causal.Set
	// Stranded has those that peers cannot be given as they are, and Forked the dots of
	// forked chains that no checkpoint covers.
	Stranded, Forked causal.Set
	// Taking says that the device is being filled from inventories. It has only their authors' word for all of the folder.
	Taking bool
	// Doubting says that a checkpoint may list content which nobody has, and so must be able to wait even if its headers are here.
	Doubting bool
}

// Propose returns a checkpoint of what the device has, or nil if it cannot make one. It forgets
// only what is dead. What is pending is listed as such, with all that it may yet replace, so a lost save
// holds up no checkpoint. So are some strikes that are still needed. maxSpans bounds that list.
func (l Local) Propose(strikes causal.Set, maxSpans int) *causal.Checkpoint {
	frontier, dead := l.Log.Frontier.Dots(), l.Log.Dead()
	pending := l.Firm.Pending().Union(l.Missing.Minus(l.Kept)).Union(strikes).Intersect(frontier).Minus(dead)
	if pending.CountSpans() > maxSpans || !pending.Includes(l.Missing) {
		return nil
	}
	live := l.Tree.Shown.Union(l.Tree.Waiting).Union(l.Firm.Spared()).Union(pending).Intersect(frontier).Minus(dead)
	return causal.NewCheckpoint(l.Circle, slices.Clone(l.Log.Frontier), live, pending)
}

// Agrees reports whether a device that would propose ours signs a peer's proposal: it finds
// the same versions dead, and those that are vouched for firm.
func Agrees(log *causal.Log, ours, theirs *causal.Checkpoint) bool {
	return ours != nil && log.SameTips(ours, theirs) && slices.Equal(theirs.Live, ours.Live) && theirs.Pending.Includes(ours.Pending)
}

// AgreesLater is Agrees for a proposal that has waited in a depot, while this device may have moved on. All
// that it removes must be dead here because of a header that it covers, and it may bring nothing back.
func (l Local) AgreesLater(ours, theirs *causal.Checkpoint) bool {
	if ours == nil || !ours.Frontier.Dots().Includes(theirs.Frontier.Dots()) || !ours.Dead().Includes(theirs.Dead()) ||
		len(ours.Pending.Intersect(theirs.Live.Minus(theirs.Pending))) > 0 {
		return false
	}
	for v := range l.Tree.Each(ours.Frontier.Dots().Minus(theirs.Frontier.Dots())) {
		for _, ref := range v.Replaces {
			if !theirs.Frontier.Has(ref.Dot) || theirs.Live.Has(ref.Dot) {
				continue
			} else if old := l.Tree.Named(ref); old != nil && old.ReplacedBy() == v.Dot {
				return false
			}
		}
	}
	return len(l.Judge(theirs, nil).Restated) == 0
}

// LacksListed reports whether the log's checkpoints list a version of which nothing is here.
func (l Local) LacksListed() bool { return len(l.Lacking()) > 0 }

// Lacking returns those versions.
func (l Local) Lacking() causal.Set { return l.Absent().Minus(l.Log.Pending()) }

// Absent is Lacking with those that are listed as pending. They may have been synced since, or may never come.
func (l Local) Absent() causal.Set {
	absent := l.Missing.Minus(l.Kept)
	return absent.Minus(l.Tree.Expected(absent))
}
