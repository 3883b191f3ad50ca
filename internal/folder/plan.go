package folder

import (
	"bytes"
	"io"
	"maps"
	"math"
	"slices"
	"syscall"

	"lockbox/internal/content"
)

// A Plan works out the drafts for a change, without altering the Tree. Any
// number of Put, Mkdir and MergeDir calls may share a Plan; every other operation needs
// its own. After an error the Plan is of no further use.
type Plan struct {
	// Drafts are in the order in which they should be shown.
	Drafts []Draft
	// Subject is the index of the draft that stands at the last path written,
	// or -1.
	Subject int
	// Replaced lists the versions that the drafts replace.
	Replaced []VersionID
	// Kept lists the versions that made a write needless.
	Kept []*Version

	View
	rand    io.Reader
	now     int64
	made    map[slot]*dir // directories that the drafts make
	written map[slot]int  // the draft that writes a file
}

// Plan starts a change. rand names new directories, and now is the default
// modification time.
func (w View) Plan(rand io.Reader, now int64) *Plan {
	return &Plan{View: w, Subject: -1, rand: rand, now: now}
}

// Attrs are changes to attributes. What is nil stays as it was.
type Attrs struct {
	Mode  *uint32
	MTime *int64 // Unix nanoseconds
	// Xattrs takes the place of all the extended attributes.
	Xattrs map[string][]byte
}

func (a Attrs) apply(m *Meta) {
	if a.Mode != nil {
		m.Mode = *a.Mode & modeBits
	}
	if a.MTime != nil {
		m.MTime = *a.MTime
	}
	if a.Xattrs != nil {
		m.Extra = newExtra(m.Target(), maps.Clone(a.Xattrs))
	}
}

// Describe reports whether m already has the attributes that a sets.
func (a Attrs) Describe(m *Meta) bool {
	return (a.Mode == nil || *a.Mode&modeBits == m.Mode) && (a.MTime == nil || *a.MTime == m.MTime) &&
		(a.Xattrs == nil || maps.EqualFunc(a.Xattrs, m.Xattrs(), bytes.Equal))
}

// Write is a new file or, if Target is set, a new link.
type Write struct {
	Content content.Ref
	Key     content.Key
	Target  string
	Attrs
	// Base is the version that the writer saw; any other survives as a conflict
	// copy. The zero Entry means that it saw none, and nil that it replaces
	// whatever is there.
	Base *Entry
	// Exclusive refuses a name that is taken.
	Exclusive bool
	// UnlessSame makes no version if that content and modification time, and
	// the other attributes given, are there already.
	UnlessSame bool
}

func (w *Write) repeats(m *Meta) bool {
	return w.Content == m.Content && w.Target == m.Target() && w.MTime != nil && w.Describe(m)
}

// Put writes at path, making its parents. The new version takes the name, even
// from one that it does not replace.
func (p *Plan) Put(path string, w Write) error {
	if err := p.checkLimits(path); err != nil {
		return err
	}
	n, err := p.resolve(path, p.makeParent)
	if err != nil {
		return err
	}
	if n.in == nil {
		return syscall.EISDIR
	}
	at := slot{n.in[0], n.name}
	earlier, again := p.written[at]
	opened := w.Base != nil && w.Base.Kind.hasBody()
	switch {
	case w.Exclusive && (n.found() || again || p.made[at] != nil):
		return syscall.EEXIST
	case p.made[at] != nil, n.sub != nil && !opened: // an open file is saved even so, as a copy
		return syscall.EISDIR
	case w.UnlessSame && !again && n.isFile() && w.repeats(&n.file.heads[0].Meta):
		p.Kept, p.Subject = append(p.Kept, n.file.heads[0]), -1
		return nil
	}

	m := Meta{Kind: File, Mode: defaultFileMode, MTime: p.now, Content: w.Content}
	old := n.replacedBy(w.Base)
	switch {
	case w.Target != "":
		m.Kind, m.Mode, m.Extra = Symlink, linkMode, &Extra{Target: w.Target}
	case old != nil && old[0].Kind == File:
		m.Mode, m.Extra = old[0].Mode, old[0].Extra
	case n.isFile() && n.file.heads[0].Kind == File:
		m.Mode, m.Extra = n.file.heads[0].Mode, n.file.heads[0].Extra
	case opened && w.Base.Kind == File && w.Base.Mode != 0:
		m.Mode, m.Extra = w.Base.Mode, w.Base.Extra
	}
	w.apply(&m)
	old = n.claim(&m, old)
	if err := m.Validate(); err != nil {
		return err
	}
	if again {
		p.Drafts[earlier].Meta, p.Drafts[earlier].Key, p.Subject = m, w.Key, earlier
		return nil
	}
	p.Subject = p.draft(m, old)
	p.Drafts[p.Subject].Key = w.Key
	p.alsoReplace(w.Base)
	if p.written == nil {
		p.written = map[slot]int{}
	}
	p.written[at] = p.Subject
	return nil
}

