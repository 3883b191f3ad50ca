//go:build linux || darwin

package mount

import (
	"path"
	"slices"

	"lockbox/internal/rules/folder"
)

// This file is for a hard link that is open for writing when a copy's rules part one of its
// names from the others: see ignored.Guest. One node then stands for two files, and must choose.

// followPartings has each such node go with the name that its writers opened.
func (o *opener) followPartings(changed map[slot]report) {
	o.mu.Lock()
	writing := len(o.held) > 0
	o.mu.Unlock()
	if !writing {
		return
	}
	for at := range changed {
		o.mu.Lock()
		n, _ := o.partedAt(at)
		var writers []life
		if n != nil {
			writers = o.writersOf(n)
		}
		o.mu.Unlock()
		if n == nil {
			continue
		}
		var open []string // The kernel does not say by which name a file is opened, but its program knows.
		for _, by := range writers {
			open = append(open, pathsOpenIn(by.id())...)
		}
		o.mu.Lock()
		if still, e := o.partedAt(at); still == n {
			o.choose(n, spot{o.dirs[at.dir], at.name}, &e, open)
		}
		o.mu.Unlock()
	}
}

// partedAt returns the synced node that holds a name, if the folder has an ignored copy of it there.
func (t *table) partedAt(at slot) (n *node, e folder.Entry) {
	parent := t.dirs[at.dir]
	if parent == nil {
		return nil, e
	} else if n = parent.dir.children[at.name]; n == nil || !n.held() || n.private || !n.stored.exists() {
		return nil, e
	}
	e, err := parent.dir.view.Stat(t.ctx, at.name)
	if err != nil || !e.Ignored || e.Kind != folder.File || !n.stored.sameBytes(&e) || n.is(&e) {
		return nil, e
	}
	return n, e
}

func (o *opener) writersOf(n *node) (writers []life) {
	for _, h := range o.handles {
		if h.writes && h.file == n.file {
			writers = append(writers, h.by[0])
		}
	}
	return writers
}

// choose makes n the ignored file e if a writer has that name open, and otherwise takes the name from it.
func (t *table) choose(n *node, parted spot, e *folder.Entry, open []string) {
	if len(n.aliases) > 0 && !slices.Contains(open, path.Join(t.mountPoint(), parted.parent.path(), parted.name)) {
		t.supersede(n, parted)
		return
	}
	for _, at := range n.spots() {
		if at != parted {
			t.supersede(n, at)
		}
	}
	t.ids.settle(n, e)
	t.notices.add(notice{inode: n.id})
}
