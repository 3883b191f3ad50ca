package deposit

import (
	"iter"
	"maps"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// A listing is stored so that a start downloads only what has changed. Nothing is believed because it was
// stored: the entries come back together with the depot's changes to them, and a label only stands in for its head.

// Rows is where it is stored. All that is put between two calls of Save must last or be lost together.
type Rows interface {
	Get(key string) []byte
	Put(key string, value []byte)
	Delete(key string)
	Scan(prefix, from string) iter.Seq2[string, []byte]
}

const (
	// cursorRow starts with a byte that no row of the tree's does. With a parcel's id after it, it names that one's row.
	cursorRow = "#"
	// maxStored bounds the rows. A longer listing leaves them as they were.
	maxStored = 1 << 17
)

// A head is what has been read of a parcel in an earlier run.
type head struct {
	depositor circle.DeviceID
	heads     []circle.RecordID
	label     *Label
}

// Resume returns an empty listing that goes on from a stored one. Restore must come before its first page.
func Resume(rows Rows) Listing {
	if page := parsePage(rows.Get(cursorRow)); page != nil {
		return Listing{Cursor: page.Cursor}
	}
	return Listing{}
}

// Restore takes in the stored entries, unless that has been done. If it reports false, some were unreadable
// and have been forgotten, so the depot must be greeted again.
func (l *Listing) Restore(rows Rows) (sound bool) {
	if l.unsaved != nil {
		return true
	}
	var items []*Item
	var keys []string
	for key, row := range rows.Scan(cursorRow, cursorRow+"\x00") {
		keys, items = append(keys, key), append(items, readItem(row))
	}
	l.unsaved = map[parcel.ID]*Item{}
	if slices.Contains(items, nil) {
		for _, key := range append(keys, cursorRow) {
			rows.Delete(key)
		}
		l.Cursor = parcel.Cursor{}
		return false
	}
	slices.SortStableFunc(items, func(a, b *Item) int { return byTime(a.Entry, b.Entry) })
	for _, it := range items {
		l.byID[it.ID], l.items = it, append(l.items, it)
	}
	return true
}

// Recall returns the label that an earlier run has read, if there is one, and sets what was signed with it.
func (it *Item) Recall() *Label {
	h := it.recalled
	if h == nil {
		return nil
	}
	it.Depositor, it.Heads = h.depositor, h.heads
	return h.label
}

// noteUnsaved is called when an item has changed.
func (l *Listing) noteUnsaved(it *Item) {
	if listed := l.byID[it.ID]; l.unsaved == nil || listed != nil && listed != it {
		return
	}
	if former := l.unsaved[it.ID]; former != nil { // It may have gone and come back.
		it.stored = it.stored || former.stored
	}
	if it.Gone && !it.stored {
		delete(l.unsaved, it.ID)
	} else {
		l.unsaved[it.ID] = it
	}
}

// Save brings the rows up to date.
func (l *Listing) Save(rows Rows) {
	if len(l.unsaved) == 0 || len(l.items) > maxStored {
		return
	}
	for _, id := range slices.SortedFunc(maps.Keys(l.unsaved), circle.Compare) {
		it := l.unsaved[id]
		it.stored = !it.Gone
		if it.Gone {
			rows.Delete(cursorRow + string(id[:]))
		} else {
			rows.Put(cursorRow+string(id[:]), it.append(nil))
		}
	}
	l.unsaved = map[parcel.ID]*Item{}
	page := &parcel.Listing{Cursor: l.Cursor}
	if !l.marked { // The entries would lack their marks, once that hub is upgraded.
		page.Cursor = parcel.Cursor{}
	}
	rows.Put(cursorRow, new(parcel.Codec).Append(nil, page))
}

// append leaves out the label of a note, which is always read again.
func (it *Item) append(b []byte) []byte {
	b = compact.AppendBytes(b, new(parcel.Codec).Append(nil, &parcel.Listing{Entries: []parcel.Entry{it.Entry}}))
	b = compact.AppendFlags(b, it.voucher == it.Depositor)
	h := it.recalled
	if it.Label != nil {
		h = &head{it.Depositor, it.Heads, it.Label}
	}
	if h == nil || h.label.Report != nil || it.Garbage {
		return b
	}
	return h.label.Append(compact.AppendList(appendID(b, h.depositor), h.heads, appendID))
}

// readItem returns nil if the row makes no sense.
func readItem(row []byte) *Item {
	r := compact.NewReader(row)
	page := parsePage(r.Bytes())
	if page == nil || len(page.Entries) != 1 {
		return nil
	}
	it := &Item{Entry: page.Entries[0], stored: true}
	var vouched bool
	r.Flags(&vouched)
	if vouched {
		it.voucher = it.Depositor
	}
	if r.More() {
		h := &head{depositor: readID[circle.DeviceID](r), heads: compact.ReadList(r, readID[circle.RecordID])}
		h.label, _ = ParseLabel(r.Rest()) // One that cannot be read is asked for.
		if h.label != nil {
			it.recalled = h
		}
	}
	return it
}

func parsePage(b []byte) *parcel.Listing {
	f, _ := new(parcel.Codec).Parse(b)
	page, _ := f.(*parcel.Listing)
	return page
}
