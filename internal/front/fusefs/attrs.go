//go:build linux || darwin

package fusefs

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"lockbox/internal/front/mount"
	"lockbox/internal/rules/folder"
)

func (a *adapter) Access(c cancel, in *fuse.AccessIn) fuse.Status {
	return a.status(a.core.Access(call(c, &in.InHeader), in.Mask))
}

func (a *adapter) GetAttr(c cancel, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	var attr mount.Attr
	err := a.core.GetAttr(call(c, &in.InHeader), &attr)
	return a.answerAttr(out, &attr, err)
}

func (a *adapter) SetAttr(c cancel, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	// Owners are not stored. Root's tar and rsync set them all the same.
	if uid, ok := in.GetUID(); ok && uid != a.owner.Uid && a.owner.Uid != 0 {
		return fuse.EPERM
	}
	set := mount.AttrCall{Call: call(c, &in.InHeader)}
	if fh, ok := in.GetFh(); ok {
		set.Handle = fh
	}
	if size, ok := in.GetSize(); ok {
		set.Size = new(int64(size))
	}
	if mode, ok := in.GetMode(); ok {
		set.Mode = &mode
	}
	const truncation = fuse.FATTR_SIZE | fuse.FATTR_MTIME_NOW // which sets the time by itself
	if mtime, ok := in.GetMTime(); ok && in.Valid&truncation != truncation {
		set.MTime = &mtime
	}
	var attr mount.Attr
	err := a.core.SetAttr(set, &attr)
	return a.answerAttr(out, &attr, err)
}

// answerBytes follows the convention of getxattr(2) and listxattr(2).
func (a *adapter) answerBytes(dest, value []byte, err error) (uint32, fuse.Status) {
	if copy(dest, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), a.status(err)
}

func (a *adapter) GetXAttr(c cancel, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	value, err := a.core.GetXAttr(call(c, in), name)
	return a.answerBytes(dest, value, err)
}

func (a *adapter) ListXAttr(c cancel, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	names, err := a.core.ListXAttr(call(c, in))
	return a.answerBytes(dest, names, err)
}

func (a *adapter) SetXAttr(c cancel, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return a.status(a.core.SetXAttr(mount.XattrCall{
		Call:      call(c, &in.InHeader),
		MustBeNew: in.Flags&unix.XATTR_CREATE != 0,
		MustExist: in.Flags&unix.XATTR_REPLACE != 0,
	}, name, value))
}

func (a *adapter) RemoveXAttr(c cancel, in *fuse.InHeader, name string) fuse.Status {
	return a.status(a.core.RemoveXAttr(call(c, in), name))
}

func (a *adapter) StatFs(_ cancel, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	var space syscall.Statfs_t
	if err := syscall.Statfs(a.core.Home(), &space); err != nil {
		return a.status(err)
	}
	out.FromStatfsT(&space)
	out.NameLen = folder.MaxName
	return fuse.OK
}
