package folder

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"syscall"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/unit"
)

// A Plan works out the drafts for a change, without altering the view. Any
// number of Put, Mkdir and MergeDir calls may share a Plan; every other operation needs
// its own. After an error the Plan is of no further use.
type Plan struct {
	// Drafts are in the order in which they should be shown.
	Drafts []Draft
	// Subject is the index of the draft that stands at the last path written,
	// or -1.
	Subject int
	// Replaced lists the versions that users saw, and that the drafts replace,
	// apart from those inside a directory that is deleted, which may be millions.
	Replaced []VersionID
	// Kept lists the versions that made a write needless.
	Kept []*Version
	// Process is the one that asks for the change, if the caller knows.
	Process uint64

	View
	rand         io.Reader
	salt         [6]byte
	now          int64
	intent       causal.Intent        // see begin
	made         map[Link]*dir        // directories that the drafts make
	written      map[Link]int         // the draft that writes a file
	revived      map[FileID][]Link    // the names of the deleted files that the drafts bring back
	parted       []FileID             // files in conflict from which the drafts take a side
	reach        func(*Version) Reach // see Bound
	report       func(Undone)
	terms        UndoTerms
	restoreTerms RestoreTerms
	refills      bool
	standIn      func(*Entry) // see Showing
}

// Plan starts a change. rand names new files and directories, and now is the
// default modification time.
func (w View) Plan(rand io.Reader, now int64) *Plan {
	return &Plan{View: w, Subject: -1, rand: rand, now: now}
}

// idSource counts on from a random id, so that files made together lie together
// in the table.
type idSource struct {
	prefix [8]byte
	used   uint16
}

// newID ends an id with bytes that are drawn for each Plan, since a copy of a running
// machine counts on from the same place.
func (p *Plan) newID() (id [16]byte, err error) {
	s := &p.t.ids
	if s.used == 0 {
		_, err = io.ReadFull(p.rand, s.prefix[:])
	}
	if err == nil && p.salt == [6]byte{} {
		_, err = io.ReadFull(p.rand, p.salt[:])
	}
	if err != nil {
		return id, fmt.Errorf("choosing an id: %w", err)
	}
	s.used++
	return [16]byte(append(binary.BigEndian.AppendUint16(append(id[:0], s.prefix[:]...), s.used-1), p.salt[:]...)), nil
}

// Attrs are changes to attributes. What is nil stays as it was.
type Attrs struct {
	Mode  *uint32
	MTime *int64 // Unix nanoseconds
	// Xattrs takes the place of all the extended attributes.
	Xattrs map[string][]byte
}

