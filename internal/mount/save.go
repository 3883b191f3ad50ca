//go:build linux || darwin

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/content"
	"lockbox/internal/files"
	"lockbox/internal/folder"
	"lockbox/internal/replica"
)

// Flush is close(2), of one of the descriptors that may share a handle. A shell
// closes one between emptying a file and writing it, so a file that has only
// been made or emptied waits for Release: other devices must not see that state.
func (fs *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	h := fs.handle(in.Fh)
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	if !h.written || !h.endsSave(fs.programOf(in.Pid)) {
		return fuse.OK
	}
	err := fs.saveLocked(h.file)
	h.written = err != nil
	return fs.status(err)
}

// endsSave reports whether the file is whole when a program closes its copy of h.
// It is not when a child that the writer starts does, nor when one of several
// programs that write to it in turn does. Any doubt is settled by Release.
func (h *handle) endsSave(closer program) bool {
	writer := cmp.Or(h.writer, h.by)
	if closer[0] == writer[0] {
		return closer[0] == h.by[0] || h.file.changes.onlyAppends() || h.by.exited()
	}
	return closer[0] == h.by[0] && writer.exited()
}

func (fs *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	if err := fs.release(in.Fh); err != nil {
		fs.log.Error("a closed file could not be saved", "error", withoutName(err))
	}
}

// release ends a handle. The last writer's end saves what no close has, such as
// writes through a mapping. If that fails, the keeper goes on trying.
func (fs *fileSystem) release(fh uint64) error {
	h := fs.handle(fh)
	f, n := h.file, h.file.node
	f.mu.Lock()
	defer f.mu.Unlock()
	fs.mu.Lock()
	if h.writes {
		f.writers--
	}
	if h.mappable {
		f.mappers--
	}
	last := h.writes && f.writers == 0 && f.dirty
	fs.mu.Unlock()
	var err error
	if last {
		err = fs.saveLocked(f)
	}

	fs.mu.Lock()
	if err != nil && f.writers == 0 && f.changes.refused && (f.changes.rewrite || !n.stored.exists()) {
		// This is part of a save whose program knows that it failed. Keeping it
		// would keep the disk full, and later replace a whole version.
		if n.attached() {
			fs.supersede(n)
		}
		fs.unlink(n)
	}
	delete(fs.handles, fh)
	f.handles--
	fs.mu.Unlock()
	fs.letGo(f)
	return err
}

func (fs *fileSystem) setDirty(f *openFile, dirty bool) {
	if !dirty {
		f.dirty, f.failure, f.stale = false, nil, nil
		return
	}
	if f.changedAt = fs.newID(); !f.dirty {
		f.dirty, f.dirtySince = true, time.Now()
		fs.hold(f)
	}
}

// save makes a version of f, if it has changed.
func (fs *fileSystem) save(f *openFile) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer fs.letGo(f)
	return fs.saveLocked(f)
}

func (fs *fileSystem) saveLocked(f *openFile) error {
	fs.mu.Lock()
	dirty := f.dirty
	fs.mu.Unlock()
	if !dirty {
		return nil
	}
	if f.closed {
		return replica.ErrRemoved
	}
	// A database goes ahead of its log, or other devices would replay the log into
	// theirs. Its name is the shorter, so the two locks have one order.
	err := fs.reclaim(func() *node {
		if strings.HasSuffix(f.node.name, "-shm") {
			return nil // only an index, which would bring the database back without its log
		}
		return fs.overtakenDatabase(f.node.parent, f.node.name)
	})
	var ref content.Ref
	var key content.Key
	if err == nil {
		ref, key, err = f.seal()
	}
	fs.mu.Lock()
	if err == nil && f.dirty { // unless unlinked meanwhile
		err = fs.commit(f, ref, key)
	}
	f.failure = err
	fs.mu.Unlock()
	if err == nil {
		f.changes = changes{}
		fs.dropDraft(f)
	}
	return err
}

// seal stores f's present bytes.
func (f *openFile) seal() (content.Ref, content.Key, error) {
	switch err := f.applyBacklog(); {
	case err != nil:
		return content.Ref{}, content.Key{}, err
	case f.editor != nil:
		return f.editor.Commit()
	case f.source != nil:
		return f.source.Content, content.Key{}, nil
	}
	return content.Ref{}, content.Key{}, nil
}

// commit is called with both locks.
func (fs *fileSystem) commit(f *openFile, ref content.Ref, key content.Key) error {
	n := f.node
	base := n.stored
	if f.stale != nil && f.stale.earlier != nil && f.keptFrom >= f.keptTo {
		base = *f.stale.earlier // nothing of the unseen version is left in this one
	}
	defer fs.own(n.parent, n.name)()
	attrs := folder.Attrs{Mode: &n.mode, MTime: &n.mtime, Xattrs: n.xattrs()}
	e, err := fs.made(n.parent.dir.view.Commit(fs.ctx, n.name, ref, key, files.PutOptions{Attrs: attrs, Base: base.base()}))
	if err != nil {
		return err
	}
	if base != n.stored {
		f.stale.earlier = nil
	}
	n.stored, n.receipts, n.foreign, f.saved = versionOf(e), fs.latest, false, f.editor != nil
	fs.setDirty(f, false)
	fs.attach(n, n.parent, n.name)
	fs.seen.replaced(n, base, fs.now())
	if h := f.writer; h != nil && h.earlier == nil { // One that appended to unseen bytes has still not seen them.
		fs.seen.saw(h.by, n, fs.now())
	}
	return nil
}

// saveAll saves the changed files, in the order of their last writes.
func (fs *fileSystem) saveAll(ctx context.Context) error {
	fs.mu.Lock()
	open := fs.heldFiles()
	fs.mu.Unlock()
	var failed error
	for _, f := range open {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := fs.save(f); err != nil {
			failed = errors.Join(failed, fmt.Errorf("save a file that was written on the mount: %w", withoutName(err)))
		}
	}
	return failed
}

func (fs *fileSystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if err := fs.save(fs.handle(in.Fh).file); err != nil {
		return fs.status(err)
	}
	return fs.awaitSaved(in.NodeId)
}

func (fs *fileSystem) FsyncDir(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return fs.awaitSaved(in.NodeId)
}

// awaitSaved waits until a node and the latest change are on this disk. It
// ignores signals, as fsync does on other file systems.
func (fs *fileSystem) awaitSaved(id uint64) fuse.Status {
	n, status := fs.enter(id)
	if !status.Ok() {
		return status
	}
	receipts := slices.Concat(n.receipts, fs.latest)
	fs.mu.Unlock()
	return fs.status(fs.awaitDisk(receipts))
}
