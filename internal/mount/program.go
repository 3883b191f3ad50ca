//go:build linux || darwin

package mount

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

// A program is a process id followed by those of its nearest ancestors. It is
// zero for a process that this one cannot see.
type program [6]uint32

// process is what the system says of a thread's process.
type process struct {
	id, parent, group, session uint32
	stopped, running           bool
}

// programs finds who is behind a request. Asking the system costs about as much
// as a request does, so answers are kept, for less time than an id takes to be reused.
type programs struct {
	known map[uint32]process
	// ended is the last one found to have exited. rm -r asks about it for each file.
	ended uint32
	since time.Time
}

func (ps *programs) of(thread uint32) (p program) {
	if now := time.Now(); now.Sub(ps.since) > time.Second {
		*ps = programs{known: map[uint32]process{}, since: now}
	}
	for i := 0; i < len(p) && thread != 0; i++ {
		found, ok := ps.known[thread]
		if !ok {
			found = describeProcess(thread)
			ps.known[thread] = found
		}
		p[i], thread = found.id, found.parent
	}
	return p
}

// exited is p.exited, for a caller that has just used of.
func (ps *programs) exited(p program) bool {
	if p[0] != ps.ended && !p.exited() {
		return false
	}
	ps.ended = p[0]
	return true
}

func (s *seen) programOf(thread uint32) program {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.programs.of(thread)
}

func (p program) exited() bool {
	return p[0] == 0 || errors.Is(syscall.Kill(int(p[0]), 0), syscall.ESRCH)
}

// knows picks, from a name's sightings, the one that p's save would be made from.
// That is its own. A program that has read nothing, such as mv, saves for the
// one that started it, which knows what it has read or else what its other
// children last did. Failing all those it is the last by anyone.
func (p program) knows(sightings []sighting) sighting {
	for _, id := range p {
		if id == 0 {
			break
		}
		if i := slices.IndexFunc(sightings, func(s sighting) bool { return s.by[0] == id }); i >= 0 {
			return sightings[i]
		}
		for _, s := range slices.Backward(sightings) {
			if slices.Contains(s.by[:], id) {
				return s
			}
		}
	}
	return sightings[len(sightings)-1]
}
