package format1

import (
	"bytes"
	"cmp"
	"slices"

	"lockbox/internal/folder"
)

// A cut says how far a line is replaced, and what replaced it that far.
type cut struct {
	n  uint32
	by *Version
}

func byPlace(v *Version, p folder.Cut) int {
	return cmp.Or(bytes.Compare(v.Place.Line[:], p.Line[:]), cmp.Compare(v.Place.N, p.N))
}

// sameStretch reports whether two places of a line belong to one file.
func sameStretch(a, b folder.Cut) bool {
	const second, length = 1 << 31, 1 << 16
	return a.N < second && b.N < second || a.N/length == b.N/length
}

// replace applies format 1's rules to versions whose shown is set. It fills in their
// by, and returns the cut of each line that has one.
func replace(versions []*Version) map[[16]byte]cut {
	sorted := slices.SortedFunc(slices.Values(versions), func(a, b *Version) int { return byPlace(a, b.Place) })
	var work []*Version
	for i, v := range sorted {
		// A cloned disk can put two versions at one place, and then either gives both effect.
		beside := func(j int) bool { return j >= 0 && j < len(sorted) && sorted[j].Place == v.Place && sorted[j].shown }
		if (v.Place.N > 1 || len(v.Replaces) > 0) && (v.shown || beside(i-1) || beside(i+1)) {
			work = append(work, v)
		}
	}
	// The earliest go first, so that each version is put down to what first replaced it.
	slices.SortFunc(work, func(a, b *Version) int { return cmp.Or(cmp.Compare(b.Time, a.Time), bytes.Compare(a.ID[:], b.ID[:])) })
	cuts := map[[16]byte]cut{}
	for len(work) > 0 {
		v := work[len(work)-1]
		work = work[:len(work)-1]
		for _, c := range append([]folder.Cut{{Line: v.Place.Line, N: v.Place.N - 1}}, v.Replaces...) {
			before := cuts[c.Line].n
			if c.N <= before {
				continue
			}
			cuts[c.Line] = cut{c.N, v}
			i, _ := slices.BinarySearchFunc(sorted, folder.Cut{Line: c.Line, N: before + 1}, byPlace)
			for ; i < len(sorted) && byPlace(sorted[i], c) <= 0; i++ {
				old := sorted[i]
				if old.by, work = v, append(work, old); i+1 == len(sorted) {
					break
				} else if next := sorted[i+1]; byPlace(next, c) <= 0 && next.Place != old.Place && sameStretch(next.Place, old.Place) {
					old.by = next
				}
			}
		}
	}
	return cuts
}

// trace fills in heir and end.
func trace(versions []*Version) {
	named := func(a, b *Version) bool { return a.Parent == b.Parent && a.Name == b.Name }
	edits := map[*Version]bool{} // the versions that replaced a file of their own name
	for _, v := range versions {
		if v.by != nil && v.Kind != folder.Stub && v.Kind != folder.Deleted && named(v, v.by) {
			edits[v.by] = true
		}
	}
	var path []*Version
	for _, v := range versions {
		for path = path[:0]; v != nil && v.end == nil; v = v.by {
			v.heir, v.end, path = v, v, append(path, v) // which also ends a hostile cycle
		}
		for _, v := range slices.Backward(path) {
			if v.by == nil {
				continue
			} else if v.end = v.by.end; named(v, v.by) || !edits[v.by] {
				v.heir = v.by.heir
			}
		}
	}
}
