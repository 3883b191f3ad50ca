package depot

// An offer is a visit that is played in advance: the listing that a Collector would get, and the parcel that it would ask for.

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// Cursor returns the one that a listing would end with now.
func (b *Book) Cursor() parcel.Cursor { return b.cursor(b.seq) }

// Offer returns an offer of all changes since a cursor, and its frames. They bring the fresh parcel, if that is
// among the changes. There are none if it or the listing is large, and needs a visit.
func (b *Book) Offer(since parcel.Cursor, fresh parcel.ID) (*parcel.Offer, []Output) {
	o := &parcel.Offer{Circle: b.log.ID(), Epoch: b.log.Epoch()}
	c := ServeKeeper(0)
	c.hello = &parcel.Hello{Cursor: since}
	l := c.list(b)
	if !l.Reset {
		o.Since = since
	}
	i := slices.IndexFunc(l.Entries, func(e parcel.Entry) bool { return e.ID == fresh && !e.Gone })
	switch {
	case l.More || i >= 0 && l.Entries[i].Size > tinyParcel:
		return o, nil
	case i < 0:
		return o, []Output{{Frame: l}}
	}
	return o, append([]Output{{Frame: l}}, c.answer(b, want{id: fresh})...)
}

// TakeOffer takes what it can of an offer. It returns the listing if a visit would have found nothing more in it, and otherwise nil.
func (b *Book) TakeOffer(epoch circle.Epoch, frames []Input, put Put) *parcel.Listing {
	if len(frames) == 0 || epoch != b.log.Epoch() {
		return nil
	}
	l, ok := frames[0].Frame.(*parcel.Listing)
	if !ok || l.More {
		return nil
	}
	c := Collect(parcel.Cursor{}, false)
	c.read(b, l)
	brought, _ := frames[len(frames)-1].Frame.(*parcel.Deposit)
	if i := slices.IndexFunc(c.wanted, func(e parcel.Entry) bool { return brought != nil && e.ID == brought.ID }); i >= 0 {
		c.asked = append(c.asked, c.wanted[i])
		c.wanted = slices.Delete(c.wanted, i, i+1)
		for _, in := range frames[1:] {
			if !c.take(b, in, put) {
				return nil
			}
		}
		c.admit(b, put)
	}
	if c.code != 0 || c.withheld || len(c.wanted) > 0 {
		return nil
	}
	return l
}

// A Level says how much of another keeper's book this one has. The zero Level knows of nothing.
type Level struct {
	known  bool
	cursor parcel.Cursor // it has all up to here
	// It also has all between these, from offers that have overtaken a visit.
	from, to parcel.Cursor
}

// Cursor returns the one for the next visit, and whether the book has ever been level.
func (l *Level) Cursor() (parcel.Cursor, bool) { return l.cursor, l.known }

// Add notes that all between two cursors has been taken. The first is zero after a
// visit, which leaves no gap. It reports whether the book now has all up to the second.
func (l *Level) Add(from, to parcel.Cursor) bool {
	if from == (parcel.Cursor{}) || l.known && reaches(l.cursor, from) {
		l.advance(to)
		if l.to != (parcel.Cursor{}) && reaches(l.cursor, l.from) {
			l.advance(l.to)
			l.from, l.to = parcel.Cursor{}, parcel.Cursor{}
		}
		return true
	}
	if l.to != from {
		l.from = from
	}
	l.to = to
	return false
}

func (l *Level) advance(to parcel.Cursor) {
	if !reaches(l.cursor, to) {
		l.cursor = to
	}
	l.known = true
}

func reaches(c, other parcel.Cursor) bool { return c.Run == other.Run && c.Seq >= other.Seq }
