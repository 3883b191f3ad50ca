//go:build linux || darwin

package fusefs

import (
	"errors"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/front/mount"
)

const (
	// maxTransfer is the size of the largest read or write.
	maxTransfer = 1 << 20
	// blockSize is the size of read and write that programs are advised to use.
	blockSize = 256 << 10
	// rootAlias is a second id for the root, which go-fuse does not know as that.
	rootAlias = 1 << 63
)

// An adapter passes go-fuse's requests to the core. The raw interface is used because go-fuse's
// tree of inodes would double the memory per file, and cannot keep a replaced file's name for the
// save that may still come.
type adapter struct {
	fuse.RawFileSystem // gives ENOSYS to the other requests
	core               *mount.FS
	log                *slog.Logger
	helper             []string
	owner              fuse.Owner
	allowsOthers       bool // the kernel lets any user ask
	cache              kernelCache
}

func newAdapter(core *mount.FS, helper []string) *adapter {
	owner := fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())}
	return &adapter{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		core:          core, log: core.Logger(), helper: helper, owner: owner,
	}
}

func (a *adapter) String() string { return "lockbox" }

func (a *adapter) options() *fuse.MountOptions {
	return &fuse.MountOptions{
		FsName: "lockbox", MaxWrite: maxTransfer, MaxBackground: 64,
		ExplicitDataCacheControl: true, EnableSymlinkCaching: true, DisableSplice: true,
		ExtraCapabilities: capabilities, EnableAcl: a.allowsOthers,
		Logger: slog.NewLogLogger(a.log.Handler(), slog.LevelWarn),
	}
}

// cancel is closed when a request's program gets a signal.
type cancel = <-chan struct{}

func call(c cancel, in *fuse.InHeader) mount.Call {
	node := in.NodeId
	if node == rootAlias {
		node = mount.RootID
	}
	return mount.Call{Node: node, Pid: in.Pid, Superuser: in.Uid == 0, Unique: in.Unique, Interrupted: c}
}

func (a *adapter) status(err error) fuse.Status {
	if errors.Is(err, mount.ErrNoAttr) {
		return fuse.ENOATTR
	}
	return fuse.Status(a.core.Errno(err))
}

func (a *adapter) putAttr(out *fuse.Attr, attr *mount.Attr) {
	*out = fuse.Attr{
		Ino: attr.Ino, Mode: attr.Mode, Owner: a.owner, Nlink: attr.Links,
		Size: uint64(attr.Size), Blocks: uint64(attr.Size+511) / 512,
	}
	if attr.Copying { // Other writers would take that for the size of their buffers, and so keep more back.
		out.Blksize = maxTransfer
	} else if attr.Size > blockSize {
		out.Blksize = blockSize
	}
	mtime, ctime := time.Unix(0, attr.MTime), time.Unix(0, attr.CTime)
	out.SetTimes(&mtime, &mtime, &ctime)
}

// mayCache leaves out a directory that the kernel would otherwise let another user into without asking.
func (a *adapter) mayCache(attr *mount.Attr) bool {
	open := attr.Mode&syscall.S_IFMT == syscall.S_IFDIR && attr.Mode&0o70 == 0 && attr.Mode&0o7 != 0
	return attr.Cache && (!open || !a.allowsOthers)
}

func (a *adapter) answerAttr(out *fuse.AttrOut, attr *mount.Attr, err error) fuse.Status {
	if a.mayCache(attr) {
		out.SetTimeout(a.cache.grant())
	}
	a.putAttr(&out.Attr, attr)
	return a.status(err)
}

func (a *adapter) answerEntry(out *fuse.EntryOut, e *mount.Entry, err error) fuse.Status {
	out.NodeId = e.Node
	if e.CacheName {
		out.SetEntryTimeout(a.cache.grant())
	}
	if a.mayCache(&e.Attr) {
		out.SetAttrTimeout(a.cache.grant())
	}
	a.putAttr(&out.Attr, &e.Attr)
	return a.status(err)
}

func openOut(o mount.Opened) fuse.OpenOut {
	out := fuse.OpenOut{Fh: o.Handle}
	if o.KeepCache {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	if o.Direct {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	if o.NoFlush {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	return out
}
