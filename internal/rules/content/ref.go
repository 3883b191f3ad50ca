package content

import (
	"encoding/binary"
	"fmt"

	"lockbox/internal/base/compact"
)

// MaxSize is the size of the largest file.
const MaxSize = 1 << 60

// ChunkID is the hash of a chunk's ciphertext.
type ChunkID [32]byte

// Key is a version's content key. The keys of the chunks that a version adds
// are derived from it.
type Key [32]byte

// Ref leads to a run of bytes: one chunk of data, or a chunk of further Refs.
// It holds a key, so it is only ever stored sealed. The zero Ref is the empty
// file, and a Ref with a size but no ID is a hole.
type Ref struct {
	ID  ChunkID
	Key [32]byte
	// Sum is a keyed digest of the plaintext. Within a circle, equal bytes
	// have equal sums however they were written.
	Sum  [16]byte
	Size int64
	// Level is 0 for data. Above that, Children opens the chunk into Refs of
	// lower Levels.
	Level uint8

	form form
	skip uint8 // for a part, how many entries of the list come before it
}

// A form says how a Ref uses its chunk. The values are bits of the encoding.
type form uint8

const (
	// whole: the chunk is the data, or the list.
	whole form = 0
	// spliced: the chunk says which pieces of other chunks make the data or list.
	spliced form = 0x40
	// part: some consecutive entries of a whole list, as a piece of a splice.
	// It has no Sum, and is no node of the tree.
	part form = 0x80
	// nested: a leaf's splice whose pieces may lie in spliced leaves.
	nested = spliced | part
)

func (r Ref) isSplice() bool { return r.form&spliced != 0 }

// height is 0 for a leaf, and for a list one more than its entries', however
// they are stored.
func (r Ref) height() uint8 { return r.Level / levelsPerHeight }

// Each height has three Levels, since a nested splice names splices, and those
// name whole chunks.
const levelsPerHeight = 3

// wholeLevel returns the Level of a whole chunk of that height.
func wholeLevel(height uint8) uint8 { return height * levelsPerHeight }

// asSplice returns the same node, to be stored as a splice.
func (r Ref) asSplice(how form) Ref {
	if r.Level, r.form = wholeLevel(r.height())+1, how; how == nested {
		r.Level++
	}
	return r
}

// mayPrecede reports whether r is as large as the cuts make every node of its
// height but a file's last.
func (r Ref) mayPrecede() bool {
	const tallest = 15 // more than any file fills, and the shift still fits
	return r.Size >= minData<<(minListBits*min(r.height(), tallest))
}

// Stored reports whether r names a chunk.
func (r Ref) Stored() bool { return r.ID != ChunkID{} }

const (
	// maxHeight bounds recursion. Lists of minList Refs reach any int64 size
	// well below it.
	maxHeight = 24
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
	b = append(b, r.height()|byte(r.form))
	if r.form == part {
		b = append(b, r.skip)
	}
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
			r.readChunk(in, tag)
		}
	}
	if !in.OK() {
		return Ref{}, fmt.Errorf("%w: a reference is cut short or impossible", ErrMalformed)
	}
	return r, nil
}

func (r *Ref) readChunk(in *compact.Reader, tag byte) {
	how := form(tag) & (spliced | part)
	height := tag &^ byte(how)
	r.Level = wholeLevel(height)
	switch {
	case how == spliced, how == nested && r.Level == 0:
		*r = r.asSplice(how)
	case how == part && r.Level > 0:
		r.form, r.skip = part, in.Byte()
	case how != whole:
		in.Fail()
	}
	copy(r.ID[:], in.Fixed(len(r.ID)))
	copy(r.Key[:], in.Fixed(len(r.Key)))
	if !r.Stored() || height > maxHeight || (height == 0 && r.Size > maxData) {
		in.Fail()
	}
}
