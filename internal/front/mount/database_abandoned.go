package mount

import (
	"crypto/rand"
	"errors"
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// SQLite unlocks a database before it closes it. So a bare one that is closed with the writer's lock has been abandoned
// by a program that has ended. If that has left it unsound, it goes beside its last version, which keeps the name.

var errAbandoned = errors.New(`a program ended while it wrote a database with no journal: what it left is beside that, as "unfinished"`)

// abandons reports whether a close is such a one. The save is then left to the last writer's end. It is called with f's lock.
func (sv *saver) abandons(f *openFile) bool {
	c := &f.changes
	c.abandoned = f.source != nil && !c.rewrite && !c.cutOff && f.reader != "" && sv.mayBeTorn(f)
	return c.abandoned
}

// saveLast is saveClosed for a file's last writer.
func (sv *saver) saveLast(f *openFile) error {
	if !f.changes.abandoned || f.closed || !sqlite.IsUnsound(f.contents()) || sqlite.IsUnsound(f.source) {
		return sv.saveClosed(f)
	} else if err := sv.saveBeside(f); err != nil {
		return err
	} else if err := sv.awaitLatest(); err != nil {
		return err
	}
	f.changes.rewrite = true // It is spoiled, and so gives up its name.
	f.changes.refuse(0, errAbandoned)
	return errAbandoned
}

func (sv *saver) saveBeside(f *openFile) error {
	ref, key, err := f.seal()
	if err != nil {
		return err
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	n := f.node
	name := files.MarkedName(n.name, "unfinished", time.Unix(0, n.mtime), false)
	if sv.folder.Ignores(f.lease) {
		name = ignore.AsideName(name, rand.Text())
	}
	opts := files.PutOptions{Attrs: folder.Attrs{Mode: &n.mode, MTime: &n.mtime}, Base: &folder.Entry{}, From: f.lease}
	_, err = sv.made(n.parent.dir.view.Commit(sv.ctx, name, ref, key, opts))
	return err
}
