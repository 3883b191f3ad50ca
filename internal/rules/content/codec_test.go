package content

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/iotest"

	"lukechampine.com/blake3"
)

func TestHashIsBLAKE3(t *testing.T) {
	data := randomBytes(1, MaxChunk)
	key := newHashKey(testSecret)
	for edge := 0; edge < len(data); edge += 1024 {
		for n := max(edge-1, 0); n <= edge+1; n++ {
			if HashChunk(data[:n]) != blake3.Sum256(data[:n]) {
				t.Fatalf("wrong hash of %d bytes", n)
			}
			if key.hash(data[:n]) != [32]byte(keyedHash(testSecret[:], data[:n])) {
				t.Fatalf("wrong keyed hash of %d bytes", n)
			}
		}
	}
}

func TestWriteMatchesNaiveTwin(t *testing.T) {
	inputs := map[string][]byte{
		"constant": bytes.Repeat([]byte{0xff}, 3<<20),
		"periodic": bytes.Repeat(randomBytes(1, 1000), 3000),
		"text":     text(1 << 20),
		"deep":     randomBytes(2, 24<<20),
	}
	for _, edge := range []int{1, minData, wholeTail, maxData, len(chunkBuffer{}), blockSize} {
		for n := edge - 1; n <= edge+1; n++ {
			data, zeros := randomBytes(uint64(n), n), make([]byte, n)
			inputs[fmt.Sprint("data ", n)] = data
			inputs[fmt.Sprint("zeros ", n)] = zeros
			inputs[fmt.Sprint("sparse ", n)] = slices.Concat(zeros, data, zeros, zeros, zeros, data, zeros)
		}
	}
	for name, data := range inputs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newMemStore()
			ref, _, err := newTestCodec().Write(s, iotest.DataErrReader(bytes.NewReader(data)))
			if err != nil {
				t.Fatal(err)
			}
			checkContent(t, s, ref, data)
			for _, sealed := range s.chunks {
				if len(sealed) > MaxChunk {
					t.Fatalf("a chunk has %d bytes", len(sealed))
				}
			}
		})
	}
}

func TestSmallEditStoresLittle(t *testing.T) {
	const size = 16 << 20
	for name, data := range map[string][]byte{
		"random":    randomBytes(1, size),
		"repeating": bytes.Repeat(randomBytes(2, size/64), 64),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, s := newTestCodec(), newMemStore()
			base := mustWrite(t, c, s, data)
			for i, at := range []int{0, size / 3, size / 2, size - 1} {
				edited := slices.Concat(data[:at], []byte{^data[at]}, data[at+i%2:])
				s.traffic()
				ref := mustWrite(t, c, s, edited, base)
				if put, _ := s.traffic(); put > 140_000 {
					t.Errorf("an edit at %d stored %d bytes", at, put)
				}
				checkContent(t, s, ref, edited)
			}
			s.traffic()
			if again := mustWrite(t, c, s, data, base); again != base || s.put != 0 {
				t.Errorf("saving the same bytes stored %d", s.put)
			}
		})
	}
}

func TestEqualFilesShareNoCiphertext(t *testing.T) {
	c, s, data := newTestCodec(), newMemStore(), bytes.Repeat([]byte("secret"), 100_000)
	_, first, _ := c.Write(s, bytes.NewReader(data))
	chunks := len(s.chunks)
	_, second, _ := c.Write(s, bytes.NewReader(data))
	if first == second || len(s.chunks) != 2*chunks {
		t.Fatalf("keys are equal: %v; %d chunks became %d", first == second, chunks, len(s.chunks))
	}
	for _, sealed := range s.chunks {
		if bytes.Contains(sealed, []byte("secret")) {
			t.Fatal("plaintext was stored")
		}
	}
}

func TestBadBaseIsNotReused(t *testing.T) {
	c, s := newTestCodec(), newMemStore()
	good := randomBytes(1, 1000)
	forged := mustWrite(t, c, s, randomBytes(2, len(good)))
	forged.Sum = naiveSum(good)
	checkContent(t, s, mustWrite(t, c, s, good, forged), good)

	large := randomBytes(3, 1<<20)
	base := mustWrite(t, c, s, large)
	for id, sealed := range s.chunks {
		if id != base.ID {
			sealed[9] ^= 1
		}
	}
	checkContent(t, s, mustWrite(t, c, s, large, base), large)
}

