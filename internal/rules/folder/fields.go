package folder

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"lockbox/internal/base/compact"
)

// A Tag names an optional field of a Meta. A device keeps the fields that it does not know, and
// ignores them, so a later release can add one without cutting this one off.
type Tag uint16

// maxFields bounds the values of a Meta's fields together, plus fieldCost for each.
const (
	maxFields = 128 << 10
	fieldCost = 6
)

// Field returns the value of a field, which is empty if m does not have it.
func (m *Meta) Field(tag Tag) string { return m.extra().Fields[tag] }

// SetField gives a field a value, or removes it if that is empty. Copies of m are left alone.
func (m *Meta) SetField(tag Tag, value string) {
	if m.Field(tag) == value {
		return
	}
	m.editExtra(func(x *Extra) {
		fields := make(map[Tag]string, len(x.Fields)+1)
		maps.Copy(fields, x.Fields)
		fields[tag] = value
		if value == "" {
			delete(fields, tag)
		}
		x.Fields = nil
		if len(fields) > 0 {
			x.Fields = fields
		}
	})
}

func fieldsFit(fields map[Tag]string) bool {
	size := 0
	for _, value := range fields {
		size += len(value) + fieldCost
	}
	return size <= maxFields
}

func appendFields(b []byte, fields map[Tag]string) []byte {
	return compact.AppendList(b, slices.Sorted(maps.Keys(fields)), func(b []byte, tag Tag) []byte {
		return compact.AppendBytes(binary.AppendUvarint(b, uint64(tag)), fields[tag])
	})
}

// readFields reads one field or more, in rising order of their tags.
func readFields(r *compact.Reader) map[Tag]string {
	fields := map[Tag]string{}
	var last Tag
	for n := r.UpTo(maxFields / fieldCost); n > 0 && r.OK(); n-- {
		tag, value := Tag(r.UpTo(math.MaxUint16)), string(r.BytesUpTo(maxFields))
		if tag <= last || value == "" {
			r.Fail()
		}
		fields[tag], last = value, tag
	}
	if len(fields) == 0 {
		r.Fail()
	}
	return fields
}
