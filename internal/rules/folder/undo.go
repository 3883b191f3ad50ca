package folder

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// An Action is what Undo does to a path.
type Action string

// The actions of Undo.
const (
	Restored Action = "restore"
	Removed  Action = "remove"
	// Beyond means that history no longer has all that was there before.
	Beyond Action = "beyond-history"
	// NotHere means that what was there before is only on members that are offline.
	NotHere Action = "not-here"
	// Unsure means that a change stays, though its date may be false.
	Unsure Action = "unsure"
	// LeftOut means that a journal, a log or a lock does not come back, since it would do harm.
	LeftOut Action = "left-out"
)

// Undone reports one effect of Undo.
type Undone struct {
	Path   string
	Action Action
}

// Undo takes back what a device has done since a time: what it replaced returns, and what
// it made is deleted. Anything that another device has changed afterwards is left alone,
// unless that only brought back an earlier one of the changes. Undo covers the whole folder,
// reads every version, and pauses for a Job. It calls report in no order: see SortUndone.
func (p *Plan) Undo(device circle.DeviceID, since int64, report func(Undone)) {
	t := p.t
	p.settle()
	u := undo{Plan: p, suspect: suspect{device: device, since: since}, report: report, coming: map[causal.Dot]causal.Dot{}}
	dirs, files := u.survey()
	// A directory returns before its files, and goes after them.
	var needless []*Version
	for _, o := range dirs {
		if p.pause(); t.dirs[o.id] != nil {
			needless = append(needless, u.rewind(t.dirs[o.id].heads, t.pastOf(o))...)
		}
	}
	// Nothing is struck until all is back. A later step, or a second run after a crash, would take
	// the strike of a side that the device set apart for another's deletion of the original.
	var made causal.Set
	for _, o := range files {
		p.pause()
		for _, v := range u.rewind(t.headsOf(o.id), t.pastOf(o)) {
			made.Add(v.Dot)
		}
	}
	for v := range t.Each(made) {
		if p.pause(); !u.absent.Has(v.Echoes()) {
			p.strike(heads{v})
		}
	}
	for _, v := range slices.Backward(needless) {
		p.pause()
		p.strike(heads{v})
	}
}

// SortUndone sorts a report by path, and leaves out what it says twice.
func SortUndone(report []Undone) []Undone {
	slices.SortStableFunc(report, func(a, b Undone) int { return cmp.Compare(a.Path, b.Path) })
	return slices.Compact(report)
}

type undo struct {
	*Plan
	suspect
	report func(Undone)
	// coming has, for some versions, the waiting one by which an earlier undo replaces them.
	coming map[causal.Dot]causal.Dot
	// absent has the versions that cannot come back for want of their content.
	absent causal.Set
}

// survey returns what the device has changed, and reports the changes that are unsure.
func (u *undo) survey() (dirs, files []object) {
	t := u.t
	kept := t.Shown.Union(t.Past)
	for v := range t.Each(kept) {
		u.widenHorizon(v)
		u.pause()
	}
	for v := range t.Each(u.own) {
		for i := 0; i < len(v.Replaces) && v.isPutBack() && !v.isEcho(); i++ {
			u.coming[v.Replaces[i].Dot] = v.Dot
		}
		u.pause()
	}
	met := map[object]bool{}
	for v := range t.Each(kept) {
		switch shown, o := t.Shown.Has(v.Dot), v.object(); {
		case v.Kind == Cuts || v.Kind == Stub:
		case !met[o] && (shown && u.wrote(v) || !shown && u.removed(v)):
			if met[o] = true; o.dir {
				dirs = append(dirs, o)
			} else {
				files = append(files, o)
			}
		case shown && u.unsure(v), !shown && v.Kind != Deleted && u.unsureDeletion(v):
			u.note(t.Path(v), Unsure)
		}
		u.pause()
	}
	return dirs, files
}

// original returns the version that v echoes, if the device wrote that and it is here.
// An echo's own arrival says nothing of when the change was made.
func (u *undo) original(v *Version) *Version {
	if v.isEcho() && v.Repeats.Names(u.device) {
		if old := u.t.Named(v.original()); old != nil && old.Author == u.device {
			return old
		}
	}
	return v
}

func (u *undo) wrote(v *Version) bool { return u.suspect.wrote(v) || u.suspect.wrote(u.original(v)) }

func (u *undo) unsure(v *Version) bool { return !u.wrote(v) && u.suspect.unsure(u.original(v)) }

// removed is the suspect's, and covers an echo that was struck because of a change.
func (u *undo) removed(v *Version) bool {
	return u.suspect.removed(v) || v.by.Deleted && slices.ContainsFunc(u.t.enders(v), func(by Removal) bool {
		return slices.Contains(by.Authors, u.device) && u.dated(by.Time, v.went)
	})
}

func (u *undo) note(path string, a Action) { u.report(Undone{path, a}) }