// replacedBy returns the heads that a write to n replaces, if its writer saw base.
func (n *node) replacedBy(base *Entry) []*Version {
	if base == nil || n.isFile() && n.file.is(base) {
		return n.file.heads
	}
	for _, f := range n.in.files(n.name) {
		if f.is(base) {
			return f.heads
		}
	}
	return nil
}

// is reports whether f has base's bytes. The sum covers the size, so a caller
// need not remember that.
func (f file) is(base *Entry) bool {
	v := f.heads[0]
	return v.Kind == base.Kind && v.Content.Sum == base.Content.Sum && v.Target() == base.Target()
}

// alsoReplace makes the subject replace a base that is no longer a head here.
// The version that replaced it may not have reached every device.
func (p *Plan) alsoReplace(base *Entry) {
	d := &p.Drafts[p.Subject]
	if base != nil && base.Kind.hasBody() && !slices.Contains(d.Replaces, base.Place) && p.t.Replaced(base.Place) {
		d.Replaces = append(d.Replaces, base.Place)
		p.Replaced = append(p.Replaced, base.ID)
	}
}

// claim puts m at n, ranked above the heads there that are not in old. It
// returns old together with the deletions of that name, which m replaces too.
func (n *node) claim(m *Meta, old []*Version) []*Version {
	m.Parent, m.Name, m.Rank = n.in.home().id, n.name, 0
	if n.isFile() {
		m.Parent = n.file.heads[0].Parent
	}
	graves := n.in.versions(gravesOf, n.name)
	slices.SortFunc(graves, nameOrder)
	old = append(slices.Clip(old), graves...)
	for _, v := range old {
		if v.Name == n.name {
			m.Rank = max(m.Rank, v.Rank)
		}
	}
	if rank, ok := n.in.outrank(n.name, old); ok {
		m.Rank = max(m.Rank, rank)
	}
	return old
}

// outrank returns a positive rank above those of the files that will be left
// under name once old is replaced, and whether there are any.
func (g group) outrank(name string, old []*Version) (rank int16, rivals bool) {
	for _, v := range g.versions(filesOf, name) {
		if !slices.Contains(old, v) {
			rank, rivals = max(rank, min(v.Rank, math.MaxInt16-1)), true
		}
	}
	return rank + 1, rivals
}

// maxReplaced is well within what a header can name. A name with more heads than
// this, which only a hostile device makes, sheds the rest at later writes.
const maxReplaced = 1024

// draft adds a draft, and returns its index.
func (p *Plan) draft(m Meta, old []*Version) int {
	d := Draft{Meta: m}
	for _, v := range old[:min(len(old), maxReplaced)] {
		if !slices.Contains(d.Replaces, v.Place) {
			d.Replaces = append(d.Replaces, v.Place)
		}
		p.Replaced = append(p.Replaced, v.ID)
	}
	p.Drafts = append(p.Drafts, d)
	return len(p.Drafts) - 1
}

// SetAttrs changes attributes. The root has none, and takes any change quietly,
// because tar and rsync set them on the directory that they write into.
func (p *Plan) SetAttrs(path string, attrs Attrs) error {
	n, err := p.existing(path)
	if err != nil {
		return err
	}
	if n.isFile() {
		m := n.file.heads[0].Meta
		attrs.apply(&m)
		old := n.claim(&m, n.file.heads)
		p.Subject = p.draft(m, old)
		return m.Validate()
	}
	for _, d := range n.sub {
		if d.parent == nil {
			continue
		}
		m := d.meta()
		attrs.apply(&m)
		if err := m.Validate(); err != nil {
			return err
		}
		p.draft(m, d.heads)
		p.Subject = 0
	}
	return nil
}

// PlanBeside puts m at path, making parents, and replacing nothing. A file that
// is there keeps the name. There are no drafts if the same bytes are there.
func (t *Tree) PlanBeside(rand io.Reader, path string, m Meta) ([]Draft, error) {
	p := t.At(DirID{}).Plan(rand, m.MTime)
	enter := func(g group, name string) (group, error) {
		if sub := g.sub(name); sub != nil {
			return sub, nil
		}
		return p.makeDir(g, name, Attrs{}, nil)
	}
	n, err := p.resolve(path, enter)
	switch {
	case err != nil || n.in == nil:
		return nil, err
	case m.Kind == Dir && n.sub == nil:
		_, err = p.makeDir(n.in, n.name, Attrs{Mode: &m.Mode, Xattrs: m.Xattrs()}, nil)
		return p.Drafts, err
	case !m.Kind.hasBody() || n.replacedBy(&Entry{Meta: m}) != nil:
		return nil, nil
	}
	m.Parent, m.Name, m.Rank = n.in.home().id, n.name, n.in.underrank(n.name, nil, 0)
	p.draft(m, nil)
	return p.Drafts, m.Validate()
}

// underrank lowers rank below those of the files that will be left under name
// once old is replaced.
func (g group) underrank(name string, old []*Version, rank int16) int16 {
	for _, v := range g.versions(filesOf, name) {
		if !slices.Contains(old, v) {
			rank = min(rank, max(v.Rank, math.MinInt16+1)-1)
		}
	}
	return rank
}
