package mount

import "lockbox/internal/rules/folder"

// followIntoTrash is called once n has been renamed, and is now e. A directory that goes into a trash gets a
// new id there, as does each below it, while the kernel and any program inside keep their nodes.
func (t *table) followIntoTrash(n *node, e *folder.Entry) {
	if n.dir == nil || !e.IsDir() || n.dir.id == e.Dir {
		return
	}
	if t.dirs[n.dir.id] == n {
		delete(t.dirs, n.dir.id)
	}
	n.dir.id, n.dir.view = e.Dir, t.folder.In(e.Dir)
	t.dirs[e.Dir] = n
	for name, child := range n.dir.children {
		if child.dir == nil {
			continue
		}
		if now, err := n.dir.view.Stat(t.ctx, name); err == nil { // Otherwise its next lookup says why.
			t.followIntoTrash(child, &now)
		}
	}
}
