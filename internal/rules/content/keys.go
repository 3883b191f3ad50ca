package content

import (
	"encoding/binary"
	"fmt"
	"io"
)

// keys derives the keys of one version's new chunks.
type keys struct {
	content Key
	salt    [16]byte
	issued  uint64
}

func newKeys(rand io.Reader) (keys, error) {
	var seed [48]byte
	if _, err := io.ReadFull(rand, seed[:]); err != nil {
		return keys{}, fmt.Errorf("make a content key: %w", err)
	}
	return keys{content: Key(seed[:32]), salt: [16]byte(seed[32:])}, nil
}

// next returns a key that it has never returned before.
func (k *keys) next() [32]byte {
	var input [24]byte
	binary.LittleEndian.PutUint64(input[copy(input[:], k.salt[:]):], k.issued)
	k.issued++
	key := newHashKey(k.content)
	return key.hash(input[:])
}

// forLeaf sets aside the keys that one leaf may need, so that they can
// be derived on another goroutine, and only if they are used.
func (k *keys) forLeaf() keys {
	const most = 2 // a splice, and the chunk of its fresh pieces
	own := *k
	k.issued += most
	return own
}
