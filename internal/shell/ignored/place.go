package ignored

import (
	"slices"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

// A Place is where a call goes: a side, and the id that the directory from which the
// call's path starts has on that side.
type Place struct {
	Side Side
	Dir  folder.DirID
}

// place returns the Place on one side of a spot that was found from dir.
func (s *Store) place(on Side, dir folder.DirID, at *spot) Place {
	if s.Private() == nil || dir == (folder.DirID{}) {
		return Place{on, dir}
	}
	_ = s.Replica(on).View(func(t *folder.Tree) { // The call that follows reports a failure.
		if base, shown, _ := t.DirPath(dir); !shown || on == Private && base != at.base {
			if e, err := t.Lookup(at.base); err == nil && e.IsDir() {
				dir = e.Dir
			}
		}
	})
	return Place{on, dir}
}

// Holder returns the side that has name, which is the shared one if neither does. That
// holds until done is called.
func (s *Store) Holder(dir folder.DirID, name string) (_ Place, done func()) {
	if s.Private() == nil {
		return Place{Shared, dir}, func() {}
	}
	done = s.enter()
	at, _ := s.sides.find(dir, name) // The shared side reports a bad path.
	if IsMirror(&at.private) && s.sides.doubt(at.path) != nil {
		return s.place(Shared, dir, &at), done // The shared directory may have yet to arrive.
	}
	return s.place(at.holder(), dir, &at), done
}

// Mirror returns where the ignored entries of a shared directory are, if it has any.
func (s *Store) Mirror(dir folder.DirID, name string) (_ Place, ok bool) {
	if s.Private() == nil {
		return Place{}, false
	}
	at, err := s.sides.find(dir, name)
	return s.place(Private, dir, &at), err == nil && at.private.IsDir()
}

// An Intent is what a change means to leave at a path.
type Intent struct {
	Dir bool
	// Base is the version that the writer saw, if it says. The zero Entry means no file.
	Base *Entry
	// Begun is the side that the writer's content was first given to.
	Begun Side
	// ByProgram is set for the mount, where editors save in several steps.
	ByProgram bool
}

// sideFor returns the side that takes a write. A new version of a file goes where the file
// is or was, and only a new file is left to the rules.
func (s *Store) sideFor(at *spot, to Intent) (Side, error) {
	knownBase := s.sides.knows(to.Base)
	switch {
	case exists(&at.shared):
		if to.Base == nil || at.shared.IsDir() || knownBase {
			return Shared, nil
		}
		// This writer did not mean to share, unless its user has sent the file meanwhile.
		if sent := to.Base.Dot.Seq != 0 && at.shared.Author == s.sides.shared.Self(); to.Begun == Private && !sent {
			return Private, nil
		}
	case exists(&at.private):
		return Private, nil
	case knownBase:
		return Shared, nil
	case to.Begun == Private:
		return Private, nil
	default:
		if on, ok := s.vacated(at.path); ok && !to.Dir {
			return on, nil
		} else if to.ByProgram && slices.ContainsFunc(ignore.Originals(at.path), s.isIgnored) {
			return Private, nil
		} else if _, stranded := s.orphaned(parentOf(at.path)); stranded {
			return Private, nil
		}
	}
	rules, err := s.rules.arrived(parentOf(at.path))
	s.rules.gaps.dispute(rules, at.path, to.Dir)
	return Side(rules.Cover(at.path, to.Dir)), err
}

func (s *Store) covered(name string, isDir bool) bool {
	return s.rules.in(parentOf(name)).Cover(name, isDir)
}

// isIgnored reports whether an ignored file is at a path, or has just been.
func (s *Store) isIgnored(name string) bool {
	at, _ := s.sides.find(folder.DirID{}, name) // A bad path has no file.
	if exists(at.shown()) {
		return at.holder() == Private && !at.private.IsDir()
	}
	on, ok := s.vacated(name)
	return ok && on == Private
}

// orphaned reports whether dir is or lies in a directory that another device has deleted, whose
// rules went with it. stranded says that it is also in a directory that was ignored there. A
// build that still runs in that must not bring the project back.
func (s *Store) orphaned(dir string) (orphaned, stranded bool) {
	if s.mirrors.hasOrphans.Load() {
		_ = s.sides.view(func(t trees) error { // The write reports a failure.
			for _, dir := range lineage(dir) {
				at, _ := t.find(folder.DirID{}, dir)
				stranded = stranded || orphaned && at.private.IsDir() && !IsMirror(&at.private)
				orphaned = orphaned || IsMirror(&at.private) && !exists(&at.shared)
			}
			return nil
		})
	}
	return orphaned, stranded
}

// Guess returns the place that would take a write now.
func (s *Store) Guess(dir folder.DirID, name string, to Intent) (Place, error) {
	if s.idle() {
		return Place{Shared, dir}, nil
	}
	defer s.enter()()
	at, err := s.sides.find(dir, name)
	if err != nil {
		return Place{Shared, dir}, nil //nolint:nilerr // The write reports a bad path.
	}
	on, err := s.sideFor(&at, to)
	if err == nil {
		err = s.makeWay(on, "")
	}
	return s.place(on, dir, &at), err
}

// Write calls write with the place that is to take a change, once that has the parents.
func (s *Store) Write(dir folder.DirID, name string, to Intent, write func(Place) error) error {
	if s.idle() {
		return write(Place{Shared, dir})
	}
	defer s.enter()()
	at, err := s.sides.find(dir, name)
	if err != nil {
		return err
	}
	on, err := s.sideFor(&at, to)
	if err != nil {
		return err
	} else if err := s.makeWayTo(on, &at); err != nil {
		return err
	}
	err = write(s.place(on, dir, &at))
	if err == nil && on == Private && !exists(&at.private) && s.rules.gaps.all() != nil {
		if made, _ := s.sides.find(dir, name); exists(&made.private) { // If it is not held, it stays ignored.
			s.rules.gaps.made(&made.private)
		}
	}
	return err
}

// makeWay opens one side, and gives it the directories down to dir that only the other has.
func (s *Store) makeWay(on Side, dir string) error {
	if on == Private {
		if _, err := s.OpenPrivate(); err != nil {
			return err
		}
	}
	if s.Private() == nil || dir == "" {
		return nil
	}
	return s.mirrors.makeWay(on, dir)
}

// makeWayTo is makeWay for a write whose directory another device may have deleted. The shared
// side revives that by its id. The private one may never have had it.
func (s *Store) makeWayTo(on Side, at *spot) error {
	if at.walled && on == Shared {
		return nil
	} else if err := s.makeWay(on, parentOf(at.path)); err != nil || on == Shared {
		return err
	} else if base, err := s.sides.find(folder.DirID{}, at.base); err != nil || base.private.IsDir() {
		return err
	}
	_, err := s.sides.change(Private, func(p *folder.Plan) error { return p.Mkdir(at.base, folder.Attrs{}, true) })
	return err
}

// A Removal deletes a file, a link or a directory.
type Removal struct {
	Dir                  folder.DirID
	Name                 string
	Recursive, ByProgram bool
}

// Remove calls remove with each side that has something to delete, the one that shows first.
func (s *Store) Remove(r Removal, remove func(Place) error) error {
	if r.ByProgram {
		s.rules.programTakes(r.Name)
	}
	if s.Private() == nil {
		return remove(Place{Shared, r.Dir})
	}
	defer s.enter()()
	at, _ := s.sides.find(r.Dir, r.Name) // The shared side reports a bad path.
	places := []Place{s.place(at.holder(), r.Dir, &at)}
	if both := at.shared.IsDir() && at.private.IsDir() && at.path != ""; both && r.Recursive {
		places = append(places, s.place(Private, r.Dir, &at))
	} else if both {
		if err := s.sides.drop(at.path); err != nil {
			return err
		}
	}
	if r.ByProgram && at.holder() == Private && !at.private.IsDir() { // git and tar save by deleting a file and making it again.
		s.vacate(at.path, Private)
	}
	for _, place := range places {
		if err := remove(place); err != nil {
			return err
		}
	}
	return nil
}
