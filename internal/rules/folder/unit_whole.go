package folder

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// A UnitEntry is a file, link or directory of a unit that is saved whole.
type UnitEntry struct {
	// Path starts at the unit's top, whose own is empty.
	Path  string
	IsDir bool
	Write
}

// Meta describes e. now is the default modification time.
func (e *UnitEntry) Meta(now int64) Meta {
	m := Meta{Kind: File, Mode: defaultFileMode, MTime: now, Name: path.Base(e.Path), Content: e.Content}
	if e.IsDir {
		m.Kind, m.Mode = Dir, defaultDirMode
	} else if e.Target != "" {
		m.Kind, m.Mode = Symlink, linkMode
		m.editExtra(func(x *Extra) { x.Target = e.Target })
	}
	e.apply(&m)
	m.setMeaning(e.Meaning)
	return m
}

// PutUnit makes a unit in a new directory, and the parents of that. entries are sorted by path, and
// include all its directories. A unit that is there becomes a conflict copy, unless replace is set.
func (p *Plan) PutUnit(at string, entries []UnitEntry, by circle.DeviceID, replace bool) error {
	n, err := p.resolve(at, p.makeParent)
	if err = cmp.Or(err, p.checkLimits(at)); err != nil {
		return err
	} else if n.in == nil || n.isFile() {
		return syscall.EEXIST
	}
	var stamp unit.Stamp
	stand := Stand{Author: by, Time: p.now}
	if stamp.Unit, err = p.newID(); err != nil {
		return err
	}
	s := &state{top: entries[0].Meta(p.now), whole: true}
	s.top.Parent, s.top.Name, stand.Tag = n.in.home().id, n.name, string(stamp.Unit[:])
	if old := n.sub.unit(); old != nil && replace {
		own, _ := old.top.own()
		stamp.Line, stamp.Family, stamp.Copies = old.tip.Line, old.family(), old.tip.Copies+1
		stamp.Size = uint64(len(entries))
		if s.top.Name, stand.Time = own.Name, max(stand.Time, old.stand().Time); old.alias != "" { // A conflict copy stays one.
			stand = old.stand()
		}
	} else if old != nil {
		stand.Time = max(stand.Time, old.stand().Time+1)
		p.credit(old)
	}
	stamp.Line = stamp.Line.Next(unit.Writer(by, stamp.Unit), wholeTag(stamp.Unit))
	for i := range entries[1:] {
		e := &entries[1+i]
		s.members = append(s.members, member{path: e.Path, meta: e.Meta(p.now), key: e.Key})
	}
	return p.copyState(s, stamp, stand)
}

// credit has a unit that is about to become a conflict copy named for the device that changed it last.
// With rivals it does not, since a new version of its directory would make their names real.
func (p *Plan) credit(u *unitDir) {
	stand := u.stand()
	if !u.stamped() || !u.top.exists() || u.rivals != nil || stand.Author == u.by.author || u.tip.Size > 0 {
		return
	}
	m, _ := u.top.own()
	stand.Author = u.by.author
	m.SetOrigin(&Origin{Author: stand.Author, Time: stand.Time, Stand: &stand})
	p.draft(&m, u.top.heads)
}

// wholeTag is the tag of the change with which PutUnit makes a directory.
func wholeTag(id DirID) [6]byte {
	tag := familyOf(id, "tag")
	return [6]byte(tag[:])
}

// RemoveToo is Remove for a Plan that has other drafts, which leave that entry alone.
func (p *Plan) RemoveToo(path string) error {
	own := p.Plan(p.rand, p.now)
	err := own.Remove(path, true)
	p.Drafts, p.Replaced = append(p.Drafts, own.Drafts...), append(p.Replaced, own.Replaced...)
	return err
}

// A StrayUnit is a unit of another tenure's folder.
type StrayUnit struct {
	top   Stray
	state *state
	// Changes has the versions that make its state what it is.
	Changes []*Version
}

