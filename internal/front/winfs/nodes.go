//go:build windows || libfuse

package winfs

import (
	"sync"

	"lockbox/internal/front/mount"
)

// generation is how many other files are used, at least, before one is forgotten.
const generation = 16 << 10

// nodes holds the references that requests have done with. The core keeps what it knows of a file in
// its node, such as who wrote what is about to be renamed. A directory's has its local names, which
// must not change, so it stays until it is removed.
type nodes struct {
	forget func(node, lookups uint64)

	mu                  sync.Mutex
	dirs, recent, older map[uint64]uint64 // references, by node
}

func newNodes(forget func(node, lookups uint64)) *nodes {
	return &nodes{forget: forget, dirs: map[uint64]uint64{}, recent: map[uint64]uint64{}}
}

// keep takes over a reference.
func (ns *nodes) keep(e mount.Entry) {
	var old map[uint64]uint64
	ns.mu.Lock()
	if isDir(e.Attr) && ns.recent[e.Node] == 0 {
		ns.dirs[e.Node]++
	} else if ns.recent[e.Node]++; len(ns.recent) > generation {
		old, ns.older, ns.recent = ns.older, ns.recent, map[uint64]uint64{}
	}
	ns.mu.Unlock()
	for node, lookups := range old {
		ns.forget(node, lookups)
	}
}

// keepRemoved is keep for a directory that may now go as a file does.
func (ns *nodes) keepRemoved(dir mount.Entry) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.recent[dir.Node] += ns.dirs[dir.Node] + 1
	delete(ns.dirs, dir.Node)
}
