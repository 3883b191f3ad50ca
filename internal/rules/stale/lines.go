package stale

import (
	"bytes"
	"hash/maphash"
)

// lines counts a text's lines by their hashes. Bytes that are no text are cut at each newline too.
type lines map[uint64]int32

// seed is secret, so that no other device can make two lines collide.
var seed = maphash.MakeSeed()

func linesOf(data []byte) lines {
	counts := lines{}
	for line := range bytes.Lines(data) {
		counts[maphash.Bytes(seed, bytes.TrimSuffix(line, []byte("\n")))]++
	}
	return counts
}

// contains reports whether l has every line that was added between two versions, and lacks
// every one that was removed. A change of order alone leaves no trace, and so is never contained.
func (l lines) contains(from, to lines) bool {
	changed := false
	for line, count := range to {
		if count > from[line] {
			if changed = true; l[line] < count {
				return false
			}
		}
	}
	for line, count := range from {
		if count > to[line] {
			if changed = true; l[line] > to[line] {
				return false
			}
		}
	}
	return changed
}
