// Package reorder holds versions that have overtaken others which they need, as the urgent
// lane does the bulk one, and gives them back in the order of their chains.
package reorder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// MaxBytes bounds a Buffer. What does not fit is dropped, and is pulled later.
const MaxBytes = 8 << 20

// A Buffer has what one peer has sent too soon. The zero Buffer is empty.
type Buffer[T any] struct {
	chains [][]entry[T] // each in its chain's order
	bytes  int
}

type entry[T any] struct {
	dot     causal.Dot
	size    int
	version T
}

// Add reports whether there was room for a version that takes so many bytes.
func (b *Buffer[T]) Add(d causal.Dot, size int, version T) bool {
	if b.bytes+size > MaxBytes {
		return false
	}
	i := slices.IndexFunc(b.chains, func(list []entry[T]) bool { return list[0].dot.Chain == d.Chain })
	if i < 0 {
		i, b.chains = len(b.chains), append(b.chains, nil)
	}
	at, _ := slices.BinarySearchFunc(b.chains[i], d, func(e entry[T], d causal.Dot) int { return e.dot.Compare(d) })
	b.chains[i], b.bytes = slices.Insert(b.chains[i], at, entry[T]{d, size, version}), b.bytes+size
	return true
}

// Release offers each chain's versions until one is not taken, and reports whether any was.
func (b *Buffer[T]) Release(take func(T) bool) (moved bool) {
	for i, list := range b.chains {
		for ; len(list) > 0 && take(list[0].version); list = list[1:] {
			b.bytes, list[0], moved = b.bytes-list[0].size, entry[T]{}, true
		}
		b.chains[i] = list
	}
	if b.chains = slices.DeleteFunc(b.chains, func(list []entry[T]) bool { return len(list) == 0 }); len(b.chains) == 0 {
		b.chains = nil
	}
	return moved
}

// Clear drops them all.
func (b *Buffer[T]) Clear() { *b = Buffer[T]{} }
