package folder

import (
	"cmp"
	"slices"
)

// How a unit is arranged depends only on itself, its family, and what has or wants the same names. So units are
// indexed by family and by name, and only those near a change are arranged again. journal/arranging-units.md has the reasons.

// A unitIndex has each list in the order in which its units became known.
type unitIndex struct {
	byFamily map[[8]byte][]*unitDir
	// byName has each unit under the name that its versions give it, and under those that it has tried as a conflict copy.
	byName map[Link][]*unitDir
	// disturbed has the units near which something has changed since they were arranged. upset says that any may be so.
	disturbed []*unitDir
	upset     bool
	// watched has those that the next review looks at: see unit_review.go.
	watched []*unitDir
	// count numbers the units, and visits counts the units and lots that have been gone through, for tests.
	count, visits int
}

// An indexEntry is a unit's part in that.
type indexEntry struct {
	number      int
	inFamily    [8]byte
	underNames  []Link
	isDisturbed bool
	// isFresh says that it has been disturbed since the last review, and compared that a chore has since left it beside its rivals.
	isWatched, isFresh, compared bool
	// isDropped is set once its directory has been pruned.
	isDropped bool
}

func byNumber(a, b *unitDir) int { return cmp.Compare(a.number, b.number) }

func addUnder[K comparable](m *map[K][]*unitDir, k K, u *unitDir) {
	if *m == nil {
		*m = map[K][]*unitDir{}
	}
	if i, found := slices.BinarySearchFunc((*m)[k], u, byNumber); !found {
		(*m)[k] = slices.Insert((*m)[k], i, u)
	}
}

func removeUnder[K comparable](m map[K][]*unitDir, k K, u *unitDir) {
	if rest := withoutUnit(m[k], u); len(rest) > 0 {
		m[k] = rest
	} else {
		delete(m, k)
	}
}

func withoutUnit(list []*unitDir, u *unitDir) []*unitDir {
	if i, found := slices.BinarySearchFunc(list, u, byNumber); found {
		return slices.Delete(list, i, i+1)
	}
	return list
}

// kin returns the units of u's family, itself included. A caller that pauses needs a copy.
func (x *unitIndex) kin(u *unitDir) []*unitDir { return x.byFamily[u.inFamily] }

// indexFamily is called when u's tip has changed.
func (x *unitIndex) indexFamily(u *unitDir) {
	if family := u.family(); family != u.inFamily {
		x.disturb(x.kin(u)...)
		removeUnder(x.byFamily, u.inFamily, u)
		addUnder(&x.byFamily, family, u)
		u.inFamily = family
	}
}

// indexName notes that u wants a name, or would if that were free.
func (x *unitIndex) indexName(u *unitDir, at Link) {
	if at.Name != "" && !slices.Contains(u.underNames, at) {
		addUnder(&x.byName, at, u)
		u.underNames = append(u.underNames, at)
	}
}

func (x *unitIndex) forgetNames(u *unitDir) {
	for _, at := range u.underNames {
		removeUnder(x.byName, at, u)
	}
	u.underNames = u.underNames[:0]
}

// disturb has some units arranged and reviewed along with the next. It passes over nil.
func (x *unitIndex) disturb(units ...*unitDir) {
	for _, u := range units {
		if u == nil {
			continue
		}
		x.watch(u)
		u.isFresh = true
		if !u.isDisturbed {
			u.isDisturbed, x.disturbed = true, append(x.disturbed, u)
		}
	}
}

// disturbName disturbs the units that want a name, in a directory or in any that has merged with it.
func (t *naming) disturbName(at Link) {
	d := t.dirs[at.Parent]
	if len(t.units.byName) == 0 {
		return
	} else if d == nil {
		t.units.disturb(t.units.byName[at]...)
		return
	}
	g := t.handy(d)
	t.units.upset = t.units.upset || g == nil
	for _, member := range g {
		t.units.disturb(t.units.byName[Link{Parent: member.id, Name: at.Name}]...)
	}
}

// disturbMerged is called while d is listed, as it comes or goes. If it has twins, all that is below them merges or parts.
func (t *naming) disturbMerged(d *dir) {
	if t.twins == 0 || !t.HasUnits() {
		return
	}
	work := slices.Clone(t.handy(d))
	t.units.upset = t.units.upset || work == nil
	if len(work) < 2 {
		return
	}
	for i := 0; i < len(work) && !t.units.upset; i++ {
		t.units.disturb(work[i].unit)
		if len(work)+len(work[i].subs) > maxTwins+len(t.units.all) { // To arrange them all is less work.
			t.units.upset = true
			break
		}
		for _, subs := range work[i].subs {
			work = append(work, subs...)
		}
	}
}

// takeDisturbed returns those units and all whose arrangement is tied to theirs, in order, and indexes them by their own names alone.
func (t *Tree) takeDisturbed() []*unitDir {
	x := &t.units.unitIndex
	families, names := map[[8]byte]bool{}, map[Link]bool{}
	for i := 0; i < len(x.disturbed); i++ {
		u := x.disturbed[i]
		own, _ := u.top.own()
		if !families[u.inFamily] {
			families[u.inFamily] = true
			x.disturb(x.kin(u)...)
		}
		for _, at := range append(u.underNames, own.link()) {
			if !names[at] {
				names[at] = true
				t.disturbName(at)
			}
		}
	}
	if x.upset {
		x.disturb(t.units.all...)
	}
	units := x.disturbed
	x.disturbed, x.upset, x.visits = nil, false, x.visits+len(units)
	for _, u := range units {
		x.forgetNames(u)
		t.units.copies -= u.copies
		u.isDisturbed, u.copies = false, 0
		if own, _ := u.top.own(); !u.isDropped {
			x.indexName(u, own.link())
		}
	}
	slices.SortFunc(units, byNumber)
	return slices.DeleteFunc(units, func(u *unitDir) bool { return u.isDropped })
}
