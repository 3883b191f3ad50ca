//go:build windows || libfuse

package winfs

import (
	"strings"
	"time"

	"github.com/winfsp/cgofuse/fuse"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/mount"
	"lockbox/internal/front/place"
	"lockbox/internal/rules/folder"
)

// placeAt returns what a directory's place.File holds, or nil for any other path.
func (a *adapter) placeAt(path string) (value []byte) {
	if dir, ok := strings.CutSuffix(strings.Map(asTyped, path), "/"+place.File); ok {
		a.on(dir, func(call mount.Call, _ mount.Attr) (err error) {
			value, err = a.core.GetXAttr(call, place.Attr)
			return err
		})
	}
	return value
}

func (a *adapter) Getattr(path string, stat *fuse.Stat_t, fh uint64) (status int) {
	var attr mount.Attr
	if place := a.placeAt(path); place != nil {
		attr = mount.Attr{Mode: fuse.S_IFREG | 0o400, Links: 1, Size: int64(len(place))}
	} else if h, call := a.handle(fh); h.Node != 0 {
		status = a.status(a.core.GetAttr(call, &attr))
	} else {
		status = a.on(path, func(_ mount.Call, found mount.Attr) error { attr = found; return nil })
	}
	*stat = statOf(attr)
	return status
}

func (a *adapter) setAttr(path string, set mount.AttrCall) int {
	return a.on(path, func(call mount.Call, attr mount.Attr) error {
		set.Call = call
		return a.core.SetAttr(set, &attr)
	})
}

func (a *adapter) Truncate(path string, size int64, fh uint64) int {
	if h, call := a.handle(fh); h.Node != 0 {
		return a.status(a.core.SetAttr(mount.AttrCall{Call: call, Handle: h.id, Size: &size}, new(mount.Attr)))
	}
	return a.setAttr(path, mount.AttrCall{Size: &size})
}

func (a *adapter) Utimens(path string, times []fuse.Timespec) int {
	mtime := times[1].Time()
	if times[1].Nsec == fuse.UTIME_NOW {
		mtime = time.Now()
	}
	return a.setAttr(path, mount.AttrCall{MTime: &mtime})
}

// Chflags keeps a file's read-only attribute in its mode, and drops the others.
func (a *adapter) Chflags(path string, flags uint32) int {
	return a.on(path, func(call mount.Call, attr mount.Attr) error {
		if isDir(attr) || statOf(attr).Flags == flags&fuse.UF_READONLY {
			return nil
		}
		mode := attr.Mode&0o7777 | fuse.S_IWUSR
		if flags&fuse.UF_READONLY != 0 {
			mode &^= 0o222
		}
		return a.core.SetAttr(mount.AttrCall{Call: call, Mode: &mode}, &attr)
	})
}

// Chmod and Chown stand for a new access list, which many programs set as they save. It is
// not kept: the mode that WinFsp makes of one would leave each such file executable elsewhere.
func (a *adapter) Chmod(string, uint32) int         { return 0 }
func (a *adapter) Chown(string, uint32, uint32) int { return 0 }

func (a *adapter) Statfs(_ string, stat *fuse.Statfs_t) int {
	const block = 4096
	free, total, err := disk.Dir(a.core.Home()).Space()
	*stat = fuse.Statfs_t{
		Bsize: block, Frsize: block, Namemax: folder.MaxName,
		Blocks: uint64(total / block), Bfree: uint64(free / block), Bavail: uint64(free / block),
	}
	return a.status(err)
}
