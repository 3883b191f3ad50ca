package mount

import (
	"context"
	"slices"
	"time"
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
	appends := f.writer != nil && f.writer.appends && !f.guarded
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
	whole := isNew && c.onlyAppends() && !c.cutOff && f.half == nil && !f.copying && !f.guarded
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
	} else if sv.isGuarded(f) {
		defer f.mu.Unlock()
		sv.judgeUnfinished(f)
		return sv.drafter.writeDraft(f)
	}
	f.mu.Unlock()
	return sv.saveBetweenTransactions(f)
}
