package folder

import (
	"maps"
	"slices"
	"strings"
)

// A moment is part of the folder as it was at some time, by the clocks of those who changed it.
type moment struct {
	View
	at int64
	// dirs has every directory of that time, and files the sides in those that were asked for.
	dirs  map[DirID]map[string][]Meta
	files map[DirID]map[string][]side
	// unknown has the files in those whose version of that time is no longer in history, each
	// under the nearest name that it is known to have had.
	unknown map[FileID]Link
}

func (w View) newMoment(at int64) *moment {
	return &moment{w, at, map[DirID]map[string][]Meta{}, map[DirID]map[string][]side{}, map[FileID]Link{}}
}

// momentAt finds the directories of a time. It pauses for a Job.
func (w View) momentAt(at int64) *moment {
	m := w.newMoment(at)
	for _, d := range slices.SortedFunc(maps.Values(w.t.dirs), byID) {
		w.t.rows.Charge(1)
		w.pause()
		live, nearest := m.standing(slices.Concat(d.heads, w.t.pastOf(object{d.id, true})))
		if then := sides(live); then != nil {
			addAt(m.dirs, then[0].meta.link(), then[0].meta)
		} else if nearest != nil && !m.misdates(d, nearest) {
			addAt(m.dirs, nearest.link(), nearest.Meta)
		}
	}
	return m
}

func addAt[T any](in map[DirID]map[string][]T, l Link, item T) {
	if in[l.Parent] == nil {
		in[l.Parent] = map[string][]T{}
	}
	in[l.Parent][l.Name] = append(in[l.Parent][l.Name], item)
}

// entriesOf returns what some directories with one path had, by name.
func entriesOf[T any](in map[DirID]map[string][]T, dirs []Meta) map[string][]T {
	all := map[string][]T{}
	for _, d := range dirs {
		for name, items := range in[d.Dir] {
			all[name] = append(all[name], items...)
		}
	}
	return all
}

// standing returns those of a file's or directory's versions that were its heads. If it existed,
// but history has none of those, it returns the nearest version instead.
func (m *moment) standing(all []*Version) (live heads, nearest *Version) {
	if len(all) == 0 {
		return nil, nil
	}
	all = m.t.byAge(all)
	if namer := m.t.namer(all[0]); namer != nil && namer.Time > m.at {
		return nil, nil
	}
	made := slices.DeleteFunc(slices.Clone(all), func(v *Version) bool {
		_, _, at := v.Byline()
		return at > m.at
	})
	replaced := m.t.replacedBy(made)
	for _, v := range made {
		if !replaced.Has(v.Dot) && m.outlasts(v) {
			live = append(live, v)
		}
	}
	leadsToGap := func(v *Version) bool { return m.livedOn(v) && !slices.ContainsFunc(made, v.wasCarriedBefore) }
	switch {
	case live.bodies() != nil:
		return live, nil
	case len(made) == 0 && m.beganEarlier(all[0]):
		return nil, all[0]
	case slices.ContainsFunc(made, leadsToGap) && slices.ContainsFunc(all, m.mayHaveStood):
		return nil, made[len(made)-1]
	}
	return nil, nil
}

// outlasts reports whether nothing had replaced v yet.
func (m *moment) outlasts(v *Version) bool {
	return m.t.isShown(v) || v.by.Time > m.at
}

// mayHaveStood is false for a version that a new circle had taken over as history by the moment. It does not
// name what replaced it, but a file that has only such versions has never been in that circle's folder.
func (m *moment) mayHaveStood(v *Version) bool {
	o := v.carried()
	return o == nil || o.Went == 0 || v.Time > m.at
}

// wasCarriedBefore reports whether a new circle took v over as history, and next is a version of its file from
// after its end. v does not name what replaced it, so it is for next to tell what became of the file.
func (v *Version) wasCarriedBefore(next *Version) bool {
	return v.recalled() && next.Role == Edit && next.date() > v.date() && next.date() >= v.by.Time
}

