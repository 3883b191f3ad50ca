package inventory

import (
	"encoding/binary"
	"slices"
	"time"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// A Part is one parcel of an inventory, as a taker knows it.
type Part struct {
	parcel.Stock
	// Base and Label are what its depositor has signed. Label is nil unless it has been read.
	Base  parcel.ID
	Label *Label
}

// A Stock has the parts of some inventories, each after its base.
type Stock []*Part

// paths returns the base of each part that has been read along with all before it. That of a first part is nil.
func (stock Stock) paths() map[*Part]*Part {
	read, bases := map[parcel.ID]*Part{}, map[*Part]*Part{}
	for _, p := range stock {
		if base := read[p.Base]; p.Label != nil && (p.Base == parcel.ID{} || base != nil && base.Depositor == p.Depositor) {
			read[p.ID], bases[p] = p, base
		}
	}
	return bases
}

// Whole returns the parts of the whole additions to complete inventories, and counts those inventories.
func (stock Stock) Whole() (whole Stock, inventories int) {
	bases, complete, counts := stock.paths(), map[*Part]bool{}, map[*Part]bool{}
	for _, p := range stock {
		base, read := bases[p]
		complete[p] = read && (p.Label.Complete || complete[base])
	}
	for _, p := range slices.Backward(stock) {
		if !counts[p] && (!complete[p] || !p.Label.End) {
			continue
		}
		counts[p], counts[bases[p]] = true, true
		if bases[p] == nil {
			inventories++
		}
	}
	return slices.DeleteFunc(slices.Clone(stock), func(p *Part) bool { return !counts[p] }), inventories
}

// Sum returns all that some parts say.
func (stock Stock) Sum() (sum Series) {
	for _, p := range stock {
		sum.Add(p.ID, p.Label)
	}
	return sum
}

// Needed returns the parts whose bodies a device needs. Each device's inventory has much the same headers, so most bring nothing new.
//
// Those of members come first, and each checkpoint where it was written. So the taker has shown what a checkpoint removes, and its
// history can give that back.
func (stock Stock) Needed(headers causal.Set, checkpoints []causal.ID, isMember func(circle.DeviceID) bool) (needed Stock) {
	headers, checkpoints, stock = slices.Clone(headers), slices.Clone(checkpoints), slices.Clone(stock)
	slices.SortStableFunc(stock, func(a, b *Part) int { return btoi(isMember(b.Depositor)) - btoi(isMember(a.Depositor)) })
	for _, p := range stock {
		if id := p.Label.Checkpoint; id != (causal.ID{}) && !slices.Contains(checkpoints, id) {
			needed, checkpoints = append(needed, p), append(checkpoints, id)
		} else if !headers.Includes(p.Label.Dots) {
			needed = append(needed, p)
			headers.AddAll(p.Label.Dots.Minus(p.Label.Bare))
		}
	}
	return needed
}

// Recall returns the Memory of a device whose own inventories these are. It goes on only with
// those of which it has every header, since a part of a past that it has forgotten may be no state of the folder.
func (stock Stock) Recall(headers causal.Set) (m Memory) {
	bases := stock.paths()
	for rest := stock; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].First == rest[0].First {
			n++
		}
		_, read := bases[rest[n-1]]
		var s Series
		if read {
			s = rest[:n].line(bases).Sum()
		}
		s.Series = parcel.Series{First: rest[0].First, Last: rest[n-1].ID, Parcels: uint64(n)}
		s.Abandoned = !read || !s.Complete && !headers.Includes(s.Headers)
		m, rest = append(m, &s), rest[n:]
	}
	return m
}

// line returns the parts of one series that lead to its last, with the spares beside them.
func (stock Stock) line(bases map[*Part]*Part) Stock {
	on, last := map[*Part]bool{}, stock[len(stock)-1]
	for p := last; p != nil; p = bases[p] {
		on[p] = true
	}
	return slices.DeleteFunc(slices.Clone(stock), func(p *Part) bool { return !on[p] && (!on[bases[p]] || p.Label.Spare == 0) })
}

// Taken is what a store remembers of the inventories that it has taken. No replay could work it out.
type Taken struct {
	// Headers has their versions.
	Headers causal.Set
	// Believed has their firm marks. These put versions into effect on this device, and retire nothing.
	Believed causal.Set
	// Recanted has those that nobody can bear out, and that only a new index can take back.
	Recanted causal.Set
	// Due has the contents that are still to be fetched from the depot, and Absent those that it has lacked.
	Due, Absent causal.Set
	// Vouched has the versions that are firm only on the word of a checkpoint from an inventory, until some member is known
	// to hold them. Disproved has those that every member has denied. A member that is given such a checkpoint has these too.
	Vouched, Disproved causal.Set
	// Kept has those of the due contents that an inventory keeps. LackedAt, unless zero, is when the depot first lacked one of them.
	Kept     causal.Set
	LackedAt int64
}

// Patience is how long the depot is asked for content that an inventory keeps. A hub waits as long for its store to give bytes back.
const Patience = 7 * 24 * time.Hour

// Lacked notes that the depot lacks some of the Kept. It returns how soon to ask again, or zero once they are to be given up.
func (t *Taken) Lacked(now time.Time) (again time.Duration) {
	if t.LackedAt == 0 || now.UnixNano() < t.LackedAt {
		t.LackedAt = now.UnixNano()
	}
	lacked := now.Sub(time.Unix(0, t.LackedAt))
	if lacked >= Patience {
		return 0
	}
	return min(max(lacked/4, 10*time.Second), time.Hour)
}

func (t *Taken) sets() []*causal.Set {
	return []*causal.Set{&t.Headers, &t.Believed, &t.Recanted, &t.Due, &t.Absent}
}

// Append encodes t, as nothing if none has been taken.
func (t *Taken) Append(b []byte) []byte {
	if len(t.Vouched)+len(t.Disproved)+len(t.Kept) > 0 {
		return binary.AppendVarint(appendSets(b, append(t.sets(), &t.Vouched, &t.Disproved, &t.Kept)), t.LackedAt)
	} else if len(t.Headers) > 0 {
		return appendSets(b, t.sets())
	}
	return b
}

// ReadTaken decodes what Append wrote at the end of a record.
func ReadTaken(r *compact.Reader) (t Taken) {
	if r.More() {
		readSets(r, t.sets())
	}
	if r.More() {
		readSets(r, []*causal.Set{&t.Vouched, &t.Disproved, &t.Kept})
		t.LackedAt = r.Varint()
	}
	return t
}
