package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync"
)

// Bytes of a record can be blanked where they lie, which takes no room. A CRC is linear, so four bytes at
// the end of a run of zeros can be chosen to leave it as it was. Each sector's part is treated by itself,
// and so the record is sound whichever of them a power cut loses.

// tearSize divides the size of any sector.
const tearSize = 128

// A Range is some bytes of a file.
type Range struct{ Off, Len int }

// parts splits a range where a write may tear.
func (r Range) parts() (parts []Range) {
	for at, end := r.Off, r.Off+r.Len; at < end; {
		next := min(end, (at/tearSize+1)*tearSize)
		parts, at = append(parts, Range{at, next - at}), next
	}
	return parts
}

// blank zeroes all but the last four bytes of each part of a range, and reports whether that changed any.
func (r Range) blank(file []byte) (changed bool) {
	for _, part := range r.parts() {
		if part.Len <= crc32.Size {
			continue
		}
		b := file[part.Off:][:part.Len]
		head, last := b[:len(b)-crc32.Size], b[len(b)-crc32.Size:]
		changed = changed || bytes.Count(head, []byte{0}) < len(head)
		before := crc32.Checksum(head, castagnoli)
		clear(head)
		after := crc32.Checksum(head, castagnoli)
		binary.LittleEndian.PutUint32(last, binary.LittleEndian.Uint32(last)^before^after)
	}
	return changed
}

// Blank durably blanks ranges of a finished segment, which has just been read as data. Each must lie in
// the payload of an intact record. readers is held during each write.
func (x *Index) Blank(num uint32, data []byte, ranges []Range, readers sync.Locker) (err error) {
	file, err := x.store.fs.Open(x.series.name(num, segmentSuffix))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, r := range ranges {
		if !r.blank(data) {
			continue
		}
		readers.Lock()
		_, err := file.WriteAt(data[r.Off:][:r.Len], int64(r.Off))
		readers.Unlock()
		if err != nil {
			return err
		}
	}
	return x.store.fs.Sync(file)
}
