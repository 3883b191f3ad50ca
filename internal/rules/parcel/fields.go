package parcel

// From protocol 5 a Listing may end with fields, each a tag and bytes. A reader skips those that it does not know.

import (
	"encoding/binary"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
)

const (
	tagRooms = 1 + iota
	tagMarks // of one entry
	tagInventories
)

func (f *Listing) appendFields(b []byte) []byte {
	if f.Rooms != nil {
		b = compact.AppendBytes(append(b, tagRooms), appendRooms(nil, f.Rooms))
	}
	if f.Inventories != nil {
		b = compact.AppendBytes(append(b, tagInventories), appendInventories(nil, f.Inventories))
	}
	var field []byte
	for i := range f.Entries {
		if m := &f.Entries[i].Marks; m.Own || m.Yields || m.Inventory || len(m.Has)+len(m.KeptFor) > 0 {
			field = compact.AppendFlags(binary.AppendUvarint(field[:0], uint64(i)), m.Own, m.Yields, m.Inventory)
			field = appendIDs(appendIDs(field, m.Has), m.KeptFor)
			b = compact.AppendBytes(append(b, tagMarks), field)
		}
	}
	return b
}

func (f *Listing) readFields(r *compact.Reader) {
	for r.More() {
		tag, field := r.Uvarint(), compact.NewReader(r.Bytes())
		switch tag {
		case tagRooms:
			f.Rooms = readRooms(field)
		case tagMarks:
			f.readMarks(field)
		case tagInventories:
			f.Inventories = readInventories(field)
		default:
			continue
		}
		if field.Finish() != nil {
			r.Fail()
		}
	}
}

func (f *Listing) readMarks(r *compact.Reader) {
	i := r.Uvarint()
	if i >= uint64(len(f.Entries)) {
		r.Fail()
		return
	}
	m := &f.Entries[i].Marks
	r.Flags(&m.Own, &m.Yields, &m.Inventory)
	m.Has, m.KeptFor = readIDs[circle.DeviceID](r, MaxRecipients), readIDs[circle.DeviceID](r, MaxRecipients)
}

func appendRooms(b []byte, r *Rooms) []byte {
	b = appendSize(appendSize(appendSize(appendSize(b, r.Own), r.OwnYielding), r.Sealed), r.Yielding)
	b = compact.AppendFlags(b, r.Cramped)
	return compact.AppendList(b, r.For, func(b []byte, c CopyRoom) []byte {
		return binary.AppendVarint(appendSize(appendSize(appendID(b, c.Device), c.Bytes), c.Own), c.Called)
	})
}

func readRooms(r *compact.Reader) *Rooms {
	rooms := &Rooms{Own: readSize(r), OwnYielding: readSize(r), Sealed: readSize(r), Yielding: readSize(r)}
	r.Flags(&rooms.Cramped)
	rooms.For = readUpTo(r, MaxRecipients, func(r *compact.Reader) CopyRoom {
		return CopyRoom{readID[circle.DeviceID](r), readSize(r), readSize(r), r.Varint()}
	})
	return rooms
}
