package store

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
)

func TestBlankedRecordIsSoundWhicheverSectorsAreWritten(t *testing.T) {
	const size = 60
	payload := make([]byte, 3*tearSize)
	_, _ = rand.Read(payload)
	old := AppendRecord(nil, KindEnvelope, func(b []byte) []byte { return append(b, payload...) })
	for off := headerSize; off < 2*tearSize-size; off++ {
		blanked, r := slices.Clone(old), Range{off, size}
		if !r.blank(blanked) || r.blank(blanked) {
			t.Fatalf("at %d, it does not change just once", off)
		} else if zeros := bytes.Count(blanked[off:][:size], []byte{0}); zeros < size-8 {
			t.Fatalf("at %d, only %d bytes are zero", off, zeros)
		}
		for _, halves := range [][2][]byte{{blanked, blanked}, {old, blanked}, {blanked, old}} {
			if _, ok := ParseRecord(slices.Concat(halves[0][:tearSize], halves[1][tearSize:])); !ok {
				t.Fatalf("at %d, the record fails its check", off)
			}
		}
	}
}
