package stale

import (
	"bytes"
	"hash/maphash"
	"slices"
)

// lines has the hashes of a text's lines. Bytes that are no text are cut at each newline too.
type lines struct {
	data   []byte
	order  []uint64
	counts map[uint64]int32
}

// seed is secret, so that no other device can make two lines collide.
var seed = maphash.MakeSeed()

func linesOf(data []byte) lines {
	l := lines{data: data, counts: map[uint64]int32{}}
	for line := range bytes.Lines(data) {
		hash := maphash.Bytes(seed, bytes.TrimSuffix(line, []byte("\n")))
		l.order = append(l.order, hash)
		l.counts[hash]++
	}
	return l
}

// contains reports whether l has every line that was added between two versions, and lacks
// every one that was removed, each in its place.
func (l lines) contains(from, to lines) bool {
	for line, count := range to.counts {
		if count > from.counts[line] && l.counts[line] < count {
			return false
		}
	}
	for line, count := range from.counts {
		if count > to.counts[line] && l.counts[line] > to.counts[line] {
			return false
		}
	}
	// Counts cannot tell which of two like lines has changed. If a shortest way from the
	// first version to l leads through the second, then l takes back no step of the change.
	change, ok1 := distance(from, to)
	rest, ok2 := distance(to, l)
	whole, ok3 := distance(from, l)
	return ok1 && ok2 && ok3 && change > 0 && change+rest == whole
}

// mayBeWithin reports whether so many edits may turn l into other.
func (l lines) mayBeWithin(edits int, other lines) bool {
	common := 0
	for line, count := range l.counts {
		common += int(min(count, other.counts[line]))
	}
	if len(l.order)+len(other.order)-2*common > edits {
		return false
	}
	fewest, ok := distance(l, other)
	return !ok || fewest <= edits
}

// maxSteps bounds the work of one comparison, to some tens of milliseconds.
const maxSteps = 1 << 24

// distance returns the fewest lines to add and remove that turn a into b, unless that takes too long to find.
func distance(a, b lines) (int, bool) {
	x, y := a.sharedWith(b), b.sharedWith(a)
	unshared := len(a.order) - len(x) + len(b.order) - len(y)
	// This is Myers's search. reach[r] is how far into x the edits so far can lead, if r of them are removals.
	reach := []int{0}
	for edits, steps := 0, 0; steps < maxSteps; edits++ {
		for removed, i := range reach {
			j := i + edits - 2*removed
			for i < len(x) && j < len(y) && x[i] == y[j] {
				i, j = i+1, j+1
			}
			if i >= len(x) && j >= len(y) {
				return unshared + edits, true
			}
			steps += 1 + i - reach[removed]
			reach[removed] = i
		}
		reach = append(reach, 0)
		for r := len(reach) - 1; r > 0; r-- {
			reach[r] = max(reach[r], reach[r-1]+1)
		}
	}
	return 0, false
}

func (l lines) sharedWith(other lines) []uint64 {
	return slices.DeleteFunc(slices.Clone(l.order), func(line uint64) bool { return other.counts[line] == 0 })
}
