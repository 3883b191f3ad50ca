package wire

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// RosterOf returns the digest of all in a list that decides who keeps what.
func RosterOf(list *org.HubList) dossier.Digest {
	var b []byte
	for _, hub := range list.Hubs {
		b = append(append(append(b, hub.Key[:]...), hub.Addr...), 0)
		if hub.Site != "" {
			b = append(append(b, hub.Site...), 0)
		}
	}
	return dossier.Sum(b)
}

// IDs are circles' ids end to end, since there may be more than an array can hold.
type IDs []byte

// Add appends one.
func (s *IDs) Add(id circle.ID) { *s = append(*s, id[:]...) }

// All yields each whole one.
func (s IDs) All(yield func(circle.ID) bool) {
	for id := range slices.Chunk(s, len(circle.ID{})) {
		if len(id) < len(circle.ID{}) || !yield(circle.ID(id)) {
			return
		}
	}
}

// Outline is an admin's first call in a question about the whole fleet. A hub that has another roster refuses it.
type Outline struct {
	_      struct{} `cbor:",toarray"`
	Roster dossier.Digest
	// Evictions asks for the circles in which one waits. Otherwise
	// it asks for those with a phrase request, and the digests also cover who is online.
	Evictions bool
	// With Sieves the digests also cover each member's version, and which of them it passes.
	Sieves []dossier.Sieve
}

// Cells answers Outline, once all that it covers is durable.
type Cells struct {
	_       struct{}                `cbor:",toarray"`
	Digests map[keepers.Cell]uint64 // of the circles that the hub keeps
	Asked   IDs                     // for evictions, once for each that waits
	Dates   []byte                  // of those evictions, in 8 bytes each
	Strays  IDs                     // circles that it holds, and does not keep
}

// Apart is the circles that an admin looks at one by one.
type Apart struct {
	_       struct{} `cbor:",toarray"`
	Roster  dossier.Digest
	Cells   []keepers.Cell
	Circles IDs
}

// Itemise asks for a page of some circles. Listings answers it, or Index if it is for Evictions.
type Itemise struct {
	_         struct{} `cbor:",toarray"`
	Apart     Apart
	Evictions bool
	From      uint16
}

// Count asks for the totals of the circles that are not set apart, and whose first keeper this hub is
// if the absent ones are passed over.
type Count struct {
	Apart  Apart
	Absent []uint8 // places in the list
	// With Sieves the answer has Versions and Sifted. Without, it has Names and Alone.
	Sieves []dossier.Sieve
	First  []uint32 // how many circles to name for each sieve
	// ByAge has the places of the sieves with that set. Hubs before version 5 cannot read it.
	ByAge []int
}

// AddByAge fills in that field.
func (m *Count) AddByAge() {
	for i, sieve := range m.Sieves {
		if sieve.ByAge {
			m.ByAge = append(m.ByAge, i)
		}
	}
}

// MarshalCBOR leaves out the last field if it is nil.
func (m Count) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 4) }

// UnmarshalCBOR reverses MarshalCBOR, and marks those sieves.
func (m *Count) UnmarshalCBOR(data []byte) error {
	err := tuple.Unmarshal(data, m, 4)
	for i := range m.Sieves {
		m.Sieves[i].ByAge = slices.Contains(m.ByAge, i)
	}
	return err
}

// Counts answers Count.
type Counts struct {
	_        struct{} `cbor:",toarray"`
	Circles  int
	Members  int
	Online   int
	Names    Names
	Alone    []Named
	Versions map[string]int // members on each
	Sifted   []Sifted
}

