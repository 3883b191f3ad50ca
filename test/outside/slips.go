package outside

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"maps"
	"path/filepath"
	"strings"
	"time"

	"lockbox/test/trace"
)

// A cell holds a slip or a piece of its capsule, as docs/formats/depot.md lays it out.
const (
	cellPart = 32 + 8
	cellSum  = cellPart + 1 + 16 + 92
)

// A needle is the end of a slip's wrap.
type needle [16]byte

// cells adds the needles of a device's slips in some bytes to a set, and reports whether it has any cell there.
func cells(data, device []byte, needles map[needle]bool) (found bool) {
	for at := bytes.Index(data, device); at >= 0; at = bytes.Index(data, device) {
		cell := data[at:]
		if len(cell) >= cellSum+4 && crc32.Checksum(cell[:cellSum], crc32.MakeTable(crc32.Castagnoli)) == binary.BigEndian.Uint32(cell[cellSum:]) {
			if found = true; cell[cellPart] == 0 {
				needles[needle(cell[cellSum-len(needle{}):])] = true
			}
		}
		data = cell[1:]
	}
	return found
}

func holdsAny(data []byte, needles map[needle]bool) bool {
	var starts [1 << 16]bool
	for n := range needles {
		starts[binary.BigEndian.Uint16(n[:])] = true
	}
	for ; len(data) >= len(needle{}); data = data[1:] {
		if starts[binary.BigEndian.Uint16(data)] && needles[needle(data)] {
			return true
		}
	}
	return false
}

func (r *run) rawID(m *machine) []byte {
	id, err := hex.DecodeString(m.id)
	r.check(err)
	return id
}

// sampleSlips returns the needles of a member's slips on the hubs' disks.
func (r *run) sampleSlips(m *machine) map[needle]bool {
	needles := map[needle]bool{}
	for _, hub := range r.hubs {
		r.readFrozen(hub, func(_ string, data []byte) { cells(data, r.rawID(m), needles) })
	}
	if len(needles) == 0 {
		r.t.Fatalf("no hub has a slip for %s, which has just deposited: the search is blind", m.Name)
	}
	return needles
}

// readFrozen misses nothing that a hub would have moved between its files meanwhile.
func (r *run) readFrozen(hub *machine, visit func(path string, data []byte)) {
	defer r.end(r.pause(hub))
	hub.ReadDisk(visit)
}

// awaitErasure records an evicted device's slips until no hub has one, or the promised time is over.
// It looks in every file for any cell of that device, and for the bare bytes of the slips that it once had.
func (r *run) awaitErasure(m *machine) {
	const longerThanPromised = 11 * time.Minute
	needles := map[needle]bool{}
	maps.Copy(needles, m.slips)
	r.bucket.read(func(name string, data []byte) {
		if cells(data, r.rawID(m), needles) || holdsAny(data, needles) {
			r.t.Fatalf("a slip was sent to the bucket, in %s", name)
		}
	})
	for began, left := r.now(), true; left && r.now() < began+longerThanPromised; {
		left = false
		for _, hub := range r.hubs {
			start := r.now()
			hub.ReadDisk(func(path string, data []byte) {
				if cells(data, r.rawID(m), needles) || holdsAny(data, needles) {
					file := filepath.ToSlash(strings.TrimPrefix(path, hub.Home))
					r.trace.Slips, left = append(r.trace.Slips, trace.Slip{Span: r.since(start), Hub: hub.Name, Key: m.id, File: file}), true
				}
			})
		}
		if left {
			time.Sleep(5 * time.Second)
		}
	}
}
