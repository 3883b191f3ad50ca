//go:build linux || darwin

package mount

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// cacheTime is how long the kernel may trust a name or attributes. Changes are
// pushed to it, so this is only a backstop. Missing names are never cached.
const cacheTime = time.Minute

// maxTransfer is the size of the largest read or write.
const maxTransfer = 1 << 20

// fileSystem is the parts of a mount, of which the embedded ones answer the kernel.
// go-fuse's raw interface is used because its tree of inodes would double the memory
// per file, and cannot keep a replaced file's name for the save that may still come.
type fileSystem struct {
	*table
	*browser
	*namer
	*attributes
	*opener
	*fileIO
	unanswered

	seen      *seen
	sources   *sources
	strangers *strangers
	saver     *saver
	drafter   *drafter
	keeper    *keeper
	notifier  *notifier
	dirTimes  *dirTimes
	unwatch   func()
	// copiesSettled is how many of the folder's releases of held files the kernel has heard of.
	copiesSettled atomic.Uint64
}

// unanswered gives ENOSYS to the other requests.
type unanswered struct{ fuse.RawFileSystem }

func newFileSystem(f *files.Folder, opts Options) *fileSystem {
	t := newTable(newEnv(f, opts), opts.Helper)
	seen, drafter, changer := newSeen(t), &drafter{table: t}, &changer{t}
	saver := &saver{t, seen, drafter}
	opener := &opener{t, seen, saver, changer, map[uint64]*handle{}}
	fileIO := &fileIO{t, seen, opener, changer, saver}
	return &fileSystem{
		table: t, browser: &browser{t, seen, map[uint64]*listing{}}, namer: &namer{t, seen, saver},
		attributes: &attributes{t, fileIO}, opener: opener, fileIO: fileIO,
		unanswered: unanswered{fuse.NewDefaultRawFileSystem()},
		seen:       seen, sources: &sources{table: t, seen: seen}, saver: saver, drafter: drafter, keeper: &keeper{t, saver, drafter},
		strangers: &strangers{t, seen, map[nameHash][]glimpse{}, map[nameHash]*crowd{}, map[slot]*takenVersion{}},
		notifier:  &notifier{t, map[folder.DirID]slot{}}, dirTimes: &dirTimes{table: t},
	}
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

// stop ends all use of the folder, and empties the kernel's copies of the files
// that are still open.
func (fs *fileSystem) stop(server *conn) {
	fs.cancel()
	fs.mu.Lock()
	fs.seen.opened.close()
	if root := fs.nodes[fuse.FUSE_ROOT_ID]; root != nil {
		_ = fs.root.save(root.mode, root.mtime) // Only an implicit time can be new, and a full disk may refuse it.
	}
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

func (fs *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	var space syscall.Statfs_t
	if err := syscall.Statfs(fs.home, &space); err != nil {
		return fs.status(err)
	}
	out.FromStatfsT(&space)
	out.NameLen = folder.MaxName
	return fuse.OK
}