// StrayUnits takes the units out of all that Strays has returned.
func (t *Tree) StrayUnits(all []Stray) (units []StrayUnit, rest []Stray) {
	t.recognizeAll()
	for _, s := range all {
		if in, _ := t.locate(s.Parent, ""); in != nil && slices.ContainsFunc(units, func(u StrayUnit) bool {
			return strings.HasPrefix(s.Path, u.top.Path+"/")
		}) {
			continue
		}
		u, _ := t.locate(s.Dir, "")
		if u == nil {
			rest = append(rest, s)
			continue
		}
		found := strayUnit(s, View{t: t}.shownSide(u))
		if last := t.Get(u.last); last != nil {
			found.Changes = append(found.Changes, last)
		}
		units = append(units, found)
	}
	return units, rest
}

func strayUnit(top Stray, s *state) StrayUnit {
	u := StrayUnit{top: top, state: s}
	for _, m := range s.members {
		if m.from != nil && !m.look {
			u.Changes = append(u.Changes, m.from)
		}
	}
	return u
}

// ParkedUnits returns the sides that are kept out of the view, and that no copy has.
func (t *Tree) ParkedUnits() (units []StrayUnit) {
	w := View{t: t}
	for _, u := range t.units.all {
		var sides []*state
		for _, last := range u.parkedSides() {
			line := last.stamp.Line
			if by := t.keeperOf(u, line); by == nil || last.straggles && !by.tip.Line.Names(line) {
				sides = append(sides, w.parkedSide(u, last, len(last.awaits) > 0))
			}
		}
		if late := u.parked[""]; late != nil && len(late.entering.Intersect(t.Files)) > 0 {
			all := dotsOf(w.versionsIn(u.top.self[:])).Minus(late.leaving).Union(late.entering.Intersect(t.Shown))
			sides = append(sides, t.stateOf(u, u.top.self[:], slices.Collect(t.Each(all))))
		}
		for _, s := range sides {
			if len(s.members) > 0 {
				units = append(units, strayUnit(Stray{Entry: Entry{Meta: s.top, Path: t.linkPath(s.top.link())}}, s))
			}
		}
	}
	return units
}

// Without returns u with some lost saves left out. earlier returns the version that takes the place of one, or nil.
func (u StrayUnit) Without(lost func(*Version) bool, earlier func(*Version) *Version) StrayUnit {
	s := &state{top: u.state.top, whole: u.state.whole}
	u.Changes = slices.DeleteFunc(slices.Clone(u.Changes), lost)
	for _, m := range u.state.members {
		if m.from != nil && lost(m.from) {
			m.from, s.whole = earlier(m.from), false
			if m.from == nil {
				continue
			}
			m.meta.Content, u.Changes = m.from.Content, append(u.Changes, m.from)
		}
		s.members = append(s.members, m)
	}
	u.state = s
	return u
}

// UnitBeside is Beside for a unit. One that is there keeps the name, and all that is in it. There are no
// drafts if the stray has been brought back before.
func (p *Plan) UnitBeside(u StrayUnit) error {
	line := lineOf(u.state)
	id := sha256.Sum256(fmt.Append(u.top.Dir[:], line))
	if d := p.t.dirs[DirID(id[:])]; d != nil && d.unit != nil && d.unit.stamped() && !d.unit.ended {
		return nil
	}
	for p.t.dirs[DirID(id[:])] != nil { // A crash has cut that copy short.
		id = sha256.Sum256(id[:])
	}
	view, at := p.ownPlace(&u.top)
	n, err := view.resolve(at, p.enterOrMake)
	if err != nil {
		return err
	}
	s, stand := *u.state, standOf(fmt.Sprint(line), u.state.latest())
	s.top.Parent = n.in.home().id
	if old := n.in.sub(s.top.Name).unit(); old != nil {
		stand.Time = min(stand.Time, old.stand().Time-1)
	}
	return p.copyState(&s, unit.Stamp{Unit: DirID(id[:]), Line: line}, stand)
}
