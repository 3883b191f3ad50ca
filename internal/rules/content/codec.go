package content

import (
	"fmt"
	"io"
)

// Codec writes content for one circle. It is safe for concurrent use if its
// source of randomness is.
type Codec struct {
	rand                      io.Reader
	gear                      *gear
	dataSum, holeSum, listSum hashKey
}

// NewCodec returns the Codec of the circle that shares chunkSecret.
func NewCodec(chunkSecret [32]byte, rand io.Reader) *Codec {
	secret := newHashKey(chunkSecret)
	derive := func(use string) hashKey {
		return newHashKey(secret.hash([]byte("lockbox content 1 " + use)))
	}
	gearKey := derive("gear")
	return &Codec{
		rand: rand, gear: newGear(&gearKey),
		dataSum: derive("data"), holeSum: derive("hole"), listSum: derive("list"),
	}
}

// Write stores all that r yields, and returns its Ref and the fresh Key that
// its new chunks derive from. Chunks that the bases already have are reused,
// whole or in part, so the caller must keep the bases from being collected. A base that cannot
// be read costs only the reuse.
//
// A small file is handled on the caller's goroutine. No goroutine outlives
// the call.
func (c *Codec) Write(s Store, r io.Reader, bases ...Ref) (Ref, Key, error) {
	keys, err := newKeys(c.rand)
	if err != nil {
		return Ref{}, Key{}, err
	}
	w := writer{codec: c, store: s, keys: &keys, bases: newBases(&lists{store: s}, true, bases...)}
	defer w.abandon()
	// Reading on as far as a cut needs tells a small file from a large one.
	buf, held := newBuffer(maxData), 0
	for {
		n, last, err := fill(r, buf.bytes[held:])
		if err != nil {
			buf.free()
			return Ref{}, Key{}, fmt.Errorf("read the new content: %w", err)
		}
		held += n
		b := w.cut(buf, held, last)
		if !last {
			next := newBuffer(blockSize)
			held = copy(next.bytes, buf.bytes[b.used:held])
			buf = next
			if sparse, ok := r.(HoleSkipper); ok && held == 0 && w.zeros > 0 {
				w.skipZeros(sparse.SkipHole())
			}
		}
		if err := w.submit(b, last); err != nil {
			return Ref{}, Key{}, err
		}
		if last {
			ref, err := w.finish()
			return ref, keys.content, err
		}
	}
}

// fill is io.ReadFull, except that it tells the end from r's own errors: an
// upload that was cut short must not look like a short file.
func fill(r io.Reader, p []byte) (n int, ended bool, err error) {
	for n < len(p) {
		m, err := r.Read(p[n:])
		if n += m; err == io.EOF {
			return n, true, nil
		} else if err != nil {
			return n, false, err
		}
	}
	return n, false, nil
}

// Measure returns the size and the sum that Write would, and stores nothing.
func (c *Codec) Measure(r io.Reader) (Ref, error) {
	ref, _, err := c.Write(Uncompressed{nowhere{}}, r)
	return Ref{Size: ref.Size, Sum: ref.Sum}, err
}

type nowhere struct{}

func (nowhere) Put(ChunkID, []byte) error           { return nil }
func (nowhere) Get(ChunkID, []byte) ([]byte, error) { return nil, io.EOF }
