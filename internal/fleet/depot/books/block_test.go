package books

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"lockbox/internal/rules/depot"
)

func FuzzBlocks(f *testing.F) {
	p := part{from: 1, to: 2, Pages: depot.Pages{Records: []byte("records"), Slips: []byte("slips")}}
	f.Add(appendBlock(appendBlock(nil, []byte("claim"), p, p), nil, p))
	f.Add(appendTwin(appendBlock(nil, nil, p), sector-100))
	f.Fuzz(func(t *testing.T, file []byte) {
		if file = bytes.Clone(file); len(file) > headerSize { // Or no change would get past the checksum.
			body := file[headerSize:][:min(uint32(len(file)-headerSize), binary.BigEndian.Uint32(file))]
			binary.BigEndian.PutUint32(file[4:], crc32.Checksum(body, castagnoli))
		}
		blocks, end := parseBlocks(file)
		copied, _ := parseBlocks(bytes.Clone(file))
		distinct(copied)
		var again []byte
		at := 0
		for _, b := range blocks {
			if _, sound := parseBlock(file, at); sound && b.start != at {
				t.Fatalf("the block at %d of %x was passed over", at, file)
			}
			again = appendBlock(append(again, file[at:b.start]...), b.claim, b.parts...)
			at = b.end
		}
		if !bytes.Equal(again, file[:end]) {
			t.Fatalf("%x was read as %x", file[:end], again)
		}
	})
}
