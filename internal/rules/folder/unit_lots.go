package folder

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// A lot is the parked versions that have one stamp, or none.
type lot struct {
	stamp             unit.Stamp
	by                byline
	entering, leaving causal.Set
	// inGap and broken are as in unit_gap.go, and torn and awaits as in unit_torn.go.
	inGap, broken, torn bool
	awaits              causal.Set
	// These are as in unit_match.go. The last two say how it has compared with its seal, and are not saved.
	straggles, refused, cleared, failed bool
	// sorted has those that letOut has read, and byParent has them by directory. Neither is saved.
	sorted   causal.Set
	byParent map[DirID]causal.Set
}

// lots is what is kept out of a unit's view. Only its methods add or remove a lot.
type lots struct {
	// parked has them by their encoded stamps, and inOrder has those from the earliest state on.
	parked  map[string]*lot
	inOrder []lotKey
	// mayAwait is false only if none awaits a version, and mayBeTorn only if none is torn.
	mayAwait, mayBeTorn bool
	// survey is of the first so many, or is zero.
	survey survey
}

type lotKey struct {
	last  uint64
	stamp string
}

func (l *lots) find(stamp string, p *lot) (int, lotKey) {
	k := lotKey{p.stamp.Line.End().Last, stamp}
	i, _ := slices.BinarySearchFunc(l.inOrder, k, func(a, b lotKey) int { return cmp.Or(cmp.Compare(a.last, b.last), cmp.Compare(a.stamp, b.stamp)) })
	if i < l.survey.count {
		l.survey = survey{}
	}
	return i, k
}

func (l *lots) lot(stamp string) *lot {
	p := l.parked[stamp]
	if p == nil {
		p = new(lot)
		p.stamp, _ = unit.ParseStamp(stamp)
		l.putLot(stamp, p)
	}
	return p
}

func (l *lots) putLot(stamp string, p *lot) {
	l.unpark(stamp)
	if l.parked == nil {
		l.parked = map[string]*lot{}
	}
	i, k := l.find(stamp, p)
	l.parked[stamp], l.inOrder = p, slices.Insert(l.inOrder, i, k)
}

func (l *lots) unpark(stamp string) {
	p := l.parked[stamp]
	if p == nil {
		return
	}
	delete(l.parked, stamp)
	if i, _ := l.find(stamp, p); i == 0 { // Most go from the front.
		l.inOrder = l.inOrder[1:]
	} else {
		l.inOrder = slices.Delete(l.inOrder, i, i+1)
	}
}

// parkedStamps returns them from the earliest state on.
func (l *lots) parkedStamps() []string {
	stamps := make([]string, len(l.inOrder))
	for i, k := range l.inOrder {
		stamps[i] = k.stamp
	}
	return stamps
}
