package ignored

import (
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/rules/folder"
)

// A spot is what the two sides have at a path. What is missing is zero.
type spot struct {
	path            string // from the root
	base            string // the path of the directory that it was found from
	shared, private Entry
	// walled says that the directory is deleted, and that a file or link now stands on its path.
	walled bool
}

func exists(e *Entry) bool { return e.Kind != folder.Stub }

// holder returns the side whose entry shows.
func (s *spot) holder() Side { return Side(!exists(&s.shared) && exists(&s.private)) }

func (s *spot) entry(on Side) *Entry {
	if on == Private {
		return &s.private
	}
	return &s.shared
}

func (s *spot) shown() *Entry { return s.entry(s.holder()) }

// trees are the two sides under their locks. private may be nil.
type trees struct {
	shared, private *folder.Tree
}

// dirPath returns where a directory of either side shows, or last did.
func (t trees) dirPath(id folder.DirID) (string, error) {
	at, shown, known := t.shared.DirPath(id)
	if !shown && t.private != nil {
		if other, shown, had := t.private.DirPath(id); shown || had && !known {
			return other, nil
		}
	}
	if !known {
		return "", syscall.ENOENT
	}
	return at, nil
}

func (t trees) find(dir folder.DirID, name string) (s spot, err error) {
	if name, err = folder.CleanPath(name); err != nil {
		return s, err
	} else if s.base, err = t.dirPath(dir); err != nil {
		return s, err
	}
	s.path = path.Join(s.base, name)
	s.shared, err = t.shared.Lookup(s.path)
	if t.private != nil {
		var other error
		if s.private, other = t.private.Lookup(s.path); other == nil || errors.Is(err, syscall.ENOENT) {
			err = other
		}
	}
	if errors.Is(err, syscall.ENOTDIR) {
		base, _ := t.shared.Lookup(s.base)
		s.walled = !base.IsDir() && (t.private == nil || !t.private.Lists(dir))
	}
	if s.walled || errors.Is(err, syscall.ENOENT) {
		err = nil
	}
	return s, err
}

// parentOf is path.Dir, with "" for the root.
func parentOf(name string) string { return name[:max(0, strings.LastIndexByte(name, '/'))] }

// within reports whether name is below dir.
func within(name, dir string) bool { return dir == "" || strings.HasPrefix(name, dir+"/") }

// lineage returns the directories from just below the root down to dir.
func lineage(dir string) (dirs []string) {
	for ; dir != ""; dir = parentOf(dir) {
		dirs = append(dirs, dir)
	}
	slices.Reverse(dirs)
	return dirs
}
