package sqlite

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzConfirmed(f *testing.F) {
	log, header := make([]byte, walHeader+2*(frameHeader+minPage)), make([]byte, indexHeader)
	binary.BigEndian.PutUint32(log[8:], minPage)
	binary.NativeEndian.PutUint32(header[16:], 1)
	header[12] = 1
	index := bytes.Repeat(header, 2)
	if end, known, _ := Confirmed(bytes.NewReader(log), bytes.NewReader(index)); !known || end != walHeader+frameHeader+minPage {
		f.Fatalf("one frame ends at %d, %v", end, known)
	}
	f.Add(log, index)
	f.Fuzz(func(t *testing.T, log, index []byte) {
		end, known, err := Confirmed(bytes.NewReader(log), bytes.NewReader(index))
		if err != nil || known && (end < walHeader || end > int64(len(log))) {
			t.Fatalf("a log of %d bytes ends at %d, %v", len(log), end, err)
		}
	})
}
