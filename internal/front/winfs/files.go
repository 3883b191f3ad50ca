//go:build windows || libfuse

package winfs

import (
	"syscall"

	"github.com/winfsp/cgofuse/fuse"

	"lockbox/internal/front/mount"
)

// openFlags turns the C library's into Go's, which differ on Windows.
func openFlags(flags int) uint32 {
	ours := uint32(flags & fuse.O_ACCMODE)
	for theirs, flag := range map[int]uint32{fuse.O_APPEND: syscall.O_APPEND, fuse.O_TRUNC: syscall.O_TRUNC, fuse.O_EXCL: syscall.O_EXCL} {
		if flags&theirs != 0 {
			ours |= flag
		}
	}
	return ours
}

func (a *adapter) open(path string, inCore func(mount.Call, *mount.Opened) error) (int, uint64) {
	fh := noHandle
	status := a.at(path, func(w *walk, at spot) error {
		e, err := w.lookup(at)
		if err != nil {
			return err
		}
		var opened mount.Opened
		at.Node = e.Node
		if err = inCore(at.Call, &opened); err == nil {
			fh = a.addHandle(handle{Entry: w.takeLast(), id: opened.Handle, opener: at.Pid})
		}
		return err
	})
	return status, fh
}

func (a *adapter) Open(path string, flags int) (int, uint64) {
	if place := a.placeAt(path); place != nil {
		if flags&fuse.O_ACCMODE != fuse.O_RDONLY {
			return -fuse.EACCES, noHandle
		}
		return 0, a.addHandle(handle{place: place})
	}
	return a.open(path, func(call mount.Call, opened *mount.Opened) error {
		return a.core.Open(mount.OpenCall{Call: call, Flags: openFlags(flags)}, opened)
	})
}

func (a *adapter) Create(path string, flags int, mode uint32) (int, uint64) {
	fh := noHandle
	status := a.at(path, func(_ *walk, at spot) error {
		var made mount.Created
		err := a.core.Create(mount.OpenCall{Call: at.Call, Flags: openFlags(flags), Mode: mode}, at.name, &made)
		if err == nil {
			fh = a.addHandle(handle{Entry: made.Entry, id: made.Handle, opener: at.Pid})
		}
		return err
	})
	return status, fh
}

// The calls on a handle ignore their path, which WinFsp does not change at a rename.

func (a *adapter) Read(_ string, buf []byte, offset int64, fh uint64) int {
	h, call := a.handle(fh)
	if h.place != nil {
		return copy(buf, h.place[min(offset, int64(len(h.place))):])
	}
	return a.moved(a.core.Read(call, h.id, buf, offset))
}

func (a *adapter) Write(_ string, data []byte, offset int64, fh uint64) int {
	h, call := a.handle(fh)
	var done, n int
	var err error
	for ; err == nil && done < len(data); done += n { // Programs for Windows do not expect a short write.
		n, err = a.core.Writev(mount.WriteCall{Call: call, Handle: h.id, Offset: offset + int64(done), Size: len(data) - done}, [][]byte{data[done:]})
	}
	return a.moved(done, err)
}

// moved is the answer to a read or a write.
func (a *adapter) moved(n int, err error) int {
	if err != nil {
		return -number(a.core.IOErrno(err))
	}
	return n
}

func (a *adapter) Flush(_ string, fh uint64) int {
	h, call := a.handle(fh)
	if h.place != nil {
		return 0
	}
	return a.status(a.core.Flush(mount.CloseCall{Call: call, Handle: h.id}))
}

func (a *adapter) Fsync(_ string, _ bool, fh uint64) int {
	h, _ := a.handle(fh)
	if h.place != nil {
		return 0
	}
	return a.status(a.core.Fsync(h.id))
}

func (a *adapter) Release(_ string, fh uint64) int { return a.release(fh, a.core.Release) }
