package content

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"sync"

	"lockbox/internal/compact"
)

const (
	// format is the first byte of every sealed chunk.
	format   = 1
	overhead = 1 + 16 // the format and the AEAD's tag

	// MaxChunk is the size of the largest sealed chunk.
	MaxChunk = maxData + overhead
)

// ErrMalformed means that content is not what its Ref says. Stores report
// damage themselves, so this is its author's fault, and fetching it again will
// not help.
var ErrMalformed = errors.New("malformed content")

var errTooDeep = fmt.Errorf("%w: its tree is too deep", ErrMalformed)

// Store holds sealed chunks. It must be safe for concurrent use.
type Store interface {
	// Put stores a copy of sealed.
	Put(id ChunkID, sealed []byte) error
	// Get appends the chunk to buf[:0]. It fails if the bytes are not those
	// that were put under id.
	Get(id ChunkID, buf []byte) ([]byte, error)
}

// A chunkBuffer holds any chunk, with room for a store's own framing.
type chunkBuffer [128 << 10]byte

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

func newChunkBuffer() *chunkBuffer { return chunkBuffers.Get().(*chunkBuffer) }
func (b *chunkBuffer) free()       { chunkBuffers.Put(b) }

// nonces holds the nonce for each level. A key seals one chunk only, so the
// nonce need not vary, and serves to bind the format and the level.
var nonces = func() (n [maxLevel + 1][12]byte) {
	for level := range n {
		n[level] = [12]byte{format, byte(level)}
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

// put seals plain under r.Key, stores it and sets r.ID.
func put(s Store, r *Ref, plain []byte) error {
	buf := newChunkBuffer()
	defer buf.free()
	sealed := newAEAD(r.Key).Seal(append(buf[:0], format), nonces[r.Level][:], plain, nil)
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
	return openInPlace(r, sealed)
}

func openInPlace(r Ref, sealed []byte) ([]byte, error) {
	if len(sealed) <= overhead || len(sealed) > MaxChunk || r.Level > maxLevel {
		return nil, fmt.Errorf("%w: a chunk of %d bytes at level %d", ErrMalformed, len(sealed), r.Level)
	}
	if sealed[0] != format {
		return nil, fmt.Errorf("%w: chunk format %d is unknown to this version; upgrade Lockbox", ErrMalformed, sealed[0])
	}
	plain, err := newAEAD(r.Key).Open(sealed[1:1], nonces[r.Level][:], sealed[1:], nil)
	if err != nil {
		return nil, fmt.Errorf("%w: a chunk does not open with its key", ErrMalformed)
	}
	if r.Level == 0 && int64(len(plain)) != r.Size {
		return nil, fmt.Errorf("%w: a chunk has %d bytes, not %d", ErrMalformed, len(plain), r.Size)
	}
	return plain, nil
}

// Children opens the chunk of a Ref above level 0 and returns its entries,
// holes included. They are of lower levels, none is empty, and their sizes add
// up to the list's. sealed is untrusted, and is left unchanged.
func Children(list Ref, sealed []byte) ([]Ref, error) {
	buf := newChunkBuffer()
	defer buf.free()
	plain, err := openInPlace(list, append(buf[:0], sealed...))
	if err != nil {
		return nil, err
	}
	return parseList(list, plain)
}

func getList(s Store, list Ref) ([]Ref, error) {
	buf := newChunkBuffer()
	defer buf.free()
	plain, err := get(s, list, buf)
	if err != nil {
		return nil, err
	}
	return parseList(list, plain)
}

func parseList(list Ref, plain []byte) ([]Ref, error) {
	const usualRef = 84
	refs := make([]Ref, 0, min(len(plain)/usualRef+1, maxList))
	left := list.Size
	for in := compact.NewReader(plain); in.More(); {
		r, err := ReadRef(in)
		if err != nil {
			return nil, err
		}
		if r.Level >= list.Level || r.Size == 0 || r.Size > left || len(refs) == maxList {
			return nil, fmt.Errorf("%w: an entry does not fit its list", ErrMalformed)
		}
		refs, left = append(refs, r), left-r.Size
	}
	if left != 0 {
		return nil, fmt.Errorf("%w: a list is %d bytes short", ErrMalformed, left)
	}
	return refs, nil
}
