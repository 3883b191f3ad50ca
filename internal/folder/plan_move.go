package folder

import (
	"slices"
	"strings"
	"syscall"
)

// RenameOptions qualify a rename.
type RenameOptions struct {
	// NoReplace refuses a target that exists.
	NoReplace bool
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
		if !to.holds(src.sub) {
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
	case src.sub != nil:
		return p.renameDir(&src, &dst)
	case dst.sub != nil:
		return syscall.EISDIR
	}
	p.keepParent(&src)
	m := src.file.heads[0].Meta
	old := slices.Clone(dst.replacedBy(opts.Base)) // first, so that the target's line goes on
	for _, v := range src.file.heads {
		if !slices.Contains(old, v) {
			old = append(old, v)
		}
	}
	old = dst.claim(&m, old)
	p.holdName(&src, old)
	p.Subject = p.draft(m, old)
	p.alsoReplace(opts.Base)
	return nil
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
	p.holdName(src, nil)
	p.deleteDir(dst.sub)
	for _, d := range src.sub {
		// Moving d may open a cycle, and its breaker would then jump.
		if b := d.breaker(); b != nil && !p.drafted(b) {
			p.draft(b.meta(), b.heads)
		}
	}
	p.Subject = len(p.Drafts)
	for _, d := range src.sub {
		m := d.meta()
		m.Parent, m.Name = dst.in.home().id, dst.name
		p.draft(m, d.heads)
	}
	return nil
}

func (p *Plan) drafted(d *dir) bool {
	return slices.ContainsFunc(p.Drafts, func(draft Draft) bool { return draft.Dir == d.id })
}

// Remove deletes a file, a link or an empty directory, or with recursive a
// directory and all that is in it.
func (p *Plan) Remove(path string, recursive bool) error {
	n, err := p.existing(path)
	switch {
	case err != nil:
		return err
	case n.in == nil:
		return syscall.EBUSY
	case !recursive && !n.sub.empty():
		return syscall.ENOTEMPTY
	}
	p.keepParent(&n)
	if n.sub != nil {
		p.holdName(&n, nil)
		p.deleteDir(n.sub)
		return nil
	}
	i := p.deleteFile(n.file.heads)
	if rank, rivals := n.in.outrank(n.name, n.file.heads); rivals {
		p.Drafts[i].Rank = rank // as in holdName
	}
	return nil
}

func (p *Plan) deleteFile(heads []*Version) int {
	return p.draft(Meta{Kind: Deleted, MTime: p.now, Parent: heads[0].Parent, Name: heads[0].Name}, heads)
}

func (p *Plan) deleteDir(g group) {
	for _, name := range names(g, filesOf) {
		for _, f := range g.files(name) {
			p.deleteFile(f.heads)
		}
	}
	for _, name := range names(g, subsOf) {
		p.deleteDir(g.sub(name))
	}
	for _, d := range g {
		if d.exists() {
			m := d.meta()
			m.Kind = DeletedDir
			p.draft(m, d.heads)
		}
	}
}

// holdName keeps n's name empty when n leaves it. Otherwise a conflict copy
// would slip in, and a file that was just removed would seem to be there still.
func (p *Plan) holdName(n *node, old []*Version) {
	rank, rivals := n.in.outrank(n.name, old)
	if rivals || !n.file.copy && strings.Contains(n.name, copyMarker) {
		p.draft(Meta{Kind: Deleted, Rank: rank, MTime: p.now, Parent: n.in.home().id, Name: n.name}, nil)
	}
}

// keepParent makes n's directory stand in its own right if only its children
// keep it alive, so that it does not vanish when the last of them leaves. That
// goes for each member of a merged directory, since any may be holding a name.
func (p *Plan) keepParent(n *node) {
	for _, d := range n.in {
		if !d.exists() && len(d.heads) > 0 {
			p.draft(d.meta(), d.heads)
		}
	}
}
