// Package fetch gets the content of versions from peers: from one for each chunk,
// and from all at once. It does no network I/O and reads no clock. Its owner says
// which versions to get, takes the requests out, and says when they are answered.
//
// A fetch walks a version's tree and asks only for what the store lacks, so a
// transfer resumes wherever it was cut. A demand is for one chunk that a program
// is waiting to read, and goes ahead of all fetches.
//
// Invariant: a version is called whole only if a walk has found each of its chunks
// since the store last lost one.
package fetch

import (
	"errors"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/storage/chunks"
)

const (
	// Small is the largest content that travels along with its version.
	Small = 1 << 20
	// A fetch looks this many missing chunks ahead, so a file of any size
	// takes little memory.
	lookAhead = 64
	// maxSteps bounds the chunks that one call walks past.
	maxSteps = 2048
)

// Rank says how pressing a fetch is. The lowest goes first.
type Rank uint8

// The ranks.
const (
	// Awaited is a save that someone may be waiting for.
	Awaited Rank = iota
	// Needed has no second copy, or is pinned.
	Needed
	Spare
	rankCount
)

// Finding is what a short walk says of some content.
type Finding uint8

// The findings.
const (
	Lacking Finding = iota
	// Unsure means that all that was looked at is here.
	Unsure
	Whole
)

// Fetcher is not safe for concurrent use.
type Fetcher struct {
	Stock *chunks.Stock
	// Whole is called when a version's content is all here. A commit on the given
	// lane makes it durable.
	Whole func(causal.Dot, lane.Lane)
	// Fits reports whether the disk has room for so many more bytes.
	Fits func(int64) bool
	// Mends, if set, reports whether a version is a repair that may take so many bytes all the same.
	Mends func(causal.Dot, int64) bool
	// Barred, if set, reports whether a version's fetch may only walk, and ask for nothing.
	Barred func(causal.Dot) bool

	fetches []*fetch // oldest first, with some that have ended
	byDot   map[causal.Dot]*fetch
	dots    causal.Set        // byDot's keys
	active  [rankCount][2]int // small and large
	asked   map[content.ChunkID]*request
	demands map[content.ChunkID]*Demand
	sources []*Source
}

type fetch struct {
	dot     causal.Dot
	rank    Rank
	root    content.Ref
	stack   []step
	missing []content.Ref // to ask for
	opened  map[content.Ref]bool
	// lacked counts the chunks and lists that have been passed without being whole.
	lacked, inFlight int
	generation       uint64
	commit           lane.Lane
	barred           func(causal.Dot) bool
	// offered is a source that has the content, whatever its report says.
	offered *Source
	failed  []*Source
	// measuring is set while only lists are fetched, to learn how much is needed: a
	// large file may be mostly holes, or mostly here.
	measuring bool
	needed    int64
	// reserved is the room that it is yet to ask for.
	reserved int64
	// hopeless is set if a list does not open, or the content does not fit.
	hopeless, ended bool
	// part, if not nil, is all that it is to get of the version.
	part *Part
}

// A step looks at a chunk or, if closing is set, leaves a list whose chunks have
// all been looked at.
type step struct {
	ref     content.Ref
	closing bool
	lacked  int // the fetch's count as the list was opened
}

// Try walks a little of some content. If it is whole, a commit on the lane makes it durable.
func (x *Fetcher) Try(ref content.Ref) (commit lane.Lane, found Finding) {
	if !ref.Stored() {
		return lane.Urgent, Whole
	} else if ref.Level == 0 {
		if commit, here := x.Stock.Chunks.Has(ref.ID); here {
			return commit, Whole
		}
		return lane.Urgent, Lacking
	}
	t := &fetch{}
	x.restart(t, ref)
	if x.walk(t, 1); t.complete() {
		found = Whole
	} else if t.walkable() {
		found = Unsure
	}
	return t.commit, found
}

// Start begins to get a version's content, unless that has begun. offered may be nil.
func (x *Fetcher) Start(d causal.Dot, ref content.Ref, rank Rank, offered *Source) {
	t := x.byDot[d]
	if t == nil {
		t = &fetch{dot: d, rank: rank, barred: x.Barred}
		if ref.Size > Small {
			t.measuring = !x.reserve(t, ref.Size)
		}
		x.add(t, ref)
	}
	if x.Promote(d, rank); offered != nil {
		t.offered = offered
	}
	x.advance(t)
}

