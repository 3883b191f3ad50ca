//go:build libfuse && !windows

package winfs

import (
	"syscall"

	"github.com/winfsp/cgofuse/fuse"

	"lockbox/internal/front/fusefs"
	"lockbox/internal/front/mount"
)

// Driver is a mount.Driver, which prepares its directory as any on Linux must.
type Driver struct{ fusefs.Driver }

// Mount serves core on dir, which must be empty.
func (Driver) Mount(core *mount.FS, dir string) (mount.Conn, error) {
	const options = "fsname=lockbox,use_ino,hard_remove,big_writes,entry_timeout=0,attr_timeout=0"
	a := newAdapter(core)
	c := newConn(onLinux{a})
	c.host.SetCapOpenTrunc(true)
	if err := fusefs.CoverEmpty(dir, func() error {
		core.Attach(mount.Host{MountPoint: func() string { return dir }})
		return c.serve(dir, options, a.started)
	}); err != nil {
		return nil, err
	}
	return c, nil
}

// Close cannot cut programs off, so libfuse serves them errors until they leave.
func (*conn) Close() {}

func number(errno syscall.Errno) int { return int(errno) }

// onLinux adds the requests that the tests' programs need, and that WinFsp never makes.
type onLinux struct{ *adapter }

func (l onLinux) Access(path string, mask uint32) int {
	return l.on(path, func(call mount.Call, _ mount.Attr) error { return l.core.Access(call, mask) })
}

func (l onLinux) Chmod(path string, mode uint32) int {
	return l.setAttr(path, mount.AttrCall{Mode: new(mode & 0o7777)})
}

func (l onLinux) Link(string, string) int { return -fuse.EPERM }

func (l onLinux) Getxattr(path, name string) (status int, value []byte) {
	status = l.on(path, func(call mount.Call, _ mount.Attr) (err error) {
		value, err = l.core.GetXAttr(call, name)
		return err
	})
	return status, value
}

// OpenEx bypasses the cache, as WinFsp does. Linux cannot map such a file, so one that is open both ways is cached.
func (l onLinux) OpenEx(path string, info *fuse.FileInfo_t) (status int) {
	info.DirectIo = info.Flags&fuse.O_ACCMODE != fuse.O_RDWR
	if status, info.Fh = l.Open(path, info.Flags); status == -fuse.ENOENT {
		// It has gone since the lookup. WinFsp goes on to create it if asked to, and this makes Linux do the same.
		return -int(syscall.ESTALE)
	}
	return status
}

func (l onLinux) CreateEx(path string, mode uint32, info *fuse.FileInfo_t) (status int) {
	info.DirectIo = info.Flags&fuse.O_ACCMODE != fuse.O_RDWR
	status, info.Fh = l.Create(path, info.Flags, mode)
	return status
}