func TestWriteReportsFailures(t *testing.T) {
	c, s := newTestCodec(), newMemStore()
	for _, n := range []int{10, 5 << 20} {
		data := randomBytes(1, n)
		cutShort := io.MultiReader(bytes.NewReader(data), iotest.ErrReader(io.ErrUnexpectedEOF))
		s.setFull(false)
		if _, _, err := c.Write(s, cutShort); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a broken upload of %d bytes gave %v", n, err)
		}
		s.setFull(true)
		if _, _, err := c.Write(s, bytes.NewReader(data)); !errors.Is(err, errFull) {
			t.Errorf("%d bytes on a full disk gave %v", n, err)
		}
	}
}

func TestConcurrentReads(t *testing.T) {
	data := slices.Concat(randomBytes(1, 5<<20), make([]byte, 1<<20), randomBytes(2, 2<<20))
	s := newMemStore()
	r := NewReader(s, mustWrite(t, newTestCodec(), s, data))
	defer r.Close()
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			rng, off := rand.New(rand.NewPCG(seed, 0)), 0
			for range 100 {
				if off >= len(data) || rng.IntN(20) == 0 {
					off = rng.IntN(len(data))
				}
				p := make([]byte, 1+rng.IntN(300_000))
				want := data[off:min(off+len(p), len(data))]
				n, err := r.ReadAt(p, int64(off))
				if !bytes.Equal(p[:n], want) || (err == nil) != (n == len(p)) {
					t.Errorf("ReadAt(%d bytes, %d) = %d, %v", len(p), off, n, err)
				}
				off += n
			}
		})
	}
	readers.Wait()
}

func TestSequentialReadFetchesEachChunkOnce(t *testing.T) {
	s := newMemStore()
	ref := mustWrite(t, newTestCodec(), s, randomBytes(1, 12<<20))
	stored, _ := s.traffic()
	for _, step := range []int{4 << 10, 128 << 10, 1 << 20} {
		r, p := NewReader(s, ref), make([]byte, step)
		for off := int64(0); off < ref.Size; off += int64(step) {
			if _, err := r.ReadAt(p, off); err != nil {
				t.Fatal(err)
			}
		}
		_ = r.Close()
		if _, got := s.traffic(); got != stored {
			t.Errorf("reads of %d fetched %d bytes of %d", step, got, stored)
		}
	}
}

func TestChunksStillInUseDoNotEvictReadAhead(t *testing.T) {
	s := newMemStore()
	ref := mustWrite(t, newTestCodec(), s, randomBytes(1, 16<<20))
	stored, _ := s.traffic()
	r, p := NewReader(s, ref), make([]byte, 1<<20)
	for off := int64(0); off < ref.Size; off += int64(len(p)) {
		if _, err := r.ReadAt(p, off); err != nil {
			t.Fatal(err)
		}
		if r.ahead.Wait(); off == 5<<20 {
			for _, c := range r.cache {
				c.users++ // as by a read-ahead goroutine that has yet to run
			}
		}
	}
	if _, got := s.traffic(); got != stored {
		t.Errorf("fetched %d bytes of %d", got, stored)
	}
}

func TestReadSucceedsAfterRepair(t *testing.T) {
	s, data := newMemStore(), randomBytes(1, 200_000)
	ref := mustWrite(t, newTestCodec(), s, data)
	children, err := Children(ref, s.chunks[ref.ID])
	if err != nil {
		t.Fatal(err)
	}
	r, p := NewReader(s, ref), make([]byte, 100)
	s.chunks[children[0].ID][50] ^= 1
	if n, err := r.ReadAt(p, 0); n != 0 || err == nil {
		t.Fatalf("a damaged chunk gave %d bytes and %v", n, err)
	}
	s.chunks[children[0].ID][50] ^= 1
	if _, err := r.ReadAt(p, 0); err != nil || !bytes.Equal(p, data[:100]) {
		t.Fatalf("a repaired chunk gave %v", err)
	}
}
