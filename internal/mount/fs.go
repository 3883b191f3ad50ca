//go:build linux || darwin

package mount

import (
	"context"
	"crypto/cipher"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/files"
	"lockbox/internal/folder"
	"lockbox/internal/replica"
)

// cacheTime is how long the kernel may trust a name or attributes. Changes are
// pushed to it, so this is only a backstop. Missing names are never cached.
const cacheTime = time.Minute

// maxTransfer is the size of the largest read or write.
const maxTransfer = 1 << 20

// fileSystem answers the kernel. go-fuse's raw interface is used because its
// tree of inodes would double the memory per file, and cannot keep a replaced
// file's name for the save that may still come.
type fileSystem struct {
	fuse.RawFileSystem // ENOSYS for the rest

	folder  *files.Folder
	home    string
	log     *slog.Logger
	owner   fuse.Owner
	notices *notices
	unwatch func()
	echo    *echo
	sealer  cipher.AEAD // nil if nothing outlasts the mount

	wakeKeeper chan struct{}
	leftDrafts []string // only the keeper uses it, once it runs

	// ctx ends when the mount stops.
	ctx    context.Context
	cancel context.CancelFunc
	noWait context.Context // has ended

	coherentDirectIO bool // the kernel drops cached pages under a direct write
	// answerEarly tells the kernel that a request has succeeded, where the system
	// allows that. The kernel ignores the answer that follows.
	answerEarly func(request uint64)
	closing     atomic.Bool
	lastID      atomic.Uint64

	// mu guards the nodes and all below. It is held across changes to the
	// folder, which are quick, but never across a file's bytes or an fsync. An
	// openFile's lock is taken first.
	mu       sync.Mutex
	nodes    map[uint64]*node
	dirs     map[folder.DirID]*node
	handles  map[uint64]*handle
	listings map[uint64]*listing
	held     map[*openFile]struct{}
	keeping  bool // the keeper is awake
	seen     seen
	retries  retries
	// touched is when each directory's entries last changed, if later than its version.
	touched map[folder.DirID]int64
	// reviewed is where each directory that has changed elsewhere was then.
	reviewed        map[folder.DirID]slot
	recoveryFailure error
	// latest is the last change to a name, which an fsync must cover too.
	latest []*replica.Receipt
}

func newFileSystem(f *files.Folder, opts Options) *fileSystem {
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		folder:        f.ForPrograms(), home: opts.Home, log: opts.Logger,
		owner:       fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())},
		answerEarly: func(uint64) {},
		nodes:       map[uint64]*node{}, dirs: map[folder.DirID]*node{},
		handles: map[uint64]*handle{}, listings: map[uint64]*listing{},
		held: map[*openFile]struct{}{}, seen: newSeen(opts.Logger), retries: retries{},
		reviewed: map[folder.DirID]slot{}, touched: map[folder.DirID]int64{}, wakeKeeper: make(chan struct{}, 1),
	}
	fs.notices = &notices{wake: make(chan struct{}, 1), clock: &fs.lastID}
	fs.echo = newEcho(fs, opts.Helper)
	fs.ctx, fs.cancel = context.WithCancel(context.Background())
	noWait, cancel := context.WithCancel(fs.ctx)
	cancel()
	fs.noWait = noWait
	root := fs.newNode(&folder.Entry{Meta: folder.Meta{Kind: folder.Dir, Mode: 0o700, MTime: fs.now()}})
	root.ino, root.lookups = fuse.FUSE_ROOT_ID, 1 // the first id given out
	root.dir.shown = true
	return fs
}

func (fs *fileSystem) String() string { return "lockbox" }

func (fs *fileSystem) options() *fuse.MountOptions {
	return &fuse.MountOptions{
		FsName: "lockbox", MaxWrite: maxTransfer, MaxBackground: 64,
		ExplicitDataCacheControl: true, EnableSymlinkCaching: true, DisableSplice: true,
		ExtraCapabilities: capabilities,
		Logger:            slog.NewLogLogger(fs.log.Handler(), slog.LevelWarn),
	}
}

func (fs *fileSystem) now() int64 { return fs.folder.Replica().Now().UnixNano() }

// stop ends all use of the folder, and empties the kernel's copies of the files
// that are still open.
func (fs *fileSystem) stop(server *conn) {
	fs.cancel()
	fs.mu.Lock()
	fs.seen.opened.close()
	open := map[uint64]*openFile{}
	for _, h := range fs.handles {
		open[h.file.node.id] = h.file
	}
	for f := range fs.held {
		open[f.node.id] = f
	}
	clear(fs.held)
	for thread := range fs.retries {
		fs.retries.end(thread)
	}
	var cached []notice
	for id, n := range fs.nodes {
		if n.kind != folder.Dir {
			cached = append(cached, notice{inode: id, pages: true})
		}
	}
	fs.mu.Unlock()
	for _, f := range open {
		f.mu.Lock()
		f.close()
		f.mu.Unlock()
	}
	// One program that stays inside keeps all the kernel's pages, even of closed files.
	for _, n := range cached {
		n.send(server)
	}
}

// enter locks the file system and returns a node. Unless the status is OK, the
// lock is not held.
func (fs *fileSystem) enter(id uint64) (*node, fuse.Status) {
	fs.mu.Lock()
	if n := fs.nodes[id]; n != nil && !fs.closing.Load() {
		return n, fuse.OK
	}
	fs.mu.Unlock()
	return nil, errStopped
}

const errStopped = fuse.Status(syscall.ENOTCONN)

// status is what a program is told of err.
func (fs *fileSystem) status(err error) fuse.Status {
	var errno syscall.Errno
	switch {
	case err == nil:
		return fuse.OK
	case errors.Is(err, replica.ErrCatchingUp):
		return fuse.EAGAIN
	case errors.Is(err, replica.ErrRemoved), fs.ctx.Err() != nil:
		return errStopped
	case errors.Is(err, context.Canceled):
		return fuse.EINTR
	case errors.As(err, &errno):
		return fuse.Status(errno)
	}
	fs.log.Error("a request on the mount failed", "error", withoutName(err))
	return fuse.EIO
}

// withoutName keeps file names out of the log.
func withoutName(err error) error {
	if named, ok := errors.AsType[*os.PathError](err); ok {
		return named.Err
	}
	return err
}

// awaitReady waits while the device catches up. It does so outside the lock, so
// that the waiting program can be interrupted.
func (fs *fileSystem) awaitReady(interrupted <-chan struct{}) fuse.Status {
	r := fs.folder.Replica()
	err := r.Ready(fs.noWait)
	if errors.Is(err, context.Canceled) {
		ctx, cancel := context.WithCancel(fs.ctx)
		defer cancel()
		go func() {
			select {
			case <-interrupted:
				cancel()
			case <-ctx.Done():
			}
		}()
		err = r.Ready(ctx)
	}
	if errors.Is(err, replica.ErrCatchingUp) {
		return fuse.OK // what is here can be read
	}
	return fs.status(err)
}

func (fs *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	var space syscall.Statfs_t
	if err := syscall.Statfs(fs.home, &space); err != nil {
		return fs.status(err)
	}
	out.FromStatfsT(&space)
	out.NameLen = folder.MaxName
	return fuse.OK
}
