package deposit

import (
	"bytes"
	"iter"
	"maps"
	"reflect"
	"slices"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

type rows map[string][]byte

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

// start returns a listing of some parcels, in a new run.
func start(stored rows, ids ...byte) *Listing {
	l, page := new(Listing), &parcel.Listing{Reset: true}
	for _, id := range ids {
		page.Entries = append(page.Entries, parcel.Entry{ID: parcel.ID{id}, Depositor: circle.DeviceID{2}})
	}
	l.Begin(reader, parceltest.NewCircle(1).Log)
	l.Apply(page)
	l.Restore(stored)
	return l
}

func TestLabelsAreStoredWhileTheirParcelsAreListed(t *testing.T) {
	stored, label := rows{}, &Label{Stamp: Stamp{Run: 1}, Dots: upTo(3).Dots()}
	l := start(stored, 1, 2, 3, 4, 5)
	items := l.Items()
	for _, it := range items[:4] {
		l.Read(it, label)
	}
	l.Read(items[4], note(1, 1, 1, copies.Nonce{}, 1))
	l.Save(stored)
	l.Read(items[1], nil)
	l.Apply(&parcel.Listing{Entries: []parcel.Entry{{ID: items[2].ID, Gone: true}}})
	l.Save(stored)
	if len(stored) != 2 {
		t.Fatalf("it has stored %d labels", len(stored))
	}

	stored[labelRows+string(items[1].ID[:])] = []byte("of a later release")
	items = start(stored, 1, 2, 5).Items()
	if items[0].Label != nil || !reflect.DeepEqual(items[0].Recall().Dots, label.Dots) || items[1].Recall() != nil || items[2].Recall() != nil || len(stored) != 1 {
		t.Fatalf("the next run has %d rows, and %+v", len(stored), items)
	}
}

func FuzzStoredLabel(f *testing.F) {
	f.Add((&head{heads: []circle.RecordID{{1}}, label: &Label{Stamp: Stamp{Run: 1}, Dots: upTo(3).Dots()}}).append(nil))
	f.Fuzz(func(t *testing.T, row []byte) {
		if h := readHead(row); h != nil && !bytes.Equal(h.append(nil), row) {
			t.Fatalf("%x encodes as %x", row, h.append(nil))
		}
	})
}
