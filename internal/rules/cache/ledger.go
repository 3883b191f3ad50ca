package cache

import "lockbox/internal/rules/causal"

// A Ledger accounts for a cache's spare content, which is all that it holds and need not.
// Between surveys it only adds, so it may overstate. Callers must not change the sets that
// it returns.
type Ledger struct {
	// bytes is no less than the size of the content in counted and partial.
	counted causal.Set
	bytes   int64
	// partial has about how many bytes readers have fetched of versions that are not wanted.
	partial map[causal.Dot]int64
	// excess has the content that the last survey found no place for. It is not counted,
	// and goes as soon as it can. That in expendable needs no other copy.
	excess, expendable causal.Set
	// guarded has the past versions that it found not to be expendable.
	guarded causal.Set
}

// Bytes returns no less than the size of the spare content that has a place.
func (l *Ledger) Bytes() int64 { return l.bytes }

// Counted returns the versions that have a place, whether they are here or on their way.
func (l *Ledger) Counted() causal.Set { return l.counted }

// Excess returns the versions that have none, and those of them that need no other copy.
func (l *Ledger) Excess() (all, expendable causal.Set) { return l.excess, l.expendable }

// Admit gives a place to a version that is yet to be fetched, if the cache is under three
// quarters full or it continues the user's work. The disk's free bytes must leave a quarter
// of the cache besides.
func (l *Ledger) Admit(d causal.Dot, size int64, work bool, cacheSize, free int64) bool {
	if !work && l.bytes+size > cacheSize/4*3 || size+cacheSize/4 > free {
		return false
	}
	l.counted.Add(d)
	l.bytes += size
	return true
}

// Read notes that a reader has fetched some more of a version of the given size.
func (l *Ledger) Read(d causal.Dot, size, more int64) {
	if l.partial == nil {
		l.partial = map[causal.Dot]int64{}
	}
	more = min(more, size-l.partial[d])
	l.partial[d] += more
	l.bytes += more
}

// Partial returns the versions of which readers have fetched parts.
func (l *Ledger) Partial() (dots causal.Set) {
	for d := range l.partial {
		dots.Add(d)
	}
	return dots
}

// Forget stops counting the parts of a version.
func (l *Ledger) Forget(d causal.Dot) {
	l.bytes -= l.partial[d]
	delete(l.partial, d)
}

// Shed is Forget for all of them.
func (l *Ledger) Shed() {
	for _, size := range l.partial {
		l.bytes -= size
	}
	l.partial = nil
}

// Reprieve takes a version out of the excess, since it has been opened.
func (l *Ledger) Reprieve(d causal.Dot) { l.excess.Remove(d) }

// Dropped notes that some versions' content has been let go.
func (l *Ledger) Dropped(dots causal.Set) {
	l.counted.RemoveAll(dots)
	l.excess.RemoveAll(dots)
}

// Count takes what is spare now, and what is about to be dropped. It returns the versions
// that are new to it, whose size the caller must then Add.
func (l *Ledger) Count(spare, leaving causal.Set) (fresh causal.Set) {
	l.excess = l.excess.Intersect(spare.Union(leaving))
	l.expendable = l.expendable.Intersect(l.excess)
	fresh = spare.Minus(l.counted).Minus(l.excess)
	l.counted.AddAll(fresh)
	return fresh
}

// Add is the second half of Count.
func (l *Ledger) Add(bytes int64) { l.bytes += bytes }

// Limits is the room that a cache has.
type Limits struct {
	Size int64
	// Shortfall is how many bytes the disk lacks.
	Shortfall int64
	// Free has the versions that could be dropped just now.
	Free causal.Set
}

// Due reports whether to survey: the cache may be over its size, or the disk is short,
// nothing in excess can go, and something else might. past has the past versions.
func (l *Ledger) Due(room Limits, past causal.Set) bool {
	unsurveyed := l.counted.Intersect(past).Minus(l.guarded)
	return l.bytes > room.Size || room.Shortfall > 0 && len(l.excess.Intersect(room.Free)) == 0 &&
		(len(l.partial)+len(unsurveyed) > 0 || len(l.counted.Intersect(room.Free)) > 0)
}
