package folder

import (
	"slices"
	"strings"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// To release 0.3.0, a unit is plain once it has lost its markers or its name, or has been deleted. Its changes there
// then have no stamp, and look like those made apart from the founding. They are not late if their author had that.

const (
	// clearedTag lists the members that have had a founding, and had made no change apart from it.
	clearedTag Tag = 50
	// clearedFile numbers the note with that field among those of the basis.
	clearedFile = -2
)

// knewOfUnit reports whether v's author had u as a unit before it wrote v.
func (t *Tree) knewOfUnit(u *unitDir, v *Version) bool {
	return u.kind == unit.None && (t.isCleared(u, v.Author) || t.tookNameAway(u, v))
}

func (t *Tree) isCleared(u *unitDir, id circle.DeviceID) bool {
	return slices.ContainsFunc(t.headsOf(u.basisFile(clearedFile)), func(note *Version) bool {
		return strings.Contains(note.Field(clearedTag), string(id[:]))
	})
}

// tookNameAway reports whether v's author had renamed u from a unit's name by then.
func (t *Tree) tookNameAway(u *unitDir, v *Version) bool {
	for _, rename := range t.everyVersionOf(object{u.top.id, true}, nil) {
		if rename.Author != v.Author || rename.Time > v.Time || unit.Named(rename.Name) != unit.None {
			continue
		}
		for _, ref := range rename.Replaces {
			if old := t.Named(ref); old != nil && t.hadUnitName(u, old) {
				return true
			}
		}
	}
	return false
}

// hadUnitName is for a version of u's directory. With history off only its header is left, which may be that of the founding.
func (t *Tree) hadUnitName(u *unitDir, old *Version) bool {
	if old.Kind != Stub {
		return unit.Named(old.Name) != unit.None
	}
	f := t.guard(u)
	return f != nil && slices.ContainsFunc(old.Needs, f.notes.Has)
}

// isRestoredPlain reports whether u has been deleted, and late files in it are by a device that has brought it back.
// That device parks its own files too, until the basis goes.
func (t *Tree) isRestoredPlain(u *unitDir) bool {
	p := u.parked[""]
	if !u.late || p == nil {
		return false
	}
	var deletions []*Version
	for _, old := range t.everyVersionOf(object{u.top.id, true}, nil) {
		if by := t.Get(old.by.Dot); by != nil && !by.Strike && old.by.Deleted {
			deletions = append(deletions, by)
		}
	}
	if last := t.Get(u.last); last != nil && u.seal.Deleted && len(t.pastOf(object{u.top.id, true})) == 0 { // History is off.
		deletions = append(deletions, last)
	}
	return slices.ContainsFunc(u.top.heads, func(back *Version) bool {
		byIt := func(id circle.DeviceID) bool { return id == back.Author }
		return back.Role == Edit && len(back.Replaces) == 0 && len(WrittenBy(t, p.entering.Intersect(t.Files), byIt)) > 0 &&
			slices.ContainsFunc(deletions, func(by *Version) bool { return by.Order < back.Order })
	})
}

// awaitsClearing reports whether this device is the one to find out which members have had u's founding.
func (t *Tree) awaitsClearing(u *unitDir) bool {
	plainToSome := u.seal.Deleted || u.kind == unit.None && u.seal.Lasts && u.top.exists()
	return plainToSome && u.by.author == t.hooks.Self && len(u.parked) == 0 && !u.hidden && !u.ended && len(t.basisLeft(u)) > 0
}

// clearMembers drafts a note that lists more of them, or the strike of a deleted unit's basis once all have.
// Nothing is late, so whoever has had the founding, and has been heard out since, has no late change.
func (p *Plan) clearMembers(u *unitDir, c Caretaker) {
	t, f := p.t, p.t.guard(u)
	if f == nil || c.HaveHad == nil || !t.awaitsClearing(u) {
		return
	}
	known := func(id circle.DeviceID) bool { return id == f.author || t.isCleared(u, id) }
	switch members, all := c.HaveHad(f.notes, known); {
	case u.seal.Deleted:
		if all {
			p.strike(slices.Collect(t.Each(t.basisLeft(u))))
		}
	case slices.ContainsFunc(members, func(id circle.DeviceID) bool { return !known(id) }):
		p.listCleared(u, members)
	}
}

func (p *Plan) listCleared(u *unitDir, members []circle.DeviceID) {
	var ids []byte
	for _, id := range members {
		ids = append(ids, id[:]...)
	}
	stamp := u.tip
	stamp.Role, stamp.Size = unit.Look, 0
	d := Draft{Meta: Meta{Kind: Deleted, Parent: u.top.id, Name: basisName, File: u.basisFile(clearedFile)}}
	d.Follows = []causal.Dot{u.last} // A look that came before its state would stand for that.
	d.SetField(stampTag, stamp.Encode())
	d.SetField(sealTag, u.seal.Encode(&stamp))
	d.SetField(clearedTag, string(ids))
	d.replace(p.t.headsOf(d.File))
	u.writing, p.Drafts = stamp.Encode(), append(p.Drafts, d)
}
