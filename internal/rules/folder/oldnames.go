package folder

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"lockbox/internal/base/compact"
)

// In formats 2 and 3 one version could give a file several names. This file reads such versions, so
// that the folder shows them as it did until split.go has made a file of each name.

// OldNames is what such a version says of its file's names, besides the first.
type OldNames struct {
	Further []Link
	// Lost has the names that the file has lost, each with its count of moves once it had.
	Lost []NameValue[uint32]
	// Ranks has the names under which Meta.Rank does not hold.
	Ranks []NameValue[int16]
}

// A NameValue is a number for the name that has a hash.
type NameValue[T any] struct {
	Name  [8]byte
	Value T
}

const (
	maxLost = 2 * MaxLinks
	// recentLost is how many lost names a version lists if it knows of all earlier losses.
	recentLost = 16
	// maxOldNames is more names than honest devices can have given one file while apart.
	maxOldNames = 16 * MaxLinks
)

func (o *OldNames) empty() bool { return len(o.Further)+len(o.Lost)+len(o.Ranks) == 0 }

// Names returns m's name, and any further ones that an old format gave it.
func (m *Meta) Names() []Link { return append([]Link{m.link()}, m.extra().Old.Further...) }

func compareLinks(a, b Link) int {
	return cmp.Or(bytes.Compare(a.Parent[:], b.Parent[:]), strings.Compare(a.Name, b.Name))
}

func (l Link) hash() [8]byte {
	sum := sha256.Sum256(appendLink(nil, l))
	return [8]byte(sum[:])
}

// oldRank returns m's rank under one of its names.
func (m *Meta) oldRank(l Link) int16 {
	for _, rank := range m.extra().Old.Ranks {
		if rank.Name == l.hash() {
			return rank.Value
		}
	}
	return m.Rank
}

func hasOldNames(v *Version) bool { return !v.extra().Old.empty() }

// names returns those under which the file is shown: one, unless it has yet to be split. Of moves
// made apart one wins, but no further name is lost unless someone has removed it.
func (h heads) names() []Link {
	if h.bodies() == nil {
		return nil
	}
	best := h.most(moves)
	if !slices.ContainsFunc(h, hasOldNames) {
		return []Link{best.link()}
	}
	lost := map[[8]byte]uint32{}
	for _, v := range h {
		for _, loss := range v.extra().Old.Lost {
			lost[loss.Name] = max(lost[loss.Name], loss.Value)
		}
	}
	names := best.keptNames(best.Names(), lost)
	for _, v := range h {
		given := v.Names()
		if v.extra().Old.Lost == nil { // Its first name competes with the other heads'.
			given = given[1:]
		}
		names = append(names, v.keptNames(given, lost)...)
	}
	if len(names) == 0 { // Each device has removed another of its names, and none the file.
		return []Link{best.link()}
	}
	first, rest := names[0], names[1:]
	slices.SortFunc(rest, compareLinks)
	rest = slices.DeleteFunc(slices.Compact(rest), func(l Link) bool { return l == first })
	return names[:min(1+len(rest), maxOldNames)]
}

// keptNames deletes those of m's names that the file has lost without m's author knowing.
// One who knew has made the name again.
func (m *Meta) keptNames(names []Link, lost map[[8]byte]uint32) []Link {
	if len(lost) == 0 {
		return names
	}
	known := m.extra().Old.Lost
	return slices.DeleteFunc(names, func(l Link) bool {
		name := l.hash()
		moves, gone := lost[name]
		forgotten := len(known) >= recentLost && known[recentLost-1].Value >= moves
		listed := func(loss NameValue[uint32]) bool { return loss.Name == name && loss.Value >= moves }
		return gone && !forgotten && !slices.ContainsFunc(known, listed)
	})
}

// unsplit reports whether the file has several names, or would get another back if it were moved.
func (h heads) unsplit() bool {
	if !slices.ContainsFunc(h, hasOldNames) || h.bodies() == nil {
		return false
	}
	return !slices.Equal(h.names(), []Link{h.most(moves).link()}) || slices.ContainsFunc(h, func(v *Version) bool {
		return v.extra().Old.Further != nil || v.Role == Edit && hasOldNames(v)
	})
}

func appendLostName(b []byte, n NameValue[uint32]) []byte {
	return binary.AppendUvarint(append(b, n.Name[:]...), uint64(n.Value))
}

func readLostName(r *compact.Reader) NameValue[uint32] {
	return NameValue[uint32]{[8]byte(r.Fixed(8)), uint32(r.UpTo(math.MaxUint32))}
}

func appendNameRank(b []byte, n NameValue[int16]) []byte {
	return binary.AppendVarint(append(b, n.Name[:]...), int64(n.Value))
}

func readNameRank(r *compact.Reader) NameValue[int16] {
	return NameValue[int16]{[8]byte(r.Fixed(8)), int16(r.Signed(math.MaxUint16))}
}
