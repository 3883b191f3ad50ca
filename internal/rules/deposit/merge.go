package deposit

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// MergeAt is how many small parcels with the same holders are worth one deposit in their place.
const MergeAt = 32

// A Batch is some of a device's parcels that have two holders, and what they still have to bring.
type Batch struct {
	Old []*Item
	// Has names their other holders.
	Has []circle.DeviceID
	Goods
}

// holders returns the other members that the depot counts as having a parcel, in order.
func (it *Item) holders() []circle.DeviceID {
	ids := slices.Clone(it.Marks.Has)
	for _, r := range it.Receipts {
		if r.Verdict == parcel.Stored && r.Device != it.Depositor {
			ids = append(ids, r.Device)
		}
	}
	slices.SortFunc(ids, circle.Compare)
	return slices.Compact(ids)
}

// Copies returns the parcels in this device's own room that have two holders, and so may be withdrawn: the bulky ones, or the rest.
func (l *Listing) Copies(bulky bool) []*Item {
	if bulky {
		return slices.Clone(l.Of(bulkyCopies))
	}
	return slices.Clone(l.Of(smallCopies))
}

func (l *Listing) isCopy(it *Item) bool {
	return it.Depositor == l.self && it.Marks.Own && !it.Marks.Yields && (len(it.Marks.Has) > 0 || it.Collected()) &&
		it.Label != nil && !it.Damaged && l.ByMember(it)
}

// bulky reports whether a parcel was over half full as it was made.
func (it *Item) bulky() bool { return it.Label.Dots.Union(it.Label.Whole).Len() > MaxVersions/2 }

// NextBatch returns the next to merge among some Copies, or nil. live has the headers that are kept, and the current contents.
// One that is over half full is made again only once most of its contents are outdated. Otherwise, with mergeAt of those
// that no two could share, each new parcel would be merged with one at once.
func (l *Listing) NextBatch(among []*Item, live Goods, mergeAt int) *Batch {
	counts := map[*Item]int{}
	count := func(it *Item) int {
		if _, known := counts[it]; !known {
			counts[it] = it.Label.Dots.Intersect(live.Headers).Union(it.Label.Whole.Intersect(live.Content)).Len()
		}
		return counts[it]
	}
	var groups []*Batch
	for _, it := range among {
		has := it.holders()
		i := slices.IndexFunc(groups, func(b *Batch) bool { return slices.Equal(b.Has, has) })
		switch {
		case it.bulky() && count(it) > MaxVersions/2:
			outdated := it.Label.Whole.Minus(live.Content)
			if 2*outdated.Len() > it.Label.Whole.Len() && 2*outdated.Minus(l.basesBeside(nil)).Len() > it.Label.Whole.Len() {
				return l.fill(&Batch{Old: []*Item{it}, Has: has}, live)
			}
		case i < 0:
			groups = append(groups, &Batch{Old: []*Item{it}, Has: has})
		default:
			groups[i].Old = append(groups[i].Old, it)
		}
	}
	for _, b := range groups {
		if len(b.Old) < mergeAt {
			continue
		}
		slices.SortStableFunc(b.Old, func(x, y *Item) int { return cmp.Compare(count(x), count(y)) })
		n := 0
		for sum := 0; n < min(len(b.Old), MaxVersions) && sum+count(b.Old[n]) <= MaxVersions; n++ {
			sum += count(b.Old[n])
		}
		if n > 1 {
			b.Old = b.Old[:n]
			return l.fill(b, live)
		}
	}
	return nil
}

// fill works out a batch's goods. A replaced content stays while another parcel rests on it.
func (l *Listing) fill(b *Batch, live Goods) *Batch {
	needed := live.Content.Union(l.basesBeside(b.Old))
	for _, it := range b.Old {
		b.Add(Goods{Headers: it.Label.Dots.Intersect(live.Headers), Content: it.Label.Whole.Intersect(needed)})
	}
	return b
}

// basesBeside returns what the parcels other than some rest on.
func (l *Listing) basesBeside(some []*Item) (bases causal.Set) {
	for _, it := range l.Of(Resting) {
		if !slices.Contains(some, it) {
			bases.AddAll(it.Label.Bases())
		}
	}
	return bases
}

// BasesOf returns the versions outside a batch on which one of its contents may rest, and whether it came without some of its chunks.
// One that any of the parcels has complete stays so: a member may have asked for that, and would ask again.
func (b *Batch) BasesOf(d causal.Dot) (bases causal.Set, partial bool) {
	var met causal.Set
	for work := []causal.Dot{d}; len(work) > 0; work = work[1:] {
		i := slices.IndexFunc(b.Old, func(it *Item) bool { return it.Label.Whole.Has(work[0]) })
		complete := func(it *Item) bool { return it.Label.Whole.Has(work[0]) && !it.Label.Partial.Has(work[0]) }
		if i < 0 {
			bases.Add(work[0])
		} else if !slices.ContainsFunc(b.Old, complete) {
			fresh := b.Old[i].Label.Bases().Minus(met)
			met.AddAll(fresh)
			work, partial = slices.AppendSeq(work, fresh.All()), true
		}
	}
	return bases, partial
}
