package folder

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Of the files that claim a name, the one with the highest rank there keeps it, and of
// those the one that stands latest. A change sets ranks so that no file changes places.

// asideRank marks a conflict copy that never takes the name. A side that has been set apart has
// it, since a device that knew of no conflict may move the file away and leave no deletion.
const asideRank = math.MinInt16

// A Stand is what orders a version among those of its rank, and names it as a conflict
// copy. A version that is written again keeps the one that it had.
type Stand struct {
	Tag    string // a version's id, or a carrier's line
	Author circle.DeviceID
	Time   int64
}

func appendStand(b []byte, s *Stand) []byte {
	return binary.AppendVarint(append(compact.AppendBytes(b, s.Tag), s.Author[:]...), s.Time)
}

func readStand(r *compact.Reader) *Stand {
	return &Stand{string(r.BytesUpTo(uint64(len(VersionID{})))), readDevice(r), r.Varint()}
}

func (v *Version) stand() Stand {
	switch o := v.extra().Origin; {
	case o != nil && o.Stand != nil:
		return *o.Stand
	case v.carried() != nil:
		return Stand{string(o.Place.Line[:]), o.Author, o.Time}
	}
	return Stand{string(v.ID[:]), v.Author, v.Time}
}

// standsAt returns the time by which v is ordered, and the id that breaks a tie.
func (v *Version) standsAt() (int64, VersionID) {
	id, _, time := v.Byline()
	if o := v.extra().Origin; o != nil && o.Stand != nil {
		return o.Stand.Time, o.ID
	}
	return time, id
}

// timeOrder puts the newest first.
func timeOrder(a, b *Version) int {
	aTime, aID := a.standsAt()
	bTime, bID := b.standsAt()
	return cmp.Or(cmp.Compare(bTime, aTime), bytes.Compare(aID[:], bID[:]), a.Compare(b.Dot))
}

// nameOrder ranks the claims on a name, best first. Time only picks which of
// two surviving versions looks like the original.
func nameOrder(a, b *Version) int {
	return cmp.Or(cmp.Compare(b.Rank, a.Rank), cmp.Compare(a.emptiness(), b.emptiness()), timeOrder(a, b))
}

func (p *part) rank() int16 { return p.meta.Rank }

// partOrder is nameOrder for parts.
func partOrder(a, b part) int {
	return cmp.Or(cmp.Compare(b.rank(), a.rank()), cmp.Compare(a.meta.emptiness(), b.meta.emptiness()),
		timeOrder(a.face, b.face))
}

// emptiness puts an empty file behind one that was made apart and has something in it.
func (m *Meta) emptiness() int {
	if m.Kind == File && m.Content.Size == 0 {
		return 1
	}
	return 0
}

// claim ranks m above the files at n that are not among the victims. It returns
// those together with the deletions of that name, which m replaces too.
func (n *node) claim(m *Meta, victims []*Version) []*Version {
	highest := max(n.slot.held(), 0)
	for _, f := range n.slot.files {
		highest = max(highest, f.parts[0].rank())
	}
	if rank, ok := n.slot.outrank(victims); ok {
		highest = max(highest, rank)
	}
	m.Rank = highest
	return append(victims, n.slot.holds...)
}

// level gives m, a save that was made from no version, the rank of the only file in s, if it takes the name even so.
// A higher one would also put it ahead of a later edit that has yet to arrive.
func (s slot) level(m *Meta, now int64) {
	if len(s.files) != 1 || len(s.holds) > 0 || s.files[0].copy || m.emptiness() > 0 {
		return
	}
	rival := &s.files[0].parts[0]
	if time, _ := rival.face.standsAt(); time < now {
		m.Rank = max(rival.rank(), 0)
	}
}

// keepPlace ranks m, the next version of a file, so that it stays the original or stays a copy. It
// takes the name if take is set, or if that is new to it. going has its present versions.
func (p *Plan) keepPlace(m *Meta, going []*Version, take bool) {
	if d := p.t.dirs[m.Parent]; d != nil {
		m.Rank = p.t.slot(p.t.group(d), m.Name).keep(m, going, take)
	}
}

// keep returns the rank nearest to m's that keeps its file's place in s, or takes the name.
func (s slot) keep(m *Meta, going []*Version, take bool) int16 {
	own := func(p part) bool {
		return slices.ContainsFunc(going, func(v *Version) bool { return v.File == m.File && v.Dot == p.bodies[0].Dot })
	}
	i := slices.IndexFunc(s.files, func(f file) bool { return slices.ContainsFunc(f.parts, own) })
	rank, held := m.Rank, s.held()
	if rank == asideRank { // That was its rank under another name.
		rank = 0
	}
	switch take = take || i < 0; {
	case !take && s.files[i].parts[slices.IndexFunc(s.files[i].parts, own)].rank() == asideRank:
		return asideRank
	case !take && !own(s.files[0].parts[0]):
		return s.underrank(going, rank)
	case !take && s.files[0].copy:
		return s.files[0].parts[0].rank()
	case held > 0:
		rank = max(rank, held)
	}
	if above, rivals := s.outrank(going); rivals {
		rank = max(rank, above)
	}
	return rank
}

// held returns the highest rank of the deletions that keep the name empty, or zero.
func (s slot) held() (rank int16) {
	for _, v := range s.holds {
		rank = max(rank, v.Rank)
	}
	return rank
}

// rivals returns the ranks of the files that will be left once victims are replaced.
func (s slot) rivals(victims []*Version) (ranks []int16) {
	if s.files == nil {
		return nil
	}
	going := make(map[causal.Dot]bool, len(victims))
	for _, v := range victims {
		going[v.Dot] = true
	}
	for _, f := range s.files {
		if i := slices.IndexFunc(f.parts, func(p part) bool { return !going[p.bodies[0].Dot] }); i >= 0 {
			p := &f.parts[i]
			if ranks = append(ranks, p.rank()); going[p.face.Dot] { // It falls back to the rank of its edit.
				ranks = append(ranks, p.bodies[0].Rank)
			}
		}
	}
	return ranks
}

// outrank returns a positive rank above the rivals', and whether there are any.
func (s slot) outrank(victims []*Version) (int16, bool) {
	ranks := s.rivals(victims)
	return min(slices.Max(append(ranks, 0)), math.MaxInt16-1) + 1, ranks != nil
}

// underrank lowers rank below the rivals'.
func (s slot) underrank(victims []*Version, rank int16) int16 {
	for _, rival := range s.rivals(victims) {
		if rival != asideRank {
			rank = min(rank, max(rival-1, asideRank+1))
		}
	}
	return rank
}
