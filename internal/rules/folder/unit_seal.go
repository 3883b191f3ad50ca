package folder

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"lockbox/internal/rules/unit"
)

// The version that completes a change has a seal: a sum of the versions of the state that it leads to.
// A device that rebuilds a state without its author so knows whether it has all of it.

const sealTag Tag = 33

func (m *Meta) seal(of *unit.Stamp) unit.Seal { return unit.ParseSeal(m.Field(sealTag), of) }

// A summing adds up the versions of one unit. Those that say the same count once.
type summing struct {
	top DirID
	met map[unit.Sum]bool
	sum unit.Sum
	// byName is the part of sum for those that count by their names alone.
	byName unit.Sum
}

func newSumming(top DirID, versions ...*Version) *summing {
	s := &summing{top: top, met: map[unit.Sum]bool{}}
	for _, v := range versions {
		s.add(&v.Meta)
	}
	return s
}

// add leaves out what a look can change, and the top, which is renamed with no stamp.
func (s *summing) add(m *Meta) {
	if m.Role == Touch || !m.Kind.hasBody() && (m.Kind != Dir || m.Dir == s.top) {
		return
	}
	text := fmt.Appendf(nil, "%x %x", m.Parent, m.Name)
	if !unit.MayBeLook(m.Name) {
		text = fmt.Appendf(text, " %d %d %x %x %x", m.Kind, m.Role, m.object().id, m.Content.Sum, m.Target())
	}
	hash := sha256.Sum256(text)
	if one := unit.Sum(hash[:]); !s.met[one] {
		s.met[one] = true
		if s.sum.Toggle(one); unit.MayBeLook(m.Name) {
			s.byName.Toggle(one)
		}
	}
}

// maxSummedAtOnce bounds the entries that one change reads for want of a seal to go on from.
const maxSummedAtOnce = StepRows / 2

// sealAfter returns the seal of the state that the drafts leave.
func (s *stamping) sealAfter(c *unitChange) unit.Seal {
	switch {
	case s.deletesTop(c):
		return unit.Seal{}
	case s.born[c.top.id]:
		return s.sealFrom(c, nil)
	case len(s.t.handy(c.top)) > 1:
		return unit.Seal{Lasts: true}
	}
	if seal := s.nextSeal(c); seal.Known || c.needsSum {
		return seal
	}
	if s.summed += c.top.entries(); s.summed > maxSummedAtOnce {
		c.needsSum, s.t.units.unreviewed = true, true
		return unit.Seal{Lasts: true}
	}
	return s.sealFrom(c, View{t: s.t}.versionsIn(c.top.self[:]))
}

// nextSeal goes on from the last sum, if it can. It cannot once a version that counts by its name comes or
// goes, since a file that has been renamed may have one with that name too.
func (s *stamping) nextSeal(c *unitChange) unit.Seal {
	going, coming := newSumming(c.top.id), newSumming(c.top.id)
	for _, i := range c.drafts {
		coming.add(&s.drafts[i].Meta)
		for _, ref := range s.drafts[i].Replaces {
			if old := s.named(ref); old != nil && s.t.inView(ref.Dot) {
				going.add(&old.Meta)
			}
		}
	}
	if !c.seal.Known || c.ended || going.byName != coming.byName {
		return unit.Seal{Lasts: true}
	}
	coming.sum.Toggle(going.sum)
	coming.sum.Toggle(c.seal.Sum)
	return unit.Seal{Lasts: true, Known: true, Sum: coming.sum}
}

// sealFrom adds up the drafts, and what they leave of all the unit's versions.
func (s *stamping) sealFrom(c *unitChange, versions []*Version) unit.Seal {
	after := newSumming(c.top.id)
	for _, v := range versions {
		if !s.replaced.Has(v.Dot) {
			after.add(&v.Meta)
		}
	}
	for _, i := range c.drafts {
		after.add(&s.drafts[i].Meta)
	}
	return unit.Seal{Lasts: true, Known: true, Sum: after.sum}
}

// firstSeal is sealAfter for a founding. What that moves may bring along versions that are not in the basis.
func (s *stamping) firstSeal(c *unitChange, basis []*Version) unit.Seal {
	switch {
	case s.deletesTop(c):
		return unit.Seal{}
	case len(s.t.handy(c.top)) > 1, slices.ContainsFunc(c.drafts, func(i int) bool { return s.drafts[i].Moves > 0 }):
		return unit.Seal{Lasts: true}
	}
	return s.sealFrom(c, basis)
}

func (s *stamping) deletesTop(c *unitChange) bool {
	_, rewritten := s.dirs[c.top.id]
	return !rewritten && c.top.exists() && s.replaced.Includes(dotsOf(c.top.heads.bodies()))
}

// sumOf adds up what a unit shows. It pauses for a Job.
func (w View) sumOf(u *unitDir) unit.Sum {
	return newSumming(u.top.id, w.versionsIn(u.top.self[:])...).sum
}

// findSum gives the next change to a large unit a sum to go on from. It pauses for a Job. A change meanwhile
// spoils the sum, and it then reports that it is to be called later, once the unit has been left alone.
func (w View) findSum(u *unitDir, now int64) (later bool) {
	if u.needsSum && !u.seal.Known {
		if !u.hasPaused(now, u.sumTries) {
			return true
		}
		last, unstamped := u.last, u.unstamped
		sum := w.sumOf(u)
		if u.last != last || u.unstamped != unstamped {
			u.sumTries++
			return true
		}
		u.seal.Known, u.seal.Sum = true, sum
		w.t.touch(u.top)
	}
	u.needsSum, u.sumTries = false, 0
	return false
}

// forgetSum is called when something with no stamp changes what u, which may be nil, shows.
func (t *placing) forgetSum(u *unitDir) {
	if u == nil {
		return
	}
	if u.unstamped++; u.seal.Known {
		u.seal = unit.Seal{Lasts: u.seal.Lasts}
		t.touch(u.top)
	}
}

// sealOf returns that of the state to which a lot leads.
func (t *Tree) sealOf(p *lot) (seal unit.Seal) {
	for v := range t.Each(p.entering) {
		if seal = v.seal(&p.stamp); seal.Known {
			break
		}
	}
	return seal
}
