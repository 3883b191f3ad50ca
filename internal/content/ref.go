package content

import (
	"encoding/binary"
	"fmt"

	"lockbox/internal/compact"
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

// ReadRef reads a Ref from untrusted input. It accepts only what AppendRef
// writes.
func ReadRef(in *compact.Reader) (Ref, error) {
	r := Ref{Size: int64(in.UpTo(MaxSize))}
	if r.Size > 0 {
		copy(r.Sum[:], in.Fixed(len(r.Sum)))
		if tag := in.Byte(); tag != holeTag {
			r.Level = tag
			copy(r.ID[:], in.Fixed(len(r.ID)))
			copy(r.Key[:], in.Fixed(len(r.Key)))
			if !r.Stored() || r.Level > maxLevel || (r.Level == 0 && r.Size > maxData) {
				in.Fail()
			}
		}
	}
	if !in.OK() {
		return Ref{}, fmt.Errorf("%w: a reference is cut short or impossible", ErrMalformed)
	}
	return r, nil
}
