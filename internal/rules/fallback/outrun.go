package fallback

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// One program's saves show in order. So once a later one can be read here, nothing may stand in for an earlier one.

// leads remembers how far each program's saves have come, among some versions.
type leads struct {
	among causal.Set
	// since says how far back each author's have been read.
	since  map[circle.DeviceID]int64
	latest map[program]int64
}

type program struct {
	author circle.DeviceID
	op     uint32
}

// Outrun reports whether v's program has gone on to save one of the files whose content is here.
func (e *Keeper) Outrun(v *folder.Version, here causal.Set) bool {
	if v.Intent.Op == 0 {
		return false
	}
	l := &e.leads
	if here = here.Intersect(e.Tree.Files); l.since == nil || !here.Includes(l.among) || !l.among.Includes(here) {
		*l = leads{here, map[circle.DeviceID]int64{}, map[program]int64{}}
	}
	if since, read := l.since[v.Author]; !read || v.Time < since {
		l.read(e.Tree, v.Author, v.Time)
	}
	return l.latest[program{v.Author, v.Intent.Op}] > v.Time
}

// read goes back along each chain of an author's. The parts of an import follow nothing, and so have no order to keep.
// Nor does a program read a backup along with its files.
func (l *leads) read(tree *folder.Tree, author circle.DeviceID, since int64) {
	l.since[author] = since
	var done causal.ChainID
	for _, span := range slices.Backward(slices.Collect(l.among.Spans())) {
		for seq := span.To; seq >= span.From && span.Chain != done; seq-- {
			switch v := tree.Get(causal.Dot{Chain: span.Chain, Seq: seq}); {
			case v == nil:
			case v.Author != author || v.Time <= since:
				done = span.Chain
			case len(v.Needs) > 0 && v.Role == folder.Edit && !folder.IsBackupName(v.Name):
				by := program{author, v.Intent.Op}
				l.latest[by] = max(l.latest[by], v.Time)
			}
		}
	}
}
