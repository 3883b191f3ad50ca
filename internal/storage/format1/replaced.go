package format1

import (
	"bytes"
	"cmp"
	"slices"

	"lockbox/internal/rules/folder"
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

// lines has versions in the order of their places.
type lines []*Version

func sortByPlace(versions []*Version) lines {
	return slices.SortedFunc(slices.Values(versions), func(a, b *Version) int { return byPlace(a, b.Place) })
}

// replace applies format 1's rules to versions whose shown is set. It fills in their
// by and end, and returns the cut of each line that has one.
func (sorted lines) replace() map[[16]byte]cut {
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
	var path []*Version
	for _, v := range sorted {
		for path = path[:0]; v != nil && v.end == nil; v = v.by {
			v.end, path = v, append(path, v) // which also ends a hostile cycle
		}
		for _, v := range slices.Backward(path) {
			if v.by != nil {
				v.end = v.by.end
			}
		}
	}
	return cuts
}

// before returns the last version on each line that v replaces.
func (sorted lines) before(v *Version) (found []*Version) {
	for _, c := range append([]folder.Cut{{Line: v.Place.Line, N: v.Place.N - 1}}, v.Replaces...) {
		i, _ := slices.BinarySearchFunc(sorted, c, func(v *Version, c folder.Cut) int { return cmp.Or(byPlace(v, c), -1) })
		if c.Line == v.Place.Line && !sameStretch(c, v.Place) || i == 0 {
			continue
		} else if old := sorted[i-1]; old.Place.Line == c.Line && sameStretch(old.Place, c) {
			found = append(found, old)
		}
	}
	return found
}

// forebears returns what v was made from, less the temporary file of a save by rename.
func (sorted lines) forebears(v *Version) []*Version {
	found := slices.DeleteFunc(sorted.before(v), func(old *Version) bool { return old.by == nil })
	elsewhere := func(old *Version) bool {
		return old.Kind != folder.Stub && (old.Parent != v.Parent || old.Name != v.Name)
	}
	if slices.ContainsFunc(found, func(old *Version) bool {
		return old.Kind != folder.Stub && old.Kind != folder.Deleted && !elsewhere(old)
	}) {
		return slices.DeleteFunc(found, elsewhere)
	}
	return found
}

// maxHeirs bounds how often one version is carried.
const maxHeirs = 4

// trace fills in the heirs of the replaced versions.
func (sorted lines) trace() {
	var current, replaced []*Version
	for _, v := range sorted {
		if v.shown && v.by != nil {
			replaced = append(replaced, v)
		} else if v.shown && (v.Place.N > 1 || len(v.Replaces) > 0) {
			current = append(current, v)
		}
	}
	slices.SortStableFunc(replaced, func(a, b *Version) int { return cmp.Compare(b.Time, a.Time) })
	// One that is replaced, and is no file's past, is its own heir.
	for _, heir := range append(current, replaced...) {
		if heir.heirs != nil {
			continue
		}
		for work := []*Version{heir}; len(work) > 0; work = work[1:] {
			if v := work[0]; len(v.heirs) < maxHeirs && !slices.Contains(v.heirs, heir) {
				v.heirs, work = append(v.heirs, heir), append(work, sorted.forebears(v)...)
			}
		}
	}
}
