package mount

import (
	"maps"
	"slices"
)

// The mount sees a process's calls only as the kernel passes them on, and none that go to another disk.
// The system's own count of the bytes that the process has read and written fills in some of the rest.

// traffic is that count. It includes the process's threads and ended children, but not a call that is under way.
type traffic struct{ read, written int64 }

// A silence is the time since a process read a version again, during which it has written nothing but one save.
type silence struct {
	of      version
	written int64
	// saving says that the first write of the save has come.
	saving bool
}

func (s *seen) beginSilence(by life, of version) {
	maps.DeleteFunc(s.silent, func(other life, _ silence) bool { return other == by || other.exited() })
	if now, ok := trafficOf(by.id()); ok {
		s.silent[by] = silence{of: of, written: now.written}
	}
}

// beginsToWrite is called at a thread's first write to a handle, and returns its program. It takes the lock.
func (s *seen) beginsToWrite(thread uint32) program {
	s.mu.Lock()
	defer s.mu.Unlock()
	by := s.programs.of(thread)
	if quiet, ok := s.silent[by[0]]; ok {
		delete(s.silent, by[0])
		if now, ok := trafficOf(by[0].id()); ok && now.written == quiet.written {
			quiet.saving = true
			s.silent[by[0]] = quiet
		}
	}
	return by
}

// wasSilent reports whether next is all that its process has written since it read current.
func (s *seen) wasSilent(next *save, current version) bool {
	quiet, ok := s.silent[next.writer]
	if !ok || !quiet.of.same(current) {
		return false
	}
	now, ok := trafficOf(next.writer.id())
	return ok && (now.written == quiet.written || quiet.saving && now.written <= quiet.written+next.size)
}

// A tally is kept for a file that is open to read and write through the kernel's cache, which
// may take in all of it for a program that reads one byte.
type tally struct {
	of version
	// due is the least that the process will have read, once it has read all of that.
	due int64
	// hidden says that the process keeps its count to itself, and so cannot show that.
	hidden bool
}

func tallyOf(by life, of version) *tally {
	if now, ok := trafficOf(by.id()); ok {
		return &tally{of: of, due: now.read + of.size}
	} else if isHidden(by.id()) {
		return &tally{of: of, hidden: true}
	}
	return nil
}

// checkTallies is called when n is changed, replaced or taken from its name.
func (s *seen) checkTallies(n *node) {
	for _, h := range n.unclosed {
		s.checkTally(h)
	}
}

// checkTally is called then, and when h is closed. It takes back a reading that only the kernel has made.
func (s *seen) checkTally(h *handle) {
	t, by := h.tally, h.by[0]
	if t == nil || h.reading != nil {
		return
	}
	h.tally = nil
	if now, ok := trafficOf(by.id()); !t.hidden && (!ok || now.read >= t.due) {
		return
	}
	h.unread = true
	for _, key := range h.file.node.keys() {
		known := slices.Clone(s.opened.all(key))
		for i := range known {
			if known[i].isBy(by) && known[i].same(t.of) {
				known[i].by = 0
			}
		}
		s.opened.replace(key, known)
	}
}
