//go:build !race

package model

import (
	"iter"
	"math/bits"
	"slices"
)

// A set holds versions: bit i stands for the i-th that was written.
type set uint8

const everything = ^set(0)

// each yields the members of s, oldest first, each with its index.
func (s set) each() iter.Seq2[int, set] {
	return func(yield func(int, set) bool) {
		for rest := s; rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros8(uint8(rest)), rest&-rest) {
				return
			}
		}
	}
}

func (s set) within(t set) bool { return s&^t == 0 }
func (s set) size() int         { return bits.OnesCount8(uint8(s)) }

// A graph is every version that was written. A version names only earlier ones.
type graph struct {
	count    uint8
	replaces [8]set
	follows  [8]set // The change before it of those that belong together; for a move, the edit that it was made on.
	borrows  [8]set // The content that it needs and its author lacked. Only mutants write such versions.
	files    [3]set // The versions of each file. Moves are a file of their own.
	strikes  set    // Versions that remove others and have no content.
	deletes  set    // The strikes by which a user meant to delete the whole file.
	moves    set    // Those that need no content.
}

func (g *graph) written() set { return 1<<g.count - 1 }
func (g *graph) edits() set   { return g.written() &^ g.strikes &^ g.moves }

// below returns all that tops replace, directly or by way of the headers in through.
func (g *graph) below(tops, through set) (found set) {
	for i := int(g.count) - 1; i >= 0; i-- {
		if (tops|found&through)>>i&1 != 0 {
			found |= g.replaces[i]
		}
	}
	return found
}

// fileOf returns all versions of the file that v belongs to.
func (g *graph) fileOf(v set) set {
	return g.files[slices.IndexFunc(g.files[:], func(f set) bool { return f&v != 0 })]
}

// A device is what one member knows and holds.
type device struct {
	headers   set // Admitted, and not forgotten.
	stubs     set // The headers whose envelope is not here.
	content   set // Whole on this disk.
	marks     set // Said to have been whole on two members.
	unsaved   set // The marks that a crash would lose.
	forgotten set // Removed by a checkpoint.
	listed    set // Kept by a checkpoint.
	vouched   set // Listed as firm.
	own       set // Written here.
	parts     set // Only the changed bytes are here. Mutants only.
	rumours   set // Once seen in a peer's report. Mutants only.
	cache     bool
	asleep    bool // It takes no step, and wakes only when a group comes to rest.
	refilling bool // Its disk was emptied, and it does not answer yet.
}

func (d device) known() set { return d.headers | d.forgotten }

// holes returns the listed versions whose very header is missing.
func (d device) holes() set { return d.listed &^ d.headers }

func (d device) forget(gone set) device {
	d.forgotten |= gone
	for _, s := range []*set{&d.headers, &d.stubs, &d.marks, &d.unsaved, &d.listed, &d.vouched, &d.own, &d.parts, &d.rumours} {
		*s &^= gone
	}
	return d
}

func (d device) bytes() [13]set {
	key := [13]set{d.headers, d.stubs, d.content, d.marks, d.unsaved, d.forgotten, d.listed, d.vouched, d.own, d.parts, d.rumours}
	if d.cache {
		key[11] = 1
	}
	if d.asleep {
		key[11] += 2
	}
	if d.refilling {
		key[12] = 1
	}
	return key
}

// A world is one state of the search.
type world struct {
	graph   graph
	devices [3]device // Sorted, so that states that differ only in who is who count once.
	synced  set       // The truth: what has been whole on two disks at once.
	lies    set       // Marked though never synced.
	orphans set       // Written by a device that has been evicted.
	faults  int8      // How many have happened.
}

// with returns the world in which device n has become d.
func (w world) with(n int, d device) world {
	w.devices[n] = d
	w.synced |= d.content & (w.devices[(n+1)%3].content | w.devices[(n+2)%3].content)
	slices.SortFunc(w.devices[:], func(a, b device) int {
		x, y := a.bytes(), b.bytes()
		return slices.Compare(x[:], y[:])
	})
	return w
}
