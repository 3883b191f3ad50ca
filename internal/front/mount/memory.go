package mount

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// maxHeld bounds the memory that all open files together take for unsaved changes and for
// chunks that they have read. One file takes up to about 12 MiB.
const maxHeld = 96 << 20

// A budget keeps the open files within maxHeld. It is safe for concurrent use.
type budget struct {
	shedding sync.Mutex // taken with no other lock

	mu    sync.Mutex
	held  map[*openFile]int64
	total int64
}

// count notes what f takes now. It needs f's lock, for reading at least.
func (b *budget) count(f *openFile) {
	var bytes int64
	if f.editor != nil {
		bytes = f.editor.Held()
	}
	if f.source != nil {
		bytes += f.source.Held()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.total += bytes - b.held[f]; bytes == 0 {
		delete(b.held, f)
	} else {
		b.held[f] = bytes
	}
}

func (b *budget) exceeds(limit int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.total > limit
}

// makeRoom is called before a file is read or written, with no lock. Over the budget, it has the
// files that take most move their changes to the store, sealed, until a quarter is free.
// It fails only if that leaves no room.
func (b *budget) makeRoom() (failed error) {
	if !b.exceeds(maxHeld) {
		return nil
	}
	b.shedding.Lock()
	defer b.shedding.Unlock()
	if !b.exceeds(maxHeld) {
		return nil
	}
	b.mu.Lock()
	held := maps.Clone(b.held)
	b.mu.Unlock()
	for _, f := range slices.SortedFunc(maps.Keys(held), func(f, g *openFile) int { return cmp.Compare(held[g], held[f]) }) {
		if !b.exceeds(maxHeld / 4 * 3) {
			break
		} else if !f.mu.TryLock() { // It may be waiting for a peer.
			continue
		}
		if f.source != nil {
			f.source.Shed()
		}
		if f.editor != nil && failed == nil {
			failed = f.editor.Shed()
		}
		b.count(f)
		f.mu.Unlock()
	}
	if !b.exceeds(maxHeld) {
		return nil
	}
	return failed
}
