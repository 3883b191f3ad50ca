package folder

import (
	"crypto/sha256"
	"slices"
	"strings"

	"lockbox/internal/rules/circle"
)

// Stray is a file, link or directory of another tenure's folder.
type Stray struct {
	Entry
	// Body is the version that gave its bytes.
	Body *Version
	// MayBeGivenUp says that a checkpoint may forget Body though nothing has replaced it, as in format 2.
	MayBeGivenUp bool
	// in is the directory that had it.
	in *strayDir
}

// A strayDir is a directory of another tenure's folder. The root's is nil.
type strayDir struct {
	in   *strayDir
	name string
	dirs []DirID
}

// Strays returns all that t shows, parents first. A conflict copy has the path of
// its file, and so stays a copy.
func (t *naming) Strays() (strays []Stray) {
	var walk func(g group, in *strayDir, path string)
	walk = func(g group, in *strayDir, path string) {
		for _, name := range t.fileNames(g) {
			for _, f := range t.slot(g, name).files {
				f.copy = false
				strays = append(strays, Stray{f.entry(path), f.parts[0].bodies[0], false, in})
			}
		}
		for _, name := range g.dirNames(subsOf) {
			sub, next := g.sub(name), &strayDir{in: in, name: name}
			if bodies := sub.home().heads.bodies(); bodies != nil {
				strays = append(strays, Stray{Entry: sub.entry(joinPath(path, name)), Body: bodies[0], in: in})
			}
			for _, d := range sub {
				next.dirs = append(next.dirs, d.id)
			}
			walk(sub, next, joinPath(path, name))
		}
	}
	walk(t.root.self[:], nil, "")
	return strays
}

// At returns s as it was at an earlier edit of its file, under its present names.
func (s Stray) At(v *Version) Stray {
	m := s.Meta
	m.Content, m.MTime = v.Content, v.MTime
	s.Entry, s.Body = NewEntry(v, m, s.Path), v
	return s
}

// InRoot returns s as if it had been in the root.
func (s Stray) InRoot() Stray {
	s.in, s.Path = nil, s.Path[strings.LastIndexByte(s.Path, '/')+1:]
	return s
}

// Successors returns the shown versions of a stray's file, or else of whatever has its path.
func (t *Tree) Successors(s Stray) []*Version {
	if h := t.headsOf(s.File); len(h) > 0 {
		return h
	} else if e, err := t.Lookup(s.Path); err == nil && e.Kind == File {
		return t.headsOf(e.File)
	}
	return nil
}

// Recall puts a stray in the history of the file that has taken its place, as if next had
// replaced it now. There are no drafts if it has been brought back before.
func (p *Plan) Recall(s Stray, next *Version, now int64) error {
	m := carrier(s.Body, s.Meta)
	o := m.Extra.Origin
	_, author, when := next.Byline()
	if o.Went, o.By = now, (Removal{Authors: []circle.DeviceID{author}, Time: when}); p.t.Knows(o) {
		return nil
	}
	m.File = next.File
	m.setName(next.link())
	p.Drafts = append(p.Drafts, Draft{Meta: m, Firm: true})
	return m.Validate()
}

// whereabouts returns the place in this folder that a stray's has become: that of its file
// or of the nearest directory above it, if those have been moved here.
func (p *Plan) whereabouts(s *Stray) (View, string) {
	if h := p.t.headsOf(s.File); !s.IsDir() && h.bodies() != nil {
		if now := h.merge(); now.moves > s.Moves && now.name != s.link() {
			return p.t.At(now.name.Parent), now.name.Name
		}
	}
	return p.ownPlace(s)
}

// ownPlace is whereabouts, whatever has become of the stray's file.
func (p *Plan) ownPlace(s *Stray) (View, string) {
	if s.in == nil {
		return p.View, s.Path
	}
	path := s.Name
	for in := s.in; in != nil; in, path = in.in, joinPath(in.name, path) {
		if i := slices.IndexFunc(in.dirs, p.t.Lists); i >= 0 {
			return p.t.At(in.dirs[i]), path
		}
	}
	return p.View, path
}

func (p *Plan) enterOrMake(g group, name string) (group, error) {
	if sub := g.sub(name); sub != nil {
		return sub, nil
	}
	return p.makeDir(g, name, Attrs{}, nil)
}

// NameAgain is for a stray that was renamed, and whose content is not here. It copies the stray's file in
// this folder to the new name, if that is free and would have outlasted all that has been done to the file.
// synced says whether an edit's content is safe elsewhere.
func (p *Plan) NameAgain(s Stray, synced func(*Version) bool) error {
	h := p.t.headsOf(s.File)
	if !s.Kind.hasBody() || h.bodies() == nil || !h.bodies()[0].Kind.hasBody() {
		return nil
	}
	move, now := *s.Version, h.merge().name
	move.Meta = s.Meta
	if now == s.link() || append(slices.Clip(h), &move).most(moves) != &move {
		return nil
	}
	leader := slices.MinFunc(new(slot).addParts(nil, h, now), partOrder)
	m := leader.meta
	m.File, m.Rank = splitID(s.File, s.link()), 0
	m.setName(s.link())
	m = carrier(s.Version, m)
	if p.t.Knows(m.Extra.Origin) {
		return nil
	}
	view, path := p.ownPlace(&s)
	n, err := view.resolve(path, p.enterOrMake)
	if err != nil || n.sub != nil || n.slot.files != nil || n.slot.holds != nil || n.isFile() {
		return err
	}
	m.setName(n.link())
	p.Drafts = append(p.Drafts, Draft{Meta: m, Firm: synced(leader.bodies[0])})
	return m.Validate()
}

// Beside puts a stray where its file or directory now is, making parents, and replacing
// nothing. A file that is there keeps the name. There are no drafts if the same bytes are
// there in a version that is held, or if the folder has had the stray before.
func (p *Plan) Beside(s Stray, held func(*Version) bool) error {
	m := carrier(s.Body, s.Meta)
	if o := s.Body.carried(); o != nil && p.t.Knows(o) || p.t.Knows(m.Extra.Origin) || s.IsDir() && p.t.Lists(s.Dir) {
		return nil
	}
	view, path := p.whereabouts(&s)
	n, err := view.resolve(path, p.enterOrMake)
	holds := func(twin part) bool { return slices.ContainsFunc(twin.bodies, held) }
	switch {
	case err != nil || n.in == nil || s.IsDir() && n.sub != nil || !s.IsDir() && slices.ContainsFunc(n.replacedBy(&s.Entry).parts, holds):
		return err
	case s.IsDir():
		_, err = p.makeDir(n.in, n.name, Attrs{Mode: &m.Mode, Xattrs: m.Xattrs()}, nil)
		p.Drafts[len(p.Drafts)-1].SetOrigin(m.Extra.Origin)
		return err
	}
	at, rank := Link{n.in.home().id, n.name}, n.slot.underrank(nil, 0)
	id := sha256.Sum256(slices.Concat(m.Extra.Origin.ID[:], []byte(s.Path)))
	m.File = FileID(id[:])
	m.setName(at)
	m.Rank = rank
	if s.Body.Role == Edit && s.Body.carried() == nil && !s.MayBeGivenUp {
		m.SetField(originalTag, originalField(s.Body))
	}
	p.draft(&m, nil)
	return m.Validate()
}
