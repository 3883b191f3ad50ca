package folder

import (
	"cmp"
	"fmt"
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
	// Rank, if set, is called once a file has been drafted at the target. It may refuse: see StandBy.
	Rank func(*Plan) error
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
	case src.sub != nil:
		return p.renameDir(&src, &dst)
	case dst.sub != nil:
		return syscall.EISDIR
	}
	defer p.keepRest()
	if err := p.renameFile(&src, &dst, opts.Base); err != nil || opts.Rank == nil || p.Subject < 0 {
		return err
	}
	return opts.Rank(p)
}

func (p *Plan) renameFile(src, dst *node, base *Entry) error {
	from, old := &src.file.parts[0], dst.replacedBy(base)
	if dst.isFile() && dst.file.parts[0].meta.File == from.meta.File && !src.file.copy && !dst.file.copy {
		return nil // two names of one file
	}
	if p.spares(old) {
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
	linked := len(from.meta.Names()) > 1 || old.parts != nil && len(old.parts[0].meta.Names()) > 1
	overOwnSide := !from.whole && slices.ContainsFunc(old.parts, func(f part) bool { return f.meta.File == from.meta.File })
	if p.leads(from) && !overOwnSide && (linked || old.parts == nil && (!vacated || p.t.vacated[dst.link()].bodies[0].File == from.meta.File)) {
		p.separate(from)
		p.move(from, dst, old, victims)
		p.alsoReplace(base)
		return nil
	}
	// The bytes become a version of the target, as in a save by rename.
	if linked {
		first := len(p.Drafts)
		for i := range old.parts {
			victims = append(victims, p.unlink(&old.parts[i])...)
		}
		if len(from.otherNames()) == 0 || !slices.ContainsFunc(old.parts, func(f part) bool { return f.meta.File == from.meta.File }) {
			defer p.putLast(first, len(p.Drafts))
		}
		old, dst.file = file{}, file{}
	}
	if vacated && p.t.vacated[dst.link()].bodies[0].File == from.meta.File {
		delete(p.t.vacated, dst.link())
	}
	victims = append(victims, p.unlink(from)...)
	if err := p.draftEdit(dst, old, base); err != nil {
		return err
	}
	d, m := &p.Drafts[p.Subject], &from.meta
	d.Kind, d.Content = m.Kind, m.Content
	d.absorb(m.File)
	d.editExtra(func(x *Extra) { x.Target = m.Target() })
	Attrs{Mode: &m.Mode, MTime: &m.MTime, Xattrs: orEmpty(m.Xattrs())}.apply(&d.Meta)
	d.replace(victims[:min(len(victims), strikeSize)])
	return nil
}

// move gives a file another name, in place of old.
func (p *Plan) move(from *part, dst *node, old file, victims []*Version) {
	m, first := from.meta, len(p.Drafts)
	for i := range old.parts {
		if f := &old.parts[i]; f.meta.File == m.File { // Another of its names shows as a copy.
			f.relink(&m, f.otherNames())
		} else {
			victims = append(victims, p.unlink(f)...)
		}
	}
	defer p.putLast(first, len(p.Drafts))
	from.rename(&m, dst.link())
	victims = dst.claim(&m, victims)
	p.Subject, p.Replaced = p.tweak(m, Move, from.bodies, append(victims, from.tweaks...), dst.link()), append(p.Replaced, from.id())
	p.noteVacancy(from, dst.link(), m.Moves)
}

// putLast moves some drafts behind the subject. They take a name from a linked file, and others must
// go on showing that file there until the bytes have come that are to have the name.
func (p *Plan) putLast(from, to int) {
	if p.Subject >= to {
		p.Drafts, p.Subject = slices.Concat(p.Drafts[:from], p.Drafts[to:], p.Drafts[from:to]), p.Subject-(to-from)
	}
}

// unlink takes from a file the name by which it was found. If that is its last,
// the caller must replace the versions returned.
func (p *Plan) unlink(f *part) []*Version {
	p.Replaced = append(p.Replaced, f.id())
	if !f.whole {
		if p.parted = append(p.parted, *f); len(f.otherNames()) > 0 {
			return nil // keepRest replaces it
		}
		return f.bodies
	}
	m := f.meta
	// A rename can take two of one file's names. One draft must then take both.
	earlier := slices.IndexFunc(p.Drafts, func(d Draft) bool { return d.File == m.File && d.Kind.hasBody() })
	if earlier >= 0 {
		m = p.Drafts[earlier].Meta
	}
	if others := slices.DeleteFunc(m.Names(), func(l Link) bool { return l == f.at }); len(others) > 0 {
		f.relink(&m, others)
		if i := p.tweak(m, Move, f.bodies, f.tweaks); earlier >= 0 {
			p.Drafts[earlier], p.Drafts = p.Drafts[i], p.Drafts[:i]
		}
		return nil
	} else if earlier >= 0 {
		p.Drafts[earlier] = Draft{}
		p.Drafts[earlier].replace(slices.Concat(f.bodies, f.tweaks))
		return nil
	}
	return slices.Concat(f.bodies, f.tweaks)
}

// Link gives the file or link at from another name, by the rules of link(2). to
// starts from the directory in, unless that is nil.
func (p *Plan) Link(from, to string, in *DirID) error { return p.link(from, to, in, false) }

// link is Link. With allSides the file's conflict copies get the name too.
func (p *Plan) link(from, to string, in *DirID, allSides bool) error {
	src, err := p.existing(from)
	if err != nil {
		return err
	}
	target := p.View
	if in != nil {
		target = p.t.At(*in)
	}
	dst, err := target.resolve(to, p.t.enterDir)
	switch err = cmp.Or(err, target.checkLimits(to)); {
	case err != nil:
		return err
	case dst.found():
		return syscall.EEXIST
	case !src.isFile():
		return syscall.EPERM
	}
	if src.file.copy {
		return fmt.Errorf("a conflict copy takes no further name: %w", syscall.EPERM)
	}
	f := &src.file.parts[0]
	f.whole = f.whole || allSides // Then none is set apart.
	return p.addName(f, &dst)
}

// addName gives f, which leads its file, the free name dst.
func (p *Plan) addName(f *part, dst *node) error {
	p.separate(f)
	m := f.meta
	m.setNames(append(m.Names(), dst.link()))
	victims := dst.claim(&m, slices.Clone(f.tweaks))
	m.Rank = max(m.Rank, f.meta.Rank)
	p.Subject = p.tweak(m, Move, f.bodies, victims, dst.link())
	return m.Validate()
}

func (p *Plan) renameDir(src, dst *node) error {
	for _, d := range dst.in {
		for ; d != nil; d = d.parent {
			if slices.Contains(src.sub, d) {
				return syscall.EINVAL
			}
		}
	}
	switch {
	case dst.isFile():
		return syscall.ENOTDIR
	case !dst.sub.empty():
		return syscall.ENOTEMPTY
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
