//go:build linux || darwin

package mount

import (
	"cmp"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/files"
	"lockbox/internal/folder"
)

// A handle is one open(2) of a file.
type handle struct {
	file     *openFile
	by       program
	writes   bool
	mappable bool // for writing
	direct   bool

	// earlier, under the file system's lock, is what the program last saw, while
	// the version that it opened for writing is one that it has not.
	earlier *version

	// These are under the file's lock.
	written bool    // since it was last closed
	writer  program // the last to write
	thread  uint32  // of that program
}

func (fs *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return fs.changeIn(&in.InHeader, name, func(parent *node) error {
		// The kernel has just found nothing there. What has arrived since is
		// treated as if it came a moment later, and survives as a conflict copy.
		fs.retries.end(in.Pid)
		if err := parent.checkLimits(name); err != nil {
			return err
		}
		if err := fs.rescue(parent, name); err != nil {
			return err
		}
		now := fs.now()
		n := fs.place(parent, name, &folder.Entry{Meta: folder.Meta{Kind: folder.File, Mode: in.Mode & 0o7777, MTime: now}, Time: now})
		n.file = &openFile{node: n}
		n.file.changes.rewrite = in.Flags&syscall.O_APPEND == 0 && fs.seen.justVacated(n.slot(), now)
		n.file.writer = fs.addHandle(n.file, &handle{by: fs.seen.programs.of(in.Pid)}, in.Flags, &out.OpenOut)
		fs.setDirty(n.file, true)
		fs.reveal(n, &out.EntryOut)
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
	h := &handle{by: fs.seen.programs.of(in.Pid)}
	if accessFor(flags)&fuse.W_OK == 0 {
		n.offerAsModel()
		if n.file.stale == nil { // or else what shows is the unsaved writes, and not the version under them
			fs.seen.saw(h.by, n, fs.now())
		}
	} else if earlier, stale := fs.behind(h.by, n); stale {
		h.earlier = &earlier
	} else {
		fs.seen.saw(h.by, n, fs.now())
	}
	return fs.addHandle(n.file, h, flags, out), fuse.OK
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

// openNode gives n an openFile. It checks n against the folder, so that an open
// never gets an old version just because a notice is still on its way.
func (fs *fileSystem) openNode(in *fuse.InHeader, n *node) error {
	if n.file != nil && (n.unlinked || n.held() && n.attached()) {
		fs.retries.end(in.Pid)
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
	if !n.attached() || !fs.reconcile(n, entry) {
		closeSource(source)
		if fs.retries.begin(in.Pid) {
			return syscall.ESTALE
		}
		// The file changes faster than it can be opened. What the kernel looked
		// up during this very call is as good an answer as any.
		if source = fs.retries.take(in.Pid, n); source == nil && n.file == nil {
			if source, err = fs.openVersion(n.parent.dir.view, n.name, n.stored); err != nil {
				return err
			}
		}
	}
	fs.retries.end(in.Pid)
	if n.file == nil {
		n.file = &openFile{node: n, source: source}
	} else {
		closeSource(source)
	}
	return nil
}

func closeSource(f *files.File) {
	if f != nil {
		_ = f.Close() // it only releases
	}
}

// openVersion opens v's bytes from a name's history.
func (fs *fileSystem) openVersion(dir *files.Folder, name string, v version) (*files.File, error) {
	history, err := dir.History(fs.ctx, name)
	for i := range history {
		if e := &history[i].Entry; e.Kind == folder.File && v.sameBytes(e) {
			return dir.OpenVersion(fs.ctx, name, e.ID.String())
		}
	}
	return nil, cmp.Or(err, error(syscall.ENOENT))
}

// retries holds the threads that were just told ESTALE, on which the kernel looks
// the name up again and repeats the call. It does so only once, so the version
// that the second lookup finds is kept for the open that follows.
type retries map[uint32]retry

type retry struct {
	since time.Time
	found *files.File
}

// retryTime is how long a thread on a busy machine may take to come back.
const retryTime = 30 * time.Second

// begin reports whether the thread may be told ESTALE.
func (rs retries) begin(thread uint32) bool {
	for other, r := range rs {
		if time.Since(r.since) > retryTime {
			rs.end(other)
		}
	}
	_, again := rs[thread]
	if !again {
		rs[thread] = retry{since: time.Now()}
	}
	return !again
}

func (rs retries) end(thread uint32) {
	closeSource(rs[thread].found)
	delete(rs, thread)
}

// take ends a retry, and returns n's bytes if its lookup kept them.
func (rs retries) take(thread uint32, n *node) *files.File {
	if found := rs[thread].found; found != nil && n.is(&found.Entry) {
		delete(rs, thread)
		return found
	}
	rs.end(thread)
	return nil
}

func (fs *fileSystem) addHandle(f *openFile, h *handle, flags uint32, out *fuse.OpenOut) *handle {
	h.file, h.writes, h.mappable = f, accessFor(flags)&fuse.W_OK != 0, flags&syscall.O_ACCMODE == syscall.O_RDWR
	// Bytes that are only being written need no copy in the page cache.
	h.direct = fs.coherentDirectIO && flags&syscall.O_ACCMODE == syscall.O_WRONLY && f.handles == 0 &&
		(f.node.size == 0 || flags&syscall.O_TRUNC != 0)
	out.Fh, out.OpenFlags = fs.newID(), 0
	if h.earlier == nil || !h.mappable { // A read from the cache would go unnoticed.
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	if h.direct {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	if f.handles++; h.writes {
		f.writers++
		fs.hold(f)
	} else {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	if h.mappable {
		f.mappers++
	}
	fs.handles[out.Fh] = h
	return h
}

func (fs *fileSystem) handle(fh uint64) *handle {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.handles[fh]
}
