// Package pool reuses large buffers.
//
// sync.Pool keeps a value for each processor that no other can take, and counts
// them all as live. On 32 cores that strands tens of megabytes in each pool of
// large buffers, and the collector doubles it. A Pool here is one stack, held
// weakly, so the heap is sized by the buffers in use and an idle process keeps
// none.
package pool

import (
	"sync"
	"weak"
)

// A Pool holds spare values until the next collection. The zero Pool is ready,
// and is safe for concurrent use.
type Pool[T any] struct {
	mu    sync.Mutex
	spare []weak.Pointer[T]
}

// Get returns the value that was put last, or a new zero one.
func (p *Pool[T]) Get() *T {
	if v := p.take(); v != nil {
		return v
	}
	return new(T)
}

func (p *Pool[T]) take() (v *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for last := len(p.spare) - 1; last >= 0 && v == nil; last-- {
		v, p.spare = p.spare[last].Value(), p.spare[:last]
	}
	return v
}

// Put offers v for reuse. The caller must not touch it again.
func (p *Pool[T]) Put(v *T) {
	w := weak.Make(v)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spare = append(p.spare, w)
}
