package mount

import (
	"cmp"
	"time"

	"lockbox/internal/base/proc"
	"lockbox/internal/rules/order"
)

// A program is a process followed by its nearest ancestors. It is zero for a process
// that this one cannot see.
type program [6]life

// A life is a process id and, in the bits that no id uses, a digest of when the process
// started. That tells it from another that has had its id. The digest is zero if not known.
type life uint32

const idBits = 22

func lifeOf(id uint32, started uint64) life {
	const digests = 1<<(32-idBits) - 1
	return life(id) | life(1+started%digests)<<idBits
}

func (l life) id() uint32 { return uint32(l) & (1<<idBits - 1) }

func (l life) is(other life) bool {
	return l == other || l.id() == other.id() && (l>>idBits == 0 || other>>idBits == 0)
}

// writer names p as the maker of a change.
func (p program) writer() order.Program { return cmp.Or(order.Program(p[0].id()), order.Unseen) }

// process is what the system says of a thread's process.
type process struct {
	id, parent uint32
	name       string
}

func describeProcess(thread uint32) process {
	p := proc.Describe(thread)
	return process{p.ID, p.Parent, p.Name}
}

// programs finds who is behind a request. Asking the system costs about as much
// as a request does, so answers are kept, for less time than an id takes to be reused.
type programs struct {
	known map[uint32]process
	lives map[uint32]life
	// ended is the last one found to have exited. rm -r asks about it for each file.
	ended life
	since time.Time
}

func (ps *programs) process(thread uint32) process {
	if now := time.Now(); now.Sub(ps.since) > time.Second {
		*ps = programs{known: map[uint32]process{}, lives: map[uint32]life{}, since: now}
	}
	found, ok := ps.known[thread]
	if !ok {
		found = describeProcess(thread)
		ps.known[thread] = found
	}
	return found
}

func (ps *programs) of(thread uint32) (p program) {
	for i := 0; i < len(p) && thread != 0; i++ {
		found := ps.process(thread)
		if p[i], thread = ps.lives[found.id], found.parent; p[i] == 0 && found.id != 0 {
			p[i] = findLife(found.id)
			ps.lives[found.id] = p[i]
		}
	}
	return p
}

// closerOf finds who is behind a close, which may be part of an exec. It gives only the id.
func (s *seen) closerOf(thread uint32) life {
	s.mu.Lock()
	defer s.mu.Unlock()
	return life(s.programs.process(thread).id)
}

// exited is p.exited, for a caller that has just used of.
func (ps *programs) exited(p program) bool {
	if p[0] != ps.ended && !p.exited() {
		return false
	}
	ps.ended = p[0]
	return true
}

func (p program) exited() bool { return p[0].exited() }

func (l life) exited() bool { return l == 0 || hasExited(l.id()) }