// livedOn reports whether v's file went on to the moment in versions that history has lost.
func (m *moment) livedOn(v *Version) bool {
	for steps := 0; !v.by.Deleted && steps < maxTrail; steps++ {
		if v = m.t.Get(v.by.Dot); v == nil || v.Kind == Stub && m.outlasts(v) {
			return true
		} else if v.Kind != Stub {
			return false
		}
	}
	return !v.by.Deleted
}

// beganEarlier reports whether the oldest version that history has of a file may follow one from before the moment.
func (m *moment) beganEarlier(v *Version) bool {
	// Neither a carrier nor a file of a restored directory names what came before it.
	restored := v.isPutBack() && !v.isEcho() && v.Rank != asideRank && v.stand().Time <= m.at
	if v.Role != Edit || v.carried() != nil && v.Kind != Dir || restored {
		return true
	}
	for work, steps := []*Version{v}, 0; len(work) > 0; work, steps = work[1:], steps+1 {
		for _, ref := range work[0].Replaces {
			if old := m.t.Named(ref); old == nil || steps > maxTrail || old.Kind == Stub && old.Time <= m.at {
				return true
			} else if old.Kind == Stub {
				work = append(work, old)
			}
		}
	}
	return false
}

// dirsAt returns the directories that had a path from the root.
func (m *moment) dirsAt(path string) []Meta {
	dirs := []Meta{{Kind: Dir}}
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		dirs = entriesOf(m.dirs, dirs)[name]
	}
	return dirs
}

// sameAs returns what some directories of today were, wherever that was.
func (m *moment) sameAs(g group) (dirs []Meta) {
	for _, d := range g {
		live, _ := m.standing(slices.Concat(d.heads, m.t.pastOf(object{d.id, true})))
		if then := sides(live); then != nil {
			dirs = append(dirs, then[0].meta)
		}
	}
	return dirs
}

// findFiles finds the files that were in some directories or below. They may have gone anywhere
// since, so it reads every version. It pauses for a Job.
func (m *moment) findFiles(tops []Meta) {
	t, inside := m.t, map[DirID]bool{}
	for work := slices.Clone(tops); len(work) > 0; work = work[1:] {
		if id := work[0].Dir; !inside[id] {
			inside[id] = true
			work = append(work, slices.Concat(slices.Collect(maps.Values(m.dirs[id]))...)...)
		}
	}
	met := map[FileID]bool{}
	isInside := func(l Link) bool { return inside[l.Parent] }
	var split []FileID
	for v := range t.Each(slices.Clone(t.Shown.Union(t.Past))) {
		within := inside[v.Parent] || slices.ContainsFunc(v.extra().Old.Further, isInside)
		if (v.Kind.hasBody() || v.Kind == Deleted) && within && !met[v.File] {
			met[v.File] = true
			live, nearest := m.standing(slices.Concat(t.headsOf(v.File), t.pastOf(v.object())))
			if nearest != nil && nearest.Kind.hasBody() && inside[nearest.Parent] {
				m.unknown[v.File] = nearest.link()
				if nearest.isSplit() {
					split = append(split, v.File)
				}
			}
			m.addFile(live)
		}
		m.pause()
	}
	for _, id := range split { // Its past is that of the file that it was split from.
		if l := m.unknown[id]; m.files[l.Parent][l.Name] != nil {
			delete(m.unknown, id)
		}
	}
}

// addFile notes the file that had some heads. Before format 4 it could have several names.
func (m *moment) addFile(live heads) {
	for _, s := range sides(live) {
		if !slices.ContainsFunc(live, hasOldNames) {
			addAt(m.files, s.meta.link(), s)
			continue
		}
		for _, name := range live.names() {
			named := s
			named.meta.Rank = s.meta.oldRank(name)
			named.meta.setName(name)
			addAt(m.files, name, named)
		}
	}
}
