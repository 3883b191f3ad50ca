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
		m.begun[to] = b
		m.notes.put(to, suspect)
	}
}

// Moved is called when such a file or copy has been renamed, to a name that is synced.
func (s *Store) Moved(dir folder.DirID, name string, toDir folder.DirID, toName string) {
	m, from, to := s.minder, slot{dir, name}, slot{toDir, toName}
	m.mu.Lock()
	defer m.mu.Unlock()
	b, ok := m.begun[from]
	delete(m.begun, from)
	m.vacate(from)
	if ok && !b.temporary {
		b.Place = order.Place{Dir: toDir, Name: toName}
		m.begun[to] = b
	}
	if m.notes.get(from) == suspect {
		m.notes.put(to, suspect)
	}
}

// Guards reports whether a new file waits for its program to close it, since it may become an ignored one.
func (s *Store) Guards(dir folder.DirID, name string) bool {
	m := s.minder
	m.mu.Lock()
	defer m.mu.Unlock()
	b := m.begun[slot{dir, name}]
	return b.temporary && b.Anew && b.Guarded && m.copies.Goes(b.batch)
}
