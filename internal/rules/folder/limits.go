package folder

import (
	"fmt"
	"strings"
	"syscall"
)

// Limits on a new path, counted from the root. Moves made apart can add up to
// more, so a path that is past them can still be read, saved, moved and deleted.
const (
	MaxDepth = 1024  // names
	MaxPath  = 32767 // bytes
)

// ErrPathTooLong refuses a path that is past the limits.
var ErrPathTooLong = fmt.Errorf("%w: a path holds %d names and %d bytes at most", syscall.ENAMETOOLONG, MaxDepth, MaxPath)

// A pathSize counts a path's names, and its bytes with a slash before each name.
type pathSize struct{ depth, length int }

func (s pathSize) plus(name string) pathSize { return pathSize{s.depth + 1, s.length + 1 + len(name)} }

func (s pathSize) allowed() bool { return s.depth <= MaxDepth && s.length-1 <= MaxPath }

// absurd reports whether a path is longer than moves made apart could explain.
func (s pathSize) absurd() bool { return s.depth > 4*MaxDepth || s.length > 4*MaxPath }

// absurd goes by depth alone.
func (d *dir) absurd() bool { return pathSize{depth: d.depth()}.absurd() }

// namesKept is how much of such a path is shown.
const namesKept = 4

func (w View) measure(path string) (s pathSize) {
	for d := w.t.dirs[w.dir]; d != nil && d.parent != nil; d = d.parent {
		s = s.plus(d.name)
	}
	for name := range strings.SplitSeq(path, "/") {
		if name != "" && name != "." {
			s = s.plus(name)
		}
	}
	return s
}

// holds reports whether all that is in g would be within the limits, were g at a
// path of size s.
func (s pathSize) holds(t *Tree, g group) bool {
	if !s.allowed() {
		return false
	}
	for _, d := range g {
		if s.depth == MaxDepth || s.length+MaxName > MaxPath {
			for _, name := range t.fileNames(d.self[:]) {
				if !s.plus(name).allowed() {
					return false
				}
			}
		}
		for name, subs := range d.subs {
			if !s.plus(name).holds(t, subs) {
				return false
			}
		}
	}
	return true
}

func (w View) checkLimits(path string) error {
	if !w.measure(path).allowed() {
		if _, err := w.existing(path); err != nil {
			return ErrPathTooLong
		}
	}
	return nil
}
