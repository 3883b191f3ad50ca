package folder

import (
	"crypto/sha256"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// ownPlace is on a line of one version's own, so a cut there replaces nothing else. It is the
// one that format 1 cut when it brought the version back from an attic.
func ownPlace(id VersionID) Cut {
	line := sha256.Sum256(append([]byte("lockbox brought back\x00"), id[:]...))
	return Cut{[16]byte(line[:]), 1}
}

// carrier returns m, which describes v, as a version for another log.
func carrier(v *Version, m Meta) Meta {
	o := Origin{}
	o.ID, o.Author, o.Time = v.Byline()
	switch {
	case v.isSplit():
		o.Place = v.carried().Place
	case m.File != v.File: // It is one name of a file that has yet to be split.
		o.Place = splitPlace(o.ID, m.link())
	default:
		o.Place = ownPlace(o.ID)
	}
	m.Role = Edit
	m.SetOrigin(&o)
	return m
}

// Carriers returns the whole of t, with its history, as drafts for an empty folder. If standIn
// returns a past edit for the one that gives a file its bytes, the file goes back to that.
// The drafts for the versions that isNew names are marked as New.
func (t *naming) Carriers(standIn func(*Version) *Version, isNew func(*Version) bool) (drafts []Draft) {
	var revived causal.Set
	// add is for what is in the view. That may be past too, if its unit has parked what replaces it.
	add := func(v *Version, m Meta) {
		if m = carrier(v, m); v.carried() != nil && m.File == v.File {
			m.Extra.Origin.Place = v.carried().Place
		}
		revived.Add(v.Dot)
		drafts = append(drafts, Draft{Meta: m, New: isNew(v)})
	}
	// A rename or a change of attributes stands beside the edit that gave the bytes. Its
	// carrier is a whole version, so that edit becomes history. A conflict copy is named
	// after its edit, which therefore stays.
	addFile := func(p *part, isCopy bool) {
		body := p.bodies[0]
		if !isCopy {
			t.keepLinks(&p.meta, &p.meta)
		}
		if old := standIn(body); old != nil && !revived.Has(old.Dot) {
			m := p.meta
			m.Content, m.MTime = old.Content, old.MTime
			revived.Add(old.Dot)
			drafts = append(drafts, Draft{Meta: carrier(old, m), New: isNew(old)})
			return
		} else if isCopy || p.face == body {
			add(body, p.meta)
			return
		}
		add(p.face, p.meta)
		m := carrier(body, body.Meta)
		m.setName(body.link())
		_, author, when := p.face.Byline()
		m.Extra.Origin.Went, m.Extra.Origin.By = when, Removal{Authors: []circle.DeviceID{author}, Time: when}
		drafts = append(drafts, Draft{Meta: m, New: isNew(body)})
	}
	var walk func(group)
	walk = func(g group) {
		for _, d := range g {
			if own, face := d.own(); face != nil && d.unit.hasRivalsForGood() { // It keeps its place among them.
				m := d.meta()
				m.Name = own.Name
				add(face, m)
				drafts[len(drafts)-1].Extra.Origin.Stand = new(d.unit.stand())
			} else if face != nil {
				add(face, d.meta())
			} else if d != t.root {
				drafts = append(drafts, Draft{Meta: d.meta()})
			}
		}
		for _, name := range t.fileNames(g) {
			s := t.slot(g, name)
			for _, v := range s.holds {
				add(v, v.Meta)
			}
			for _, f := range s.files {
				first, face := len(drafts), f.parts[0].face
				if addFile(&f.parts[0], f.copy); len(s.files) > 1 && face.isPutBack() { // Its own date is only that of a copy.
					drafts[first].Extra.Origin.Stand = new(face.stand())
				}
			}
		}
		for _, name := range g.dirNames(subsOf) {
			walk(g.sub(name))
		}
	}
	walk(t.root.self[:])
	for v := range t.Each(t.Past.Minus(revived)) {
		if v.Kind == Deleted {
			continue
		}
		m := carrier(v, v.Meta)
		m.setName(v.at)
		o := m.Extra.Origin
		o.Went, o.By = v.went, Removal{Authors: v.by.Authors, Time: v.by.Time, Deleted: v.by.Deleted}
		if v.by.Deleted {
			o.Grave = v.deletion("").ID
		}
		drafts = append(drafts, Draft{Meta: m, New: isNew(v)})
	}
	return drafts
}
