package folder

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"syscall"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Hard links are local. Each name is a file of its own, and an edit may say which inode it belongs to. Only
// the device that wrote the edit heeds that. Files are linked there for as long as they have one inode and
// look alike. So any other device's change parts a name from the rest, and its rename does not.

// MaxLinks counts the names that can be linked together.
const MaxLinks = 400

const inodeTag Tag = 25

// An Inode is the id of the file that was first linked, and then the start of the id of the edit that it had.
// That edit therefore belongs to it without saying so, and linking a file does not change it.
type Inode string

const inodeSize = len(FileID{}) + 16

// Links describes some files that are linked on this device. It is never changed.
type Links struct {
	// Names has two or more, in order of their files' ids.
	Names []LinkedName
	Inode Inode
}

// A LinkedName is one of those files.
type LinkedName struct {
	Link
	File FileID
}

// Count returns the link count of a file whose Links, which may be nil, are l.
func (l *Links) Count() int {
	if l == nil {
		return 1
	}
	return len(l.Names)
}

// Has reports whether a file is among l, which may be nil.
func (l *Links) Has(id FileID) bool {
	return l != nil && slices.ContainsFunc(l.Names, func(n LinkedName) bool { return n.File == id })
}

// linkedBy returns the inode that v says it has, if any, and the device on which that holds.
func (v *Version) linkedBy() (_ Inode, on circle.DeviceID) {
	switch said := v.Field(inodeTag); {
	case len(said) != inodeSize || v.Role != Edit:
		return "", on
	case v.carried() != nil:
		return Inode(said), v.Author
	default:
		return Inode(said), v.stand().Author
	}
}

func (v *Version) inodeOn(device circle.DeviceID) Inode {
	if said, on := v.linkedBy(); said != "" && on == device {
		return said
	}
	_, id := v.standsAt()
	return Inode(v.File[:]) + Inode(id[:inodeSize-len(v.File)])
}

func inodeKey(on circle.DeviceID, i Inode) string { return key(inodeRows, on[:], string(i)) }

// noteInodes keeps the rows of inodes, as a file's heads change.
func (t *records) noteInodes(id FileID, before, after heads) {
	for _, h := range [...]heads{before, after} {
		for _, v := range h {
			said, on := v.linkedBy()
			if said == "" {
				continue
			}
			var row []byte
			for other := range slices.Chunk(t.rows.Get(inodeKey(on, said)), len(id)) {
				if FileID(other) != id {
					row = append(row, other...)
				}
			}
			if t.isShown(v) && len(row) < 4*MaxLinks*len(id) { // Only a thief reaches the bound.
				row = append(row, id[:]...)
			}
			t.rows.Put(inodeKey(on, said), row)
			t.hasInodes = true
		}
	}
}

