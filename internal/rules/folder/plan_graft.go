package folder

import (
	"maps"
	"slices"
	"syscall"
)

// DirPath returns where a directory is or last was, and whether it is in the view.
// known is false if the Tree has no place for it.
func (t *naming) DirPath(id DirID) (path string, shown, known bool) {
	d := t.dirs[t.forwarded(id)]
	if d == nil {
		return "", false, false
	}
	path, known = t.dirPath(d)
	return path, known && (d.listed || d == t.root), known
}

// Lists reports whether a directory is among the entries of another.
func (t *naming) Lists(id DirID) bool { return t.dirs[id] != nil && t.dirs[id].listed }

// Graft is Mkdir for a directory that has an id already, in another Tree. It keeps
// that id, unless a directory in this view has it.
func (p *Plan) Graft(path string, id DirID, attrs Attrs) error {
	n, err := p.resolve(path, p.t.enterDir)
	if err != nil {
		return err
	} else if n.found() {
		return syscall.EEXIST
	}
	d := p.t.dirs[id]
	if d == nil {
		d = new(dir).init(id)
	} else if d.visible() {
		d = nil
	}
	_, err = p.makeDir(n.in, n.name, attrs, d)
	p.Subject = len(p.Drafts) - 1
	return err
}

// Merge moves a directory to a path that may have one already. The two then show as one.
func (p *Plan) Merge(id DirID, to string) error {
	dst, err := p.resolve(to, p.t.enterDir)
	d := p.t.dirs[id]
	switch {
	case err != nil:
		return err
	case d == nil || d.parent == nil || dst.in == nil:
		return syscall.EINVAL
	}
	src := p.t.child(p.t.group(d.parent), d.name)
	dst.sub = nil
	return p.renameDir(&src, &dst)
}

// DirIDs returns every directory that the Tree has, shown or not.
func (t *Tree) DirIDs() []DirID { return slices.Collect(maps.Keys(t.dirs)) }
