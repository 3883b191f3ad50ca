package folder

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// An upgrade copies each unit before the device meets anyone. A deletion that it had yet to hear of names only
// the old versions. So the copy lists those, and is deleted if they all prove to have been replaced.
//
// No unit may have gone for that copy's sake. One that was made again has another line, and a device that
// drops anything with other sources for it first moves it to a state of its own, which the deletion does not include.

const sourcesTag Tag = 30

// upgrader is the writer of the runs that any device may write, to the same effect.
var (
	upgrader            = [4]byte{'o', 'l', 'd'}
	keptTag, deletedTag = [6]byte{'k', 'e', 'p', 't'}, [6]byte{'g', 'o', 'n', 'e'}
)

// upgradeLine names a state by its files, and by the versions that have made its directory.
func upgradeLine(u *unitDir, s *state) unit.Line {
	var made []string
	for _, v := range u.top.heads.bodies() {
		id, _, _ := v.Byline()
		made = append(made, string(id[:]))
	}
	slices.Sort(made)
	sum := sha256.Sum256(fmt.Append(nil, lineOf(s), slices.Compact(made)))
	return unit.Line{{Writer: upgrader, Tag: [6]byte(sum[:]), Last: 1}}
}

// isAsUpgraded reports whether u is in the state in which an upgrade found it.
func (u *unitDir) isAsUpgraded() bool {
	return len(u.tip.Line) == 1 && u.tip.Line[0].Writer == upgrader
}

// sourcesOf returns the field that lists the versions of an older unit, unless that would not fit.
func sourcesOf(u *unitDir, s *state) string {
	tops := u.top.heads.bodies()
	var rest causal.Set
	for i := range s.members {
		if v := s.members[i].from; v != nil {
			rest.Add(v.Dot)
		}
	}
	var places []Cut
	for _, v := range tops {
		if o := v.carried(); o != nil {
			places = append(places, o.Place)
		}
	}
	b := causal.AppendSet(causal.AppendSet(compact.AppendList(nil, places, appendCut), dotsOf(tops)), rest)
	if tops == nil || len(b) > maxFields-1024 {
		return ""
	}
	return string(b)
}

// sources returns that field of u, if it is an upgrade's copy and has not changed.
func (t *Tree) sources(u *unitDir) string {
	if !u.isAsUpgraded() || u.older {
		return ""
	}
	note := t.Get(u.last)
	if note == nil || note.extra().Origin != nil { // A carrier's dots are of another log.
		return ""
	}
	return note.Field(sourcesTag)
}

// haveSameSources reports whether any deletion that reaches one of two copies would reach the other.
func (t *Tree) haveSameSources(u, other *unitDir) bool {
	return t.sources(u) != "" && t.sources(u) == t.sources(other)
}

// wasDeleted reports whether u is an upgrade's copy of what another device had deleted.
func (t *Tree) wasDeleted(u *unitDir) bool {
	sources := t.sources(u)
	if sources == "" || u.hidden || !u.top.visible() {
		return false
	}
	r := compact.NewReader([]byte(sources))
	if len(t.Uncut(compact.ReadList(r, readCut))) > 0 { // A carrier is also struck for having a twin.
		return false
	}
	for range 2 {
		for d := range causal.ReadSet(r).All() {
			if !t.ledToDeletion(d) && (!t.forgotten(d) || t.isFamilyCovered(u)) {
				return false
			}
		}
	}
	return r.Finish() == nil
}

// renamedApart returns the last rename of the directory that u is an upgrade's copy of, if u's maker had yet to hear of that, or else nil.
func (t *Tree) renamedApart(u *unitDir) (last *Version) {
	sources := t.sources(u)
	if sources == "" || u.hidden || len(u.holds) > 0 || len(u.top.heads) != 1 || len(u.top.heads[0].Replaces) > 0 {
		return nil
	}
	r := compact.NewReader([]byte(sources))
	compact.ReadList(r, readCut)
	tops := causal.ReadSet(r)
	met := slices.Clone(tops)
	for work := slices.Collect(t.Each(tops)); len(work) > 0; work = work[1:] {
		for _, by := range t.replacers(work[0]) {
			if met.Has(by.Dot) || by.Strike || by.InUnit() {
				continue
			}
			met.Add(by.Dot)
			work = append(work, by)
			if by.Kind == Dir && by.Role == Edit && by.Moves > u.top.heads[0].Moves && (last == nil || by.Moves > last.Moves) {
				last = by
			}
		}
	}
	if last == nil || last.link() == u.top.heads[0].link() || t.dirs[last.Parent] == nil {
		return nil
	} else if was := t.dirs[last.Dir]; was != nil && was.unit != nil && was.unit.foundings != nil { // That rename made a unit, and u is the plain side.
		return nil
	} else if outer, _ := t.locate(last.Parent, ""); outer != nil {
		return nil
	}
	return last
}

