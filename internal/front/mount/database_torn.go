package mount

import (
	"os"
	"slices"
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/sqlite"
)

// A database that is copied in is taken to be ahead of its log if it is unsound, or its source has a hot
// journal. It waits in a draft while its copier runs, within these bounds, so that the fold makes its version.
const (
	leastLogWait = 10 * time.Second
	mostLogWait  = time.Minute
)

// saveClosed is saveLocked for a file that its writer has closed.
func (sv *saver) saveClosed(f *openFile) error {
	if sv.awaitsLog(f) && sv.drafter.writeDraft(f) == nil {
		return nil
	}
	return sv.saveLocked(f)
}

// awaitsLog is called with f's lock.
func (sv *saver) awaitsLog(f *openFile) bool {
	c := &f.changes
	sv.mu.Lock()
	n, h := f.node, f.writer
	arrives := f.dirty && sqlite.MayBeDatabase(n.size) && (!n.stored.exists() || c.rewrite)
	sv.mu.Unlock()
	if !arrives || h == nil || sv.spoiled(f) != nil || !f.isDatabase() {
		return false
	}
	if c.tornSince.IsZero() {
		if !sv.sources.hasHotJournal(h.by[0]) && !sqlite.IsUnsound(f.contents()) {
			return false
		}
		c.tornSince = time.Now()
	}
	if waited := time.Since(c.tornSince); waited > mostLogWait || waited > leastLogWait && h.by.exited() {
		return false
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if n.attached() {
		sv.findLogs(n)
	}
	return !f.hasLog(func(l *dbLog) bool { return l.suffix != sqlite.Index })
}

// isDatabase is called with f's lock.
func (f *openFile) isDatabase() bool {
	is, _ := sqlite.IsDatabase(f.contents()) // The save meets any failure.
	return is
}

// hasHotJournal reports whether a file that a process has open outside the folder has one beside it.
func (s *sources) hasHotJournal(by life) bool {
	return inTime(func() bool {
		return slices.ContainsFunc(pathsOpenIn(by.id()), func(db string) bool {
			_, outside := s.locate(db + sqlite.Journal)
			if info, err := os.Lstat(outside); err != nil || !info.Mode().IsRegular() {
				return false
			}
			journal, err := os.Open(outside)
			if err != nil {
				return false
			}
			defer journal.Close()
			look, _ := sqlite.LookAt(sqlite.Journal, journal) // What cannot be read cannot be copied.
			return look == sqlite.Begun
		})
	})
}

// moveTorn gives a new database that awaits its log the name for which rsync has staged it, without saving it.
func (nm *namer) moveTorn(in RenameCall, from, to string) (moved bool) {
	nm.mu.Lock()
	n := nm.childOf(in.Node, from)
	if in.Node != in.NewDir || n == nil || !n.dirty() || len(n.unclosed) > 0 || !slices.Contains(ignore.Staged(from), to) {
		nm.mu.Unlock()
		return false
	}
	f := n.file
	nm.mu.Unlock()
	_ = nm.saver.locked(f, func(f *openFile) error { // The plain rename meets any failure, or else the keeper does.
		if !nm.saver.awaitsLog(f) {
			return nil
		}
		err := nm.changeIn(in.Call, from, func(parent *node) error {
			target, old, err := nm.refresh(parent, to)
			free := err == nil && target == nil && old.Kind == folder.Stub && parent.checkLimits(to) == nil && parent.dir.view.CheckNew(to) == nil
			over := err == nil && target != nil && target.kind == folder.File && target.file == nil && target.linked == nil && !target.private && !in.NoReplace
			if moved = (free || over) && n.attached() && !n.stored.exists(); moved {
				if nm.detach(n, n.spot); over {
					nm.rewrite(target, &old, n)
				}
				nm.attach(n, spot{parent, to})
				f.owed = nm.seen.owed(nm.seen.programs.of(in.Pid)[0], n.spot)
				nm.setDirty(f, true)
			}
			return err
		})
		if err != nil {
			return err
		}
		return nm.saver.saveClosed(f)
	})
	return moved
}

// rewrite has a new file n stand for unsaved bytes of target, which is e, as if they had been copied over it.
// Other devices keep e until n is saved. It is called with both locks.
func (t *table) rewrite(target *node, e *folder.Entry, n *node) {
	n.foreign = target.foreign
	t.disown(target, target.spot)
	t.ids.settle(n, e)
	n.file.changes.rewrite, n.file.modeSet, n.file.xattrsSet = true, true, true
}
