package mount

import (
	"syscall"

	"lockbox/internal/rules/unit"
)

// A unit's program replaces its files unread, by rules of its own. What copies another state over them does not.
// The program shows itself by reading a marker, as git does HEAD and LevelDB does CURRENT, or by opening the file that it locks.

// noteEntry is called when a process opens a file to read it.
func (s *seen) noteEntry(by life, at spot) {
	if unit.IsMarker(at.name, false) && !s.onlyCompares(by) {
		s.entered.add(miss{slot{dir: at.parent.dir.id}, by.id()})
	}
}

// noteGuard is called when a process opens or makes a file. A copy opens its files only to write them.
func (s *seen) noteGuard(by life, at spot, flags uint32) {
	if flags&accessMode == syscall.O_RDWR && flags&(syscall.O_TRUNC|syscall.O_EXCL) == 0 && unit.IsGuard(at.name) {
		s.entered.add(miss{slot{dir: at.parent.dir.id}, by.id()})
	}
}

// owns reports whether a name is one that its unit's program owns, and a process may be that program.
func (s *seen) owns(by life, at spot) bool {
	if use, _ := at.parent.dir.view.Use(at.name); !use.Owned || use.Scratch {
		return use.Owned
	}
	return s.hasEntered(by, at) || by == 0 || s.remembers(by)
}

// hasEntered reports whether a process has shown itself to be the program that owns a name. Another may write for it.
func (s *seen) hasEntered(by life, at spot) bool {
	for n := range (&node{spot: at}).lineage {
		if s.entered.has(miss{slot{dir: n.parent.dir.id}, by.id()}) {
			return at.owned()
		}
	}
	return false
}

// remembers reports whether a process keeps track, from one run to the next, of the versions that it has read.
func (s *seen) remembers(by life) bool {
	return by != 0 && unit.ToolOf(s.programs.process(by.id()).name).Tracker != ""
}
