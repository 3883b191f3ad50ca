package ignored

import (
	"cmp"
	"errors"
	"syscall"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

// A Move is a rename or a hard link. Each path starts from a directory.
type Move struct {
	FromDir, ToDir folder.DirID
	From, To       string
	// NoReplace and Base are as in folder.RenameOptions.
	NoReplace bool
	Base      *Entry
	ByProgram bool
}

// ends returns what the sides have at the two ends of a move.
func (s *Store) ends(m *Move) (src, dst spot, err error) {
	err = s.sides.view(func(t trees) (err error) {
		if src, err = t.find(m.FromDir, m.From); err == nil && !exists(src.shown()) {
			err = syscall.ENOENT
		} else if err == nil {
			dst, err = t.find(m.ToDir, m.To)
		}
		if err == nil {
			var parent spot
			if parent, err = t.find(folder.DirID{}, parentOf(dst.path)); err == nil && !exists(parent.shown()) {
				err = syscall.ENOENT
			}
		}
		if errors.Is(err, syscall.ENOENT) {
			return cmp.Or(s.sides.shared.Doubt(nil), err)
		}
		return err
	})
	return src, dst, err
}

// Rename calls rename with the places of a move's two ends. They are on different sides
// only for a file or link. If an ignored directory has left the rules' cover, it returns
// what the caller is then to send.
func (s *Store) Rename(m Move, rename func(from, to Place) error) (send Selection, err error) {
	if m.ByProgram {
		s.rules.programTakes(m.From)
	}
	if s.idle() {
		return send, rename(Place{Shared, m.FromDir}, Place{Shared, m.ToDir})
	}
	defer s.enter()()
	src, dst, err := s.ends(&m)
	if err != nil {
		return send, err
	}
	from, isDir := src.holder(), src.shown().IsDir()
	to, leaves := from, false
	if from == Private {
		if leaves, err = s.leavesCover(&m, &src, &dst); err != nil {
			return send, err
		}
	}
	switch old := dst.shown(); {
	case src.path == dst.path, src.path == "", dst.path == "":
		leaves = false
	case m.NoReplace && exists(old):
		err = syscall.EEXIST
	case from == Private && IsMirror(&src.private):
		from, to, err = Shared, Shared, s.revive(&src, &dst)
		leaves = false
	case isDir:
		err = s.clearTarget(&src, &dst)
	case old.IsDir():
		err = syscall.EISDIR
	default:
		to = s.sideAfter(&m, from, &dst, leaves)
	}
	if err == nil {
		err = s.makeWay(to, parentOf(dst.path))
	}
	if err == nil {
		err = rename(s.place(from, m.FromDir, &src), s.place(to, m.ToDir, &dst))
	}
	switch {
	case err != nil:
	case isDir && leaves:
		return s.selectUnder(folder.DirID{}, dst.path)
	case !isDir && m.ByProgram && from == to:
		s.vacate(src.path, from)
	}
	return send, err
}

// leavesCover reports whether a move is its user's way to send an ignored entry.
func (s *Store) leavesCover(m *Move, src, dst *spot) (bool, error) {
	if m.ByProgram && ignore.SetsAside(src.path, dst.path) {
		return false, nil
	}
	isDir := src.private.IsDir()
	if rules, err := s.rules.arrived(parentOf(dst.path)); err != nil || rules.Cover(dst.path, isDir) {
		return false, err
	} else if rules, err = s.rules.arrived(parentOf(src.path)); err != nil || !rules.Rules.Cover(src.path, isDir) {
		return false, err
	}
	orphaned, _ := s.orphaned(parentOf(dst.path))
	return !orphaned, nil
}

// sideAfter returns the side that a file is on after a rename. One that takes the place of
// another is that file's next version, as editors save.
func (s *Store) sideAfter(m *Move, from Side, dst *spot, leavesCover bool) Side {
	if exists(dst.shown()) {
		if dst.holder() == Private || from == Shared || m.Base == nil || s.sides.knows(m.Base) {
			return dst.holder()
		}
	} else if s.sides.knows(m.Base) {
		return Shared
	} else if on, ok := s.vacated(dst.path); ok {
		return on
	}
	if leavesCover {
		return Shared
	}
	return from
}

// revive brings back the deleted directory of a mirror that is about to move. Otherwise the
// mirror would return to it, were it revived in its old place. Where nothing may be shared,
// programs get EXDEV and copy the files, as they would between disks.
func (s *Store) revive(src, dst *spot) error {
	parent, err := s.sides.find(folder.DirID{}, parentOf(dst.path))
	if err != nil {
		return err
	} else if parent.holder() == Private && !IsMirror(&parent.private) || s.covered(dst.path, true) {
		return syscall.EXDEV
	} else if err := s.clearTarget(src, dst); err != nil {
		return err
	}
	return s.makeWay(Shared, src.path)
}

// clearTarget refuses what neither side could see is wrong with moving a directory.
// It removes an empty target, where the move itself would not.
func (s *Store) clearTarget(src, dst *spot) error {
	switch old := dst.shown(); {
	case within(dst.path, src.path):
		return syscall.EINVAL
	case !exists(old):
		return nil
	case !old.IsDir():
		return syscall.ENOTDIR
	}
	err := s.sides.view(func(t trees) error {
		if entries, _ := t.shared.List(dst.path); len(entries) > 0 || dst.private.IsDir() && !hollow(t.private.At(folder.DirID{}), dst.path) {
			return syscall.ENOTEMPTY
		}
		return nil
	})
	if err == nil && dst.private.IsDir() {
		err = s.sides.drop(dst.path)
	}
	if err == nil && dst.shared.IsDir() && src.holder() == Private {
		_, err = s.sides.change(Shared, func(p *folder.Plan) error { return p.Remove(dst.path, false) })
	}
	return err
}

// Link is Rename for a hard link, whose ends must be on one side. Programs meet EXDEV
// between any two disks, and copy the file.
func (s *Store) Link(m Move, link func(from, to Place) error) error {
	if s.idle() {
		return link(Place{Shared, m.FromDir}, Place{Shared, m.ToDir})
	}
	defer s.enter()()
	src, dst, err := s.ends(&m)
	on := src.holder()
	switch {
	case err != nil:
		return err
	case exists(dst.shown()):
		return syscall.EEXIST
	case src.shown().IsDir():
		return syscall.EPERM
	case on == Shared || !ignore.SetsAside(src.path, dst.path):
		if to, err := s.sideFor(&dst, Intent{ByProgram: m.ByProgram}); err != nil || to != on {
			return cmp.Or(err, error(syscall.EXDEV))
		}
	}
	if err := s.makeWay(on, parentOf(dst.path)); err != nil {
		return err
	}
	return link(s.place(on, m.FromDir, &src), s.place(on, m.ToDir, &dst))
}
