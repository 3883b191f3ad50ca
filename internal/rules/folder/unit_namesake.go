package folder

import (
	"slices"
	"strings"

	"lockbox/internal/rules/unit"
)

// A plain directory does not merge with a unit of its name, unless the unit was made of both. It shows as
// a conflict copy, and stays plain. Nothing is written for that, so a device that is behind does no harm.

const (
	mergedTag Tag = 32
	// mergedFile numbers the note with that field among those of the basis.
	mergedFile = -1
)

func (d *dir) isPlain() bool { return d.unit == nil || !d.unit.stamped() && !d.unit.apart() }

// mergedNote returns a draft that lists the other directories of u's group, if it has any. It outlives the marker.
func (t *Tree) mergedNote(u *unitDir, stamp unit.Stamp) []Draft {
	var ids []byte
	for _, d := range t.handy(u.top) {
		if d != u.top {
			ids = append(ids, d.id[:]...)
		}
	}
	if ids == nil {
		return nil
	}
	d := Draft{Meta: Meta{Kind: Deleted, Parent: u.top.id, Name: basisName, File: u.basisFile(mergedFile)}, Added: true}
	d.SetField(stampTag, stamp.Encode())
	d.SetField(mergedTag, string(ids))
	return []Draft{d}
}

// mayBeMadeOf reports whether a plain directory of u's name may have some of its files.
func (t *Tree) mayBeMadeOf(u *unitDir, d *dir) bool {
	return u.older || !u.stamped() || slices.ContainsFunc(t.headsOf(u.basisFile(mergedFile)), func(note *Version) bool {
		return strings.Contains(note.Field(mergedTag), string(d.id[:]))
	})
}

// nameNamesakes makes conflict copies of the plain directories that want a unit's place. aside has those
// that are such copies now. It reports whether any has left its place, or gone back to it.
func (t *Tree) nameNamesakes(places []Link, rivals map[Link][]*unitDir, aside []*unitDir) (moved bool) {
	before, stays := map[Link]group{}, map[*unitDir]bool{}
	for _, u := range aside {
		at := t.placeOf(u)
		before[at] = append(before[at], u.top)
	}
	for _, at := range places {
		all, here := rivals[at], slices.Concat(before[at], t.handy(t.dirs[at.Parent]).sub(at.Name))
		if len(here) > maxTwins || unit.Named(at.Name) != unit.None {
			continue
		}
		var given []string
		for _, u := range all {
			given = append(given, u.alias)
		}
		slices.SortFunc(here, byID)
		for _, d := range here {
			if !d.isPlain() || slices.ContainsFunc(all, func(u *unitDir) bool { return t.mayBeMadeOf(u, d) }) {
				continue
			}
			plain := t.unitIn(d)
			moved, stays[plain] = moved || plain.alias == "", true
			t.show(plain, false, t.aliasFor(plain, at, given))
			plain.aliasOf, given = at, append(given, plain.alias)
			t.countCopy(plain)
			for _, u := range all {
				u.rivals, u.related = append(u.rivals, plain), true
			}
		}
	}
	for _, u := range aside {
		if !stays[u] {
			t.show(u, false, "")
			moved = true
		}
	}
	return moved
}
