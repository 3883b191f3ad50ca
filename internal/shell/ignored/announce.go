package ignored

import (
	"path"
	"slices"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/order"
	"lockbox/internal/rules/unit"
	"lockbox/internal/rules/young"
)

// emptyDirs bounds the directories of a tree that counts as empty.
const emptyDirs = 64

// A Making is what a file system knows of an entry that a program is about to make.
type Making struct {
	Name  string
	IsDir bool
	By    order.Program
	// State says how the program and the entry stand. It is called later, with no lock.
	State func() young.State

	// Anew says that the program refuses a name that is taken, as mkstemp does.
	Anew bool
	// Private says that only its owner may read it.
	Private bool
	// Remakes says that it saves a file by deleting it and making another.
	Remakes bool
	// Unpacks says that it does nothing but copy trees, and MayUnpack that it may be doing so.
	Unpacks, MayUnpack bool
	// EndsWithCopy is young.EndsWithCopy.
	EndsWithCopy bool
	// ReadsIgnored says that it has an ignored file of the directory open.
	ReadsIgnored bool
	// For has the names, of which it will give this file one.
	For []string
	// From is what is known of the file's original.
	From Original
}

// An Original is the file of which a new one is a copy.
type Original uint8

// What may be known of one.
const (
	// Ruled says that rules apply to it, which have yet to be copied, and do not cover it.
	Ruled Original = 1 + iota
	// Covered says that they do. The program may have picked it, and then never brings them.
	Covered
	// Ignored says that the copy is to be ignored, whatever rules come.
	Ignored
)

// Announce is called before a program makes an entry in a directory. guarded says that the file may be the next version
// of an ignored one, so that nothing of it may leave until its program has closed it or given it another name.
func (s *Store) Announce(dir folder.DirID, m Making) (guarded bool) {
	if s.start == nil {
		return false
	}
	b := begun{state: m.State, Entry: young.Entry{Place: order.Place{Dir: dir, Name: m.Name}, By: m.By, IsDir: m.IsDir}}
	filled, copying := s.minder.fills(dir, m.By)
	b.Anew, b.ByCopier = m.Anew, m.EndsWithCopy
	ruled := !m.IsDir && m.Name != ignore.FileName && !ignore.IsLitter(m.Name) && !ignore.IsSwap(m.Name) && s.Ruled()
	mayGuard := ruled && m.Anew && !m.Unpacks
	beside := (mayGuard || ruled && !filled) && s.hasIgnoredFile(dir)
	mayGuard = mayGuard && (beside || m.Private)
	if mayGuard || !filled {
		_ = s.sides.shared.View(func(t *folder.Tree) { // The write reports a failure.
			at, _, _ := t.DirPath(dir)
			_, inside := unit.Enclosing(at + "/")
			_, inUnit := t.At(dir).Use(m.Name)
			needed := inUnit && unit.MayNeed(m.Name, false)
			guarded = mayGuard && !inside && !needed
			if filled {
				return
			} else if inside { // No rules come there, and others' changes rest on it.
				b.state = nil
			}
			b.MayBeTemporary = (beside || ruled && m.Anew) && !needed
			b.InEmpty = dir != folder.DirID{} && isEmpty(t, dir)
		})
	}
	if _, isLog := ignore.DatabaseOf(m.Name); isLog && !m.IsDir { // It is part of another file.
		b.state = nil
	}
	if unit.IsMarker(m.Name, m.IsDir) {
		s.strays.beforeMarker(dir, m.Name, m.By)
	}
	if m.Remakes {
		s.noteRemade(slot{dir, m.Name}, m.By)
	}
	var n note
	mayNameIgnored := !m.IsDir && s.Ruled() && s.hasTrashNotes(dir)
	b.Copied, b.MayBeCopied = m.Unpacks || m.From == Covered || m.From != 0 && copying, m.MayUnpack || mayNameIgnored
	if staged := ignore.Staged(m.Name); m.Anew && staged != nil {
		_, known := s.sideBeside(dir, staged)
		b.Copied = b.Copied || !known
	}
	if on, _ := s.sideBeside(dir, m.For); on == Private || m.From == Ignored {
		n = standIn
	} else if m.ReadsIgnored || m.From == Covered {
		n, b.Suspect = suspect, true
	} else if mayNameIgnored {
		n = suspect
	}
	b.guarded = guarded && b.state != nil && !b.Copied
	s.minder.begin(b, n)
	return b.guarded
}

// hasTrashNotes reports whether a directory is where a desktop notes a file's path, just before it moves that to the trash.
func (s *Store) hasTrashNotes(dir folder.DirID) (has bool) {
	_ = s.sides.shared.View(func(t *folder.Tree) { // The write reports a failure.
		at, _, _ := t.DirPath(dir)
		has = folder.HasTrashNotes(at)
	})
	return has
}

