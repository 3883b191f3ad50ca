package content

import (
	"bytes"
	"errors"
	"maps"
	"testing"

	"lockbox/internal/base/compact"
)

func FuzzReadRef(f *testing.F) {
	f.Add(AppendRef(nil, Ref{}))
	f.Add(AppendRef(nil, Ref{Size: 1 << 40}))
	f.Add(AppendRef(nil, Ref{Size: 9, ID: ChunkID{1}, Level: wholeLevel(2)}))
	f.Add(AppendRef(nil, Ref{Size: 9, ID: ChunkID{1}}.asSplice(spliced)))
	f.Add(AppendRef(nil, Ref{Size: 9, ID: ChunkID{1}, Level: wholeLevel(2), form: part, skip: 3}))
	f.Fuzz(func(t *testing.T, b []byte) {
		in := compact.NewReader(b)
		r, err := ReadRef(in)
		if err == nil && !bytes.Equal(append(AppendRef(nil, r), in.Rest()...), b) {
			t.Fatalf("%x was accepted, but encodes differently", b)
		}
	})
}

// FuzzNode seals arbitrary bytes as a list or a splice, as a hostile member
// could, and then walks, reads, edits and reuses it.
func FuzzNode(f *testing.F) {
	seed := newSeries(f, 1<<20)
	for i := range 200 {
		seed.apply([]edit{smallAppend, smallPatch}[i%2], true)
	}
	seed.collect()
	top, _ := getList(seed.store, seed.root)
	for _, r := range append(top.entries, seed.root, top.pieces[0].chunk) {
		if plain, _ := get(seed.store, r, new(chunkBuffer)); r.Level > 0 {
			f.Add(AppendRef(nil, r), plain)
		}
	}
	good := randomBytes(1, 6000)
	f.Fuzz(func(t *testing.T, encoded, plain []byte) {
		root, err := ReadRef(compact.NewReader(encoded))
		if err != nil || root.Level == 0 || len(plain) > maxData {
			return
		}
		c, s := newTestCodec(), &memStore{chunks: maps.Clone(seed.store.chunks)}
		if err := put(s, &root, plain); err != nil {
			t.Fatal(err)
		}
		checkContent(t, s, mustWrite(t, c, s, good, root), good)
		if _, err := Children(root, s.chunks[root.ID]); err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatal(err)
			}
			return
		}
		e := c.NewEditor(s, root)
		defer e.Close()
		if _, err := e.WriteAt([]byte{1}, root.Size/2); err != nil {
			return
		}
		before, after := make([]byte, min(root.Size, 2<<20)), make([]byte, min(root.Size, 2<<20))
		_, unreadable := e.ReadAt(before, 0)
		if _, _, err := e.Commit(); err != nil || unreadable != nil {
			return
		}
		if _, err := e.ReadAt(after, 0); err != nil || e.Size() != root.Size || !bytes.Equal(before, after) {
			t.Fatalf("a commit changed the bytes: %v", err)
		}
	})
}

// FuzzUnpack gives arbitrary bytes as a data chunk's header and body.
func FuzzUnpack(f *testing.F) {
	for _, plain := range [][]byte{{1}, text(300), text(5000), bytes.Repeat([]byte{7}, maxData)} {
		frame := new(chunkBuffer)
		if n := compress(frame[:], plain); n > 0 {
			f.Add(frame[:n], uint32(n|compressedBit), uint32(len(plain)))
		}
		f.Add(plain, uint32(len(plain)), uint32(len(plain)))
	}
	f.Fuzz(func(t *testing.T, body []byte, header, size uint32) {
		r := Ref{Size: int64(size)}
		plain, err := open(r, sealRaw(r, int(header), body), new(chunkBuffer))
		if err == nil && len(plain) != int(size) || err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatalf("%d bytes for %d: %v", len(plain), size, err)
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