func (x *Fetcher) add(t *fetch, ref content.Ref) {
	if x.byDot == nil {
		x.byDot, x.asked = map[causal.Dot]*fetch{}, map[content.ChunkID]*request{}
	}
	x.restart(t, ref)
	x.fetches, x.byDot[t.dot] = append(x.fetches, t), t
	x.dots.Add(t.dot)
	x.count(t, 1)
}

// reserve reports whether a fetch has room beside those that are as pressing, so
// that several do not fill the disk with their halves.
func (x *Fetcher) reserve(t *fetch, size int64) bool {
	total := size
	for _, other := range x.fetches {
		if !other.ended && other.rank <= t.rank {
			total += max(0, other.reserved)
		}
	}
	if !x.Fits(total) && !x.mends(t, size) {
		return false
	}
	t.reserved = size
	return true
}

func (x *Fetcher) mends(t *fetch, size int64) bool { return x.Mends != nil && x.Mends(t.dot, size) }

// Accepts reports whether chunks may come: the disk has room, or a repair is under way.
func (x *Fetcher) Accepts() bool {
	return x.Fits(0) || slices.ContainsFunc(x.fetches, func(t *fetch) bool { return !t.ended && x.mends(t, 0) })
}

// Promote makes a fetch that is under way at least so pressing.
func (x *Fetcher) Promote(d causal.Dot, rank Rank) {
	if t := x.byDot[d]; t != nil {
		x.count(t, -1)
		t.rank = min(t.rank, rank)
		x.count(t, 1)
	}
}

func (x *Fetcher) count(t *fetch, delta int) { x.active[t.rank][btoi(t.root.Size > Small)] += delta }

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (x *Fetcher) restart(t *fetch, ref content.Ref) {
	t.root, t.stack, t.missing, t.opened = ref, []step{{ref: ref}}, nil, nil
	if t.part != nil {
		t.stack = t.part.steps()
	}
	t.lacked, t.generation = t.inFlight, x.Stock.Chunks.Generation()
}

// Stop gives up on a version, and reports whether it was being fetched.
func (x *Fetcher) Stop(d causal.Dot) bool {
	t := x.byDot[d]
	if t == nil {
		return false
	}
	complete := t.complete()
	t.ended, t.stack, t.missing, t.opened = true, nil, nil, nil
	delete(x.byDot, d)
	x.dots.Remove(d)
	x.count(t, -1)
	if t.part != nil {
		t.part.Ended(complete, slices.Contains(t.failed, t.part.From))
	}
	return true
}

// Active returns how many versions are being fetched at a rank or ahead of it, and
// how many of them are large.
func (x *Fetcher) Active(rank Rank) (all, large int) {
	for _, n := range x.active[:rank+1] {
		all, large = all+n[0]+n[1], large+n[1]
	}
	return all, large
}

// Has reports whether a version is being fetched.
func (x *Fetcher) Has(d causal.Dot) bool { return x.byDot[d] != nil }

// Dots returns the versions that are being fetched.
func (x *Fetcher) Dots() causal.Set { return slices.Clone(x.dots) }

// Finishing reports whether a version's content is about to be whole: it is small and
// on its way, or no chunk of it has been found missing.
func (x *Fetcher) Finishing(d causal.Dot) bool {
	t := x.byDot[d]
	return t != nil && t.part == nil && (t.inFlight > 0 && t.root.Size <= Small || t.lacked == 0)
}

// Walking reports whether some content may be all here, and not yet found to be, or
// is being put together from parts of which no source has all.
func (x *Fetcher) Walking() bool {
	return slices.ContainsFunc(x.fetches, func(t *fetch) bool {
		return !t.ended && t.part == nil && (t.walkable() || t.inFlight > 0 && !slices.ContainsFunc(x.sources, func(s *Source) bool { return s.Holds(t.dot) }))
	})
}

// Walkable reports whether Sweep has a walk to go on with.
func (x *Fetcher) Walkable() bool { return slices.ContainsFunc(x.fetches, (*fetch).walkable) }

func (t *fetch) walkable() bool { return len(t.missing) == 0 && len(t.stack) > 0 && !t.hopeless }

