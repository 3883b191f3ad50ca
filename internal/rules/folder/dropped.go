package folder

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// Once history has dropped everything of a deleted file, its name has gone too. Its directory remembers when
// the file was there, so that a restore to such a time says that something is missing.

// A lifetime lasts from the making of some entries until their deletion, by their authors' clocks.
type lifetime struct{ from, to int64 }

// maxLifetimes bounds those of one directory. The oldest are joined, so a restore to a time between them fails too.
const maxLifetimes = 64

func (t *records) lifetimesIn(id DirID) []lifetime {
	b := t.rows.Get(key(droppedRows, id[:]))
	if b == nil {
		return nil
	}
	return compact.ReadList(compact.NewReader(b), func(r *compact.Reader) lifetime { return lifetime{r.Varint(), r.Varint()} })
}

// hasDropped reports whether a directory may have had an entry at a time, of which history has nothing left.
func (t *records) hasDropped(id DirID, at int64) bool {
	return slices.ContainsFunc(t.lifetimesIn(id), func(l lifetime) bool { return l.from <= at && at < l.to })
}

// noteDropped is called once v has left history. A name that is only thinned out still has some.
func (t *records) noteDropped(v *Version) {
	if !v.Kind.hasBody() && v.Kind != Dir {
		return
	}
	left, hasLeft := t.leftItsPlace(v)
	if !hasLeft || t.firstUnder(key(historyRows, v.at.Parent[:], v.at.Name, "\x00"), 1) != nil {
		return
	}
	life := lifetime{t.madeAt(v), left}
	for _, id := range slices.Compact([]DirID{v.Parent, v.at.Parent}) {
		all := withLifetime(t.lifetimesIn(id), life)
		t.rows.Put(key(droppedRows, id[:]), compact.AppendList(nil, all, func(b []byte, l lifetime) []byte {
			return binary.AppendVarint(binary.AppendVarint(b, l.from), l.to)
		}))
	}
}

// leftItsPlace returns when a past version's file or directory was deleted, or when the directory was moved to another.
// Unlike a file, it has no other version that says where it was.
func (t *records) leftItsPlace(v *Version) (at int64, hasLeft bool) {
	if ends := t.endsOf(v); ends != nil {
		return ends[0].Time, true
	}
	if v.Kind != Dir || v.Role != Edit {
		return 0, false
	}
	next := t.Get(t.heir(v))
	if next == nil || next.Kind != Dir || next.Parent == v.Parent {
		return 0, false
	}
	return next.Time, true
}

// madeAt returns a time that is no later than the making of v's file.
func (t *records) madeAt(v *Version) int64 {
	var earlier []causal.Dot
	for _, ref := range v.Replaces {
		earlier = append(earlier, ref.Dot)
	}
	made := v.date()
	for i, d := range t.throughStubs(earlier) {
		old := t.Get(d)
		if old == nil || i >= maxTrail {
			return math.MinInt64
		}
		made = min(made, old.Time)
	}
	return made
}

// withLifetime keeps them in order, and joins those that overlap.
func withLifetime(all []lifetime, more lifetime) (joined []lifetime) {
	all = append(all, more)
	slices.SortFunc(all, func(a, b lifetime) int { return cmp.Compare(a.from, b.from) })
	for _, l := range all {
		if last := len(joined) - 1; last >= 0 && l.from <= joined[last].to {
			joined[last].to = max(joined[last].to, l.to)
		} else {
			joined = append(joined, l)
		}
	}
	if len(joined) > maxLifetimes {
		joined[1].from = joined[0].from
		return joined[1:]
	}
	return joined
}
