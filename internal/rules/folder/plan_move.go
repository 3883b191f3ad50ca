package folder

import (
	"slices"
	"syscall"
)

// RenameOptions qualify a rename.
type RenameOptions struct {
	// NoReplace refuses a target that exists.
	NoReplace bool
	// Local says that no other device has this tree, so a trash is a directory like any other.
	Local bool
	// Base is the version of the target that the caller saw, as in Write.
	Base *Entry
	// To, if set, is the directory that the target's path starts from.
	To *DirID
}

// Rename moves a file, link or directory, by the rules of rename(2).
func (p *Plan) Rename(from, to string, opts RenameOptions) error {
	src, err := p.existing(from)
	if err != nil {
		return err
	}
	target := p.View
	if opts.To != nil {
		target = p.t.At(*opts.To)
	}
	if from, to := p.measure(from), target.measure(to); to.depth > from.depth || to.length > from.length {
		if !to.holds(p.t, src.sub) {
			return ErrPathTooLong
		}
	}
	dst, err := target.resolve(to, p.t.enterDir)
	switch {
	case err != nil:
		return err
	case src.in == nil || dst.in == nil:
		return syscall.EBUSY
	case opts.NoReplace && dst.found():
		return syscall.EEXIST
	case src.in[0] == dst.in[0] && src.name == dst.name:
		return nil
	case !opts.Local && discards(&src, &dst):
		return p.discard(&src, &dst)
	case src.sub == nil && dst.sub != nil:
		return syscall.EISDIR
	case !opts.Local && p.t.crosses(&src, &dst):
		return p.cross(&src, &dst, opts.Base)
	case src.sub != nil:
		return p.renameDir(&src, &dst)
	}
	defer p.keepRest()
	return p.renameFile(&src, &dst, opts.Base)
}

func (p *Plan) renameFile(src, dst *node, base *Entry) error {
	from, old := &src.file.parts[0], dst.replacedBy(base)
	if p.unseen(old) {
		old = file{}
	}
	p.keepParent(src)
	var victims []*Version
	for i := range src.file.parts[1:] {
		victims = append(victims, p.unlink(&src.file.parts[1+i])...)
	}
	going := slices.Concat(victims, from.bodies)
	if old.parts != nil && dst.in[0] == src.in[0] && old.parts[0].at.Name == from.at.Name {
		going = append(going, old.parts[0].bodies...)
	}
	if err := p.holdName(src, going); err != nil {
		return err
	}
	_, _, vacated := p.vacancyAt(dst.link())
	if p.leads(from) && old.parts == nil && (!vacated || p.t.vacated[dst.link()].bodies[0].File == from.meta.File) {
		p.separate(from)
		p.move(from, dst, victims)
		p.alsoReplace(base)
		return nil
	}
	// The bytes become a version of the target, as in a save by rename.
	if vacated && p.t.vacated[dst.link()].bodies[0].File == from.meta.File {
		delete(p.t.vacated, dst.link())
	}
	victims = append(victims, p.unlink(from)...)
	if err := p.saveAs(from, dst, old, base); err != nil {
		return err
	}
	p.Drafts[p.Subject].replace(victims[:min(len(victims), strikeSize)])
	return nil
}

// saveAs drafts a version of old, at dst, that has another file's bytes and attributes.
func (p *Plan) saveAs(from *part, dst *node, old file, base *Entry) error {
	if err := p.draftEdit(dst, old, base); err != nil {
		return err
	}
	d, m := &p.Drafts[p.Subject], &from.meta
	d.Kind, d.Content = m.Kind, m.Content
	d.absorb(m.File)
	d.editExtra(func(x *Extra) { x.Target = m.Target() })
	Attrs{Mode: &m.Mode, MTime: &m.MTime, Xattrs: orEmpty(m.Xattrs())}.set(d)
	p.t.keepLinks(&d.Meta, m)
	return nil
}

// move gives a file another name.
func (p *Plan) move(from *part, dst *node, victims []*Version) {
	m := from.meta
	m.rename(dst.link())
	victims = dst.claim(&m, victims)
	p.Subject, p.Replaced = p.tweak(m, Move, from.bodies, append(victims, from.tweaks...)), append(p.Replaced, from.id())
	p.noteVacancy(from, dst.link(), m.Moves)
}

// unlink returns the versions that the caller must replace, to take a file from its name.
func (p *Plan) unlink(f *part) []*Version {
	p.Replaced = append(p.Replaced, f.id())
	if !f.whole {
		p.parted = append(p.parted, f.meta.File)
		return f.bodies
	}
	return slices.Concat(f.bodies, f.tweaks)
}

// refusesDir returns the reason why a directory cannot be renamed, if there is one.
func refusesDir(src, dst *node) error {
	for _, d := range dst.in {
		for ; d != nil; d = d.parent {
			if slices.Contains(src.sub, d) {
				return syscall.EINVAL
			}
		}
	}
	switch {
	case dst.isFile():
		return ErrNotDir
	case !dst.sub.empty():
		return syscall.ENOTEMPTY
	}
	return nil
}

func (p *Plan) renameDir(src, dst *node) error {
	if err := refusesDir(src, dst); err != nil {
		return err
	}
	p.keepParent(src)
	if err := p.holdName(src, nil); err != nil {
		return err
	}
	if err := p.deleteDir(dst.sub); err != nil {
		return err
	}
	for _, d := range src.sub {
		// Moving d may open a cycle, and the directory that was put in the root to break
		// that cycle would then move as well.
		if b := d.breaker(); b != nil && !p.drafted(b) {
			p.draft(new(b.meta()), b.heads)
		}
	}
	p.Subject = len(p.Drafts)
	for _, d := range src.sub {
		m := d.meta()
		m.Parent, m.Name, m.Moves = dst.in.home().id, dst.name, m.Moves+oneMove
		p.draft(&m, d.heads)
	}
	return nil
}

func (p *Plan) drafted(d *dir) bool {
	return slices.ContainsFunc(p.Drafts, func(draft Draft) bool { return draft.Dir == d.id })
}