func (t *fetch) complete() bool { return len(t.stack)+len(t.missing)+t.inFlight == 0 && !t.hopeless }

// Sweep goes on with long walks. It ends the fetches that no source can serve, and
// returns them. Those that have no room, or do not open, are in hopeless instead.
func (x *Fetcher) Sweep() (unserved, hopeless []causal.Dot) {
	for _, t := range x.fetches {
		if !t.ended && t.walkable() {
			x.advance(t)
		}
		switch {
		case t.ended || t.inFlight > 0 || t.walkable():
		case t.hopeless || !x.Fits(0) && !x.mends(t, 0):
			hopeless = append(hopeless, t.dot)
			x.Stop(t.dot)
		case !slices.ContainsFunc(x.sources, t.servedBy):
			unserved = append(unserved, t.dot)
			x.Stop(t.dot)
		}
	}
	if x.fetches = slices.DeleteFunc(x.fetches, func(t *fetch) bool { return t.ended }); len(x.fetches)+len(x.asked) == 0 {
		x.fetches, x.byDot, x.asked = nil, nil, nil // maps never shrink by themselves
	}
	return unserved, hopeless
}

func (t *fetch) servedBy(s *Source) bool {
	return (s == t.offered || s.Holds(t.dot)) && !slices.Contains(t.failed, s) && (t.barred == nil || !t.barred(t.dot))
}

// advance walks on until enough is known to be missing, or nothing is.
func (x *Fetcher) advance(t *fetch) {
	if t.ended {
		return
	}
	had := len(t.missing)
	x.walk(t, lookAhead)
	if t.complete() && t.measuring {
		if t.measuring, t.hopeless = false, t.needed > 0 && !x.reserve(t, t.needed); t.hopeless {
			return
		}
		x.restart(t, t.root)
		x.walk(t, lookAhead)
	}
	if t.complete() && t.generation != x.Stock.Chunks.Generation() {
		x.restart(t, t.root) // The walk may have passed a chunk that has gone since.
		x.walk(t, lookAhead)
	}
	if t.complete() {
		x.Stop(t.dot)
		if t.part == nil {
			x.Whole(t.dot, t.commit)
		}
	} else if had == 0 && len(t.missing) > 0 || t.inFlight == 0 {
		for _, s := range x.sources {
			if (s.hasRoom() || t.rank == Awaited && s.hasRoomForSave()) && t.servedBy(s) {
				s.Wake()
			}
		}
	}
}

func (x *Fetcher) walk(t *fetch, enough int) {
	for steps := 0; len(t.stack) > 0 && len(t.missing) < enough && steps < maxSteps && !t.hopeless; steps++ {
		s := t.stack[len(t.stack)-1]
		t.stack = t.stack[:len(t.stack)-1]
		switch {
		case s.closing:
			if t.lacked == s.lacked {
				x.Stock.NoteWhole(s.ref, t.commit, t.generation)
			}
		case t.opened[s.ref]:
			if _, whole := x.Stock.KnownWhole(s.ref); !whole {
				t.lacked++
			}
		case s.ref.Stored():
			x.look(t, s.ref)
		}
	}
}

func (x *Fetcher) look(t *fetch, ref content.Ref) {
	if commit, ok := x.Stock.KnownWhole(ref); ref.Level > 0 && ok {
		t.commit = max(t.commit, commit)
		return
	}
	commit, here := x.Stock.Chunks.Has(ref.ID)
	if t.commit = max(t.commit, commit); here && ref.Level > 0 {
		children, err := x.Stock.Children(ref)
		if t.hopeless, here = errors.Is(err, chunks.ErrBadList), err == nil; here {
			if t.opened == nil {
				t.opened = map[content.Ref]bool{}
			}
			t.opened[ref], t.stack = true, append(t.stack, step{ref, true, t.lacked})
			for _, child := range slices.Backward(children) {
				t.stack = append(t.stack, step{ref: child})
			}
		}
	}
	if !here && t.measuring && ref.Level == 0 {
		t.needed, t.lacked = t.needed+ref.Size, t.lacked+1
	} else if !here && !t.hopeless {
		t.missing, t.lacked = append(t.missing, ref), t.lacked+1
	}
}
