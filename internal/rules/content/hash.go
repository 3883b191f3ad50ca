package content

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// HashChunk returns the id of a sealed chunk: its BLAKE3 hash.
func HashChunk(sealed []byte) ChunkID {
	return rootHash(hashNode(sealed, &guts.IV, 0, 0))
}

// A hashKey is a key for BLAKE3's keyed mode.
type hashKey [8]uint32

func newHashKey(key [32]byte) (k hashKey) {
	for i := range k {
		k[i] = binary.LittleEndian.Uint32(key[4*i:])
	}
	return k
}

func (k *hashKey) hash(p []byte) [32]byte {
	return rootHash(hashNode(p, (*[8]uint32)(k), 0, guts.FlagKeyedHash))
}

func (k *hashKey) sum(p []byte) [16]byte {
	h := k.hash(p)
	return [16]byte(h[:])
}

func rootHash(n guts.Node) [32]byte {
	n.Flags |= guts.FlagRoot
	out := guts.WordsToBytes(guts.CompressNode(n))
	return [32]byte(out[:])
}

// hashNode walks BLAKE3's tree over the library's vector routines. The
// library's own Hasher allocates on inputs of a chunk's size, and splits them
// among goroutines, though our callers already hash many chunks at once.
func hashNode(p []byte, key *[8]uint32, counter uint64, flags uint32) guts.Node {
	if len(p) <= guts.MaxSIMD*guts.ChunkSize {
		return guts.CompressSlice(p, key, counter, flags)
	}
	half := 1 << (bits.Len(uint(len(p)-1)) - 1)
	left := guts.ChainingValue(hashNode(p[:half], key, counter, flags))
	right := guts.ChainingValue(hashNode(p[half:], key, counter+uint64(half/guts.ChunkSize), flags))
	return guts.ParentNode(left, right, key, flags)
}
