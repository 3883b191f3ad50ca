package mount

import (
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// A new file has no version while it is unfinished. Other programs' renames and links then change only its node.

// staysUnfinished reports whether a process that renames, links or syncs f leaves it unfinished. Its writer's
// call says that it is whole, if vouches is set. It is called with f's lock.
func (sv *saver) staysUnfinished(f *openFile, by life, vouches bool) bool {
	if f.closed || !sv.isUnfinished(f) {
		return false
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	return !vouches || !f.isWrittenBy(by)
}

// moveUnfinished renames a new file that is still being written, and reports whether it has. The folder hears nothing
// of that. A file that is put in another's place by its writer, or after an fsync, is finished.
func (nm *namer) moveUnfinished(in RenameCall, from, to string) (moved bool) {
	n, f := nm.lockUnfinished(func() *node { return nm.childOf(in.Node, from) })
	if f == nil {
		return false
	}
	defer f.mu.Unlock()
	_ = nm.changeIn(in.Call, from, func(parent *node) error { // The plain rename meets any failure.
		at, by := spot{nm.nodes[in.NewDir], to}, nm.seen.programs.of(in.Pid)[0]
		if (spot{parent, from}).occupant() != n || n.stored.exists() || !nm.takesUnfinished(in.Call, f, at) {
			return nil
		}
		target, old, err := nm.refresh(at.parent, to)
		free := target == nil && old.Kind == folder.Stub
		over := target != nil && target.kind == folder.File && !target.held() && target.linked == nil && !target.private && !in.NoReplace && n.links == 1
		replaces := over || nm.seen.justVacated(at.slot(), nm.now())
		if err != nil || !free && !over || replaces && f.isWrittenBy(by) || f.changes.fsynced && (replaces || f.guarded) {
			return err
		}
		f.guarded = false
		n.prefer(spot{parent, from})
		nm.saver.moveHalf(f, at)
		parent.dir.view.Moved(from, at.parent.dir.id, to)
		at.parent.lookups++ // or it might go with its last child
		nm.detach(n, n.spot)
		if over {
			nm.rewrite(target, &old, n)
		}
		nm.attach(n, at)
		n.prefer(at)
		at.parent.lookups--
		f.owed, n.ctime, moved = nm.seen.owed(by, at), nm.now(), true
		nm.setDirty(f, true)
		nm.touchDir(at.parent)
		return nil
	})
	if moved {
		nm.saver.drafter.renamed(f)
	}
	return moved
}

// followRename has the half and the draft of a rewrite go with its last version. It is called with no lock.
func (sv *saver) followRename(f *openFile) {
	f.mu.Lock()
	defer f.mu.Unlock()
	sv.mu.Lock()
	dirty := f.dirty && !f.closed
	if dirty {
		sv.moveHalf(f, f.node.spot)
		sv.setDirty(f, true)
	}
	sv.mu.Unlock()
	if dirty {
		sv.drafter.renamed(f)
	}
}

// takesUnfinished reports whether a new file that is saved at a name would be synced like any other. It enters a unit when
// it is closed, unless that unit's state may rest on it. It is called with both locks.
func (nm *namer) takesUnfinished(in Call, f *openFile, at spot) bool {
	if at.parent == nil || !at.parent.permits(in, mayWrite|mayRun) || at.parent.checkLimits(at.name) != nil {
		return false
	}
	view := at.parent.dir.view
	use, inUnit := view.Use(at.name)
	if inUnit && (use.Owned || f.unitHold != nil || f.isWrittenBy(nm.seen.programs.of(in.Pid)[0])) {
		return false
	}
	return view.WouldSync(at.name)
}

// linkUnfinished gives another name to a new file that another program is still writing, and reports whether it has.
// The folder gets the link with the file's first version.
func (nm *namer) linkUnfinished(in LinkCall, name string, out *Entry) (linked bool) {
	n, f := nm.lockUnfinished(func() *node { return nm.nodes[in.Source] })
	if f == nil {
		return false
	}
	defer f.mu.Unlock()
	_ = nm.changeIn(in.Call, name, func(parent *node) error { // The plain link meets any failure.
		at, by := spot{parent, name}, nm.seen.programs.of(in.Pid)[0]
		if !n.attached() || n.stored.exists() || f.isWrittenBy(by) || f.changes.fsynced || n.links >= folder.MaxLinks || !nm.takesUnfinished(in.Call, f, at) {
			return nil
		}
		target, old, err := nm.refresh(parent, name)
		if err != nil || target != nil || old.Kind != folder.Stub {
			return err
		} else if err := nm.seen.claim(by, at, nil); err != nil {
			return err
		}
		nm.attach(n, at)
		n.links, n.ctime, linked = n.links+1, nm.now(), true
		nm.reveal(n, out)
		return nil
	})
	return linked
}

// saveLinks makes the links that n got before e, which is its first version. It returns what e has then become.
// A name that another device has taken meanwhile is given up. It is called with both locks.
func (sv *saver) saveLinks(n *node, e *folder.Entry, by program) *folder.Entry {
	view := sv.folder.In(e.Parent).By(by.writer())
	for _, at := range n.spots()[1:] {
		if _, err := sv.made(view.Link(sv.ctx, e.Name, at.name, files.LinkOptions{To: &at.parent.dir.id})); err != nil {
			sv.supersede(n, at)
		}
	}
	if linked, err := view.Stat(sv.ctx, e.Name); err == nil && linked.File == e.File {
		return &linked
	}
	return e
}

// lockUnfinished returns the node that find gives, and takes its file's lock, if that is new, written, unfinished and not ignored.
func (nm *namer) lockUnfinished(find func() *node) (*node, *openFile) {
	nm.mu.Lock()
	n := find()
	if n == nil || !n.dirty() || n.stored.exists() {
		nm.mu.Unlock()
		return nil, nil
	}
	f := n.file
	nm.mu.Unlock()
	f.mu.Lock()
	if f.closed || f.editor == nil || nm.folder.Ignores(f.lease) || !nm.saver.isUnfinished(f) {
		f.mu.Unlock()
		return nil, nil
	}
	return n, f
}
