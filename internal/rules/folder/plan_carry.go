package folder

import (
	"crypto/sha256"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// carrier returns m, which describes v, as a version for another log.
func carrier(v *Version, m Meta) Meta {
	o := Origin{}
	o.ID, o.Author, o.Time = v.Byline()
	// The line is the version's own, so a cut there replaces nothing else. It is the
	// one that format 1 cut when it brought the version back from an attic.
	line := sha256.Sum256(append([]byte("lockbox brought back\x00"), o.ID[:]...))
	o.Place = Cut{[16]byte(line[:]), 1}
	m.Role = Edit
	m.SetOrigin(&o)
	return m
}

// Carriers returns the whole of t, with its history, as drafts for an empty folder.
func (t *naming) Carriers() (drafts []Draft) {
	add := func(v *Version, m Meta) {
		if m = carrier(v, m); t.Past.Has(v.Dot) {
			o := m.Extra.Origin
			m.setNames([]Link{v.at})
			o.Went, o.By = v.went, Removal{Authors: v.by.Authors, Time: v.by.Time, Deleted: v.by.Deleted}
			if v.by.Deleted {
				o.Grave = v.deletion("").ID
			}
		} else if old := v.carried(); old != nil {
			m.Extra.Origin.Place = old.Place
		}
		drafts = append(drafts, Draft{Meta: m})
	}
	// A rename or a change of attributes stands beside the edit that gave the bytes. Its
	// carrier is a whole version, so that edit becomes history. A conflict copy is named
	// after its edit, which therefore stays.
	addFile := func(p *part, isCopy bool) {
		body := p.bodies[0]
		if isCopy || p.face == body {
			add(body, p.meta)
			return
		}
		add(p.face, p.meta)
		m := carrier(body, body.Meta)
		m.setNames([]Link{body.link()})
		_, author, when := p.face.Byline()
		m.Extra.Origin.Went, m.Extra.Origin.By = when, Removal{Authors: []circle.DeviceID{author}, Time: when}
		drafts = append(drafts, Draft{Meta: m})
	}
	var walk func(group)
	done := map[causal.Dot]bool{}
	walk = func(g group) {
		for _, d := range g {
			if _, face := d.own(); face != nil {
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
				if p := &f.parts[0]; !done[p.bodies[0].Dot] {
					done[p.bodies[0].Dot] = true
					addFile(p, f.copy)
				}
			}
		}
		for _, name := range g.dirNames(subsOf) {
			walk(g.sub(name))
		}
	}
	walk(t.root.self[:])
	for v := range t.Each(t.Past) {
		add(v, v.Meta)
	}
	return drafts
}

// Stray is a file, link or directory of another tenure's folder.
type Stray struct {
	Entry
	// Body is the version that gave its bytes.
	Body *Version
}

// Strays returns all that t shows, parents first. A conflict copy has the path of
// its file, and so stays a copy.
func (t *naming) Strays() (strays []Stray) {
	var walk func(g group, path string)
	walk = func(g group, path string) {
		for _, name := range t.fileNames(g) {
			for _, f := range t.slot(g, name).files {
				f.copy = false
				strays = append(strays, Stray{f.entry(path), f.parts[0].bodies[0]})
			}
		}
		for _, name := range g.dirNames(subsOf) {
			sub := g.sub(name)
			if bodies := sub.home().heads.bodies(); bodies != nil {
				strays = append(strays, Stray{sub.entry(joinPath(path, name)), bodies[0]})
			}
			walk(sub, joinPath(path, name))
		}
	}
	walk(t.root.self[:], "")
	return strays
}

// Beside puts a stray at its path, making parents, and replacing nothing. A file
// that is there keeps the name. There are no drafts if the same bytes are there, or
// if the folder has had the stray before.
func (p *Plan) Beside(s Stray) error {
	m := carrier(s.Body, s.Meta)
	if o := s.Body.carried(); o != nil && p.t.Knows(o) || p.t.Knows(m.Extra.Origin) && len(s.Names()) == 1 {
		return nil
	}
	enter := func(g group, name string) (group, error) {
		if sub := g.sub(name); sub != nil {
			return sub, nil
		}
		return p.makeDir(g, name, Attrs{}, nil)
	}
	n, err := p.resolve(s.Path, enter)
	switch {
	case err != nil || n.in == nil || s.IsDir() && n.sub != nil || !s.IsDir() && n.replacedBy(&s.Entry).parts != nil:
		return err
	case s.IsDir():
		_, err = p.makeDir(n.in, n.name, Attrs{Mode: &m.Mode, Xattrs: m.Xattrs()}, nil)
		p.Drafts[len(p.Drafts)-1].SetOrigin(m.Extra.Origin)
		return err
	}
	m.setNames([]Link{{n.in.home().id, n.name}})
	id := sha256.Sum256(slices.Concat(m.Extra.Origin.ID[:], []byte(s.Path)))
	m.File, m.Rank = FileID(id[:]), n.slot.underrank(nil, 0)
	p.draft(&m, nil)
	return m.Validate()
}
