package content

import "lockbox/internal/base/pool"

// blockSize is how much plaintext one goroutine seals at a time.
const blockSize = 1 << 20

type block [blockSize]byte

var blocks pool.Pool[block]

// A buffer is pooled space for plaintext on its way to being cut.
type buffer struct{ bytes []byte }

// newBuffer returns a buffer of at least size bytes, which is at most blockSize.
func newBuffer(size int) buffer {
	if size <= len(chunkBuffer{}) {
		return buffer{newChunkBuffer()[:]}
	}
	return buffer{blocks.Get()[:]}
}

func (b buffer) free() {
	if len(b.bytes) == blockSize {
		blocks.Put((*block)(b.bytes))
	} else {
		(*chunkBuffer)(b.bytes).free()
	}
}