// rewind undoes the changes to one file or directory. It returns the versions that the
// caller must strike.
func (u *undo) rewind(h heads, past []*Version) (needless []*Version) {
	var bad, good heads
	for _, v := range h {
		if u.wrote(v) {
			bad = append(bad, v)
		} else {
			good = append(good, v)
		}
	}
	all := u.t.byAge(slices.Concat(past, h))
	lost := slices.DeleteFunc(slices.Clone(heads(past)), func(v *Version) bool { return u.wrote(v) || !u.removed(v) || u.takenUp(v, all) })
	hasEdit := func(list []*Version) bool {
		return slices.ContainsFunc(list, func(v *Version) bool { return v.Role == Edit })
	}
	if !hasEdit(lost) && !hasEdit(good) && u.beyondHistory(h, past) {
		// The nearest that history has is better than what the device left.
		last := u.t.newest(all)
		u.note(u.t.Path(last), Beyond)
		earlier := slices.DeleteFunc(slices.Clone(past), func(v *Version) bool { return u.wrote(v) || v.Role != Edit })
		if len(earlier) == 0 {
			return nil
		}
		lost = append(lost, u.t.newest(earlier))
	}
	switch {
	case hasEdit(lost), lost.bodies() != nil && good.bodies() == nil: // A move alone can keep a file alive.
		u.restore(lost, bad, good)
	case len(bad) == 0:
	case good.bodies() == nil || bad.bodies() != nil && bad.bodies()[0].Role == Edit:
		if needless = bad; bad[0].Kind != Deleted {
			u.note(u.t.Path(bad[0]), Removed)
		}
	default: // Only its names or attributes were changed.
		m, _ := slices.Concat(good, lost).merge().describe(good.bodies()[0])
		if len(lost) == 0 {
			needless = bad
		} else {
			u.bringBack(lost, bad, true, func(*Meta) {})
		}
		u.holdAgain(&m, bad[0].Order)
		u.note(u.t.linkPath(m.link()), Restored)
	}
	return needless
}

// restore brings back what was lost, in place of the bad heads. It yields the name to any
// file that has taken it since.
func (u *undo) restore(lost, bad, good heads) {
	shown := sides(lost)
	if now := slices.Concat(bad, good); len(shown) == 1 && len(now) == 1 && alike(&shown[0].meta, &now[0].Meta) {
		return
	}
	at := shown[0].meta.link()
	if u.outgrown(at, shown[0].by.order) {
		u.note(u.t.linkPath(at), LeftOut)
		return
	} else if u.passesOver(lost, at) {
		for _, v := range lost {
			u.absent.Add(v.Dot)
		}
		return
	}
	var newcomers slot
	if shown[0].Kind != Dir {
		newcomers = u.newcomers(at, shown[0].by.order)
	}
	if shown[0].Kind == Deleted {
		if len(newcomers.files) == 0 {
			u.bringBack(lost, bad, false, func(*Meta) {})
		}
		return
	}
	if earlier := u.underWay(slices.Concat(lost, bad)); earlier != nil {
		u.Kept = append(u.Kept, earlier...)
	} else {
		u.bringBack(lost, bad, false, func(m *Meta) {
			if rank := newcomers.underrank(bad, m.rankAt(at)); rank != m.rankAt(at) {
				m.setRank(rank)
			}
		})
	}
	u.holdAgain(&shown[0].meta, shown[0].by.order)
	u.note(u.t.linkPath(at), Restored)
	if slices.ContainsFunc(shown, func(s side) bool { return u.unsure(s.Version) }) {
		u.note(u.t.linkPath(at), Unsure)
	}
}

// underWay returns the waiting versions by which an earlier undo replaces all of some, or nil.
func (u *undo) underWay(versions []*Version) []*Version {
	var by causal.Set
	for _, v := range versions {
		d, ok := u.coming[v.Dot]
		if !ok || !u.t.Waiting.Has(d) {
			return nil
		}
		by.Add(d)
	}
	return slices.Collect(u.t.Each(by))
}

// holdAgain is called with a file that returns to its names, which it left at the admission
// numbered order. If it was a conflict copy of a name that was kept empty, a chore has since
// struck the deletion that did so, and that must return too.
func (u *undo) holdAgain(m *Meta, order uint64) {
	for _, l := range m.Names() {
		for _, v := range u.t.versionsUnder(key(historyRows, l.Parent[:], l.Name, "\x00")) {
			if v.Kind == Deleted && v.by.Deleted && v.Order < order && order < v.by.order && !u.wrote(v) && !u.removed(v) &&
				len(u.newcomers(l, order).files) == 0 && len(u.t.headsOf(v.File)) == 0 {
				u.bringBack(heads{v}, nil, false, func(*Meta) {})
			}
		}
	}
}

