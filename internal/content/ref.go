package content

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
