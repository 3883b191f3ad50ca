package books

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/depot"
)

// Journals and books' files are both runs of blocks:
//
//	length · CRC-32C · a claim, and parts without their slips · the parts' slips
//
// The slips are outside the checksum, so that they can be blanked.
const headerSize = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A part takes one circle's book from one revision to a later one. A snapshot starts from zero.
type part struct {
	circle   circle.ID
	from, to uint64
	depot.Pages
	ticket Ticket
	offset int // of its slips in a file that has been read
}

type block struct {
	start, end int
	claim      []byte
	parts      []part
}

func appendBlock(b, claim []byte, parts ...part) []byte {
	start := len(b)
	b = compact.AppendBytes(append(b, make([]byte, headerSize)...), claim)
	for _, p := range parts {
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, p.circle[:]...), p.from), p.to)
		b = binary.AppendUvarint(compact.AppendBytes(b, p.Records), uint64(len(p.Slips)))
	}
	body := b[start+headerSize:]
	binary.BigEndian.PutUint32(b[start:], uint32(len(body)))
	binary.BigEndian.PutUint32(b[start+4:], crc32.Checksum(body, castagnoli))
	for _, p := range parts {
		b = append(b, p.Slips...)
	}
	return b
}

// parseBlocks returns the sound blocks of a file, which alias it, and where the last ends. Damage costs only the blocks that it is in.
func parseBlocks(file []byte) (blocks []block, end int) {
	for at := 0; len(file)-at > headerSize; {
		if b, ok := parseBlock(file, at); ok {
			blocks, at, end = append(blocks, b), b.end, b.end
		} else {
			at += max(1, depot.SoundCell(file[at:])) // A member chooses what is in a slip, and could make it look like a block.
		}
	}
	return blocks, end
}

// parseBlock leaves the checksum to the last, since most of what is no block fails sooner.
func parseBlock(file []byte, start int) (b block, ok bool) {
	rest, size := file[start+headerSize:], int64(binary.BigEndian.Uint32(file[start:]))
	if size > int64(len(rest)) {
		return b, false
	}
	r := compact.NewReader(rest[:size])
	b = block{start: start, end: start + headerSize + int(size), claim: r.Bytes()}
	for r.More() {
		if len(b.parts) == cap(b.parts) { // Append grows a long slice in small steps.
			b.parts = slices.Grow(b.parts, len(b.parts))
		}
		p := part{circle: circle.ID(r.Fixed(32)), from: r.Uvarint(), to: r.Uvarint(), offset: b.end}
		p.Records = r.Bytes()
		b.end += int(r.UpTo(uint64(len(file) - b.end)))
		p.Slips = file[p.offset:b.end:b.end]
		b.parts = append(b.parts, p)
	}
	return b, r.OK() && crc32.Checksum(rest[:size], castagnoli) == binary.BigEndian.Uint32(file[start+4:])
}

// gaps returns what is in none of a file's blocks, by its offset.
func gaps(file []byte, blocks []block) map[int][]byte {
	found, at := map[int][]byte{}, 0
	for _, b := range append(slices.Clip(blocks), block{start: len(file)}) {
		if at < b.start {
			found[at] = file[at:b.start]
		}
		at = b.end
	}
	return found
}

// A chain is a circle's changes up to a revision.
type chain struct {
	changes []depot.Pages
	to      uint64
	broken  bool // some are missing between them
}

// extend adds the parts that are later.
func (c *chain) extend(parts []part) {
	c.changes = slices.Grow(c.changes, len(parts))
	for _, next := range parts {
		if next.to > c.to {
			c.changes, c.to, c.broken = append(c.changes, next.Pages), next.to, c.broken || next.from != c.to
		}
	}
}

// salvage reads a file of blocks. If none of it can be read, that is more like a disk
// that is away than like a bad sector, and what is taken for damaged is soon written over.
func salvage(fsys disk.FS, name string) ([]byte, error) {
	file, unread, err := disk.SalvageCounting(fsys, name)
	if err == nil && unread > 0 && unread == len(file) {
		return nil, fmt.Errorf("no part of the depot's %s can be read: check the disk, and if that file alone stays so, remove it", name)
	}
	return file, err
}
