//go:build linux || darwin

package mount

import (
	"errors"
	"io"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/content"
	"lockbox/internal/files"
	"lockbox/internal/replica"
)

// An openFile is a node's bytes, shared by all its handles.
type openFile struct {
	node *node

	// These are under the file system's lock.
	handles, writers int
	dirty            bool
	changedAt        uint64 // orders the saves of a flush
	// earlier is what programs here last saw, while the version that was opened
	// for writing is one that they have not seen.
	earlier *version

	mu     sync.RWMutex
	source *files.File // keeps the opened version's content; nil for a new file
	model  *files.File // likewise for a file that a new one may resemble
	lease  *replica.Lease
	editor *content.Editor // nil until the first change
	saved  bool            // the editor's bytes are all in a version
	closed bool
	// kept is the range of the opened bytes that has been neither overwritten
	// from the start nor cut off.
	keptFrom, keptTo int64
}

func (f *openFile) close() {
	f.drop()
	f.closed = true
}

func (f *openFile) drop() {
	if f.editor != nil {
		f.editor.Close()
		f.lease.Release()
	}
	for _, pinned := range []*files.File{f.source, f.model} {
		if pinned != nil {
			_ = pinned.Close() // it only releases
		}
	}
	f.source, f.model, f.lease, f.editor = nil, nil, nil, nil
}

func (fs *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	fs.mu.Lock()
	f := fs.handles[in.Fh].file
	if f.earlier != nil && !f.dirty {
		fs.look(f)
	}
	fs.mu.Unlock()

	f.mu.RLock()
	defer f.mu.RUnlock()
	var n int
	var err error
	switch buf = buf[:in.Size]; {
	case f.closed:
		return nil, errStopped
	case f.editor != nil:
		n, err = f.editor.ReadAt(buf, int64(in.Offset))
	case f.source != nil:
		n, err = f.source.ReadAt(buf, int64(in.Offset))
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fs.status(err)
	}
	return fuse.ReadResultData(buf[:n]), fuse.OK
}

// edit runs a change to a file's bytes.
func (fs *fileSystem) edit(h *handle, change func(*content.Editor) error) fuse.Status {
	f, n := h.file, h.file.node
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed || fs.closing.Load() {
		return errStopped
	}
	if f.saved {
		fs.rebase(f)
	}
	if f.editor == nil {
		var base content.Ref
		if f.source != nil {
			base = f.source.Content
		}
		f.lease = fs.folder.Lease()
		f.editor = fs.folder.Codec().NewEditor(f.lease, base)
		f.keptFrom, f.keptTo = 0, base.Size
	}
	f.saved = false
	err := change(f.editor)
	if errors.Is(err, syscall.EFBIG) {
		return fs.status(err) // refused before anything changed
	}

	fs.mu.Lock()
	defer fs.mu.Unlock()
	n.size = f.editor.Size()
	n.touch(fs.now())
	fs.setDirty(f, !n.unlinked)
	fs.findModel(f)
	if h.direct && f.handles > 1 {
		fs.notices.add(notice{inode: n.id, pages: true})
	}
	return fs.status(err)
}

// rebase lets go of the chunks that earlier saves needed, or a database that
// stays open would keep every version of itself from being collected.
func (fs *fileSystem) rebase(f *openFile) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n := f.node
	source, err := n.parent.dir.view.Open(fs.ctx, n.name)
	if err != nil {
		return // the editor will do
	}
	if !n.is(&source.Entry) {
		_ = source.Close() // nothing was read
		return
	}
	f.drop()
	f.source = source
}

func (fs *fileSystem) Writev(_ <-chan struct{}, in *fuse.WriteIn, parts [][]byte) (uint32, fuse.Status) {
	h, off, done := fs.handle(in.Fh), int64(in.Offset), 0
	status := fs.edit(h, func(e *content.Editor) (err error) {
		for i := 0; i < len(parts) && err == nil; i++ {
			var n int
			n, err = e.WriteAt(parts[i], off+int64(done))
			done += n
		}
		if h.written, h.writer = true, in.LockOwner; off <= h.file.keptFrom {
			h.file.keptFrom = max(h.file.keptFrom, off+int64(done))
		}
		return err
	})
	if done > 0 {
		status = fuse.OK // a short write; the next one meets the error
	}
	return uint32(done), status
}

func (fs *fileSystem) resize(h *handle, size int64) fuse.Status {
	return fs.edit(h, func(e *content.Editor) error {
		h.file.keptTo = min(h.file.keptTo, size)
		h.written = h.written || size > 0
		return e.Truncate(size)
	})
}

// truncate is ftruncate(2), or truncate(2), which makes a version at once.
func (fs *fileSystem) truncate(in *fuse.SetAttrIn) fuse.Status {
	if fh, ok := in.GetFh(); ok {
		return fs.resize(fs.handle(fh), int64(in.Size))
	}
	var opened fuse.OpenOut
	h, status := fs.open(&in.InHeader, syscall.O_RDWR, &opened)
	if !status.Ok() {
		return status
	}
	if status = fs.resize(h, int64(in.Size)); status.Ok() {
		status = fs.status(fs.save(h.file))
	}
	_ = fs.release(opened.Fh) // any failure is the one above
	return status
}

// The modes of Linux's fallocate(2).
const (
	keepSize  = 0x01
	punchHole = 0x02
	zeroRange = 0x10
)

// Fallocate reserves nothing, since what a write will need is not known before it.
func (fs *fileSystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	switch {
	case in.Mode&^(keepSize|punchHole|zeroRange) != 0:
		return fuse.ENOTSUP
	case in.Mode == keepSize:
		return fuse.OK
	}
	h, end := fs.handle(in.Fh), int64(in.Offset+in.Length)
	return fs.edit(h, func(e *content.Editor) error {
		h.written = true
		if in.Mode&(punchHole|zeroRange) != 0 {
			if err := e.Zero(int64(in.Offset), int64(in.Length)); err != nil {
				return err
			}
		}
		if in.Mode&keepSize == 0 && end > e.Size() {
			return e.Truncate(end)
		}
		return nil
	})
}
