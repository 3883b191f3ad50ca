package ignored

import (
	"errors"
	"path"

	"lockbox/internal/rules/folder"
)

// The scratch of a unit, such as its locks, is on the private side whatever the rules say.

// isScratch reports whether an entry would be scratch.
func (s *Store) isScratch(dir folder.DirID, name string) bool {
	return (s.start != nil || s.Private() != nil) && s.sides.isScratch(dir, name)
}

func (s *sides) isScratch(dir folder.DirID, name string) (scratch bool) {
	_ = s.shared.View(func(t *folder.Tree) { // The call that follows reports a failure.
		use, _ := t.At(dir).Use(name)
		scratch = use.Scratch
	})
	return scratch
}

// scratchSide returns the side that a file is on after a rename, if either name is that of scratch.
func (s *Store) scratchSide(src, dst *spot) (on Side, decided bool) {
	if s.isScratch(folder.DirID{}, dst.path) {
		return Side(!exists(&dst.shared)), true
	} else if exists(dst.shown()) || !s.isScratch(folder.DirID{}, src.path) {
		return Shared, false
	}
	return Side(s.covered(dst.path, false)), true
}

// dropScratch deletes the scratch in and under a mirror whose directory has been deleted.
func (m *mirrors) dropScratch(at string, mirror *Entry) error {
	shared, ok := mirrored(mirror)
	if !ok {
		return nil
	}
	entries, err := m.sides.list(Private, mirror.Dir)
	for i := range entries {
		e, scratch, moved := &entries[i], false, false
		err = errors.Join(err, m.sides.view(func(t trees) error {
			scratch, moved = t.shared.WasScratch(shared, e.Name), t.belongs(e) != ""
			return nil
		}))
		if name := path.Join(at, e.Name); scratch {
			_, failed := m.sides.change(Private, func(p *folder.Plan) error { return p.Remove(name, true) })
			err = errors.Join(err, failed)
		} else if !moved {
			err = errors.Join(err, m.dropScratch(name, e))
		}
	}
	return err
}
