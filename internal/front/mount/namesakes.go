package mount

import (
	"slices"

	"lockbox/internal/rules/folder"
)

// Another device's file can take the name of an ignored one, which an editor here still has in its buffer. That must not be sent.

// lastIgnored returns the latest of some sightings at a name that is of an ignored file, whose bytes its user has not sent.
func (s *seen) lastIgnored(known []sighting, at spot) (sighting, bool) {
	for _, k := range slices.Backward(known) {
		if k.behind && k.exists() && s.folder.WasIgnored(k.place) && !slices.ContainsFunc(s.syncedAt(at), k.same) {
			return k, true
		}
	}
	return sighting{}, false
}

func (s *seen) syncedAt(at spot) []version {
	return slices.DeleteFunc(s.versionsAt(at), func(v version) bool { return s.folder.WasIgnored(v.place) })
}

// baseToSpare returns the base of a rename over target that replaces nothing. If the save may be made from an ignored file, the base says so.
func (s *seen) baseToSpare(target *node) *folder.Entry {
	base := nothing
	if k, ok := s.lastIgnored(s.sightingsOf(target), target.spot); ok {
		base.place = k.place
	}
	return base.base()
}

// holdsIgnored reports whether a process that makes a file has read an ignored one of that name, and no other since.
func (s *seen) holdsIgnored(by life, at spot) bool {
	own := slices.DeleteFunc(slices.Clone(s.opened.all(at.slot())), func(k sighting) bool { return !k.isBy(by) })
	_, ok := s.lastIgnored(own, at)
	return ok
}
