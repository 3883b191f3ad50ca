package folder

import (
	"cmp"
	"math"
	"slices"

	"lockbox/internal/rules/causal"
)

// The log admits a version after all that it names, so the order of arrival tells old from new
// without a clock. The exceptions are what a checkpoint covers, which comes from any member at
// any time, and what is fetched again after damage.

// A dated is a version with the date that it is sorted by.
type dated struct {
	*Version
	date int64
}

// byAge returns some versions oldest first. Each comes after those that it is known to replace.
// Otherwise they are as they arrived, except that one which came late goes by its date.
func (t *records) byAge(versions []*Version) []*Version {
	if len(versions) < 2 {
		return versions
	}
	list, latest := make([]dated, len(versions)), int64(math.MinInt64)
	among, under := map[causal.Dot][]*Version{}, map[causal.Dot][]causal.Dot{}
	for i, v := range slices.SortedStableFunc(slices.Values(versions), arrivalOrder) {
		if v.carried() == nil {
			latest = max(latest, v.Time)
		}
		list[i], among[v.Dot] = dated{v, latest}, append(among[v.Dot], v)
		for _, ref := range v.Replaces {
			under[v.Dot] = append(under[v.Dot], ref.Dot)
		}
		if v.outOfTurn() {
			next := t.heir(v)
			list[i].date, under[next] = v.Time, append(under[next], v.Dot)
			under[v.Dot] = t.throughStubs(under[v.Dot])
		}
	}
	for _, old := range list { // Stubs may be all that ties a version to its successor.
		if v := among[old.Dot][0]; v.by.Dot != (causal.Dot{}) && among[v.by.Dot] == nil && v.carried() == nil {
			next := t.heir(v)
			under[next] = append(under[next], v.Dot)
		}
	}
	t.yieldToLate(list, among, under)
	slices.SortStableFunc(list, func(a, b dated) int { return cmp.Compare(a.date, b.date) })
	sorted := make([]*Version, 0, len(list))
	var add func(causal.Dot)
	add = func(d causal.Dot) {
		same, older := among[d], under[d] // A version that is forgotten still links those on either side.
		delete(among, d)
		delete(under, d)
		for _, old := range older {
			add(old)
		}
		sorted = append(sorted, same...)
	}
	for _, v := range list {
		add(v.Dot)
	}
	return sorted
}

// yieldToLate takes versions in the order of their arrival. One that has been replaced may be an ancestor of
// any that came out of turn after it, by way of forgotten headers. So it goes before those that are dated
// later than it and all that it is known to replace, however new the versions were that arrived before it.
func (t *records) yieldToLate(list []dated, among map[causal.Dot][]*Version, under map[causal.Dot][]causal.Dot) {
	known := map[causal.Dot]int64{}
	var madeAfter func(causal.Dot) int64
	madeAfter = func(d causal.Dot) int64 {
		if _, ok := known[d]; !ok {
			if known[d] = math.MinInt64; among[d] != nil && among[d][0].carried() == nil {
				known[d] = among[d][0].Time
			}
			for _, old := range under[d] {
				known[d] = max(madeAfter(old), known[d])
			}
		}
		return known[d]
	}
	var late []int64 // in order
	for i, v := range slices.Backward(list) {
		if v.outOfTurn() {
			at, _ := slices.BinarySearch(late, v.date)
			late = slices.Insert(late, at, v.date)
		} else if late != nil && v.carried() == nil && !t.Shown.Has(v.Dot) {
			if at, _ := slices.BinarySearch(late, madeAfter(v.Dot)); at < len(late) {
				list[i].date = min(v.date, late[at])
			}
		}
	}
}

// outOfTurn reports whether v may have arrived after its successors.
func (v *Version) outOfTurn() bool { return v.cameLate() || v.overtaken() }

// cameLate reports whether v was known to be replaced before it came.
func (v *Version) cameLate() bool { return v.came == v.went+1 && v.carried() == nil }

// overtaken reports whether what has replaced v came before it, and had to wait.
func (v *Version) overtaken() bool {
	return v.by.order != 0 && v.by.order < v.Order && v.carried() == nil
}

// heir returns the first of a past version's successors that is no stub, if that is known.
func (t *records) heir(v *Version) causal.Dot {
	for range maxTrail {
		next := t.Get(v.by.Dot)
		if next == nil || next.Kind != Stub {
			break
		}
		v = next
	}
	return v.by.Dot
}

// throughStubs adds to some versions those that the stubs among them have replaced, and so on.
func (t *records) throughStubs(dots []causal.Dot) []causal.Dot {
	for i := 0; i < min(len(dots), maxTrail); i++ {
		if stub := t.Get(dots[i]); stub != nil && stub.Kind == Stub {
			for _, ref := range stub.Replaces {
				dots = append(dots, ref.Dot)
			}
		}
	}
	return dots
}

// newest returns the last by age of some versions, of which there must be one.
func (t *records) newest(versions []*Version) *Version { return t.byAge(versions)[len(versions)-1] }

// arrivalOrder sorts versions by when they came here, oldest first.
func arrivalOrder(a, b *Version) int {
	_, _, aTime := a.Byline()
	_, _, bTime := b.Byline()
	if a.era()+b.era() == 0 {
		// Of two carriers of one version, the last knows what became of it.
		return cmp.Or(cmp.Compare(aTime, bTime), cmp.Compare(a.carried().Went, b.carried().Went), cmp.Compare(a.Order, b.Order))
	}
	return cmp.Or(cmp.Compare(a.era(), b.era()), cmp.Compare(a.Order, b.Order))
}

// era is lower for a carrier, which is older than all else whenever it came, unless it splits a file.
func (v *Version) era() int {
	if v.carried() != nil && (!v.isSplit() || v.recalled()) {
		return 0
	}
	return 1
}
