//go:build linux || darwin

package fusefs

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/front/mount"
)

func (a *adapter) Open(c cancel, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	var opened mount.Opened
	err := a.core.Open(mount.OpenCall{Call: call(c, &in.InHeader), Flags: in.Flags}, &opened)
	*out = openOut(opened)
	return a.status(err)
}

func (a *adapter) Create(c cancel, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	var made mount.Created
	err := a.core.Create(mount.OpenCall{Call: call(c, &in.InHeader), Flags: in.Flags, Mode: in.Mode}, name, &made)
	out.OpenOut = openOut(made.Opened)
	return a.answerEntry(&out.EntryOut, &made.Entry, err)
}

func (a *adapter) Read(c cancel, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	read := call(c, &in.InHeader)
	read.ForCache = in.ReadFlags&fuse.READ_LOCKOWNER == 0 // Only a program's own call has an owner.
	n, err := a.core.Read(read, in.Fh, buf[:in.Size], int64(in.Offset))
	if err != nil {
		return nil, fuse.Status(a.core.IOErrno(err))
	}
	return fuse.ReadResultData(buf[:n]), fuse.OK
}

func (a *adapter) Writev(c cancel, in *fuse.WriteIn, parts [][]byte) (uint32, fuse.Status) {
	n, err := a.core.Writev(mount.WriteCall{
		Call: call(c, &in.InHeader), Handle: in.Fh, Offset: int64(in.Offset), Size: int(in.Size),
		Mapped: in.WriteFlags&fuse.WRITE_CACHE != 0, Sync: in.Flags&syscall.O_DSYNC != 0,
	}, parts)
	return uint32(n), fuse.Status(a.core.IOErrno(err))
}

func (a *adapter) Fallocate(c cancel, in *fuse.FallocateIn) fuse.Status {
	return a.status(a.core.Fallocate(mount.AllocateCall{
		Call: call(c, &in.InHeader), Handle: in.Fh, Offset: int64(in.Offset), Length: int64(in.Length), Mode: in.Mode,
	}))
}

func (a *adapter) Flush(c cancel, in *fuse.FlushIn) fuse.Status {
	return a.status(a.core.Flush(mount.CloseCall{Call: call(c, &in.InHeader), Handle: in.Fh}))
}

func (a *adapter) Fsync(_ cancel, in *fuse.FsyncIn) fuse.Status {
	return a.status(a.core.Fsync(in.Fh))
}

func (a *adapter) FsyncDir(c cancel, in *fuse.FsyncIn) fuse.Status {
	return a.status(a.core.FsyncDir(call(c, &in.InHeader)))
}

func (a *adapter) Release(_ cancel, in *fuse.ReleaseIn) {
	a.core.Release(in.Fh)
}
