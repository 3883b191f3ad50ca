package ignored

import "lockbox/internal/rules/folder"

// Returning reports whether some ignored files do not show, since a full disk keeps them from
// getting the device's new keys.
func (s *Store) Returning() (returning bool) {
	if r := s.Private(); r != nil {
		_ = r.View(func(*folder.Tree) { returning = r.Returning() }) // A read reports any failure.
	}
	return returning
}
