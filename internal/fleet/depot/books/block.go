package books

import (
	"encoding/binary"
	"hash/crc32"

	"lockbox/internal/base/compact"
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
	start int
	claim []byte
	parts []part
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

// parseBlocks returns the sound blocks at the start of a file, which alias it, and where they end.
func parseBlocks(file []byte) (blocks []block, end int) {
	for len(file)-end > headerSize {
		rest := file[end+headerSize:]
		size := int64(binary.BigEndian.Uint32(file[end:]))
		if size > int64(len(rest)) || crc32.Checksum(rest[:size], castagnoli) != binary.BigEndian.Uint32(file[end+4:]) {
			break
		}
		r, at := compact.NewReader(rest[:size]), end+headerSize+int(size)
		b := block{start: end, claim: r.Bytes()}
		for r.More() {
			p := part{circle: circle.ID(r.Fixed(32)), from: r.Uvarint(), to: r.Uvarint(), offset: at}
			p.Records = r.Bytes()
			at += int(r.UpTo(uint64(len(file) - at)))
			p.Slips = file[p.offset:at:at]
			b.parts = append(b.parts, p)
		}
		if !r.OK() {
			break
		}
		blocks, end = append(blocks, b), at
	}
	return blocks, end
}

// extend adds to p the parts that follow it, and reports whether none was missing between.
func (p *part) extend(parts []part) bool {
	for _, next := range parts {
		if next.to <= p.to {
			continue
		} else if next.from != p.to {
			return false
		}
		p.Append(next.Pages)
		p.to = next.to
	}
	return true
}
