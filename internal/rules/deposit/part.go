package deposit

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
)

// MaxPartChunks bounds a part, which is about 500 MB.
const MaxPartChunks = 8192

// PartSize returns the most bytes that a part has.
func PartSize(quota int64) int64 { return quota / 16 }

// A Part names the range of a version that a parcel is to complete. The parcel leaves out the
// chunks which the member that it was made for already has, so another may need more.
type Part struct {
	causal.Dot
	content.Range
}

func (p *Part) append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(causal.AppendDot(b, p.Dot), uint64(p.From)), uint64(p.To-p.From))
}

func readPart(r *compact.Reader) *Part {
	p := &Part{Dot: causal.ReadDot(r)}
	p.From = int64(r.UpTo(content.MaxSize))
	p.To = p.From + int64(r.UpTo(uint64(content.MaxSize-p.From)))
	if p.From == p.To {
		r.Fail()
	}
	return p
}

// Contents returns the versions of which a parcel has all the content, or a part.
func (l *Label) Contents() causal.Set {
	if l.Part != nil {
		return causal.SetOf(l.Part.Dot)
	}
	return l.Whole
}

// PartBody returns the body of a part.
func PartBody(ids []content.ChunkID) []byte { return compact.AppendList(nil, ids, appendID) }

// ParsePartBody is the opposite of PartBody.
func ParsePartBody(body []byte) ([]content.ChunkID, error) {
	r := compact.NewReader(body)
	ids := compact.ReadList(r, readID[content.ChunkID])
	if r.Finish() != nil || len(ids) == 0 || len(ids) > 2*MaxPartChunks {
		return nil, fmt.Errorf("a part's body: %w", compact.ErrMalformed)
	}
	return ids, nil
}

func (l *Listing) notePart(it *Item) {
	if it.Label != nil && it.Label.Part != nil {
		l.parts = append(l.parts, it)
	}
}

// Parts returns the parts that are listed, the oldest first.
func (l *Listing) Parts() []*Item {
	l.parts = withoutGone(l.parts)
	return l.parts
}

// withoutGone leaves the list that it is given as it is.
func withoutGone(items []*Item) []*Item {
	if gone := func(it *Item) bool { return it.Gone || it.Garbage }; slices.ContainsFunc(items, gone) {
		return slices.DeleteFunc(slices.Clone(items), gone)
	}
	return items
}

// Brings reports whether a member has yet to take a part, and can.
func (l *Listing) Brings(it *Item, to circle.DeviceID) bool {
	return to != it.Depositor && it.waitsFor(to) && it.Verdict(to) < parcel.Stored && l.ByMember(it)
}

// Coming returns the ranges of a version that wait for a member.
func (l *Listing) Coming(d causal.Dot, to circle.DeviceID) (ranges content.Ranges) {
	for _, it := range l.Parts() {
		if it.Label.Part.Dot == d && l.Brings(it, to) {
			ranges = ranges.With(it.Label.Part.Range)
		}
	}
	return ranges
}

// A Share is how another member stands with a version that goes in parts.
type Share struct {
	ID circle.DeviceID
	// Takes says that it may be sent parts, and Due that it may be sent what another member has.
	Takes, Due bool
	// Called is the time of its last call.
	Called int64
	// Has is what it has reported, and Coming what waits for it.
	Has, Coming content.Ranges
}

// A Need is some ranges of which the next part could have the start.
type Need struct {
	For    circle.DeviceID
	Ranges content.Ranges
	// Copy says that another member has them.
	Copy bool
}

// Needs returns what is to be sent of a content of some size, the most pressing first. What no other member
// has is sent with the last caller in mind, and then each member that it is due to gets the rest.
func Needs(size int64, shares []Share) (needs []Need) {
	shares = slices.Clone(shares)
	slices.SortStableFunc(shares, func(a, b Share) int { return cmp.Compare(b.Called, a.Called) })
	alone := content.All(size)
	for _, s := range shares {
		alone = alone.Minus(s.Has)
	}
	if last := LastTaker(shares); last != nil {
		needs = append(needs, Need{For: last.ID, Ranges: alone.Minus(last.Coming)})
	}
	for _, s := range shares {
		for _, holder := range shares {
			if s.Takes && s.Due {
				needs = append(needs, Need{s.ID, holder.Has.Intersect(content.All(size)).Minus(s.Has).Minus(s.Coming), true})
			}
		}
	}
	return slices.DeleteFunc(needs, func(n Need) bool { return len(n.Ranges) == 0 })
}

// LastTaker returns the member that has called last of those that take parts, or nil.
func LastTaker(shares []Share) (last *Share) {
	for i, s := range shares {
		if s.Takes && (last == nil || s.Called > last.Called) {
			last = &shares[i]
		}
	}
	return last
}

// Address returns the recipients of a part that has some ranges, and the members that have those already.
func Address(ranges content.Ranges, shares []Share) (to, has []circle.DeviceID) {
	for _, s := range shares {
		if s.Has.Includes(ranges) {
			has = append(has, s.ID)
		} else if s.Takes {
			to = append(to, s.ID)
		}
	}
	return to, has
}

// Begun reports whether the rest of a content should go in parts even if all of it would fit, since some has crossed so.
// The last caller that lacks it decides, or a member in a drawer could keep it from one that takes no parts.
func Begun(size int64, shares []Share) bool {
	var last *Share
	var crossed, whole bool
	for i, s := range shares {
		if s.Has.Size() >= size {
			whole = true
		} else if crossed = crossed || len(s.Has) > 0; last == nil || s.Called > last.Called {
			last = &shares[i]
		}
	}
	return last != nil && last.Takes && (len(last.Has) > 0 || crossed && !whole)
}
