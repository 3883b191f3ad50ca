package sqlite

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
)

const (
	walHeader   = 32
	frameHeader = 24
	walVersion  = 3007000
)

// A Tail is the place in a write-ahead log after some commit. The zero Tail is its start.
type Tail struct {
	header [walHeader]byte
	end    int64
	sum    [2]uint32
	// unsummed says that the last frame has no checksum for the next to go on from.
	unsummed bool
	fragile  bool
}

// Fragile reports whether SQLite would lose some commit before the tail, were it to recover the log.
func (t Tail) Fragile() bool { return t.fragile }

// End is how much of the log lies before the tail. The tail is void once any of that changes.
func (t Tail) End() int64 { return t.end }

// Next returns what the commits after t do to the database, and the tail after the last of them.
// The log ends at the first frame that is torn, or is left from an earlier use of the file.
// A frame that ends by committed may lack a checksum: see Watch.
func (t Tail) Next(log File, committed int64) (Patch, Tail, error) {
	if t.end == 0 {
		whole, err := readFull(log, t.header[:], 0)
		t.sum = t.checksum([2]uint32{}, t.header[:24])
		if !whole || !t.isHeaderValid() {
			return Patch{}, Tail{}, err
		}
		t.end = walHeader
	}
	var (
		patch    Patch
		page     = int64(uint32At(t.header[:], 8))
		frame    = make([]byte, frameHeader+page)
		sum      = t.sum
		unsummed = t.unsummed
		fragile  = t.fragile
		pending  = map[uint32]int64{}
	)
	for at := t.end; ; at += int64(len(frame)) {
		if whole, err := readFull(log, frame, at); !whole {
			return patch, t, err
		}
		number, pages := uint32At(frame, 0), uint32At(frame, 4)
		sum = t.checksum(t.checksum(sum, frame[:8]), frame[frameHeader:])
		salted := bytes.Equal(frame[8:16], t.header[16:24])
		excused := at+int64(len(frame)) <= committed && (isUnsummed(frame) || salted && unsummed)
		fails := !salted || sum != sumAt(frame, 16)
		if number == 0 || fails && !excused {
			return patch, t, nil
		}
		sum, unsummed, fragile = sumAt(frame, 16), isUnsummed(frame), fragile || fails
		pending[number] = at + frameHeader
		if pages == 0 { // Only a commit's last frame has the database's size.
			continue
		}
		if patch.Empty() {
			patch = Patch{log: log, page: page, pages: map[uint32]int64{}}
		}
		maps.Copy(patch.pages, pending)
		clear(pending)
		patch.size = int64(pages) * page
		t.end, t.sum, t.unsummed, t.fragile = at+int64(len(frame)), sum, unsummed, fragile
	}
}

func (t *Tail) isHeaderValid() bool {
	h := t.header[:]
	return bytes.HasPrefix(h, []byte(walMagic)) && h[3]&^1 == 0x82 && uint32At(h, 4) == walVersion &&
		isPageSize(uint32At(h, 8)) && t.sum == sumAt(h, 24)
}

func sumAt(p []byte, off int) [2]uint32 { return [2]uint32{uint32At(p, off), uint32At(p, off+4)} }

// checksum goes on from sum over p, in the byte order that the magic number's last bit gives.
func (t *Tail) checksum(sum [2]uint32, p []byte) [2]uint32 {
	bigEndian := t.header[3]&1 == 1
	for ; len(p) >= 8; p = p[8:] {
		a, b := binary.LittleEndian.Uint32(p), binary.LittleEndian.Uint32(p[4:])
		if bigEndian {
			a, b = uint32At(p, 0), uint32At(p, 4)
		}
		sum[0] += a + sum[1]
		sum[1] += b + sum[0]
	}
	return sum
}

// Checkpointed reports whether db may be what folding some of a write-ahead log into base has made
// of that: each of its pages is base's, or is in the log, or has yet to be written.
func Checkpointed(log, base, db File) (bool, error) {
	patch, tail, err := Tail{}.Next(log, 0)
	if err != nil || patch.Empty() {
		return false, err
	}
	frame, logged := make([]byte, frameHeader+patch.page), map[[sha256.Size]byte]bool{}
	for at := int64(walHeader); at < tail.end; at += int64(len(frame)) {
		if _, err := readFull(log, frame, at); err != nil {
			return false, err
		}
		logged[sha256.Sum256(frame[frameHeader:])] = true
	}
	has, had := make([]byte, patch.page), make([]byte, patch.page)
	logged[sha256.Sum256(has)] = true
	for at := int64(0); at < db.Size(); at += patch.page {
		if whole, err := readFull(db, has, at); !whole {
			return false, err
		}
		whole, err := readFull(base, had, at)
		if unchanged := whole && bytes.Equal(has, had); err != nil || !unchanged && !logged[sha256.Sum256(has)] {
			return false, err
		}
	}
	return db.Size() > 0, nil
}