// newcomers returns the files that other devices have put under a name since an admission.
func (u *undo) newcomers(l Link, order uint64) slot {
	return slot{files: slices.DeleteFunc(u.t.slot(u.t.group(u.t.dir(l.Parent)), l.Name).files, func(f file) bool {
		face := f.parts[0].face
		return u.wrote(face) || face.Order < order || face.isPutBack()
	})}
}

// alike reports whether a user could see no difference between two versions.
func alike(a, b *Meta) bool {
	return slices.Equal(a.Names(), b.Names()) && a.body() == b.body() && Attrs{&a.Mode, &a.MTime, orEmpty(a.Xattrs())}.Describe(b)
}

// takenUp reports whether another device has since changed the file that lost v.
// all has that file's versions, by age.
func (u *undo) takenUp(v *Version, all []*Version) bool {
	if echo := u.t.Get(v.by.Dot); v.by.echo && echo != nil && echo.Kind != Stub && echo.File != v.File {
		// It was set apart as a conflict copy, so what becomes of the rest of its file is no matter.
		return !u.t.isShown(echo) && (!u.removed(echo) || u.takenUp(echo, u.t.byAge(slices.Concat(u.t.pastOf(echo.object()), u.t.headsOf(echo.File)))))
	}
	if u.takenUpByHeir(v) {
		return true
	}
	after := all[1+slices.IndexFunc(all, func(same *Version) bool { return same.Dot == v.Dot }):]
	return slices.ContainsFunc(after, func(later *Version) bool {
		switch o := later.carried(); {
		case later.Order < v.by.order || later.Role > v.Role || later.isEcho(), o != nil && (!v.recalled() || o.Time < v.by.Time):
			return false
		case u.wrote(later):
			// Whoever deletes other bytes under another name, or something made anew, does not
			// know what was there. An undo strikes a move, and leaves its file.
			if later.Role == Edit && len(later.Replaces) == 0 || later.Role != Edit && slices.ContainsFunc(all, u.t.isShown) {
				return false
			}
			return later.by.Deleted && !u.removed(later) && !u.t.Shown.Has(later.Dot) && (later.Kind != Dir && later.body() == v.body() ||
				slices.ContainsFunc(all, func(honest *Version) bool { return !u.wrote(honest) && honest.link() == later.at }))
		case later.isPutBack():
			return slices.Contains(later.Replaces, v.Ref()) || later.Extra.Origin.ID == v.asOrigin().ID && (v.Role != Touch || later.Role == Touch)
		case later.Kind == Dir || o != nil:
			return true
		}
		return slices.ContainsFunc(later.Replaces, func(ref causal.Ref) bool {
			old := u.t.Named(ref)
			return ref == v.Ref() || old == nil || u.wrote(old)
		})
	})
}

// takenUpByHeir is takenUp for a carrier that the device's upgrade has cut. What had replaced it in format 1
// is a file with another id, and has it in its past. That file must be the device's own, at v's name, or a
// thief could pass any file that its owner goes on editing for the heir.
func (u *undo) takenUpByHeir(v *Version) bool {
	return slices.ContainsFunc(u.t.heirsOf(v), func(past *Version) bool {
		all := u.t.byAge(slices.Concat(u.t.pastOf(past.object()), u.t.headsOf(past.File)))
		heir := func(c *Version) bool { return c.carried() != nil && !c.recalled() }
		return slices.ContainsFunc(all, heir) && !slices.ContainsFunc(all, func(c *Version) bool {
			return heir(c) && (c.link() != v.link() || c.carried().Author != u.device) || c.carried() == nil && c.Order < v.by.order
		}) && slices.ContainsFunc(all, func(later *Version) bool {
			return later.carried() == nil && later.Role == Edit && !later.isEcho() && !later.isPutBack() && !u.wrote(later)
		})
	})
}

// beyondHistory reports whether the changes being undone began with a version that
// history no longer has, rather than with nothing.
func (u *undo) beyondHistory(h heads, past []*Version) bool {
	work := slices.DeleteFunc(slices.Clone(h), func(v *Version) bool { return !u.wrote(v) })
	if len(past) > 0 && len(h) == 0 {
		if last := u.t.newest(past); u.wrote(last) && u.removed(last) {
			work = append(work, last)
		}
	}
	seen := map[causal.Dot]bool{}
	for ; len(work) > 0; work = work[1:] {
		// An echo names its original, and then what that replaced. The original may never come.
		repeated := -1
		if v := work[0]; v.isEcho() && v.Author != u.device {
			repeated = slices.Index(v.Replaces, v.original())
		}
		for i, ref := range work[0].Replaces {
			switch old := u.t.Named(ref); {
			case seen[ref.Dot], old == nil && i <= repeated:
			case old == nil, !u.wrote(old) && old.Kind == Stub:
				return true
			case u.wrote(old):
				seen[ref.Dot], work = true, append(work, old)
			}
		}
	}
	return false
}

func (t *records) isShown(v *Version) bool { return t.Shown.Has(v.Dot) }