// filesOf returns, in order, the files that may have an inode on a device.
func (t *records) filesOf(on circle.DeviceID, i Inode) []FileID {
	ids := []FileID{FileID([]byte(i))}
	for id := range slices.Chunk(t.rows.Get(inodeKey(on, i)), len(FileID{})) {
		ids = append(ids, FileID(id))
	}
	slices.SortFunc(ids, func(a, b FileID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(ids)
}

// linkedEdit returns a shown edit with m's content, of another file that has an inode on a device, or nil.
func (t *records) linkedEdit(m *Meta, on circle.DeviceID, i Inode) *Version {
	for _, id := range t.filesOf(on, i) {
		for _, v := range t.headsOf(id) {
			if id != m.File && v.Role == Edit && v.Content == m.Content {
				return v
			}
		}
	}
	return nil
}

// leavesLink reports whether v, which is being replaced, is one name of a file that stays under another.
func (t *records) leavesLink(v *Version) bool {
	if !t.hasInodes || len(v.by.Authors) == 0 || !v.by.Deleted {
		return false
	}
	return t.linkedEdit(&v.Meta, v.by.Authors[0], v.inodeOn(v.by.Authors[0])) != nil
}

// LinkedFrom returns the edit to which v is a link on this device, if this device has since deleted that one's file. Otherwise it returns nil.
func (t *naming) LinkedFrom(v *Version) *Version {
	inode, on := v.linkedBy()
	if inode == "" || on != t.hooks.Self || len(t.headsOf(FileID([]byte(inode)))) > 0 {
		return nil
	}
	first := Meta{Kind: v.Kind, File: FileID([]byte(inode))}
	for _, old := range t.pastOf(first.object()) {
		if old.Role == Edit && old.Content == v.Content && old.by.Deleted && slices.Contains(old.by.Authors, on) {
			return old
		}
	}
	return nil
}

// withInode returns those of some files that have an inode here, and are no conflict copies.
func (t *naming) withInode(ids []FileID, i Inode) (parts []part) {
	has := func(v *Version) bool { return v.inodeOn(t.hooks.Self) == i }
	for _, id := range ids {
		h := t.headsOf(id)
		if !slices.ContainsFunc(h.bodies(), has) {
			continue
		}
		at := h.most(moves).link()
		g := t.handy(t.dirs[at.Parent])
		if g == nil {
			continue
		}
		files := t.slot(g, at.Name).files
		if files == nil || files[0].copy {
			continue
		}
		// Files with one name and the same bytes show as the first of them, and count once.
		same := files[0].parts
		first := slices.IndexFunc(same, func(p part) bool { return slices.ContainsFunc(p.bodies, has) })
		if first >= 0 && same[first].meta.File == id {
			parts = append(parts, same[0])
		}
	}
	return parts
}

// foundLinks keeps an answer until the folder changes, since a file's names are often looked up in turn.
type foundLinks struct {
	links *Links
	like  Meta
}

// linksOf returns the Links of the file that m describes, or nil if it has one name.
func (t *naming) linksOf(m *Meta) *Links {
	if !t.hasInodes || !m.Kind.hasBody() {
		return nil
	}
	looks := Attrs{&m.Mode, &m.MTime, orEmpty(m.Xattrs())}
	if last := &t.lastLinked; last.links.Has(m.File) && last.like.body() == m.body() && looks.Describe(&last.like) {
		return last.links
	}
	for _, v := range t.headsOf(m.File).bodies() {
		links := Links{Inode: v.inodeOn(t.hooks.Self)}
		ids := t.filesOf(t.hooks.Self, links.Inode)
		if len(ids) < 2 || v.body() != m.body() {
			continue
		}
		for _, p := range t.withInode(ids, links.Inode) {
			if p.meta.body() == m.body() && looks.Describe(&p.meta) {
				links.Names = append(links.Names, LinkedName{p.at, p.meta.File})
			}
		}
		if len(links.Names) > 1 && links.Has(m.File) {
			t.lastLinked = foundLinks{&links, *m}
			return &links
		}
	}
	return nil
}

// LinksOf returns what belongs in e.Links.
func (t *Tree) LinksOf(e *Entry) *Links {
	if e.ConflictOf != "" {
		return nil
	}
	return t.linksOf(&e.Meta)
}

// LinksOf is the Tree's.
func (w View) LinksOf(e *Entry) *Links { return w.t.LinksOf(e) }

// MayBeLinked reports whether the subject may have Links, once it is written.
func (p *Plan) MayBeLinked() bool {
	if p.Subject < 0 {
		return false
	}
	d := &p.Drafts[p.Subject]
	return d.Field(inodeTag) != "" || d.Role != Edit && p.t.hasInodes
}

// keepLinks has m, a new edit that takes the place of the file that of describes, stay linked as that is.
func (t *naming) keepLinks(m, of *Meta) {
	var kept Inode
	if links := t.linksOf(of); links != nil {
		kept = links.Inode
	}
	m.SetField(inodeTag, string(kept))
}

// Link gives the file or symbolic link at from another name, by the rules of link(2). to
// starts from the directory in, unless that is nil.
func (p *Plan) Link(from, to string, in *DirID) error {
	src, err := p.existing(from)
	if err != nil {
		return err
	}
	target := p.t.At(*cmp.Or(in, &p.dir))
	dst, err := target.resolve(to, p.t.enterDir)
	switch {
	case err != nil:
		return err
	case dst.found():
		return syscall.EEXIST
	case !src.isFile():
		return syscall.EPERM
	}
	f := &src.file.parts[0]
	joined := f.bodies[0].inodeOn(p.t.hooks.Self)
	if links := p.t.linksOf(&f.meta); links.Count() >= MaxLinks {
		return fmt.Errorf("a file has %d names at most: %w", MaxLinks, syscall.EMLINK)
	} else if links != nil {
		joined = links.Inode
	}
	w, source := CopyOf(&f.meta), f.bodies[0].Dot
	w.Inode = joined
	if shown, earlier := p.shownFor(src.file); earlier { // Only that can be read here.
		w, source = CopyOf(&shown.Meta), causal.Dot{}
	}
	w.Exclusive = true
	if err := p.from(target.dir, func() error { return p.Put(to, w) }); err != nil {
		return err
	}
	p.Drafts[p.Subject].CopyOf = source          // As with a rename, the bytes need not be here.
	if p.Drafts[p.Subject].File == f.meta.File { // The source is this name's backup, and has been given a new id.
		for i := range p.Drafts {
			if d := &p.Drafts[i]; d.Kind == f.meta.Kind && d.link() == f.at {
				d.SetField(inodeTag, string(joined))
			}
		}
	}
	return nil
}

// IsLink reports whether d only gives another name to a version's bytes. If those are still
// on their way, it is pending as that version is, and retires nothing.
func (d *Draft) IsLink() bool {
	return d.CopyOf != (causal.Dot{}) && d.Field(inodeTag) != "" && len(d.Replaces) == 0
}

// CopyOf returns the write that gives a file m's bytes and attributes.
func CopyOf(m *Meta) Write {
	return Write{Content: m.Content, Target: m.Target(), Attrs: Attrs{new(m.Mode), new(m.MTime), orEmpty(m.Xattrs())}}
}

// Part takes the file at path from its Links. Those that are taken from the same ones stay linked with each other.
func (p *Plan) Part(path string, from *Links) error {
	e, err := p.Lookup(path)
	if err != nil || !from.Has(e.File) {
		return err
	}
	w, inode := CopyOf(&e.Meta), sha256.Sum256([]byte(from.Inode))
	w.Inode = Inode(inode[:inodeSize])
	return p.Put(path, w)
}

// from runs plan with paths that start from a directory.
func (p *Plan) from(dir DirID, plan func() error) error {
	defer func(own DirID) { p.dir = own }(p.dir)
	p.dir = dir
	return plan()
}

// InodeOf returns what keeps e linked, as it and its other names go one by one to another Tree.
func (t *Tree) InodeOf(e *Entry) Inode {
	for _, v := range t.headsOf(e.File).bodies() {
		if t.hasInodes && v.body() == e.body() {
			return v.inodeOn(t.hooks.Self)
		}
	}
	return ""
}

// PutThrough is Put for a write to an open file, which goes to all the names in w.Base.Links that still
// have the base's bytes. A plain Put replaces one name, as a rename does.
func (p *Plan) PutThrough(path string, w Write) error {
	if w.Base == nil || w.Base.Links == nil {
		return p.Put(path, w)
	}
	w.Inode = w.Base.Links.Inode
	if err := p.Put(path, w); err != nil || p.Subject < 0 {
		return err
	}
	links, subject := w.Base.Links, p.Subject
	written := p.Drafts[subject]
	same := CopyOf(&written.Meta)
	same.Inode = w.Inode
	ids := slices.DeleteFunc(p.t.filesOf(p.t.hooks.Self, links.Inode), func(id FileID) bool { return id == written.File })
	for _, other := range p.t.withInode(ids, links.Inode) {
		if !links.Has(other.meta.File) || other.meta.Content.Sum != w.Base.Content.Sum || other.at == written.link() {
			continue
		}
		if err := p.from(other.at.Parent, func() error { return p.Put(other.at.Name, same) }); err != nil {
			return err
		}
	}
	p.Subject = subject
	return nil
}

// SetAttrsThrough is SetAttrs for all the names that are linked with path.
func (p *Plan) SetAttrsThrough(path string, attrs Attrs) error {
	if err := p.SetAttrs(path, attrs); err != nil || !p.t.hasInodes {
		return err
	}
	e, err := p.Lookup(path)
	links, subject := p.t.LinksOf(&e), p.Subject
	if err != nil || links == nil {
		return err
	}
	for _, other := range links.Names {
		if other.File == e.File {
			continue
		}
		if err := p.from(other.Parent, func() error { return p.SetAttrs(other.Name, attrs) }); err != nil {
			return err
		}
	}
	p.Subject = subject
	return nil
}
