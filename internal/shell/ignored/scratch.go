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

// scratchLook bounds the entries that CountScratch looks at.
const scratchLook = 512

// CountScratch returns how many of the files in Count are scratch. Among many ignored files it finds only some.
func (s *Store) CountScratch() (n int) {
	private := s.Private()
	if private == nil {
		return 0
	}
	var files []string
	_ = private.View(func(t *folder.Tree) { // As in Count.
		for dirs, left := []string{""}, scratchLook; len(dirs) > 0 && left > 0; dirs = dirs[1:] {
			entries, few := t.At(folder.DirID{}).ListFew(dirs[0], min(left, scratchLook/8))
			if left -= max(len(entries), 1); !few {
				left -= scratchLook / 8
			}
			for _, e := range entries {
				if name := path.Join(dirs[0], e.Name); e.IsDir() {
					dirs = append(dirs, name)
				} else {
					files = append(files, name)
				}
			}
		}
	})
	for _, name := range files {
		if s.sides.isScratch(folder.DirID{}, name) {
			n++
		}
	}
	return n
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
