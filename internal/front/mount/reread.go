package mount

import (
	"maps"
	"slices"
)

// A program that copies a file to a backup reads it, and keeps its old buffer. It shows that by saving those very bytes.

// A reread is a process's only reading of a version, when it knew an earlier one.
type reread struct {
	was  sighting
	now  version
	keys []slot
}

// noteReread is called before the reading is recorded.
func (s *seen) noteReread(by life, n *node) {
	known := s.sightingsFor(by, n)
	if i := slices.IndexFunc(known, func(k sighting) bool { return k.isBy(by) && k.behind && k.exists() }); i >= 0 && !s.remembers(by) {
		maps.DeleteFunc(s.rereads, func(other life, _ reread) bool { return other.exited() })
		s.rereads[by] = reread{known[i], n.stored, n.keys()}
	}
}

// noteCopy takes back a process's last reread, if what it has now saved as n is a copy of that.
func (s *seen) noteCopy(by life, n *node) {
	if r, ok := s.rereads[by]; ok && r.now.same(n.stored) && !slices.Contains(r.keys, n.slot()) {
		if slices.ContainsFunc(s.opened.all(r.keys[0]), func(k sighting) bool { return k.isBy(by) && k.again }) {
			s.opened.set(r.was, r.keys...)
		}
		delete(s.rereads, by)
	}
}
