package mount

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/rules/folder"
)

// Only its program knows when a new or rewritten file is whole, and says so by closing or syncing it. Until then
// it is unfinished, and its name keeps what it had, whatever else asks for a save. A log is whole at any length.

// isLog reports whether each prefix of f is a state that its program means to be read: it has said so with O_APPEND, or
// adds to bytes that are saved. A unit shows only whole states, and an ignored file shows nowhere. It is called with both locks.
func (t *table) isLog(f *openFile) bool {
	return f.changes.onlyAppends() && !t.beginsEmpty(f)
}

// beginsEmpty reports whether f is to be synced, and has had no bytes that its program has vouched for. It is called with both locks.
func (t *table) beginsEmpty(f *openFile) bool {
	stored := f.node.stored
	empty := !stored.exists() || stored.size == 0 && f.editor != nil
	appends := f.writer != nil && f.writer.appends
	return empty && !appends && f.unitHold == nil && !t.folder.Ignores(f.lease) && !f.savedByFolding()
}

// isNew is beginsEmpty for a file that is no database in use, whose every commit is whole. It is called with f's lock.
func (t *table) isNew(f *openFile) bool {
	t.mu.Lock()
	empty := t.beginsEmpty(f)
	t.mu.Unlock()
	return empty && !t.isBare(f)
}

// isUnfinished reports whether a program has made f or thrown away what it held, and has yet to close it. It is called with f's lock.
func (sv *saver) isUnfinished(f *openFile) bool {
	c := &f.changes
	if !c.rewrite && !sv.isNew(f) {
		return false
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	open := f.writers > 0 && !c.emptierGone || c.cutOff
	return f.dirty && open && c.refused == nil && sv.drafter.sealer != nil && !f.savedByFolding()
}

// isWrittenBy reports whether a process is the one that has opened f or written it last. It is called with both locks.
func (f *openFile) isWrittenBy(by life) bool {
	return f.writer != nil && (f.writer.by[0].is(by) || f.program()[0].is(by))
}

// sendAhead has a long rewrite leave as it is written, since it has no version until its end. It is called
// with both locks, after each change. A unit's changes leave only once they are on this disk.
func (f *openFile) sendAhead() {
	n := f.node
	if f.changes.jumps {
		f.lease.PauseAhead()
	} else if f.changes.rewrite && n.size >= modelSize && n.stored.exists() && f.unitHold == nil && f.half == nil {
		f.lease.SendAhead(n.stored.place)
	}
}

// releasePatience is how long the kernel is given to tell that a file's last descriptor has been closed.
const releasePatience = time.Second

// awaitReleases waits for the unfinished files that may have ended. A program's close does not wait for the mount to
// hear that it was the last. It is called with no lock.
func (sv *saver) awaitReleases(ctx context.Context) {
	sv.mu.Lock()
	open := sv.heldFiles()
	sv.mu.Unlock()
	mayHaveEnded := func(f *openFile) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		if !sv.isUnfinished(f) || f.changes.cutOff {
			return false
		}
		sv.mu.Lock()
		defer sv.mu.Unlock()
		return len(f.node.unclosed) == 0 || f.changes.emptier != nil && !slices.Contains(f.node.unclosed, f.changes.emptier)
	}
	for end := time.Now().Add(releasePatience); slices.ContainsFunc(open, mayHaveEnded) && time.Now().Before(end) && ctx.Err() == nil; {
		time.Sleep(releasePatience / 200)
	}
}

// saveToStop is for a file whose program may get no further. One that is unfinished stays a draft, which goes beside
// its name as after a kill, unless its program closes it in time. Its half is renewed, since the device may never come back.
func (sv *saver) saveToStop(f *openFile) error {
	f.mu.Lock()
	if sv.isUnfinished(f) && f.editor != nil {
		defer f.mu.Unlock()
		sv.judgeUnfinished(f)
		err := sv.drafter.writeDraft(f)
		if !f.closed && sv.keepsHalves(f) {
			_ = sv.saveHalf(f) // The draft has it all.
		}
		return err
	}
	f.mu.Unlock()
	return sv.saveBetweenTransactions(f)
}

// saveAtEnd is saveToStop once programs can write no more. A stop by a signal saves open files, so a new one takes its name,
// unless something shows that more was to come: a refused write, a gap, a copier, or a half that calls it unfinished.
func (sv *saver) saveAtEnd(f *openFile) error {
	f.mu.Lock()
	c, isNew := &f.changes, sv.isNew(f)
	sv.mu.Lock()
	whole := isNew && c.onlyAppends() && !c.cutOff && f.half == nil && !f.copying && !f.node.parent.dir.view.Guards(f.node.name)
	sv.mu.Unlock()
	f.mu.Unlock()
	if whole {
		return sv.saveBetweenTransactions(f)
	}
	return sv.saveToStop(f)
}

// saveToSync is for a user who wants all writes on another device. If the rules would keep a file's
// half here, only its own name can take the writes there.
func (sv *saver) saveToSync(f *openFile) error {
	f.mu.Lock()
	if !f.closed && sv.isUnfinished(f) && sv.mayHaveHalf(f) {
		defer f.mu.Unlock()
		return sv.saveHalf(f)
	}
	f.mu.Unlock()
	return sv.saveBetweenTransactions(f)
}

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
// of that. A writer that puts its own file in another's place has finished it.
func (nm *namer) moveUnfinished(in RenameCall, from, to string) (moved bool) {
	nm.mu.Lock()
	n := nm.childOf(in.Node, from)
	if n == nil || !n.dirty() || n.stored.exists() {
		nm.mu.Unlock()
		return false
	}
	f := n.file
	nm.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed || f.editor == nil || !nm.saver.isUnfinished(f) {
		return false
	}
	_ = nm.changeIn(in.Call, from, func(parent *node) error { // The plain rename meets any failure.
		at, by := spot{nm.nodes[in.NewDir], to}, nm.seen.programs.of(in.Pid)[0]
		if (spot{parent, from}).occupant() != n || n.stored.exists() || !nm.takesUnfinished(in.Call, at) {
			return nil
		}
		target, old, err := nm.refresh(at.parent, to)
		free := target == nil && old.Kind == folder.Stub
		over := target != nil && target.kind == folder.File && !target.held() && target.linked == nil && !target.private && !in.NoReplace
		replaces := over || nm.seen.justVacated(at.slot(), nm.now())
		if err != nil || !free && !over || replaces && f.isWrittenBy(by) {
			return err
		}
		nm.saver.moveHalf(f, at)
		parent.dir.view.Moved(from, at.parent.dir.id, to)
		at.parent.lookups++ // or it might go with its last child
		if nm.detach(n, n.spot); over {
			nm.rewrite(target, &old, n)
		}
		nm.attach(n, at)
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

// takesUnfinished reports whether a new file that is saved at a name would be synced like any other.
func (t *table) takesUnfinished(in Call, at spot) bool {
	if at.parent == nil || !at.parent.permits(in, mayWrite|mayRun) || at.parent.checkLimits(at.name) != nil {
		return false
	}
	view := at.parent.dir.view
	_, inUnit := view.Use(at.name)
	return !inUnit && view.WouldSync(at.name)
}
