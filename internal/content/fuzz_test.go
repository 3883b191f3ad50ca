package content

import (
	"bytes"
	"errors"
	"testing"

	"lockbox/internal/compact"
)

func FuzzReadRef(f *testing.F) {
	f.Add(AppendRef(nil, Ref{}))
	f.Add(AppendRef(nil, Ref{Size: 1 << 40}))
	f.Add(AppendRef(nil, Ref{Size: 9, ID: ChunkID{1}, Level: 2}))
	f.Fuzz(func(t *testing.T, b []byte) {
		in := compact.NewReader(b)
		r, err := ReadRef(in)
		if err == nil && !bytes.Equal(append(AppendRef(nil, r), in.Rest()...), b) {
			t.Fatalf("%x was accepted, but encodes differently", b)
		}
	})
}

// FuzzList seals arbitrary bytes as a list, as a hostile member could, and
// then reads, edits and reuses it.
func FuzzList(f *testing.F) {
	c, leafStore := newTestCodec(), newMemStore()
	leaf := mustWrite(f, c, leafStore, []byte("hello"))
	f.Add(AppendRef(AppendRef(nil, leaf), Ref{Size: 70_000}), int64(70_005), uint8(1))
	f.Add(AppendRef(AppendRef(nil, leaf), leaf), int64(10), uint8(maxLevel))
	f.Fuzz(func(t *testing.T, plain []byte, size int64, level uint8) {
		s, list := newMemStore(), Ref{Size: size, Level: level}
		if level == 0 || level > maxLevel || size <= 0 || size > MaxSize || len(plain) > maxData {
			return
		}
		s.chunks[leaf.ID] = leafStore.chunks[leaf.ID]
		if err := put(s, &list, plain); err != nil {
			t.Fatal(err)
		}
		checkContent(t, s, mustWrite(t, c, s, []byte("hello"), list), []byte("hello"))
		children, err := Children(list, s.chunks[list.ID])
		if err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatal(err)
			}
			return
		}
		var again []byte
		for _, r := range children {
			again = AppendRef(again, r)
		}
		if !bytes.Equal(again, plain) {
			t.Fatal("an accepted list encodes differently")
		}
		e := c.NewEditor(s, list)
		defer e.Close()
		if _, err := e.WriteAt([]byte{1}, size/2); err != nil {
			return
		}
		if ref, _, err := e.Commit(); err == nil && ref.Size != size {
			t.Fatalf("an edit changed the size from %d to %d", size, ref.Size)
		}
	})
}

func TestNewerFormatIsRefused(t *testing.T) {
	s := newMemStore()
	ref := mustWrite(t, newTestCodec(), s, randomBytes(1, 200_000))
	s.chunks[ref.ID][0] = format + 1
	if _, err := Children(ref, s.chunks[ref.ID]); err == nil || !bytes.Contains([]byte(err.Error()), []byte("upgrade")) {
		t.Fatalf("got %v", err)
	}
}
