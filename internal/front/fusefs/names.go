//go:build linux || darwin

package fusefs

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/front/mount"
)

func (a *adapter) Lookup(c cancel, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	var e mount.Entry
	err := a.core.Lookup(call(c, in), name, &e)
	return a.answerEntry(out, &e, err)
}

func (a *adapter) Forget(node, lookups uint64) { a.core.Forget(node, lookups) }

func (a *adapter) Readlink(c cancel, in *fuse.InHeader) ([]byte, fuse.Status) {
	target, err := a.core.Readlink(call(c, in))
	return target, a.status(err)
}

func (a *adapter) Mkdir(c cancel, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	var e mount.Entry
	err := a.core.Mkdir(mount.MakeCall{Call: call(c, &in.InHeader), Mode: in.Mode}, name, &e)
	return a.answerEntry(out, &e, err)
}

// Mknod makes regular files only. EPERM is the system's word for a kind of file that a file system lacks.
func (a *adapter) Mknod(c cancel, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if in.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return fuse.EPERM
	}
	var e mount.Entry
	err := a.core.Mknod(mount.MakeCall{Call: call(c, &in.InHeader), Mode: in.Mode}, name, &e)
	return a.answerEntry(out, &e, err)
}

func (a *adapter) Symlink(c cancel, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	var e mount.Entry
	err := a.core.Symlink(call(c, in), target, name, &e)
	return a.answerEntry(out, &e, err)
}

func (a *adapter) Link(c cancel, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	var e mount.Entry
	err := a.core.Link(mount.LinkCall{Call: call(c, &in.InHeader), Source: in.Oldnodeid}, name, &e)
	return a.answerEntry(out, &e, err)
}

func (a *adapter) Unlink(c cancel, in *fuse.InHeader, name string) fuse.Status {
	return a.status(a.core.Unlink(call(c, in), name))
}

func (a *adapter) Rmdir(c cancel, in *fuse.InHeader, name string) fuse.Status {
	return a.status(a.core.Rmdir(call(c, in), name))
}

func (a *adapter) Rename(c cancel, in *fuse.RenameIn, from, to string) fuse.Status {
	const noReplace = 1
	if in.Flags&^noReplace != 0 {
		return fuse.EINVAL
	}
	rename := mount.RenameCall{Call: call(c, &in.InHeader), NewDir: in.Newdir, NoReplace: in.Flags == noReplace}
	return a.status(a.core.Rename(rename, from, to))
}

func (a *adapter) OpenDir(c cancel, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	var opened mount.Opened
	err := a.core.OpenDir(call(c, &in.InHeader), &opened)
	*out = openOut(opened)
	return a.status(err)
}

func (a *adapter) ReleaseDir(in *fuse.ReleaseIn) { a.core.ReleaseDir(in.Fh) }

func dirEntry(e mount.DirEntry) fuse.DirEntry {
	return fuse.DirEntry{Name: e.Name, Ino: e.Ino, Mode: e.Mode, Off: e.Next}
}

func (a *adapter) ReadDir(c cancel, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	list := mount.ListCall{Call: call(c, &in.InHeader), Handle: in.Fh, Offset: in.Offset}
	return a.status(a.core.ReadDir(list, func(e mount.DirEntry) bool { return out.AddDirEntry(dirEntry(e)) }))
}

func (a *adapter) ReadDirPlus(c cancel, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	list := mount.ListCall{Call: call(c, &in.InHeader), Handle: in.Fh, Offset: in.Offset}
	var last *fuse.EntryOut
	var found mount.Entry // The core fills it in after each line has been added.
	finishLast := func() {
		if found.Node != 0 {
			a.answerEntry(last, &found, nil)
		}
		found = mount.Entry{}
	}
	defer finishLast()
	return a.status(a.core.ReadDirPlus(list, func(e mount.DirEntry) *mount.Entry {
		finishLast()
		if last = out.AddDirLookupEntry(dirEntry(e)); last == nil {
			return nil
		}
		return &found
	}))
}
