package deposit

import (
	"iter"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// Labels are stored, so that a start reads none twice. A parcel's id is the hash of its head, so none can be
// out of date. Entries are not: each start asks for them all, and so ends any error of a depot's in listing them.

// Rows is where they are stored.
type Rows interface {
	Put(key string, value []byte)
	Delete(key string)
	Scan(prefix, from string) iter.Seq2[string, []byte]
}

// labelRows is a byte that no row of the tree's starts with. A parcel's id follows it.
const labelRows = "#"

// A head is what has been read of a parcel.
type head struct {
	depositor circle.DeviceID
	heads     []circle.RecordID
	label     *Label
}

// Restore is called once a depot has listed all that it holds. The first call finds the stored labels of
// those parcels, and deletes the rest.
func (l *Listing) Restore(rows Rows) {
	if l.restored {
		return
	}
	l.restored = true
	for key, row := range rows.Scan(labelRows, "") {
		var id parcel.ID
		copy(id[:], key[len(labelRows):])
		if it, h := l.byID[id], readHead(row); it != nil && h != nil {
			it.stored, it.recalled = true, h
		} else {
			rows.Delete(key)
		}
	}
}

// Recall returns the label that an earlier run has read, if that is yet to be given to Read, and sets what was signed with it.
func (it *Item) Recall() *Label {
	h := it.recalled
	if h == nil || it.Label != nil {
		return nil
	}
	it.Depositor, it.Heads, it.recalled = h.depositor, h.heads, nil
	return h.label
}

// forget is called with a parcel that has gone, or has proved to be garbage.
func (l *Listing) forget(it *Item) {
	if it.stored {
		it.stored, l.forgotten = false, append(l.forgotten, it.ID)
	}
}

// Save brings the rows up to date. It leaves out notes, which are soon replaced.
func (l *Listing) Save(rows Rows) {
	for _, id := range l.forgotten {
		rows.Delete(labelRows + string(id[:]))
	}
	l.forgotten = nil
	for _, it := range l.Of(unsaved) {
		rows.Put(labelRows+string(it.ID[:]), (&head{it.Depositor, it.Heads, it.Label}).append(nil))
		it.stored = true
		l.classify(it)
	}
}

func (h *head) append(b []byte) []byte {
	return h.label.Append(compact.AppendList(appendID(b, h.depositor), h.heads, appendID))
}

// readHead returns nil if the row makes no sense.
func readHead(row []byte) *head {
	r := compact.NewReader(row)
	h := &head{depositor: readID[circle.DeviceID](r), heads: compact.ReadList(r, readID[circle.RecordID])}
	label, err := ParseLabel(r.Rest())
	if err != nil {
		return nil
	}
	h.label = label
	return h
}
