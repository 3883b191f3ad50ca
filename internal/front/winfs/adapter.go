//go:build windows || libfuse

package winfs

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/winfsp/cgofuse/fuse"

	"lockbox/internal/front/mount"
)

// noHandle stands for the handle of a request that has only a path.
const noHandle = ^uint64(0)

// An adapter passes cgofuse's requests to the core.
type adapter struct {
	fuse.FileSystemBase // gives ENOSYS to the other requests
	core                *mount.FS
	// caller is fuse.Getcontext. WinFsp gives -1 for all but an open or a rename.
	caller  func() (uid, gid uint32, pid int)
	started chan struct{}
	nodes   *nodes

	mu      sync.Mutex
	handles map[uint64]handle
	lastID  uint64
}

// A handle is an open file or directory, and holds a reference to its node.
type handle struct {
	mount.Entry
	id     uint64 // the core's
	opener uint32
	place  []byte // all that it holds, if it is a place.File
}

func newAdapter(core *mount.FS) *adapter {
	return &adapter{core: core, caller: fuse.Getcontext, started: make(chan struct{}), nodes: newNodes(core.Forget), handles: map[uint64]handle{}}
}

func (a *adapter) Init() { close(a.started) }

func (a *adapter) addHandle(h handle) uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastID++
	a.handles[a.lastID] = h
	return a.lastID
}

// handle returns an open one, and the present call on it.
func (a *adapter) handle(fh uint64) (handle, mount.Call) {
	a.mu.Lock()
	h := a.handles[fh]
	a.mu.Unlock()
	return h, a.call(h.Node, h.opener)
}

func (a *adapter) release(fh uint64, inCore func(uint64)) int {
	a.mu.Lock()
	h := a.handles[fh]
	delete(a.handles, fh)
	a.mu.Unlock()
	if h.place == nil {
		inCore(h.id)
		a.nodes.keep(h.Entry)
	}
	return 0
}

// call describes the present request. If the system does not say who makes it, that is opener.
func (a *adapter) call(node uint64, opener uint32) mount.Call {
	uid, _, pid := a.caller()
	if int32(pid) != -1 {
		opener = uint32(pid)
	}
	return mount.Call{Node: node, Pid: opener, Superuser: uid == 0}
}

// lastOpener returns the process that most lately opened a node, and has it open still.
// Windows opens a file even to delete it, or to set its time.
func (a *adapter) lastOpener(node uint64) uint32 {
	a.mu.Lock()
	defer a.mu.Unlock()
	var last uint64
	for fh, h := range a.handles {
		if h.Node == node {
			last = max(last, fh)
		}
	}
	return a.handles[last].opener
}

func (a *adapter) status(err error) int {
	if errors.Is(err, mount.ErrNoAttr) {
		return -fuse.ENOATTR
	}
	return -number(a.core.Errno(err))
}

var uid, gid = uint32(os.Geteuid()), uint32(os.Getegid())

func isDir(attr mount.Attr) bool { return attr.Mode&fuse.S_IFMT == fuse.S_IFDIR }

func statOf(attr mount.Attr) fuse.Stat_t {
	mtime := fuse.NewTimespec(time.Unix(0, attr.MTime))
	stat := fuse.Stat_t{
		Ino: attr.Ino, Mode: attr.Mode, Nlink: attr.Links, Uid: uid, Gid: gid, Size: attr.Size, Blocks: (attr.Size + 511) / 512,
		Atim: mtime, Mtim: mtime, Birthtim: mtime, Ctim: fuse.NewTimespec(time.Unix(0, attr.CTime)),
	}
	if !isDir(attr) && attr.Mode&fuse.S_IWUSR == 0 {
		stat.Flags = fuse.UF_READONLY
	}
	return stat
}
