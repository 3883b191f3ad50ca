package link

import (
	"math/bits"

	"lockbox/internal/base/pool"
)

// Buffers are borrowed only while bytes are moving, so an idle connection
// holds none. There are four sizes to each doubling, which wastes at most a
// fifth of a buffer.
var pools [4 * 24]pool.Pool[[]byte]

const minBuffer = 512

// class returns the pool for n bytes, and the size of that pool's buffers.
func class(n int) (index, size int) {
	n = max(n, minBuffer)
	shift := bits.Len(uint(n-1)) - 3
	steps := (n-1)>>shift + 1 // 5 to 8
	return 4*shift + steps - 5, steps << shift
}

// borrow returns an empty buffer with room for n bytes.
func borrow(n int) *[]byte {
	index, size := class(n)
	b := pools[index].Get()
	if *b == nil {
		*b = make([]byte, 0, size)
	}
	return b
}

// giveBack returns a buffer to its pool, unless an append has outgrown it.
func giveBack(b *[]byte) {
	if index, size := class(cap(*b)); size == cap(*b) {
		*b = (*b)[:0]
		pools[index].Put(b)
	}
}