// followRenameOfSource drafts that rename for u. It is then a rival of the other devices' copy, and goes if the two are equal.
func (p *Plan) followRenameOfSource(u *unitDir) {
	rename := p.t.renamedApart(u)
	m, _ := u.top.own()
	m.setName(rename.link())
	m.Moves = rename.Moves
	m.SetField(stampTag, "")
	p.draft(&m, u.top.heads)
}

// ledToDeletion reports whether a strike has replaced a version, directly or through others.
func (t *records) ledToDeletion(d causal.Dot) bool {
	var met causal.Set
	for work := []causal.Dot{d}; len(work) > 0; work = work[1:] {
		if v := t.Get(work[0]); v != nil && !met.Has(v.Dot) && !v.InUnit() {
			if met.Add(v.Dot); v.Strike {
				return true
			}
			work = append(append(work, v.by.Dot), v.alsoBy...)
		}
	}
	return false
}

// isFamilyCovered reports whether a checkpoint knows of any copy of u's directory. If not, no upgrade has ended what it forgets.
func (t *Tree) isFamilyCovered(u *unitDir) bool {
	return slices.ContainsFunc(t.units.kin(u), func(other *unitDir) bool {
		return t.covered(other.last) ||
			slices.ContainsFunc(t.headsOf(FileID(other.top.id)), func(note *Version) bool { return t.covered(note.Dot) })
	})
}

// afterUpgrade drafts a change that deletes some versions of u, and leads to the same state on any device.
func (p *Plan) afterUpgrade(u *unitDir, tag [6]byte, versions []*Version) {
	if !u.isAsUpgraded() {
		return
	}
	stamp := u.tip
	for i := range tag { // The states of different copies must not include each other.
		tag[i] ^= stamp.Line[0].Tag[i]
	}
	stamp.Line, stamp.Size = stamp.Line.Next(upgrader, tag), 0
	add := func(role unit.Role, victims []*Version) {
		d := Draft{Meta: noteOf(u.top.id), Follows: []causal.Dot{u.last}}
		stamp.Role = role
		d.SetField(stampTag, stamp.Encode())
		d.replace(victims)
		p.Drafts = append(p.Drafts, d)
	}
	for some := range slices.Chunk(versions, strikeSize/4) {
		add(unit.Part, some)
	}
	add(unit.Change, nil)
	u.writing = stamp.Encode()
}

// maxFoldRuns leaves a line room for the runs of devices.
const maxFoldRuns = 13

// afterFold returns the state that the upgrade's fold of a log leads to, or nil if a change is none. It is named by the state
// before and by the change, so a device that is upgraded later is merely behind. Only the maker of a copy writes these there.
// Each has a writer of its own, since a writer's older runs lose their tags, and would then stand for any device's state.
func (s *stamping) afterFold(c *unitChange) unit.Line {
	line, top := c.tip.Line, c.top.heads
	if len(line) == 0 || len(line) >= maxFoldRuns || line[0].Writer != upgrader || c.ended || len(top) != 1 || top[0].Author != s.Device {
		return nil
	}
	said := fmt.Append(nil, line)
	for _, i := range c.drafts {
		d := &s.drafts[i]
		if !d.Folds {
			return nil
		} else if d.Kind.hasBody() {
			said = fmt.Appendf(said, "+%q %x %o", s.t.linkPath(d.link()), d.Content.Sum, d.Mode)
		}
		for _, ref := range d.Replaces {
			if old := s.named(ref); old != nil && old.Kind.hasBody() {
				said = fmt.Appendf(said, "-%q %x", s.t.linkPath(old.link()), old.Content.Sum)
			}
		}
	}
	sum := sha256.Sum256(said)
	return line.Next([4]byte(sum[:]), [6]byte(sum[4:]))
}

// HasDeletedCopy reports whether an upgrade's copy is to be deleted. No other chore should revive its parent first.
func (t *Tree) HasDeletedCopy() bool { return slices.ContainsFunc(t.units.watched, t.wasDeleted) }
