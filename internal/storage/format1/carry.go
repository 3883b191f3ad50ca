package format1

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// Migration is an index as format 2 has it.
type Migration struct {
	// Incomplete says that a current version's envelope is lost.
	Incomplete bool

	now              int64
	current, history []*Version
	cuts             []folder.Cut
	// cutsOf has the cuts again, by the current version that they make way for.
	cutsOf map[*Version][]folder.Cut
}

// Migrate works out what is replaced, and takes over x. whole says whether some content
// is all on the disk, and now is the time in Unix nanoseconds.
//
// With damage, a version that was once whole counts even if it no longer is, or an
// older one would pass for current. In a store that is being refilled it does not: it
// may never have been synced, and must not take the place of one that was.
func (x *Index) Migrate(whole func(content.Ref) bool, damage bool, now int64) *Migration {
	for _, v := range x.Versions {
		v.shown = v.Kind != folder.Stub && (damage && v.shownAt != 0 || whole(v.Content))
	}
	sorted := sortByPlace(x.Versions)
	cuts := sorted.replace()
	sorted.trace()
	m := &Migration{now: now, cutsOf: map[*Version][]folder.Cut{}}
	m.Incomplete = slices.ContainsFunc(x.lost, func(k mark) bool { return k.place.N > cuts[k.place.Line].n })

	kept := keptByChildren(x.Versions)
	for _, v := range x.Versions {
		if v.shown && v.by == nil && (v.deletedDir && !kept[v] || v.Kind == folder.Deleted && !v.holdsName()) {
			v.by, cuts[v.Place.Line] = v, cut{v.Place.N, v}
		}
		if v.shown && v.by == nil {
			m.current = append(m.current, v)
		} else if v.shown && v.Kind != folder.Deleted {
			m.history = append(m.history, v)
		}
	}
	slices.SortStableFunc(m.current, func(a, b *Version) int { return cmp.Compare(b.Kind/folder.Dir, a.Kind/folder.Dir) })
	slices.SortStableFunc(m.history, func(a, b *Version) int { return cmp.Compare(b.Time, a.Time) })
	for line, c := range cuts {
		m.cuts = append(m.cuts, folder.Cut{Line: line, N: c.n})
	}
	slices.SortFunc(m.cuts, func(a, b folder.Cut) int { return bytes.Compare(a.Line[:], b.Line[:]) })
	for _, c := range m.cuts {
		if end := cuts[c.Line].by.end; end.by == nil {
			m.cutsOf[end] = append(m.cutsOf[end], c)
		}
	}
	return m
}

// holdsName reports whether a deletion has any effect on the names of conflict copies.
func (v *Version) holdsName() bool { return v.Rank > 0 || strings.Contains(v.Name, " (conflict from ") }

// keptByChildren returns the deletions of directories that are present even so, since
// something in them is. Each stands for its directory.
func keptByChildren(versions []*Version) map[*Version]bool {
	graves, live := map[folder.DirID]*Version{}, map[folder.DirID]bool{}
	for _, v := range versions {
		if !v.shown || v.by != nil || v.Kind != folder.Dir {
			continue
		} else if other := graves[v.Dir]; !v.deletedDir {
			live[v.Dir] = true
		} else if other == nil || cmp.Or(cmp.Compare(other.Time, v.Time), bytes.Compare(v.ID[:], other.ID[:])) < 0 {
			graves[v.Dir] = v
		}
	}
	kept := map[*Version]bool{}
	for _, v := range versions {
		if v.shown && v.by == nil && !v.deletedDir && v.Kind != folder.Deleted {
			for g := graves[v.Parent]; g != nil && !live[g.Dir] && !kept[g]; g = graves[g.Parent] {
				kept[g] = true
			}
		}
	}
	return kept
}

// Current yields the carriers of the versions that nothing has replaced, directories
// first. Each has the cuts of what it replaced, so that no peer sees both for long.
func (m *Migration) Current() iter.Seq[folder.Draft] { return m.carriers(m.current) }

// Cuts says how far each line is replaced.
func (m *Migration) Cuts() []folder.Cut { return slices.Clone(m.cuts) }

// History yields the carriers of the versions that were kept after they were replaced.
func (m *Migration) History() iter.Seq[folder.Draft] { return m.carriers(m.history) }

func (m *Migration) carriers(versions []*Version) iter.Seq[folder.Draft] {
	return func(yield func(folder.Draft) bool) {
		for _, v := range versions {
			heirs := v.heirs
			if v.Kind == folder.Dir || heirs == nil {
				heirs = []*Version{v}
			}
			for _, heir := range heirs {
				if !yield(m.carrier(v, heir)) {
					return
				}
			}
		}
	}
}

// carrier returns the draft that carries v. A current version is a file of its own,
// with the same id on every device. A replaced one is the past of its heir's.
func (m *Migration) carrier(v, heir *Version) folder.Draft {
	d, o := folder.Draft{Meta: v.Meta, Cuts: m.cutsOf[v]}, &folder.Origin{ID: v.ID, Author: v.Author, Time: v.Time, Place: v.Place}
	if v.Kind != folder.Dir {
		d.File = heir.file
	}
	if next := v.by; next != nil {
		o.Went = cmp.Or(int64(next.shownAt)*1e9, m.now)
		o.By = folder.Removal{Authors: []circle.DeviceID{next.Author}, Time: next.Time, Deleted: next.deletedDir || next.Kind == folder.Deleted}
		if o.By.Deleted {
			o.Grave = next.ID
		}
	}
	d.SetOrigin(o)
	return d
}