// Add counts a circle, given the Name and Joined of its summary. Sifted must be as long as sieves.
func (c *Counts) Add(l dossier.Listing, name uint64, joined int64, sieves []dossier.Sieve) {
	members, standbys := 0, 0
	for _, d := range l.Devices {
		if d.State == circle.Standby {
			standbys++
		}
		if d.State != circle.Member {
			continue
		}
		if members++; d.Online {
			c.Online++
		}
		if len(sieves) > 0 {
			c.Versions[d.Version()]++
		}
	}
	if c.Circles, c.Members = c.Circles+1, c.Members+members; len(sieves) == 0 {
		c.Names.Add(name, members+standbys, joined) // A circle with a standby has not ended.
		if members == 1 {
			c.Alone = append(c.Alone, Named{Circle: l.Circle, User: l.User})
		}
	}
	for i, sieve := range sieves {
		catch := Catch{User: l.User, Circle: l.Circle}
		for _, d := range l.Devices {
			if !sieve.Passes(d) {
				continue
			}
			catch.Members++
			if since := d.Condition.AtRiskSince(); sieve.ByAge && dossier.OldestFirst(since, catch.Since) < 0 {
				catch.Since = since
			}
		}
		if s := &c.Sifted[i]; catch.Members > 0 {
			s.Members, s.First = s.Members+catch.Members, append(s.First, catch)
		}
	}
}

// Sifted is what passes one sieve.
type Sifted struct {
	_       struct{} `cbor:",toarray"`
	Members int
	First   []Catch // in the order of Catch.Compare
}

// A Catch is how many of a circle's members pass a sieve.
type Catch struct {
	User    string
	Circle  circle.ID
	Members int
	Since   int64 // for a sieve by age, of the oldest work at risk among them
}

// MarshalCBOR leaves out the last field if it is zero.
func (c Catch) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&c, 3) }

// UnmarshalCBOR reverses MarshalCBOR.
func (c *Catch) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, c, 3) }

// Compare orders by age, user and circle.
func (c Catch) Compare(other Catch) int {
	return cmp.Or(dossier.OldestFirst(c.Since, other.Since), cmp.Compare(c.User, other.User), circle.Compare(c.Circle, other.Circle))
}

// Names has the dossier.NamePrint of each of some circles' users, as integers of 8 bytes.
type Names struct {
	_       struct{} `cbor:",toarray"`
	Present []byte   // of the circles with a member
	Former  []byte   // of the rest, each followed by when its newest device joined
}

// Add enters one circle.
func (n *Names) Add(name uint64, members int, joined int64) {
	if members > 0 {
		n.Present = binary.BigEndian.AppendUint64(n.Present, name)
	} else {
		n.Former = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(n.Former, name), uint64(joined))
	}
}

// All yields each name with its time of joining, which for a circle with a member is the end of time.
func (n Names) All() iter.Seq2[uint64, int64] {
	return func(yield func(uint64, int64) bool) {
		for b := n.Present; len(b) >= 8; b = b[8:] {
			if !yield(binary.BigEndian.Uint64(b), math.MaxInt64) {
				return
			}
		}
		for b := n.Former; len(b) >= 16; b = b[16:] {
			if !yield(binary.BigEndian.Uint64(b), int64(binary.BigEndian.Uint64(b[8:]))) {
				return
			}
		}
	}
}

// FindChanged asks for a page of the circles in which something is undated, or is dated or has arrived Since or later.
type FindChanged struct {
	_     struct{} `cbor:",toarray"`
	Since int64
	From  uint16
}

// Changed answers FindChanged.
type Changed struct {
	_       struct{} `cbor:",toarray"`
	Circles []Named
	Next    uint16
}

// A FeedMark says how often, in one run of a hub, some circle's evictions had changed.
type FeedMark struct {
	_          struct{} `cbor:",toarray"`
	Run, Count uint64
}

// Feed asks for a page of the circles whose evictions have changed after a mark. If none
// is of the hub's present run, it asks for all that have any.
type Feed struct {
	_     struct{} `cbor:",toarray"`
	After []FeedMark
	From  uint16
}

// Fed answers Feed. Whoever has read every page has all up to the first one's Mark.
type Fed struct {
	_     struct{} `cbor:",toarray"`
	Index Index
	Mark  FeedMark
}

// A Bookmark says how much of an admin's ledger a hub is known to hold its part of. As a call it
// leaves one, if Term is the hub's. The answer is the one that the hub has. A hub forgets
// it whenever it may have lost a record since.
type Bookmark struct {
	_      struct{} `cbor:",toarray"`
	Roster dossier.Digest
	// Absent is empty for the hub's part as a keeper. Otherwise it has the places of the hubs that it stands in for.
	Absent []uint8
	Term   uint64 // changes when the hub forgets
	Place  [16]byte
}
