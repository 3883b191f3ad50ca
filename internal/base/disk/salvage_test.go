package disk

import (
	"bytes"
	"crypto/rand"
	"syscall"
	"testing"
)

// A failingReader fails the reads that fails chooses, by their count and their place.
type failingReader struct {
	*bytes.Reader
	calls int
	fails func(call int, from, to int64) bool
}

func (r *failingReader) ReadAt(b []byte, off int64) (int, error) {
	if r.calls++; r.fails(r.calls, off, off+int64(len(b))) {
		return 0, append([]error{syscall.EIO}, badBlock...)[r.calls%(1+len(badBlock))]
	}
	return r.Reader.ReadAt(b, off)
}

func (*failingReader) DropCache() {}

func TestSalvageTakesNoOutageForDamage(t *testing.T) {
	data := make([]byte, 20*BlockSize)
	rand.Read(data)
	for end := 6; end < 100; end++ { // The first read fails, the next four give a block each, and then the disk is away.
		f, got := &failingReader{Reader: bytes.NewReader(data), fails: func(call int, _, _ int64) bool { return call == 1 || call > 5 && call <= end }}, make([]byte, len(data))
		if _, unread, err := SalvageAt(f, got, 0); err == nil && (unread > 0 || !bytes.Equal(got, data)) {
			t.Fatalf("an outage until read %d costs %d bytes", end, unread)
		}
	}
}

func TestSalvageGivesUpOnlyBlocksThatKeepFailing(t *testing.T) {
	const skip = 100
	data := make([]byte, 20*BlockSize+7)
	rand.Read(data)
	for name, c := range map[string]struct {
		fails func(call int, from, to int64) bool
		bad   int
	}{
		"every other read": {fails: func(call int, _, _ int64) bool { return call%2 == 1 }},
		"for a while":      {fails: func(call int, _, _ int64) bool { return call < 30 }},
		"a bad block":      {func(_ int, from, to int64) bool { return from < 4*BlockSize && to > 3*BlockSize }, BlockSize},
	} {
		want, got := bytes.Clone(data), make([]byte, 2*len(data))
		clear(want[3*BlockSize:][:c.bad])
		n, unread, err := SalvageAt(&failingReader{Reader: bytes.NewReader(data), fails: c.fails}, got, skip)
		if err != nil || unread != c.bad || !bytes.Equal(got[:n], want[skip:]) {
			t.Errorf("%s: %d bytes, of which %d are unread: %v", name, n, unread, err)
		}
	}
}