// hasIgnoredFile reports whether there is one in a shared directory. A little litter does not count.
func (s *Store) hasIgnoredFile(dir folder.DirID) (has bool) {
	const muchLitter = 16
	if mirror, ok := s.mirrors.other(dir, Shared); ok && s.Private() != nil {
		_ = s.Private().View(func(t *folder.Tree) { // The write reports a failure.
			names := t.At(mirror).FileNames("", muchLitter)
			has = len(names) == muchLitter || len(slices.DeleteFunc(names, ignore.IsLitter)) > 0
		})
	}
	return has
}

// Unmade is called when a program has failed to make an entry, or has taken its last name.
func (s *Store) Unmade(dir folder.DirID, name string, isDir bool) {
	s.minder.gone(slot{dir, name}, isDir)
}

// RemovedDir is called when a program has deleted a directory.
func (s *Store) RemovedDir(id folder.DirID) {
	s.minder.mu.Lock()
	defer s.minder.mu.Unlock()
	s.minder.copies.RemovedDir(id)
}

// AwaitsCopy reports whether new files wait for a program that has more to copy.
func (s *Store) AwaitsCopy() bool {
	s.minder.mu.Lock()
	defer s.minder.mu.Unlock()
	return s.minder.copies.Unfinished()
}

// AwaitsClose reports whether a new file waits for its program to close it, since it may become an ignored one.
func (s *Store) AwaitsClose() bool {
	s.minder.mu.Lock()
	defer s.minder.mu.Unlock()
	return s.minder.copies.Guards()
}

// isEmpty reports whether there is no file in or below a directory.
func isEmpty(t *folder.Tree, top folder.DirID) bool {
	dirs := []folder.DirID{top}
	for i := 0; i < len(dirs); i++ {
		dir := t.At(dirs[i])
		if len(dir.FileNames("", 1)) > 0 {
			return false
		}
		names := dir.DirNames()
		if len(dirs)+len(names) > emptyDirs {
			return false
		}
		for _, name := range names {
			if e, err := dir.Lookup(name); err == nil && e.IsDir() {
				dirs = append(dirs, e.Dir)
			}
		}
	}
	return true
}

// noteRemoval is called before a program deletes a name. If the file is synced, that may be half of a
// save, or of a move by way of a hard link. One that the rules may still take passes nothing on.
func (s *Store) noteRemoval(r Removal) {
	var gone vacancy
	var heirs []folder.FileID
	_ = s.sides.shared.View(func(t *folder.Tree) { // The deletion reports a failure.
		e, _ := t.At(r.Dir).Lookup(r.Name)
		if s.sides.isYoung(t, e.Version) {
			return
		}
		gone = vacancy{by: r.Program, at: s.sides.shared.Now()}
		if exists(&e) && !e.IsDir() {
			heirs = s.heirsOf(t, &e)
		}
	})
	s.removals.add([]vacancyKey{{r.Dir, r.Name}}, gone)
	s.minder.keep(heirs)
}

// heirsOf returns the other names of a file, if the rules could take them all.
func (s *Store) heirsOf(t *folder.Tree, e *Entry) (heirs []folder.FileID) {
	links := t.LinksOf(e)
	if links == nil {
		return nil
	}
	for _, name := range links.Names {
		if name.File == e.File {
			continue
		} else if other, _ := t.At(name.Parent).Lookup(name.Name); !s.sides.isYoung(t, other.Version) {
			return nil
		}
		heirs = append(heirs, name.File)
	}
	return heirs
}

// isHeir reports whether history shows a version to be a link to a file that had left the device, and has been deleted here.
// The note that noteRemoval makes of that does not outlast the run.
func (s *Store) isHeir(v *folder.Version) (is bool) {
	_ = s.sides.shared.View(func(t *folder.Tree) { // A device that has stopped sends nothing.
		if v != nil {
			source := t.LinkedFrom(v)
			is = source != nil && !s.sides.shared.Withholds(source.Dot)
		}
	})
	return is
}

// noteRemade keeps a file synced if a program makes it again just after deleting it.
func (s *Store) noteRemade(name slot, by order.Program) {
	if gone, ok := s.removals.find(s.sides.shared.Now(), vacancyKey(name)); !ok || gone.by != by {
		return
	}
	at, err := s.sides.find(name.dir, name.name) // The write reports a failure.
	if _, wasIgnored := s.vacancies.at(at.path); err == nil && !wasIgnored {
		s.vacancies.vacate(at.path, Shared)
	}
}

// sideBeside is sideOfAny for some names in a directory.
func (s *Store) sideBeside(dir folder.DirID, names []string) (on Side, known bool) {
	if names == nil {
		return Shared, false
	}
	in, _ := s.sides.find(dir, "") // The write reports a failure.
	paths := make([]string, len(names))
	for i, name := range names {
		paths[i] = path.Join(in.path, name)
	}
	return s.sideOfAny(paths, s.rules.in(in.path))
}
