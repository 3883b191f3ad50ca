package format1

import (
	"bytes"
	"cmp"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/content"
	"lockbox/internal/folder"
)

// Migration is an index as format 2 has it. Each part is to be written before the
// next, so that a peer which has only some of them is missing no file.
type Migration struct {
	// Current carries the versions that nothing has replaced, directories first.
	Current []folder.Draft
	// Cuts says how far each line is replaced.
	Cuts []folder.Cut
	// History carries the versions that were kept after they were replaced.
	History []folder.Draft
	// Incomplete says that a current version's envelope is lost.
	Incomplete bool
}

// Migrate works out what is replaced. whole says whether some content is all on the
// disk, and now is the time in Unix nanoseconds.
func (x *Index) Migrate(whole func(content.Ref) bool, now int64) (m Migration) {
	lines := map[[16]byte][]*Version{}
	var work []*Version
	shown := map[*Version]bool{}
	for _, v := range x.Versions {
		lines[v.Place.Line] = append(lines[v.Place.Line], v)
		// One that was whole once still counts, or an older one would pass for current.
		if v.Kind != folder.Stub && (v.shownAt != 0 || whole(v.Content)) {
			work, shown[v] = append(work, v), true
		}
	}
	for _, line := range lines {
		slices.SortFunc(line, func(a, b *Version) int { return cmp.Compare(a.Place.N, b.Place.N) })
	}
	// The earliest go first, so that each version is put down to what first replaced it.
	slices.SortFunc(work, func(a, b *Version) int { return cmp.Or(cmp.Compare(b.Time, a.Time), bytes.Compare(a.ID[:], b.ID[:])) })
	cuts, by := map[[16]byte]uint32{}, map[*Version]*Version{}
	for len(work) > 0 {
		v := work[len(work)-1]
		work = work[:len(work)-1]
		for _, c := range append([]folder.Cut{{Line: v.Place.Line, N: v.Place.N - 1}}, v.Replaces...) {
			if c.N > cuts[c.Line] {
				cuts[c.Line] = c.N
			}
			line := lines[c.Line]
			for ; len(line) > 0 && line[0].Place.N <= c.N; line = line[1:] {
				by[line[0]], work = v, append(work, line[0])
			}
			lines[c.Line] = line
		}
	}
	m.Incomplete = slices.ContainsFunc(x.Lost, func(c folder.Cut) bool { return c.N > cuts[c.Line] })

	for _, v := range x.Versions {
		next := by[v]
		if deletion := v.deletedDir || v.Kind == folder.Deleted && v.Rank <= 0; shown[v] && next == nil && deletion {
			next, cuts[v.Place.Line] = v, max(cuts[v.Place.Line], v.Place.N)
		}
		if !shown[v] || next != nil && v.Kind == folder.Deleted {
			continue
		} else if d := v.carrier(next, now); next == nil {
			m.Current = append(m.Current, d)
		} else {
			m.History = append(m.History, d)
		}
	}
	slices.SortStableFunc(m.Current, func(a, b folder.Draft) int { return cmp.Compare(b.Kind/folder.Dir, a.Kind/folder.Dir) })
	slices.SortStableFunc(m.History, func(a, b folder.Draft) int { return cmp.Compare(b.Extra.Origin.Time, a.Extra.Origin.Time) })
	for line, n := range cuts {
		m.Cuts = append(m.Cuts, folder.Cut{Line: line, N: n})
	}
	slices.SortFunc(m.Cuts, func(a, b folder.Cut) int { return bytes.Compare(a.Line[:], b.Line[:]) })
	return m
}

// carrier returns the draft that carries v, which next has replaced unless it is
// nil. Every device gives it the same file id.
func (v *Version) carrier(next *Version, now int64) folder.Draft {
	d, o := folder.Draft{Meta: v.Meta}, &folder.Origin{ID: v.ID, Author: v.Author, Time: v.Time, Place: v.Place}
	if v.Kind != folder.Dir {
		d.File = folder.FileID(v.ID[:])
	}
	if next != nil {
		o.Went = cmp.Or(next.shownAt*1e9, now)
		o.By = folder.Removal{Authors: []circle.DeviceID{next.Author}, Time: next.Time, Deleted: next.deletedDir || next.Kind == folder.Deleted}
	}
	d.SetOrigin(o)
	return d
}
