//go:build linux || darwin

package mount

import (
	"cmp"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/rules/folder"
)

// blockSize is the size of read and write that programs are advised to use.
const blockSize = 256 << 10

func (n *node) fileType() uint32 {
	switch n.kind {
	case folder.Dir:
		return syscall.S_IFDIR
	case folder.Symlink:
		return syscall.S_IFLNK
	default:
		return syscall.S_IFREG
	}
}

func (t *table) describe(n *node, out *fuse.Attr) {
	// A directory's one link tells find and its kin not to count subdirectories by it.
	*out = fuse.Attr{
		Ino: n.ino, Mode: n.fileType() | n.mode, Owner: t.owner, Nlink: uint32(n.links),
		Size: uint64(n.size), Blocks: uint64(n.size+511) / 512,
	}
	if n.size > blockSize {
		out.Blksize = blockSize
	}
	if n.unlinked && !n.marker {
		out.Nlink = 0
	}
	mtime, ctime := time.Unix(0, n.mtime), time.Unix(0, n.ctime)
	out.SetTimes(&mtime, &mtime, &ctime)
}

// permits checks the owner's mode bits, since the kernel lets nobody else in.
// Leaving it to the kernel would cost a request after each change to a directory.
func (n *node) permits(in *fuse.InHeader, access uint32) bool {
	if in.Uid == 0 && !n.marker {
		return access&fuse.X_OK == 0 || n.dir != nil || n.mode&0o111 != 0
	}
	return access&^(n.mode>>6)&7 == 0
}

// attributes answers the requests about modes, times, sizes and extended attributes.
type attributes struct {
	*table
	fileIO *fileIO
}

func (a *attributes) Access(_ <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	n, status := a.enter(in.NodeId)
	if !status.Ok() {
		return status
	}
	defer a.mu.Unlock()
	if !n.permits(&in.InHeader, in.Mask) {
		return fuse.EACCES
	}
	return fuse.OK
}

func (a *attributes) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return a.answerAttr(in.NodeId, out, func(*node) error { return nil })
}

func (a *attributes) answerAttr(id uint64, out *fuse.AttrOut, change func(*node) error) fuse.Status {
	n, status := a.enter(id)
	if !status.Ok() {
		return status
	}
	defer a.mu.Unlock()
	err := change(n)
	out.SetTimeout(cacheTime)
	a.describe(n, &out.Attr)
	return a.status(err)
}

func (a *attributes) SetAttr(interrupted <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	// Owners are not stored. Root's tar and rsync set them all the same.
	if uid, ok := in.GetUID(); ok && uid != a.owner.Uid && a.owner.Uid != 0 {
		return fuse.EPERM
	}
	if _, ok := in.GetSize(); ok {
		if status := a.fileIO.truncate(interrupted, in); !status.Ok() {
			return status
		}
	}
	return a.answerAttr(in.NodeId, out, func(n *node) error {
		var attrs folder.Attrs
		if mode, ok := in.GetMode(); ok && mode != n.mode {
			attrs.Mode = &mode
		}
		const truncation = fuse.FATTR_SIZE | fuse.FATTR_MTIME_NOW // which has set the time already
		if t, ok := in.GetMTime(); ok && in.Valid&truncation != truncation {
			if mtime := clampTime(t); mtime != n.mtime || n.dir != nil {
				attrs.MTime = &mtime
			}
		}
		return a.setAttrs(&in.InHeader, n, attrs)
	})
}

// clampTime returns the nearest time that a version can hold.
func clampTime(t time.Time) int64 {
	switch {
	case t.Before(time.Unix(0, math.MinInt64)):
		return math.MinInt64
	case t.After(time.Unix(0, math.MaxInt64)):
		return math.MaxInt64
	}
	return t.UnixNano()
}

// refreshNames brings n into line with the folder, at each of its names.
func (t *table) refreshNames(n *node) error {
	for _, at := range n.spots() {
		if n.attached() {
			if _, _, err := t.refresh(at.parent, at.name); err != nil {
				return err
			}
		}
	}
	return nil
}

// setAttrs makes a version at once if the folder has n. The time of unsaved bytes goes with them.
func (a *attributes) setAttrs(in *fuse.InHeader, n *node, attrs folder.Attrs) error {
	if attrs.Mode == nil && attrs.MTime == nil && attrs.Xattrs == nil {
		return nil
	}
	if err := a.refreshNames(n); err != nil {
		return err
	}
	saved := attrs
	if n.dirty() {
		saved.MTime = nil
		a.setDirty(n.file, true)
	}
	switch {
	case n.id == fuse.FUSE_ROOT_ID:
		if err := a.root.save(*cmp.Or(attrs.Mode, &n.mode), *cmp.Or(attrs.MTime, &n.mtime)); err != nil {
			return err
		}
	case n.unlinked || n.parent == nil:
	case n.dirty() && (!n.stored.exists() || !n.attached() || saved.Mode == nil && saved.Xattrs == nil),
		n.file != nil && n.file.masks && a.overtaken(n):
		f := n.file
		a.setDirty(f, true)
		f.modeSet, f.xattrsSet = f.modeSet || attrs.Mode != nil, f.xattrsSet || attrs.Xattrs != nil
	case n.attached():
		a.retries.end(in.Pid)
		defer a.own(n.spot)()
		e, err := a.made(n.parent.dir.view.By(a.fileIO.seen.programs.of(in.Pid).writer()).SetAttrs(a.ctx, n.name, saved))
		if err != nil {
			return err
		}
		if n.is(e) { // or else new bytes have just slipped in
			a.ids.settle(n, e)
		}
	case a.retries.begin(in.Pid):
		return syscall.ESTALE
	default:
		a.retries.end(in.Pid)
	}
	if attrs.Mode != nil {
		n.mode = *attrs.Mode
		a.checkSearch(n)
	}
	if attrs.MTime != nil {
		if n.mtime = *attrs.MTime; n.dir != nil {
			delete(a.touched, n.dir.id)
		}
	}
	if attrs.Xattrs != nil {
		n.extra = &folder.Extra{Xattrs: attrs.Xattrs} // the kernel allows none on links
	}
	n.ctime = a.now()
	return nil
}

// checkSearch has the kernel drop the names in a directory that may no longer be
// searched, since it checks nothing for those that it has.
func (t *table) checkSearch(n *node) {
	if n.dir != nil && n.mode&0o100 == 0 {
		for name := range n.dir.children {
			t.notices.add(notice{parent: n.id, name: name})
		}
	}
}
