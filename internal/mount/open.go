//go:build linux || darwin

package mount

import (
	"cmp"
	"errors"
	"maps"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/folder"
)

// A handle is one open(2) of a file.
type handle struct {
	file   *openFile
	writes bool
	direct bool

	// These are under the file's lock.
	written bool   // since it was last closed
	writer  uint64 // the process that last wrote, where the kernel says
}

func (fs *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return fs.changeIn(&in.InHeader, name, func(parent *node) error {
		// The kernel has just found nothing there. What has arrived since is
		// treated as if it came a moment later, and survives as a conflict copy.
		delete(fs.retrying, in.Pid)
		if err := fs.rescue(parent, name); err != nil {
			return err
		}
		now := fs.now()
		n := fs.place(parent, name, &folder.Entry{Meta: folder.Meta{Kind: folder.File, Mode: in.Mode & 0o7777, MTime: now}, Time: now})
		n.file = &openFile{node: n}
		fs.setDirty(n.file, true)
		fs.reveal(n, &out.EntryOut)
		fs.addHandle(n.file, in.Flags, &out.OpenOut)
		return nil
	})
}

func (fs *fileSystem) Open(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if status := fs.awaitReady(interrupted); !status.Ok() {
		return status
	}
	h, status := fs.open(&in.InHeader, in.Flags, out)
	if status.Ok() && in.Flags&syscall.O_TRUNC != 0 {
		if status = fs.resize(h, 0); !status.Ok() {
			_ = fs.release(out.Fh) // nothing was changed, so nothing is saved
		}
	}
	return status
}

func (fs *fileSystem) open(in *fuse.InHeader, flags uint32, out *fuse.OpenOut) (*handle, fuse.Status) {
	n, status := fs.enter(in.NodeId)
	if !status.Ok() {
		return nil, status
	}
	defer fs.mu.Unlock()
	if !n.permits(in, accessFor(flags)) {
		return nil, fuse.EACCES
	}
	if err := fs.openNode(in, n); err != nil {
		return nil, fs.status(err)
	}
	reads := accessFor(flags)&fuse.W_OK == 0
	if reads {
		n.offerAsModel()
	}
	switch earlier, stale := fs.seen.behind(n); {
	case n.dirty(): // what shows now is the unsaved writes, and not the version under them
	case reads:
		fs.look(n.file)
	case stale:
		n.file.earlier = &earlier
	default:
		fs.seen.saw(n, fs.now())
	}
	return fs.addHandle(n.file, flags, out), fuse.OK
}

func accessFor(flags uint32) (access uint32) {
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		access |= fuse.R_OK
	}
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY || flags&syscall.O_TRUNC != 0 {
		access |= fuse.W_OK
	}
	return access
}

// look records that a program here can see f's bytes.
func (fs *fileSystem) look(f *openFile) {
	f.earlier = nil
	fs.seen.saw(f.node, fs.now())
}

// openNode gives n an openFile. It checks n against the folder, so that an open
// never gets an old version just because a notice is still on its way.
func (fs *fileSystem) openNode(in *fuse.InHeader, n *node) error {
	if n.file != nil && (n.dirty() || n.unlinked) {
		return nil
	}
	source, err := n.parent.dir.view.Open(fs.ctx, n.name)
	gone := errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.EISDIR) || errors.Is(err, syscall.ELOOP)
	if err != nil && !gone {
		return err
	}
	entry := &folder.Entry{}
	if !gone {
		entry = &source.Entry
	}
	current := n.attached() && fs.reconcile(n, entry)
	if current {
		delete(fs.retrying, in.Pid)
	}
	if current && n.file == nil {
		n.file = &openFile{node: n, source: source}
		return nil
	}
	if !gone {
		_ = source.Close() // nothing was read
	}
	switch {
	case current:
	case fs.firstRetry(in):
		return syscall.ESTALE
	case n.file == nil:
		// The file changes faster than it can be opened. What the kernel looked
		// up during this very call is as good an answer as any.
		return fs.openPast(n)
	}
	return nil
}

func (fs *fileSystem) openPast(n *node) error {
	history, err := n.parent.dir.view.History(fs.ctx, n.name)
	for i := range history {
		if e := &history[i].Entry; n.is(e) {
			source, err := n.parent.dir.view.OpenVersion(fs.ctx, n.name, e.ID.String())
			if err == nil {
				n.file = &openFile{node: n, source: source}
			}
			return err
		}
	}
	return cmp.Or(err, error(syscall.ENOENT))
}

// firstRetry reports whether the calling thread may be told ESTALE, which the
// kernel hides from it once in a system call.
func (fs *fileSystem) firstRetry(in *fuse.InHeader) bool {
	now := time.Now()
	maps.DeleteFunc(fs.retrying, func(_ uint32, since time.Time) bool { return now.Sub(since) > time.Second })
	if _, again := fs.retrying[in.Pid]; again {
		delete(fs.retrying, in.Pid)
		return false
	}
	fs.retrying[in.Pid] = now
	return true
}

func (fs *fileSystem) addHandle(f *openFile, flags uint32, out *fuse.OpenOut) *handle {
	h := &handle{file: f, writes: accessFor(flags)&fuse.W_OK != 0}
	// Bytes that are only being written need no copy in the page cache.
	h.direct = fs.coherentDirectIO && flags&syscall.O_ACCMODE == syscall.O_WRONLY && f.handles == 0 &&
		(f.node.size == 0 || flags&syscall.O_TRUNC != 0)
	out.Fh, out.OpenFlags = fs.newID(), fuse.FOPEN_KEEP_CACHE
	if h.direct {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	if f.handles++; h.writes {
		f.writers++
	} else {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	fs.handles[out.Fh] = h
	return h
}

func (fs *fileSystem) handle(fh uint64) *handle {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.handles[fh]
}
