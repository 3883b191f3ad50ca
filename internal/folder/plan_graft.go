package folder

import "syscall"

// DirPath returns where a directory is or last was, and whether it is in the view.
// known is false if the Tree has no place for it.
func (t *Tree) DirPath(id DirID) (path string, shown, known bool) {
	d := t.dirs[id]
	if d == nil {
		return "", false, false
	}
	path, known = t.dirPath(d)
	return path, known && (d.listed || d == t.root), known
}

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
		d = newDir(id)
	} else if d.visible() {
		d = nil
	}
	_, err = p.makeDir(n.in, n.name, attrs, d)
	p.Subject = len(p.Drafts) - 1
	return err
}
