package folder

import (
	"cmp"
	"maps"
	"slices"
)

// A copy of a unit is made under the name that the unit has then, with nothing of its renames in its past.
// An undo finds those in the directories that the unit has been copied through.

type renaming struct {
	from Link
	by   *Version
}

func (u *undo) renamingsOf(top *dir) (all []renaming) {
	versions := slices.DeleteFunc(u.t.byAge(u.t.everyVersionOf(object{top.id, true}, nil)), func(v *Version) bool { return v.Kind != Dir })
	slices.SortStableFunc(versions, func(a, b *Version) int { return cmp.Compare(a.Moves, b.Moves) })
	for i := 1; i < len(versions); i++ {
		if was, v := versions[i-1], versions[i]; v.Moves > was.Moves && v.link() != was.link() {
			all = append(all, renaming{was.link(), v})
		}
	}
	return all
}

// renameCopiesBack takes back the device's renames of units that have been copied since. It pauses for a Job.
func (u *undo) renameCopiesBack() {
	all, families := slices.SortedFunc(maps.Keys(u.units), func(a, b *unitDir) int { return byID(a.top, b.top) }), map[[8]byte][]renaming{}
	for _, in := range all {
		if u.olderUnitAt(in.top.id) == nil { // surveyOlderMoves has named those, as left alone.
			families[in.family()] = append(families[in.family()], u.renamingsOf(in.top)...)
		}
		u.pause()
	}
	for _, in := range all {
		u.pause()
		if _, moved := u.names.will[in.top.id]; moved || in.ended || in.hidden || in.heir != nil || u.names.gone[in.top.id] || !in.top.exists() || u.movedOlder[in.family()] {
			continue
		}
		renamings := families[in.family()]
		slices.SortStableFunc(renamings, func(a, b renaming) int { return timeOrder(a.by, b.by) })
		m, _ := in.top.own()
		now, back := m.link(), m.link()
		for _, r := range renamings {
			if side := u.t.stampedAt(r.by.Dir); side != in && side != nil && !side.ended && side.heir == nil { // It is a rival, and no source.
				continue
			} else if r.by.link() != back || r.by.isPutBack() && !u.itWrote(r.by) { // An undo has only gone part of the way.
				continue
			} else if !u.itWrote(r.by) || u.isOwnUndo(r.by.Intent) || r.by.Dir == in.top.id {
				break
			}
			back = r.from
		}
		if to := u.t.dirs[back.Parent]; back == now || to == nil || to.descendsFrom(in.top.id) {
			continue
		}
		m.setName(back)
		m.Moves += oneMove
		u.noteReturn(&m, in.top.heads)
		u.draft(&m, in.top.heads)
		u.tellReturns()
	}
}
