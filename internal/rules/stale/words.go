package stale

import (
	"bytes"
	"hash/maphash"
	"unicode"
)

// A wording counts what a save does with the words of a change. Unlike lines, those let it go on with the very lines that were changed.
type wording struct {
	// The change has added and removed words. The save has kept some of the first, and brought back some of the second.
	added, kept, removed, back int32
	// before is how many the earlier version had, and shared how many of those the save has.
	before, shared int32
}

func (l lines) wordingOf(from, to lines, isGap func(rune) bool) (w wording) {
	words := map[uint64][3]int32{}
	for i, text := range []lines{from, to, l} {
		for word := range bytes.FieldsFuncSeq(text.data, isGap) {
			hash := maphash.Bytes(seed, word)
			counts := words[hash]
			counts[i]++
			words[hash] = counts
		}
	}
	for _, counts := range words {
		was, then, now := counts[0], counts[1], counts[2]
		w.before, w.shared = w.before+was, w.shared+min(was, now)
		if then > was {
			w.added, w.kept = w.added+then-was, w.kept+max(0, min(now, then)-was)
		} else {
			w.removed, w.back = w.removed+was-then, w.back+max(0, min(now, was)-then)
		}
	}
	return w
}

// takesAfter reports whether l has most of the words that were added between two versions, and lacks most of those that were removed.
func (l lines) takesAfter(from, to lines) bool {
	w := l.wordingOf(from, to, unicode.IsSpace)
	if w.added == 0 { // An unrelated text lacks the removed words too.
		return 2*w.back < w.removed && len(l.sharedWith(to)) > 0
	}
	return 2*w.kept > w.added && 2*w.back <= w.removed
}

// undoes reports whether l is no new text, and has taken back most of a change. One that only puts
// a third word in the place of a changed one has not. Commas part words too, as in JSON on one line.
func (l lines) undoes(from, to lines) bool {
	w := l.wordingOf(from, to, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	return 2*w.shared > w.before && (2*w.back > w.removed || w.added > w.removed && 2*w.kept < w.added-w.removed)
}
