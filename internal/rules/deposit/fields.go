package deposit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// 0.3.1 refuses a label with a new flag or with bytes at its end, but only searches a note's list of
// checkpoints. So later fields go at the end of that list: after a fixed id, and cut into ids.

// fieldsID is no checkpoint's.
var fieldsID = causal.ID(sha256.Sum256([]byte("lockbox note fields 1\x00")))

// The tags, which ascend in a note. A reader keeps those that it does not know.
const (
	tagTakes = 1 + iota
	tagRanges
	tagFirst
)

type field struct {
	tag   uint64
	value string
}

// listed returns the list of checkpoints as it travels.
func (a *Asks) listed() []causal.ID {
	ids := slices.DeleteFunc(slices.Clone(a.Checkpoints), func(id causal.ID) bool { return id == fieldsID })
	var fields []field
	if a.TakesParts || a.TakesKeys {
		fields = append(fields, field{tagTakes, string(compact.AppendFlags(nil, a.TakesParts, a.TakesKeys))})
	}
	if len(a.Ranges) > 0 {
		fields = append(fields, field{tagRanges, string(compact.AppendList(nil, a.Ranges, appendUnfinished))})
	}
	if len(a.First) > 0 {
		fields = append(fields, field{tagFirst, string(causal.AppendSet(nil, a.First))})
	}
	fields = append(fields, a.unknown...)
	if len(fields) == 0 {
		return ids
	}
	ids = append(ids, fieldsID)
	encoded := compact.AppendList(nil, fields, func(b []byte, f field) []byte { return compact.AppendBytes(binary.AppendUvarint(b, f.tag), f.value) })
	for piece := range slices.Chunk(encoded, len(fieldsID)) {
		var id causal.ID
		copy(id[:], piece)
		ids = append(ids, id)
	}
	return ids
}

// takeListed is the opposite of listed. It reports whether the list is one that listed would make.
func (a *Asks) takeListed(ids []causal.ID) bool {
	i := slices.Index(ids, fieldsID)
	if i < 0 {
		a.Checkpoints = ids
		return true
	}
	a.Checkpoints = slices.Clone(ids[:i])
	var encoded bytes.Buffer
	for _, id := range ids[i+1:] {
		encoded.Write(id[:])
	}
	for _, f := range compact.ReadList(compact.NewReader(encoded.Bytes()), func(r *compact.Reader) field { return field{r.Uvarint(), string(r.Bytes())} }) {
		switch r := compact.NewReader([]byte(f.value)); f.tag {
		case tagTakes:
			r.Flags(&a.TakesParts, &a.TakesKeys)
		case tagRanges:
			a.Ranges = compact.ReadList(r, readUnfinished)
			if r.Finish() != nil || len(a.Ranges) > MaxUnfinished {
				return false
			}
		case tagFirst:
			a.First = causal.ReadSet(r)
		default:
			a.unknown = append(a.unknown, f)
		}
	}
	return slices.Equal(a.listed(), ids)
}