// apply counts a touch only if more than the modification time changes. That time
// goes with the bytes, so a change to it need not win over another device's touch.
func (a Attrs) apply(m *Meta) {
	if !(Attrs{Mode: a.Mode, Xattrs: a.Xattrs}).Describe(m) {
		m.Touches++
	}
	if a.Mode != nil {
		m.Mode = *a.Mode & modeBits
	}
	if a.MTime != nil {
		m.MTime = *a.MTime
	}
	if a.Xattrs != nil {
		m.editExtra(func(x *Extra) { x.Xattrs = maps.Clone(a.Xattrs) })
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
	// Follow is the file that the writer has open. If that has just left the name, the write
	// goes where it has gone.
	Follow FileID
	// Inode links the file with the others that have it.
	Inode Inode
	// Meaning is for a file that looks rewrite. OldMeaning is that of the one which it replaces.
	Meaning, OldMeaning unit.Meaning
	// Part says that its writer has not finished: see IsPart.
	Part bool
	// Unordered and Fleeting are as in Draft.
	Unordered, Fleeting bool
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
	n = p.follow(n, w.Follow)
	at := Link{n.in[0].id, n.name}
	earlier, again := p.written[at]
	opened := w.Base != nil && w.Base.Kind.hasBody()
	switch {
	case w.Exclusive && (n.found() || again || p.made[at] != nil):
		return syscall.EEXIST
	case p.made[at] != nil, n.sub != nil && !opened: // an open file is saved even so, as a copy
		return syscall.EISDIR
	case w.UnlessSame && !again && n.isFile() && w.repeats(&n.file.parts[0].meta):
		p.Kept, p.Subject = append(p.Kept, n.file.parts[0].face), -1
		return nil
	case again:
		p.Subject = earlier
	default:
		old := n.replacedBy(w.Base)
		if p.unseen(old) {
			old = file{}
		}
		if err := p.draftEdit(&n, old, w.Base); err != nil {
			return err
		}
	}
	d := &p.Drafts[p.Subject]
	if w.Target != "" {
		d.Kind, d.Mode = Symlink, linkMode
	} else if d.Kind != File {
		d.Kind, d.Mode = File, defaultFileMode
	}
	d.Content, d.Key, d.MTime = w.Content, w.Key, p.now
	d.editExtra(func(x *Extra) { x.Target, x.Origin = w.Target, nil })
	w.set(d)
	if opened && w.Base.Dot.Seq == 0 {
		n.slot.level(&d.Meta, p.now)
	}
	d.SetField(inodeTag, string(w.Inode))
	d.setMeaning(w.Meaning)
	d.setPart(w.Part)
	d.Unordered, d.Fleeting = w.Unordered, w.Fleeting
	d.oldMeaning = w.OldMeaning
	if p.written == nil {
		p.written = map[Link]int{}
	}
	p.written[at] = p.Subject
	defer p.keepRest()
	return d.Validate()
}

// draftEdit drafts new bytes for n in place of old, and makes that the subject.
// The draft has the id, names and attributes that carry over, and the caller fills
// in the rest.
func (p *Plan) draftEdit(n *node, old file, base *Entry) (err error) {
	var m Meta
	var victims []*Version
	switch {
	case old.isSetApartFrom(n.file): // The writer still means the file, and not what is now its copy.
		side := &old.parts[0]
		m, victims, p.Replaced = n.file.parts[0].meta, slices.Concat(side.bodies, side.tweaks), append(p.Replaced, side.id())
	case old.parts != nil:
		m, victims = p.takeOver(old, n)
	case n.isFile(): // a conflict
		m = n.file.parts[0].meta
		if n.file.copy {
			m = Meta{Kind: m.Kind, Mode: m.Mode}
		}
	case base != nil && base.Kind == File && base.Mode != 0:
		m = Meta{Kind: File, Mode: base.Mode}
		m.editExtra(func(x *Extra) { x.Xattrs = base.Xattrs() })
	}
	fresh := m.File == FileID{}
	if fresh {
		if victims, err = p.identify(n, &m, victims); err != nil {
			return err
		}
	}
	// A deletion that keeps the name empty may have come ahead of a rename that takes this very
	// file away. So only a new file ends it.
	if withHolds := n.claim(&m, victims); fresh || n.file.copy {
		victims = withHolds
	}
	p.Subject = p.draft(&m, victims)
	p.alsoReplace(base)
	return err
}

// takeOver returns what a new version of old at n starts from, and the versions
// that it replaces. If it must become a file of its own it has no id.
func (p *Plan) takeOver(old file, n *node) (m Meta, victims []*Version) {
	first := &old.parts[0]
	if first.bodies[0].Role == Move && first.at.Name == n.name && p.leads(first) {
		p.separate(first) // Sides that only moves keep would vanish beside an edit.
	}
	m, victims = first.meta, slices.Clone(first.bodies)
	p.Replaced = append(p.Replaced, first.id())
	if to := n.link(); first.at.Name == to.Name || first.whole {
		if victims = append(victims, first.tweaks...); first.at.Name != to.Name {
			m.rename(to)
		}
	} else {
		p.parted = append(p.parted, m.File)
		m.File = FileID{}
	}
	for i := range old.parts[1:] {
		victims = append(victims, p.unlink(&old.parts[1+i])...)
	}
	return m, victims
}

func (p *part) id() VersionID {
	id, _, _ := p.face.Byline()
	return id
}

func (m *Meta) rename(to Link) {
	m.setName(to)
	m.Moves += oneMove
}

// link is where a new name at n goes.
func (n *node) link() Link {
	if n.isFile() {
		return Link{n.file.parts[0].at.Parent, n.name}
	}
	return Link{n.in.home().id, n.name}
}

// replacedBy returns the file that a write to n replaces, if its writer saw base.
func (n *node) replacedBy(base *Entry) file {
	if base == nil || n.isFile() && n.file.is(base) {
		return n.file
	}
	for _, f := range n.slot.files {
		if f.is(base) {
			return f
		}
	}
	return file{}
}

// is reports whether f has base's bytes. The sum covers the size, so a caller
// need not remember that.
func (f file) is(base *Entry) bool {
	m := &f.parts[0].meta
	return m.Kind == base.Kind && m.Content.Sum == base.Content.Sum && m.Target() == base.Target()
}

// alsoReplace makes the subject replace a base that is no longer shown here.
// The version that replaced it may not have reached every device.
func (p *Plan) alsoReplace(base *Entry) {
	if base == nil || !base.Kind.hasBody() || p.t.Shown.Has(base.Dot) || p.t.Waiting.Has(base.Dot) {
		return
	}
	v, d := p.t.Get(base.Dot), &p.Drafts[p.Subject]
	if v != nil && !p.t.isBeyondUnitOf(&d.Meta, v) && v.by.intent.Cause != causal.BySplit { // That stands for other names too.
		d.Replaces, p.Replaced = append(d.Replaces, v.Ref()), append(p.Replaced, v.ID)
	}
}

// draft adds a draft, and returns its index. Victims beyond what one header can
// name, which only a hostile device makes, are struck first.
func (p *Plan) draft(m *Meta, victims []*Version) int {
	if extra := len(victims) - strikeSize; extra > 0 {
		p.strike(victims[strikeSize:])
		victims = victims[:strikeSize]
	}
	p.Drafts = append(p.Drafts, Draft{Meta: *m, Intent: p.intent})
	p.Drafts[len(p.Drafts)-1].replace(victims)
	return len(p.Drafts) - 1
}

func (d *Draft) replace(victims []*Version) {
	for _, v := range victims {
		if d.Replaces = append(d.Replaces, v.Ref()); v.carried() != nil {
			d.Cuts, d.gists = append(d.Cuts, v.carried().Place), append(d.gists, v.gist())
		}
	}
}

// strike replaces versions with nothing. Strikes that follow each other share a draft.
func (p *Plan) strike(victims []*Version) {
	for part := range slices.Chunk(victims, strikeSize) {
		if n := len(p.Drafts) - 1; n < 0 || !p.Drafts[n].IsStrike() || len(p.Drafts[n].Replaces)+len(part) > strikeSize {
			p.Drafts = append(p.Drafts, Draft{Intent: p.intent})
		}
		p.Drafts[len(p.Drafts)-1].replace(part)
	}
}

// tweak drafts a move or a touch, which replaces the earlier ones and leaves the
// bodies standing.
func (p *Plan) tweak(m Meta, role Role, bodies, victims []*Version) int {
	overflowed := slices.ContainsFunc(bodies, func(v *Version) bool { return v.Moves > m.Moves || v.Touches > m.Touches })
	if m.Role = role; bodies[0].Role == Move || overflowed { // There is no edit to build on.
		m.Role, victims, bodies = Edit, slices.Concat(victims, bodies), nil
	} else if slices.ContainsFunc(victims, func(v *Version) bool { return v.Role == Move && v.object() == m.object() }) {
		m.Role = Move
	}
	if m.Kind != Dir {
		p.keepPlace(&m, slices.Concat(victims, bodies), role == Move)
	}
	i := p.draft(&m, victims)
	for _, v := range bodies[:min(len(bodies), strikeSize)] {
		p.Drafts[i].Needs = append(p.Drafts[i].Needs, v.Dot)
	}
	return i
}

// SetAttrs changes attributes. The root has none, and takes any change quietly,
// because tar and rsync set them on the directory that they write into.
func (p *Plan) SetAttrs(path string, attrs Attrs) error {
	n, err := p.existing(path)
	if err != nil {
		return err
	}
	if n.isFile() {
		first := &n.file.parts[0]
		if m := first.meta; !n.file.copy {
			attrs.change(&m)
			p.separate(first)
			p.Subject, p.Replaced = p.tweak(m, Touch, first.bodies, first.tweaks), append(p.Replaced, first.id())
			return m.Validate()
		} else if err := p.draftEdit(&n, n.file, nil); err != nil {
			return err
		}
		m := &p.Drafts[p.Subject].Meta
		m.Content, m.MTime = first.meta.Content, first.meta.MTime
		attrs.apply(m)
		defer p.keepRest()
		return m.Validate()
	}
	for _, d := range n.sub {
		if d.parent == nil {
			continue
		}
		m := d.meta()
		attrs.change(&m)
		if err := m.Validate(); err != nil {
			return err
		}
		if own, _ := d.own(); d.exists() && own.link() == m.link() {
			p.Subject = p.tweak(m, Touch, d.heads.bodies(), d.heads.merge().tweaks)
		} else {
			p.Subject = p.draft(&m, d.heads)
		}
	}
	return nil
}

// Tree returns the one that p is for.
func (p *Plan) Tree() *Tree { return p.t }
