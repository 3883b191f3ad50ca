//go:build linux || darwin

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/content"
	"lockbox/internal/files"
	"lockbox/internal/folder"
	"lockbox/internal/replica"
)

// Flush is close(2), of one of the descriptors that may share a handle. A shell
// closes one between emptying a file and writing it, so a file that has only
// been made or emptied waits for Release: other devices must not see that state.
// Nor is it the end of a save when a child that the writer starts closes its copy.
func (fs *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	h := fs.handle(in.Fh)
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	if !h.written || (h.writer != 0 && h.writer != in.LockOwner) {
		return fuse.OK
	}
	err := fs.saveLocked(h.file)
	h.written = err != nil
	return fs.status(err)
}

func (fs *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	if err := fs.release(in.Fh); err != nil {
		fs.log.Error("a closed file could not be saved, and keeps its previous version", "error", withoutName(err))
	}
}

// release ends a handle. The last writer's end saves what no close has, such as
// writes through a mapping.
func (fs *fileSystem) release(fh uint64) error {
	h := fs.handle(fh)
	f, n := h.file, h.file.node
	f.mu.Lock()
	defer f.mu.Unlock()
	fs.mu.Lock()
	if h.writes {
		f.writers--
	}
	last := f.writers == 0 && f.dirty
	fs.mu.Unlock()
	var err error
	if last {
		err = fs.saveLocked(f)
	}

	fs.mu.Lock()
	if err != nil && f.writers == 0 {
		// The kernel's pages hold bytes that the folder does not.
		if n.attached() {
			fs.supersede(n)
		}
		fs.unlink(n)
	}
	delete(fs.handles, fh)
	f.handles--
	if last = f.handles == 0; last {
		n.file = nil
	}
	fs.mu.Unlock()
	if last {
		f.close()
	}
	return err
}

func (fs *fileSystem) setDirty(f *openFile, dirty bool) {
	if dirty {
		f.changedAt = fs.newID()
	}
	if dirty == f.dirty {
		return
	}
	if f.dirty = dirty; dirty {
		fs.unsaved[f.node] = struct{}{}
	} else {
		delete(fs.unsaved, f.node)
	}
	fs.unsavedCount.Store(int64(len(fs.unsaved)))
}

// save makes a version of f, if it has changed.
func (fs *fileSystem) save(f *openFile) error {
	f.mu.Lock()
	defer f.mu.Unlock()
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
	var ref content.Ref
	var key content.Key
	if f.editor != nil {
		var err error
		if ref, key, err = f.editor.Commit(); err != nil {
			return err
		}
	}

	fs.mu.Lock()
	defer fs.mu.Unlock()
	if !f.dirty { // unlinked meanwhile
		return nil
	}
	n := f.node
	base := n.stored
	if f.earlier != nil && f.keptFrom >= f.keptTo {
		base = *f.earlier // nothing of the unseen version is left in this one
	}
	defer fs.own(n.parent, n.name)()
	attrs := folder.Attrs{Mode: &n.mode, MTime: &n.mtime, Xattrs: n.xattrs()}
	e, err := fs.made(n.parent.dir.view.Commit(fs.ctx, n.name, ref, key, files.PutOptions{Attrs: attrs, Base: base.base()}))
	if err != nil {
		return err
	}
	n.stored, n.receipts, n.foreign, f.saved = versionOf(e), fs.latest, false, true
	fs.setDirty(f, false)
	fs.attach(n, n.parent, n.name)
	fs.look(f)
	return nil
}

// saveAll saves the changed files, in the order of their last writes.
func (fs *fileSystem) saveAll(ctx context.Context) error {
	fs.mu.Lock()
	var open []*openFile
	for n := range fs.unsaved {
		open = append(open, n.file)
	}
	slices.SortFunc(open, func(a, b *openFile) int { return cmp.Compare(a.changedAt, b.changedAt) })
	fs.mu.Unlock()
	var failed error
	for _, f := range open {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := fs.save(f); err != nil {
			failed = errors.Join(failed, fmt.Errorf("save a file that is open on the mount: %w", withoutName(err)))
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
	for _, r := range receipts {
		if _, err := fs.folder.Replica().Wait(fs.ctx, r, replica.Saved); err != nil {
			return fs.status(err)
		}
	}
	return fuse.OK
}
