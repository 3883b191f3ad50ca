package content

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync"
	"testing"

	"lukechampine.com/blake3"

	"lockbox/internal/base/compact"
)

// memStore is a Store in memory that counts its traffic.
type memStore struct {
	mu       sync.Mutex
	chunks   map[ChunkID][]byte
	put, got int // bytes
	full     bool
}

var errFull = errors.New("the disk is full")

func newMemStore() *memStore { return &memStore{chunks: map[ChunkID][]byte{}} }

func (s *memStore) Put(id ChunkID, sealed []byte) error {
	sealed = bytes.Clone(sealed)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.full {
		return errFull
	}
	s.chunks[id] = sealed
	s.put += len(sealed)
	return nil
}

func (s *memStore) Get(id ChunkID, buf []byte) ([]byte, error) {
	s.mu.Lock()
	sealed := s.chunks[id]
	s.got += len(sealed)
	s.mu.Unlock()
	if HashChunk(sealed) != id {
		return nil, fs.ErrNotExist
	}
	return append(buf[:0], sealed...), nil
}

func (s *memStore) setFull(full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.full = full
}

// traffic returns the bytes put and got since the last call.
func (s *memStore) traffic() (put, got int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	put, got, s.put, s.got = s.put, s.got, 0, 0
	return put, got
}

var testSecret = [32]byte{1, 2, 3}

func newTestCodec() *Codec { return NewCodec(testSecret, rand.NewChaCha8([32]byte{4})) }

func randomBytes(seed uint64, n int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	p := make([]byte, n)
	_, _ = rand.NewChaCha8(key).Read(p)
	return p
}

func mustWrite(t testing.TB, c *Codec, s Store, data []byte, bases ...Ref) Ref {
	t.Helper()
	ref, _, err := c.Write(s, bytes.NewReader(data), bases...)
	if err != nil {
		t.Fatal(err)
	}
	return ref
}

// checkContent compares ref's bytes with want, and its sum with the naive twin's.
func checkContent(t testing.TB, s Store, ref Ref, want []byte) {
	t.Helper()
	got := bytes.NewBuffer(make([]byte, 0, len(want)))
	if again, err := ReadRef(compact.NewReader(AppendRef(nil, ref))); err != nil || again != ref {
		t.Fatalf("the Ref does not survive its encoding: %v", err)
	}
	r := NewReader(s, ref)
	defer r.Close()
	if _, err := r.WriteTo(got); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(got.Bytes(), want) {
		t.Fatalf("read back %d bytes that differ from the %d written", got.Len(), len(want))
	}
	if sum := naiveSum(want); ref.Sum != sum {
		t.Fatalf("the sum of %d bytes is %x, but the format gives %x", len(want), ref.Sum, sum)
	}
}

func keyedHash(key, p []byte) []byte {
	h := blake3.New(32, key)
	_, _ = h.Write(p)
	return h.Sum(nil)
}

// naiveSum follows docs/formats/content.md, sharing no code with the writer.
func naiveSum(data []byte) [16]byte {
	key := func(use string) []byte { return keyedHash(testSecret[:], []byte("lockbox content 1 "+use)) }
	var table [256]uint64
	for i := range table {
		table[i] = binary.LittleEndian.Uint64(keyedHash(key("gear"), []byte{byte(i / 4)})[i%4*8:])
	}
	var sums [][]byte
	for len(data) > 0 {
		n := len(data) - len(bytes.TrimLeft(data, "\x00"))
		if n >= 49152 {
			sums = append(sums, keyedHash(key("hole"), binary.LittleEndian.AppendUint64(nil, uint64(n)))[:16])
		} else {
			n = naiveCut(&table, data)
			sums = append(sums, keyedHash(key("data"), data[:n])[:16])
		}
		data = data[n:]
	}
	for len(sums) > 1 {
		var above [][]byte
		start := 0
		for i, sum := range sums {
			if n := i + 1 - start; n == 128 || (n >= 8 && sum[0]%32 == 0) || i == len(sums)-1 {
				above = append(above, keyedHash(key("list"), bytes.Join(sums[start:i+1], nil))[:16])
				start = i + 1
			}
		}
		sums = above
	}
	if len(sums) == 0 {
		return [16]byte{}
	}
	return [16]byte(sums[0])
}

func naiveCut(table *[256]uint64, data []byte) int {
	if len(data) <= 65536 {
		return len(data)
	}
	var h uint64
	for i, b := range data {
		h = 2*h + table[b]
		if n := i + 1; n == 114688 || (n > 49152 && h < 1<<50) || (n > 81920 && h < 1<<53) {
			return n
		}
	}
	return len(data)
}
