// Package upkeep decides how much of a disk may be filled, and when thinning history or
// collecting chunks is worth its cost. It does no I/O.
package upkeep

import (
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// MinGarbage is how much may be garbage before a collection, which walks the whole store.
const MinGarbage = 16 << 20

// add adds a size that a version states, and stops short of overflowing.
func add(sum *int64, size int64) { *sum = min(*sum+size, content.MaxSize) }

// Garbage estimates what a collection would free.
type Garbage struct {
	// Kept is the size of the packs after the last collection. Since then, versions have
	// claimed at most so many bytes more, and released about so many.
	Kept, Claimed, Released int64
}

// Claim notes content that has become whole.
func (g *Garbage) Claim(size int64) { add(&g.Claimed, size) }

// Release notes content that has been let go.
func (g *Garbage) Release(size int64) { add(&g.Released, size) }

// Unclaimed reports whether the packs have grown by enough that no version may want. short
// says that files are missing for want of space, and periodic that an hour has passed.
func (g *Garbage) Unclaimed(packs int64, short, periodic bool) bool {
	g.Kept = min(g.Kept, packs)
	grown := packs - g.Kept
	// Claims are overstated by edits, so growth alone calls for a collection now and then.
	return grown-g.Claimed > g.enough() || periodic && grown > max(16*MinGarbage, g.Kept) || short && grown > 0
}

// Due reports whether enough has been released. On a tight disk, anything is.
func (g *Garbage) Due(tight, periodic bool) bool {
	return g.Released > g.enough() || g.Released > 0 && (tight || periodic && g.Released > g.Kept/64)
}

func (g *Garbage) enough() int64 { return max(MinGarbage, g.Kept/8) }

// Backlog counts what has been replaced since history was last thinned.
type Backlog struct {
	Versions int
	bytes    int64
}

// Add notes what a replaced version costs to keep.
func (b *Backlog) Add(cost int64) { add(&b.bytes, cost) }

// Due reports whether it is worth thinning a history of so many versions again. That keeps
// the cost of thinning in step with the saves.
func (b *Backlog) Due(past int, keep folder.Retention) bool {
	room := keep.Bytes
	if room == 0 {
		room = folder.DefaultBytes
	}
	return b.Versions > max(256, past/4) || b.bytes > max(MinGarbage, room/16) || keep.Age == folder.None && b.Versions > 0
}
