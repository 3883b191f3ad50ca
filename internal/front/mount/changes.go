//go:build linux || darwin

package mount

import (
	"cmp"
	"slices"
)

// changes says what has been done to a file since its last version.
type changes struct {
	rewrite bool // what it held was thrown away, so it is not whole until its program says so
	inPlace bool // something other than an append
	mapped  bool
	// refused says that a write failed, and that its program was told.
	refused bool

	clears  []span // ranges zeroed or cut off
	written []span
	// The draft has clears[:draftedClears], and the bytes of written that are not in fresh.
	draftedClears int
	fresh         []span
	burst         int64 // bytes written since the last look
}

type span struct{ from, to int64 }

func (c *changes) onlyAppends() bool { return !c.rewrite && !c.inPlace }

// wrote notes a write to a file that had a size.
func (c *changes) wrote(s span, size int64) {
	c.inPlace = c.inPlace || s.from != size
	c.written, c.fresh = addSpan(c.written, s), addSpan(c.fresh, s)
	c.burst += s.to - s.from
}

func (c *changes) cleared(s span) {
	c.inPlace = true
	if last := len(c.clears) - 1; last < c.draftedClears || c.clears[last] != s {
		c.clears = append(c.clears, s)
	}
}

func addSpan(spans []span, s span) []span {
	if last := len(spans) - 1; last >= 0 && spans[last].from <= s.from && s.from <= spans[last].to {
		spans[last].to = max(spans[last].to, s.to)
		return spans
	}
	if len(spans) == cap(spans) { // so that writing one page for ever takes no more memory
		spans = mergeSpans(spans)
		spans = slices.Grow(spans, len(spans))
	}
	return append(spans, s)
}

// mergeSpans sorts spans in place, and joins those that touch.
func mergeSpans(spans []span) []span {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	merged := spans[:0]
	for _, s := range spans {
		if last := len(merged) - 1; last >= 0 && s.from <= merged[last].to {
			merged[last].to = max(merged[last].to, s.to)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

func totalSize(spans []span) (n int64) {
	for _, s := range spans {
		n += s.to - s.from
	}
	return n
}
