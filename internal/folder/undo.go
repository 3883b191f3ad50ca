package folder

import (
	"cmp"
	"slices"
	"unique"

	"lockbox/internal/circle"
)

// An Action is what Undo does to a path.
type Action string

// The actions of Undo.
const (
	Restored Action = "restore"
	Removed  Action = "remove"
	// Beyond means that history no longer has all that was there before.
	Beyond Action = "beyond-history"
	// Unsure means that a change stays, though its date may be false.
	Unsure Action = "unsure"
)

// Undone reports one effect of Undo.
type Undone struct {
	Path   string
	Action Action
}

// Undo takes back what a device has done since a time: what it
// replaced returns, and what it made is deleted. Anything that another device
// has changed afterwards is left alone, unless that only brought back an earlier
// one of the changes. Undo covers the whole folder, and reads every head. The
// report is sorted by path.
func (p *Plan) Undo(device circle.DeviceID, since int64) (report []Undone) {
	u := undo{t: p.t, author: unique.Make(device), since: since}
	u.findHorizon()
	u.findEchoes()
	var heads []*Version
	for v := range p.t.Heads() {
		if u.covers(v) {
			heads = append(heads, v)
		}
	}
	slices.SortFunc(heads, func(a, b *Version) int { return cmp.Or(cmp.Compare(b.Time, a.Time), lineOrder(a, b)) })
	back, vanished := map[*Version]bool{}, u.vanished()
	rivalled := func(dir *Version) bool {
		return u.retaken(dir) || slices.ContainsFunc(vanished, func(v *Version) bool { return v.Dir == dir.Dir })
	}
	for _, head := range heads {
		origins, whole := u.origins(head)
		if !whole {
			report = append(report, Undone{p.t.Path(head), Beyond})
		}
		old := []*Version{head}
		for _, v := range origins {
			// The undo that made an echo has dealt with the other files in its past.
			if !back[v] && (!u.echoes[head] || !u.retaken(v)) {
				back[v] = true
				p.draft(u.restored(v), append(old, v))
				report, old = append(report, Undone{p.t.Path(v), Restored}), nil
			}
		}
		// What cannot be rebuilt is left standing, unless that would hide something.
		if old != nil && (whole || head.Kind == Deleted || head.Kind == Dir && rivalled(head)) {
			p.unmake(head)
			if head.Kind == Dir || head.Kind.hasBody() {
				report = append(report, Undone{p.t.Path(head), Removed})
			}
		}
	}
	for _, v := range append(vanished, u.bystanders(p.Drafts)...) {
		if !back[v] {
			back[v] = true
			p.draft(u.restored(v), []*Version{v})
			report = append(report, Undone{p.t.Path(v), Restored})
		}
	}
	report = append(report, u.doubts(back)...)
	slices.SortStableFunc(report, func(a, b Undone) int { return cmp.Compare(a.Path, b.Path) })
	return report
}

// unmake cancels a head that has nothing to return to.
func (p *Plan) unmake(head *Version) {
	switch {
	case head.Kind == Dir:
		m := head.Meta
		m.Kind = DeletedDir
		p.draft(m, []*Version{head})
	case head.Kind.hasBody(), head.Kind == Deleted && head.Rank > 0:
		p.deleteFile([]*Version{head})
	}
}

type undo struct {
	t      *Tree
	author author
	since  int64
	// horizon is the author's newest version of those that came before since.
	horizon *Version
	echoes  map[*Version]bool
}

func (u *undo) findHorizon() {
	for _, v := range slices.AppendSeq(slices.Clip(u.t.past), u.t.Heads()) {
		if v.Author == u.author && v.came < u.since && v.Time < u.since && (u.horizon == nil || v.Time > u.horizon.Time) {
			u.horizon = v
		}
	}
}

// covers goes by the author's clock, unless that has plainly been turned back.
// The time of arrival alone would not do: on a device that has just joined or
// been away, honest work arrives late too.
func (u *undo) covers(v *Version) bool {
	if v.Author != u.author {
		return u.echoes[v]
	}
	if h := u.horizon; h != nil && v.came >= u.since && v.Time <= h.Time {
		// A large file can be overtaken on its way, but the numbers that would
		// show it are the author's too. So only a new file is spared.
		return v.Run != h.Run || v.Seq > h.Seq || v.Place.N > 1 || len(v.Replaces) > 0
	}
	return v.Time >= u.since
}

// restored returns v's Meta, ranked under any file that has taken its name since.
func (u *undo) restored(v *Version) Meta {
	m := v.Meta
	if m.Kind.hasBody() {
		g := u.t.group(u.t.dirs[m.Parent])
		going := slices.DeleteFunc(g.versions(filesOf, m.Name), func(h *Version) bool { return !u.covers(h) })
		m.Rank = g.underrank(m.Name, going, m.Rank)
	}
	return m
}

// origins walks back from head, through the versions being undone, to the files
// and directories that they replaced. whole is false if some are forgotten.
func (u *undo) origins(head *Version) (found []*Version, whole bool) {
	whole = true
	seen := map[Place]bool{}
	for todo := slices.Clone(head.behind()); len(todo) > 0; todo = todo[1:] {
		at := todo[0]
		if seen[at] {
			continue
		}
		seen[at] = true
		l := u.t.lines[at.Line]
		if l == nil {
			whole = false
			continue
		}
		origins, links, ok := u.rewind(l, at)
		todo, whole = append(todo, links...), whole && ok
		for _, v := range origins {
			switch {
			case v.Kind == Deleted || v.Kind == DeletedDir:
			case v.is(shown):
				found = append(found, v)
			default:
				whole = false
			}
		}
	}
	return found, whole
}

// rewind goes down a stretch from p to the first versions that are not being
// undone. It also returns the places on other lines that were replaced on the
// way, and whether the line's part of the story is known.
func (u *undo) rewind(l *line, p Place) (origins []*Version, links []Place, known bool) {
	floor, first := p.N, p.first()
	for {
		here := l.nearest(nil, floor)
		if here == nil || here[0].Place.N < first {
			known, floor = floor < first, first-1
			break
		}
		// What is missing just after an origin may have been a later one.
		gap := here[0].Place.N < floor
		floor = here[0].Place.N
		for _, v := range here {
			if u.covers(v) {
				links = append(links, v.Replaces...)
			} else {
				origins = append(origins, v)
			}
		}
		if origins != nil {
			known = !gap || u.stubCovered(l, floor+1)
			break
		}
		floor--
	}
	if l.rare != nil {
		for _, v := range l.rare.stubs {
			if v.Place.N > floor && v.Place.N <= p.N && u.covers(v) {
				links, known = append(links, v.Replaces...), known || v.Place.N == first
			}
		}
	}
	return origins, links, known
}

// stubCovered reports whether the header at a place shows that it is being undone.
func (u *undo) stubCovered(l *line, n uint32) bool {
	return l.rare != nil && slices.ContainsFunc(l.rare.stubs, func(v *Version) bool { return v.Place.N == n && u.covers(v) })
}
