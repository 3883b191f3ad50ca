package content

import (
	"encoding/binary"
	"fmt"
)

// MaxSize is the size of the largest file.
const MaxSize = 1 << 60

// ChunkID is the hash of a chunk's ciphertext.
type ChunkID [32]byte

// Key is a version's content key. The keys of the chunks that a version adds
// are derived from it.
type Key [32]byte

// Ref leads to a run of bytes: one chunk of data, or a list of further Refs.
// It holds a key, so it is only ever stored sealed. The zero Ref is the empty
// file, and a Ref with a size but no ID is a hole.
type Ref struct {
	ID  ChunkID
	Key [32]byte
	// Sum is a keyed digest of the plaintext. Within a circle, equal bytes
	// have equal sums however they were written.
	Sum  [16]byte
	Size int64
	// Level is 0 for data, and otherwise the height of the list.
	Level uint8
}

// Stored reports whether r names a chunk.
func (r Ref) Stored() bool { return r.ID != ChunkID{} }

const (
	// maxLevel bounds recursion. Lists of minList Refs reach any int64 size
	// well below it.
	maxLevel = 24
	// holeTag stands in an encoded Ref where a chunk has its level.
	holeTag = 0xff
)

// AppendRef appends r's encoding to b.
func AppendRef(b []byte, r Ref) []byte {
	b = binary.AppendUvarint(b, uint64(r.Size))
	if r.Size == 0 {
		return b
	}
	b = append(b, r.Sum[:]...)
	if !r.Stored() {
		return append(b, holeTag)
	}
	b = append(b, r.Level)
	b = append(b, r.ID[:]...)
	return append(b, r.Key[:]...)
}

// ReadRef decodes the Ref at the start of b, which is untrusted. It accepts
// only what AppendRef writes.
func ReadRef(b []byte) (r Ref, rest []byte, err error) {
	size, n := binary.Uvarint(b)
	if n <= 0 || (n > 1 && b[n-1] == 0) || size > MaxSize {
		return Ref{}, nil, fmt.Errorf("%w: bad size in a reference", ErrMalformed)
	}
	r.Size, b = int64(size), b[n:]
	if size == 0 {
		return r, b, nil
	}
	if len(b) <= len(r.Sum) {
		return Ref{}, nil, fmt.Errorf("%w: short reference", ErrMalformed)
	}
	b = b[copy(r.Sum[:], b):]
	tag, b := b[0], b[1:]
	if tag == holeTag {
		return r, b, nil
	}
	if len(b) < len(r.ID)+len(r.Key) {
		return Ref{}, nil, fmt.Errorf("%w: short reference", ErrMalformed)
	}
	r.Level = tag
	b = b[copy(r.ID[:], b):]
	b = b[copy(r.Key[:], b):]
	if !r.Stored() || r.Level > maxLevel || (r.Level == 0 && r.Size > maxData) {
		return Ref{}, nil, fmt.Errorf("%w: impossible reference", ErrMalformed)
	}
	return r, b, nil
}
