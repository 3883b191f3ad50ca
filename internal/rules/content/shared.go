package content

import (
	"bytes"
	"iter"
	"slices"
)

// leastRun is the shortest run of equal bytes that is looked for.
const leastRun = 128

// sharedBytes returns the spans of a new leaf that the bases hold, under any of
// the alignments. Like a whole leaf, each has been read and compared.
func (b *bases) sharedBytes(l *leaf, alignments []alignment) (shared []span) {
	for _, a := range alignments {
		start := l.at + a.shift
		for off := max(start, 0); off < start+l.ref.Size; {
			old, ok := a.tree.covering(off, 0)
			if !ok {
				break
			}
			if off = old.end(); !old.Stored() {
				continue
			}
			from := int(start - old.at) // where the new leaf starts in the old
			// What cannot be read is not shared.
			_ = eachSpan(b.lists.store, old.Ref, from, from+len(l.plain), func(sp span, data []byte) {
				sp = sp.shifted(-from)
				for i, j := range equalRuns(data, l.plain[sp.at:sp.end()]) {
					shared = append(shared, sp.within(sp.at+i, sp.at+j))
				}
			})
		}
	}
	return shared
}

// equalRuns yields the bounds of the runs in which a and b, of one length,
// agree. It may miss those shorter than twice leastRun, unless all agrees.
func equalRuns(a, b []byte) iter.Seq2[int, int] {
	agree := func(i int) bool { return i+leastRun <= len(a) && bytes.Equal(a[i:i+leastRun], b[i:i+leastRun]) }
	return func(yield func(from, to int) bool) {
		if bytes.Equal(a, b) {
			yield(0, len(a))
			return
		}
		for i := 0; i < len(a); {
			if !agree(i) {
				i += leastRun
				continue
			}
			from := i
			for from > 0 && a[from-1] == b[from-1] {
				from--
			}
			for agree(i) {
				i += leastRun
			}
			for i < len(a) && a[i] == b[i] {
				i++
			}
			if !yield(from, i) {
				return
			}
		}
	}
}

// sharedEntries returns the pieces of a new list that the bases' lists hold, at
// its start, its middle or its end.
func (b *bases) sharedEntries(r Ref, at int64, entries []Ref) (shared []piece) {
	if b == nil || len(entries) <= listPlan.leastShared {
		return nil
	}
	for _, t := range b.trees {
		var last node
		for _, off := range []int64{at, at + r.Size/2, at + r.Size - 1} {
			n, ok := t.covering(min(off, t.root.Size-1), r.height())
			if !ok || n == last {
				continue
			}
			last = n
			old, _ := b.lists.open(n.Ref) // what cannot be read is not shared
			for _, p := range old.pieces {
				for i, entry := range old.entries[p.at:p.end()] {
					if j := slices.Index(entries, entry); j >= 0 {
						shared = append(shared, piece{chunk: partOf(p.chunk), skip: p.skip + i, at: j, n: 1})
					}
				}
			}
		}
	}
	return shared
}

// partOf returns a part of list that has yet to be given a place and a size.
func partOf(list Ref) Ref { return Ref{ID: list.ID, Key: list.Key, Level: list.Level, form: part} }
