package content

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"math/bits"
	"sync"
)

// The first byte of a sealed chunk is its format.
const (
	bareFormat = 1 // neither compressed nor padded; only read
	format     = 2
)

const (
	tagSize = 16
	// The header is the body's length, and one bit that says it is compressed.
	headerSize    = 3
	compressedBit = 1 << 23
	// leastPadding is the step between sizes where Padmé's would be smaller.
	leastPadding = 32

	// MaxChunk is the size of the largest sealed chunk.
	MaxChunk = 1 + headerSize + maxData + tagSize
)

// ErrMalformed means that content is not what its Ref says. Stores report
// damage themselves, so this is its author's fault, and fetching it again will
// not help.
var ErrMalformed = errors.New("malformed content")

var (
	errTooDeep    = fmt.Errorf("%w: its tree is too deep", ErrMalformed)
	errBadPadding = fmt.Errorf("%w: a chunk is wrongly padded", ErrMalformed)
)

// Store holds sealed chunks. It must be safe for concurrent use.
type Store interface {
	// Put stores a copy of sealed.
	Put(id ChunkID, sealed []byte) error
	// Get appends the chunk to buf[:0]. It fails if the bytes are not those
	// that were put under id.
	Get(id ChunkID, buf []byte) ([]byte, error)
}

// A Batcher is a Store that can take many chunks in few writes.
type Batcher interface {
	// Batch gives fill a Store whose chunks can be read once Batch has returned nil.
	Batch(fill func(Store) error) error
}

// A chunkBuffer holds any chunk, with room for a store's own framing.
type chunkBuffer [128 << 10]byte

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

func newChunkBuffer() *chunkBuffer { return chunkBuffers.Get().(*chunkBuffer) }
func (b *chunkBuffer) free()       { chunkBuffers.Put(b) }

// nonce binds the format and what the chunk holds. A key seals one chunk only,
// so it need not vary otherwise.
func nonce(format byte, r Ref) []byte {
	holds := r.height()
	if r.isSplice() {
		holds |= byte(r.form)
	}
	return nonces[format][holds][:]
}

// nonces saves an allocation on each chunk.
var nonces = func() (n [format + 1][256][12]byte) {
	for version := range n {
		for holds := range n[version] {
			n[version][holds] = [12]byte{byte(version), byte(holds)}
		}
	}
	return n
}()

func newAEAD(key [32]byte) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key's size is fixed
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return aead
}

// padded rounds n up as Padmé does: a size of b bits keeps about log2(b) of them.
func padded(n int) int {
	exponent := bits.Len(uint(n)|1) - 1
	step := max(1<<(exponent-bits.Len(uint(exponent))), leastPadding)
	return (n + step - 1) &^ (step - 1)
}

// Uncompressed is a Store whose new chunks are not compressed, which saves time
// and costs space.
type Uncompressed struct{ Store }

// Batch implements Batcher.
func (u Uncompressed) Batch(fill func(Store) error) error {
	return inBatch(u.Store, func(s Store) error { return fill(Uncompressed{s}) })
}

// inBatch calls fill with a batch of s, or with s if it makes none.
func inBatch(s Store, fill func(Store) error) error {
	if b, ok := s.(Batcher); ok {
		return b.Batch(fill)
	}
	return fill(s)
}

// put seals plain under r.Key, stores it and sets r.ID.
func put(s Store, r *Ref, plain []byte) error {
	buf := newChunkBuffer()
	defer buf.free()
	body, n := buf[1+headerSize:], 0
	if _, skip := s.(Uncompressed); r.Level == 0 && !skip { // the rest are mostly keys and hashes
		n = compress(body, plain)
	}
	header := n | compressedBit
	if n == 0 {
		n = copy(body, plain)
		header = n
	}
	clear(body[n:padded(n)])
	buf[0], buf[1], buf[2], buf[3] = format, byte(header), byte(header>>8), byte(header>>16)
	sealed := newAEAD(r.Key).Seal(buf[:1], nonce(format, *r), buf[1:1+headerSize+padded(n)], nil)
	r.ID = HashChunk(sealed)
	if err := s.Put(r.ID, sealed); err != nil {
		return fmt.Errorf("store a chunk: %w", err)
	}
	return nil
}

// get fetches and opens r's chunk. The result usually lies in buf.
func get(s Store, r Ref, buf *chunkBuffer) ([]byte, error) {
	sealed, err := s.Get(r.ID, buf[:0])
	if err != nil {
		return nil, fmt.Errorf("read chunk %x: %w", r.ID[:6:6], err)
	}
	return open(r, sealed, buf)
}

// open overwrites sealed, and buf, in which sealed may lie.
func open(r Ref, sealed []byte, buf *chunkBuffer) ([]byte, error) {
	if len(sealed) <= 1+tagSize || len(sealed) > MaxChunk || r.height() > maxHeight {
		return nil, fmt.Errorf("%w: a chunk of %d bytes at level %d", ErrMalformed, len(sealed), r.Level)
	}
	version := sealed[0]
	if version != format && version != bareFormat {
		return nil, fmt.Errorf("%w: chunk format %d is unknown to this version; upgrade Lockbox", ErrMalformed, version)
	}
	plain, err := newAEAD(r.Key).Open(sealed[1:1], nonce(version, r), sealed[1:], nil)
	if err != nil {
		return nil, fmt.Errorf("%w: a chunk does not open with its key", ErrMalformed)
	}
	if version == format {
		if plain, err = unpack(r, plain, buf); err != nil {
			return nil, err
		}
	}
	if r.Level == 0 && int64(len(plain)) != r.Size {
		return nil, fmt.Errorf("%w: a chunk has %d bytes, not %d", ErrMalformed, len(plain), r.Size)
	}
	return plain, nil
}

// unpack takes off the header and the padding, and undoes any compression.
func unpack(r Ref, p []byte, buf *chunkBuffer) ([]byte, error) {
	if len(p) < headerSize {
		return nil, errBadPadding
	}
	header, body := int(p[0])|int(p[1])<<8|int(p[2])<<16, p[headerSize:]
	n := header &^ compressedBit
	if padded(n) != len(body) || leadingZeros(body[n:]) != len(body)-n {
		return nil, errBadPadding
	}
	if header == n {
		return body[:n], nil
	}
	if r.Level > 0 || int64(n) >= r.Size || r.Size > maxData {
		return nil, errBadFrame
	}
	frame := newChunkBuffer()
	defer frame.free()
	return decompress(buf, append(frame[:0], body[:n]...), int(r.Size))
}
