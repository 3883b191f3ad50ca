package replica

import (
	"fmt"
	"syscall"

	"lockbox/internal/replica/lookup"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A device whose disk is full can read the depot's parcels, and cannot store their headers. It then knows what is old here.

var errUnstored = fmt.Errorf("the depot has changes that this device's disk has no room for: free some space: %w", syscall.ENOSPC)

// unstored yields the versions that have been collected, and that this device does not have yet.
func (s *DepotSession) unstored(yield func(*arrival) bool) {
	for _, d := range s.stalled {
		for _, x := range d.versions {
			if !s.r.archive.log.Frontier.Has(x.Header.Dot) && !yield(x) {
				return
			}
		}
	}
}

// hasUnstored reports whether the depot in reach has one that waits for no other, and so only for room.
func (d *depot) hasUnstored() bool {
	s := d.open()
	if s == nil {
		return false
	}
	for x := range s.unstored {
		if verdict := s.r.archive.log.Judge(&x.Header); verdict == causal.Next || verdict == causal.Unready && x.notes.Loose {
			return true
		}
	}
	return false
}

// outdates reports whether they may change a place. Those that did not fit in memory may change any.
func (d *depot) outdates(at lookup.Place) bool {
	if !d.hasUnstored() {
		return false
	}
	s := d.session
	return len(s.overflow) > 0 && at.Path != "" || lookup.Changes(s.r.archive.tree, func(yield func(*causal.Header, *folder.Meta) bool) {
		s.unstored(func(x *arrival) bool { return yield(&x.Header.Header, &x.meta) })
	}, at)
}
