package mount

import (
	"cmp"
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// An unfinished file that stays open must not be lost with its device. So what it has is saved beside its name.
const (
	// halfAfter leaves a tick for that to be done within five seconds.
	halfAfter = 2 * keepAfter
	// scatteredHalfAfter is the time between the halves of a file that does not just grow. Each stores its changed chunks again.
	scatteredHalfAfter = 30 * time.Second
)

// A half is the file that has what an unfinished one had so far. It goes when that is saved.
type half struct {
	// dir is nil while there are no bytes.
	dir   *files.Folder
	at    slot
	entry folder.Entry
	// changedAt is that of the open file when it was saved, which was at savedAt.
	changedAt uint64
	savedAt   time.Time
	ordered   bool // see saveHalfAs
	// remover has deleted the open file. The half goes by its act, so that a restore of that act brings it back.
	remover program
}

// halfEntry returns the last version of f's half, or nil. It is called with the table's lock.
func (f *openFile) halfEntry() *folder.Entry {
	if f.half == nil || f.half.dir == nil {
		return nil
	}
	return &f.half.entry
}

// hasSavedHalf reports whether the folder has all of f in its half, which anyone may delete or change. It is called with the table's lock.
func (t *table) hasSavedHalf(f *openFile) bool {
	h := f.half
	if h == nil || h.changedAt != f.changedAt {
		return false
	} else if h.dir == nil {
		return true
	}
	e, err := t.folder.In(h.entry.Parent).Stat(t.ctx, h.entry.Name)
	return err == nil && e.Content.Sum == h.entry.Content.Sum
}

// begunAt returns the time in the name of f's half, which its draft has too. It is called with both locks.
func (t *table) begunAt(f *openFile) time.Time {
	if f.changes.begun.IsZero() {
		f.changes.begun = time.Unix(0, t.now())
	}
	return f.changes.begun
}

// halfSpot returns where the half of f goes if that has a name. It is called with both locks.
func (t *table) halfSpot(f *openFile, named spot) spot {
	at := spot{named.parent, files.MarkedName(named.name, "unfinished", t.begunAt(f), false)}
	return dirMove{}.outsideUnits(at) // A unit's program may read every file that it finds there.
}

// mayHaveHalf reports whether f and its half are both to be synced. It is called with f's lock.
func (sv *saver) mayHaveHalf(f *openFile) bool {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	n := f.node
	if sv.folder.Ignores(f.lease) || n.stored.exists() && n.private || f.holdsBack() {
		return false
	} else if sv.folder.Keeps(f.halfEntry()) || sv.folder.Keeps(n.stored.base()) {
		return true
	}
	at := sv.halfSpot(f, n.spot)
	return at.parent.dir.view.WouldSync(at.name) && (n.stored.exists() || n.parent.dir.view.WouldSync(n.name))
}

// isHalfDue reports whether f has gone long enough without one. It is called with f's lock.
func (sv *saver) isHalfDue(f *openFile) bool {
	sv.mu.Lock()
	since, wait := f.dirtySince, halfAfter
	if f.half != nil && f.half.dir != nil {
		since, wait = f.half.savedAt, keepAfter
		if f.changes.jumps {
			wait = scatteredHalfAfter
		}
	}
	due := time.Since(since) >= wait && !sv.hasSavedHalf(f)
	sv.mu.Unlock()
	return due && sv.isUnfinished(f) && sv.keepsHalves(f)
}

// keepsHalves reports whether an unfinished file gets a half that nobody has asked for. A part of a unit
// or of a transaction is of no use, and a file that still waits for its rules may yet be ignored. It is called with f's lock.
func (sv *saver) keepsHalves(f *openFile) bool {
	sv.mu.Lock()
	inUnit, stored, waits := f.unitHold != nil, f.node.stored, false
	sv.mu.Unlock()
	if r := sv.folder.Replica(); stored.exists() {
		_ = r.View(func(*folder.Tree) { waits = r.Withholds(stored.place) }) // The save meets any failure.
	}
	return !inUnit && !waits && !sv.isBare(f) && sv.mayHaveHalf(f)
}

// saveHalf saves one that nothing follows, or the whole would not be listed where the half does not fit. It is called with f's lock.
func (sv *saver) saveHalf(f *openFile) error { return sv.saveHalfAs(f, false) }

// saveHalfAs is saveHalf. ordered says that its program's later changes are to follow it.
func (sv *saver) saveHalfAs(f *openFile, ordered bool) error {
	ref, key, err := f.seal()
	if err != nil {
		return err
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	n := f.node
	if !f.dirty || sv.hasSavedHalf(f) && (f.half.ordered || !ordered) {
		return nil
	}
	var next half
	fleeting := ordered && f.noteForcedSave()
	if f.half != nil {
		next = *f.half
	}
	next.changedAt, next.savedAt, next.ordered = f.changedAt, time.Now(), ordered
	if ref.Size > 0 {
		opts := files.PutOptions{Attrs: folder.Attrs{Mode: &n.mode, MTime: &n.mtime, Xattrs: n.xattrs()}, Base: &next.entry, From: f.lease, Part: true, Unordered: !ordered}
		opts.Fleeting = fleeting
		if next.dir == nil {
			at := sv.halfSpot(f, n.spot)
			next.dir, next.at, opts.Model = at.parent.dir.view, at.slot(), cmp.Or(f.source, f.model)
			opts.Twin = n.stored.base()
			n.parent.dir.view.Accompanied(n.name, next.at.dir, next.at.name)
		}
		e, err := sv.made(next.dir.By(f.program().writer()).CommitSomewhere(sv.ctx, next.at.name, ref, key, opts))
		if err != nil {
			return err
		}
		next.entry = *e
	}
	f.half = &next
	return nil
}

// openHalf returns f's half, with which its next version shares chunks, or nil. It is called with both locks.
func (sv *saver) openHalf(f *openFile) *files.File {
	if f.halfEntry() == nil {
		return nil
	}
	file, _ := sv.folder.OpenEntry(sv.ctx, &f.half.entry) // Without it, those chunks may be sent again.
	return file
}

// moveHalf has f's half go with it to a new name. One that anyone has changed or moved stays. It is called with both locks.
func (sv *saver) moveHalf(f *openFile, named spot) {
	h := f.half
	if h == nil || h.dir == nil {
		return
	}
	to := sv.halfSpot(f, named)
	opts := folder.RenameOptions{NoReplace: true, To: &to.parent.dir.id}
	e, err := sv.made(ifStill(h.dir, h.at.name, &h.entry).Rename(sv.ctx, h.at.name, to.name, opts))
	if err == nil {
		h.dir.Moved(h.at.name, to.parent.dir.id, to.name)
		h.dir, h.at, h.entry = to.parent.dir.view, to.slot(), *e
	}
}

// dropHalf is called with both locks, once f has been saved or deleted. A half that anyone has changed or moved stays.
func (sv *saver) dropHalf(f *openFile) {
	h := f.half
	f.half = nil
	if h != nil && h.dir != nil {
		by := cmp.Or(h.remover, f.program())
		_, _ = sv.made(ifStill(h.dir, h.at.name, &h.entry).By(by.writer()).Unlink(sv.ctx, h.at.name, func() {})) // Otherwise it is a spare file.
	}
}

// leaveHalf makes f's half a file like any other, since f will never be saved, and a sync may have confirmed that much.
// It is called with both locks.
func (sv *saver) leaveHalf(f *openFile) {
	h := f.half
	f.half = nil
	if h != nil && h.dir != nil {
		sv.notices.changed(h.at.dir, h.at.name)
	}
}

// halvesIn returns the names of those in a directory. Listings here leave them out, since programs see the files themselves.
func (t *table) halvesIn(dir *node) map[string]bool {
	names := map[string]bool{}
	for f := range t.held {
		if f.half != nil && f.half.dir != nil && f.half.at.dir == dir.dir.id {
			names[f.half.at.name] = true
		}
	}
	return names
}
