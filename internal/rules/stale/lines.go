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

// takesAfter reports whether l has most of the words that were added between two versions, and lacks most of those
// that were removed. Unlike contains, it lets l go on with the very lines that were changed.
func (l lines) takesAfter(from, to lines) bool {
	words := map[uint64][3]int32{}
	for i, text := range []lines{from, to, l} {
		for word := range bytes.FieldsSeq(text.data) {
			hash := maphash.Bytes(seed, word)
			counts := words[hash]
			counts[i]++
			words[hash] = counts
		}
	}
	var added, kept, removed, back int32
	for _, counts := range words {
		was, then, now := counts[0], counts[1], counts[2]
		if then > was {
			added, kept = added+then-was, kept+max(0, min(now, then)-was)
		} else {
			removed, back = removed+was-then, back+max(0, min(now, was)-then)
		}
	}
	if added == 0 { // An unrelated text lacks the removed words too.
		return 2*back < removed && len(l.sharedWith(to)) > 0
	}
	return 2*kept > added && 2*back <= removed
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
