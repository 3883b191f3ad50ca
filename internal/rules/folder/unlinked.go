package folder

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"lockbox/internal/base/compact"
)

// A head lists all the names that its author knew, so one that lacks a name may have
// removed it, or may never have heard of it. A file that has had several names therefore
// says which it has lost, and any other name that a head gives it stays.

// Unlinked is a name that a file has lost.
type Unlinked struct {
	Name [8]byte // a hash
	// Moves is the file's count once it had.
	Moves uint32
}

const (
	maxUnlinked = 2 * MaxLinks
	// recentUnlinked is about how many are remembered for the sake of versions that are yet to
	// arrive. One that arrives later still brings its name back.
	recentUnlinked = 16
)

func (l Link) hash() [8]byte {
	sum := sha256.Sum256(appendLink(nil, l))
	return [8]byte(sum[:])
}

// unlinkedOrder puts the latest first.
func unlinkedOrder(a, b Unlinked) int {
	return cmp.Or(cmp.Compare(b.Moves, a.Moves), bytes.Compare(a.Name[:], b.Name[:]))
}

// unlinked returns when the file last lost each name.
func (h heads) unlinked() (lost map[[8]byte]uint32) {
	for _, v := range h {
		for _, u := range v.extra().Unlinked {
			if lost == nil {
				lost = map[[8]byte]uint32{}
			}
			lost[u.Name] = max(lost[u.Name], u.Moves)
		}
	}
	return lost
}

func listUnlinked(lost map[[8]byte]uint32) (list []Unlinked) {
	for name, moves := range lost {
		list = append(list, Unlinked{name, moves})
	}
	slices.SortFunc(list, unlinkedOrder)
	return list[:min(len(list), maxUnlinked)]
}

// links returns the names that v gives its file beside the one for which moves compete.
// That is its first, until it has lost one of several.
func (m *Meta) links() []Link {
	if m.extra().Unlinked != nil {
		return m.Names()
	}
	return m.extra().Links
}

// keptNames leaves out those of m's names that the file has lost without m's author knowing.
// One who knew has made the name again.
func (m *Meta) keptNames(names []Link, lost map[[8]byte]uint32) []Link {
	if lost == nil {
		return names
	}
	known := m.extra().Unlinked
	return slices.DeleteFunc(slices.Clone(names), func(l Link) bool {
		name := l.hash()
		moves, gone := lost[name]
		forgotten := len(known) >= recentUnlinked && known[recentUnlinked-1].Moves >= moves
		return gone && !forgotten && !slices.ContainsFunc(known, func(u Unlinked) bool { return u.Name == name && u.Moves >= moves })
	})
}

// relink gives m, which describes p, names that lack some of its present ones.
func (p *part) relink(m *Meta, names []Link) {
	old := m.Names()
	m.setNames(names)
	linked := func(v *Version) bool { return len(v.links()) > 0 }
	if m.Moves += oneMove; len(old) == 1 && m.extra().Unlinked == nil && !slices.ContainsFunc(p.bodies, linked) {
		return
	}
	lost := map[[8]byte]uint32{}
	standing := map[[8]byte]bool{}
	for _, v := range p.bodies {
		for _, l := range v.links() {
			standing[l.hash()] = true
		}
	}
	for _, l := range names {
		standing[l.hash()] = true
	}
	for _, u := range m.extra().Unlinked {
		if standing[u.Name] {
			lost[u.Name] = u.Moves
		}
	}
	for _, l := range old {
		if !slices.Contains(names, l) {
			lost[l.hash()] = m.Moves
		}
	}
	// A list of recentUnlinked is taken to know of every earlier loss, even of one made apart.
	// This one has all that matter to its names, so it stays shorter if it can.
	short := len(lost) < recentUnlinked/2
	for i, u := range m.extra().Unlinked {
		if _, listed := lost[u.Name]; !listed && (short && len(lost) < recentUnlinked-1 || !short && i < recentUnlinked) {
			lost[u.Name] = u.Moves
		}
	}
	m.editExtra(func(x *Extra) { x.Unlinked = listUnlinked(lost) })
}

func appendUnlinked(b []byte, u Unlinked) []byte {
	return binary.AppendUvarint(append(b, u.Name[:]...), uint64(u.Moves))
}

func readUnlinked(r *compact.Reader) Unlinked {
	return Unlinked{[8]byte(r.Fixed(8)), uint32(r.UpTo(math.MaxUint32))}
}
