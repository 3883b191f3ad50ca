package mount

import (
	"slices"

	"lockbox/internal/rules/folder"
)

// An editor that is started on a new name finds nothing there. If another device then makes that
// file, the editor's first save is a stale one, made from no bytes.

// keptMisses is how many of the latest misses are surely remembered.
const keptMisses = 16 << 10

// A miss is a name that a process has looked up in vain.
type miss struct {
	at      slot
	process uint32
}

// misses is a set that forgets its oldest members.
type misses struct{ recent, older map[miss]bool }

func (m *misses) add(one miss) {
	if m.recent == nil || len(m.recent) >= keptMisses {
		m.recent, m.older = map[miss]bool{}, m.recent
	}
	m.recent[one] = true
}

func (m *misses) has(one miss) bool { return m.recent[one] || m.older[one] }

func (s *seen) findsNothing(thread uint32, at spot) {
	if thread != 0 {
		s.misses.add(miss{at.slot(), s.programs.process(thread).id})
	}
}

// fills records that a process has itself moved a file to a name, and so no longer takes that for empty.
func (s *seen) fills(by life, at spot) {
	delete(s.misses.recent, miss{at.slot(), by.id()})
	delete(s.misses.older, miss{at.slot(), by.id()})
}

// sightingsFor is sightingsOf, with one more if all that a process knows of n is that it was not there.
// For one that only compares, it leaves out what the processes of its run have read.
func (s *seen) sightingsFor(by life, n *node) []sighting {
	known, missed := s.sightingsOf(n), miss{n.slot(), by.id()}
	if n.foreign && s.onlyCompares(by) {
		known = slices.DeleteFunc(known, func(k sighting) bool { return k.same(n.stored) && s.onlyCompares(k.by) && !k.by.exited() })
	}
	if n.foreign && n.kind == folder.File && s.misses.has(missed) && !anyBy(by, known) {
		known = append(known, sighting{by: by, behind: true})
	}
	if anyBehind(known) && s.owns(by, n.spot) {
		return nil
	}
	return known
}
