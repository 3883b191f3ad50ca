package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
)

// A record is: marker, CRC-32C of the rest, payload length, kind, payload.
const (
	marker     = "\xf5LB1"
	headerSize = len(marker) + 4 + 4 + 1
)

// Kind says what a record holds.
type Kind byte

// The kinds of record. What all but the first hold is up to the caller.
const (
	kindChunk      Kind = 'C'
	KindTable      Kind = 'T'
	KindEnvelope   Kind = 'E'
	KindMark       Kind = 'M'
	KindFirm       Kind = 'F'
	KindCheckpoint Kind = 'K'
	KindDisputed   Kind = 'D'
	KindDoomed     Kind = 'G'
	KindUnstaged   Kind = 'U'
	KindKept       Kind = 'V'
	KindRoot       Kind = 'R'
)

// ErrDamaged reports stored bytes that are missing or fail their check.
var ErrDamaged = errors.New("stored data is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// AppendRecord appends a record whose payload is whatever fill appends.
func AppendRecord(b []byte, kind Kind, fill func([]byte) []byte) []byte {
	start := len(b)
	b = fill(append(append(b, marker...), 0, 0, 0, 0, 0, 0, 0, 0, byte(kind)))
	record := b[start:]
	binary.BigEndian.PutUint32(record[8:], uint32(len(record)-headerSize))
	binary.BigEndian.PutUint32(record[4:], crc32.Checksum(record[8:], castagnoli))
	return b
}

// Record is an intact record, and where it lies in the bytes it was read from.
type Record struct {
	Kind     Kind
	Payload  []byte
	Off, Len uint32
}

// ParseRecord reads the record at the start of b.
func ParseRecord(b []byte) (Record, bool) {
	if len(b) < headerSize || string(b[:len(marker)]) != marker {
		return Record{}, false
	}
	end := uint64(headerSize) + uint64(binary.BigEndian.Uint32(b[8:]))
	if end > uint64(len(b)) || crc32.Checksum(b[8:end], castagnoli) != binary.BigEndian.Uint32(b[4:]) {
		return Record{}, false
	}
	return Record{Kind: Kind(b[headerSize-1]), Payload: b[headerSize:end:end], Len: uint32(end)}, true
}

// RecordAt returns the record at an offset of a file, or the zero Record if no
// intact one starts there.
func RecordAt(data []byte, off uint32) Record {
	r, ok := ParseRecord(data[min(int(off), len(data)):])
	if ok {
		r.Off = off
	}
	return r
}

// Records yields the intact records of a file, skipping whatever lies between.
func Records(data []byte) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for off := 0; off < len(data); {
			if r, ok := ParseRecord(data[off:]); ok {
				r.Off = uint32(off)
				if !yield(r) {
					return
				}
				off += int(r.Len)
			} else if skip := bytes.Index(data[off+1:], []byte(marker)); skip >= 0 {
				off += 1 + skip
			} else {
				return
			}
		}
	}
}
