package ignored

import (
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
)

// A new file has no version while it is written. Whatever waits for it must follow its bytes meanwhile.

// Accompanied is called before a copy of what a new file has so far is saved under another name. That waits as the
// file would, and never leaves if it is deleted first.
func (s *Store) Accompanied(dir folder.DirID, name string, copyDir folder.DirID, copyName string) {
	m, to := s.minder, slot{copyDir, copyName}
	m.mu.Lock()
	defer m.mu.Unlock()
	if b, ok := m.begun[slot{dir, name}]; ok {
		b.guarded = false
		m.begun[to] = b
		m.notes.put(to, suspect)
	}
}

// Keeps reports whether an entry is synced, and no rule can take it any more.
func (s *Store) Keeps(e *Entry) bool { return s.sides.keeps(e) }

// Moved is called when such a file or copy has been renamed, to a name that is synced.
func (s *Store) Moved(dir folder.DirID, name string, toDir folder.DirID, toName string) {
	m, from, to := s.minder, slot{dir, name}, slot{toDir, toName}
	m.mu.Lock()
	defer m.mu.Unlock()
	b, ok := m.begun[from]
	delete(m.begun, from)
	m.vacate(from)
	if ok && !b.temporary {
		b.Place, b.guarded = order.Place{Dir: toDir, Name: toName}, false
		m.begun[to] = b
	}
	if m.notes.get(from) == suspect {
		m.notes.put(to, suspect)
	}
}
