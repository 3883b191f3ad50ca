package mount

import (
	"maps"
	"slices"

	"lockbox/internal/rules/folder"
)

// A directory gets a new id when it goes into a trash, or when a conflict copies its unit. So does each below it.
// The kernel and any program inside keep their nodes.

// takeID is called once n has come to be e.
func (t *table) takeID(n *node, e *folder.Entry) {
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
			t.takeID(child, &now)
		}
	}
}

// followCopy has n stand for e, if that is the copy which has taken its place under a program. Only n's nodes
// have that program's locks, logs and unsaved files, and the next program must find the same ones.
func (t *table) followCopy(n *node, e *folder.Entry) {
	if n.dir == nil || !e.IsDir() || n.dir.id == e.Dir || !n.hasOpenFile() {
		return
	} else if now, err := n.dir.view.Stat(t.ctx, ""); err != nil || now.Dir != e.Dir {
		return
	}
	t.takeID(n, e)
	t.reviewBelow(n)
}

func (n *node) hasOpenFile() bool {
	if n.dir == nil {
		return n.file != nil
	}
	for _, child := range n.dir.children {
		if child.hasOpenFile() {
			return true
		}
	}
	return false
}

// reviewBelow makes up for the reports that came under the new ids before any node had them.
func (t *table) reviewBelow(n *node) {
	t.notices.add(notice{inode: n.id})
	for _, name := range slices.Collect(maps.Keys(n.dir.children)) {
		t.recheck(spot{n, name})
		if child := n.dir.children[name]; child != nil && child.dir != nil {
			t.reviewBelow(child)
		}
	}
}
