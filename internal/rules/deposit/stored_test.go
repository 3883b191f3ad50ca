package deposit

import (
	"iter"
	"maps"
	"reflect"
	"slices"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/parcel"
)

type rows map[string][]byte

func (r rows) Get(key string) []byte        { return r[key] }
func (r rows) Put(key string, value []byte) { r[key] = value }
func (r rows) Delete(key string)            { delete(r, key) }

func (r rows) Scan(_, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(r)) {
			if key >= from && !yield(key, r[key]) {
				return
			}
		}
	}
}

func restart(stored rows) (_ *Listing, sound bool) {
	l := Resume(stored)
	l.Begin(reader, nil)
	return &l, l.Restore(stored)
}

func page(seq uint64, entries ...parcel.Entry) *parcel.Listing {
	return &parcel.Listing{Cursor: parcel.Cursor{Run: 1, Seq: seq}, Entries: entries, Rooms: new(parcel.Rooms)}
}

func TestAStoredListingGoesOnFromItsCursor(t *testing.T) {
	stored, author := rows{}, circle.DeviceID{2}
	entry := func(n byte) parcel.Entry {
		return parcel.Entry{ID: parcel.ID{9 - n}, Depositor: author, Time: int64(n)}
	}
	gone := func(n byte) parcel.Entry { return parcel.Entry{ID: entry(n).ID, Gone: true} }
	label := &Label{Stamp: Stamp{Run: 1}, Dots: upTo(3).Dots(), Early: true}

	l, _ := restart(stored)
	items, _ := l.Apply(page(4, entry(1), entry(2), entry(3), entry(4)))
	l.Read(items[0], label)
	l.Vouch(items[0].ID, author)
	l.Read(items[1], note(1, 1, 1, copies.Nonce{}, 1))
	l.Save(stored)
	l.Apply(page(5, gone(3)))
	l.Apply(page(6, entry(3)))
	l.Apply(page(9, gone(3), gone(4), entry(5)))
	l.Save(stored)
	l.Apply(page(10, entry(6))) // A crash loses this.

	l, sound := restart(stored)
	var times []int64
	for _, it := range l.Items() {
		times = append(times, it.Time)
	}
	if !sound || l.Cursor.Seq != 9 || !slices.Equal(times, []int64{1, 2, 5}) {
		t.Fatalf("it has %v at %v", times, l.Cursor)
	}
	first := l.Items()[0]
	if first.Label != nil || !reflect.DeepEqual(first.Recall().Dots, label.Dots) || l.Items()[1].Recall() != nil {
		t.Fatal("a label counts before it is read, or has been lost, or a note has been stored")
	}
	if l.Read(first, first.Recall()); !first.Vouched() {
		t.Fatal("an early label has lost its depositor's receipt")
	}

	other := page(1, entry(1))
	other.Reset = true
	l.Apply(other)
	l.Save(stored)
	if l, _ = restart(stored); len(l.Items()) != 1 || l.Items()[0].Recall() == nil {
		t.Fatalf("another keeper's listing leaves %d items", len(l.Items()))
	}

	stored[cursorRow+"a row of a later release"] = []byte{1, 2}
	if l, sound = restart(stored); sound || l.Cursor != (parcel.Cursor{}) || len(stored) > 0 {
		t.Fatal("it goes on from rows that it could not read")
	}
}

func FuzzStoredItem(f *testing.F) {
	f.Add((&Item{Heads: []circle.RecordID{{1}}, Label: &Label{Stamp: Stamp{Run: 1}, Dots: upTo(3).Dots()}}).append(nil))
	f.Fuzz(func(t *testing.T, row []byte) {
		if it := readItem(row); it != nil && readItem(it.append(nil)) == nil {
			t.Fatalf("%x is read, and cannot be stored again", row)
		}
	})
}
