//go:build linux || darwin

package mount

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/content"
	"lockbox/internal/files"
	"lockbox/internal/folder"
)

// changeIn runs a change to one of a directory's entries under the lock.
func (fs *fileSystem) changeIn(in *fuse.InHeader, name string, change func(parent *node) error) fuse.Status {
	parent, status := fs.enter(in.NodeId)
	if !status.Ok() {
		return status
	}
	defer fs.mu.Unlock()
	if !parent.permits(in, fuse.W_OK|fuse.X_OK) {
		return fuse.EACCES
	}
	defer fs.own(parent, name)()
	err := change(parent)
	if err == nil {
		fs.touchDir(parent)
	}
	return fs.status(err)
}

func (n *node) touch(now int64) { n.mtime, n.ctime = now, now }

// touchDir records a change to a directory's entries, which outlasts its node.
func (fs *fileSystem) touchDir(n *node) {
	n.touch(fs.now())
	fs.touched[n.dir.id] = n.mtime
}

// made notes a change that succeeded, and passes its outcome on.
func (fs *fileSystem) made(r files.Result, err error) (*folder.Entry, error) {
	if err == nil && len(r.Receipts) > 0 {
		fs.latest = r.Receipts
	}
	return &r.Entry, err
}

// create answers a request that makes one new entry.
func (fs *fileSystem) create(in *fuse.InHeader, name string, out *fuse.EntryOut, add func(*files.Folder) (files.Result, error)) fuse.Status {
	return fs.changeIn(in, name, func(parent *node) error {
		e, err := fs.made(add(parent.dir.view))
		if err == nil {
			fs.reveal(fs.place(parent, name, e), out)
		}
		return err
	})
}

func (fs *fileSystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.create(&in.InHeader, name, out, func(dir *files.Folder) (files.Result, error) {
		return dir.Mkdir(fs.ctx, name, folder.Attrs{Mode: &in.Mode}, false)
	})
}

func (fs *fileSystem) Symlink(_ <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.create(in, name, out, func(dir *files.Folder) (files.Result, error) {
		return dir.Symlink(fs.ctx, name, target, files.PutOptions{Exclusive: true})
	})
}

// Mknod makes regular files only. EPERM is the system's word for a kind of file
// that a file system lacks, here and in Link.
func (fs *fileSystem) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if in.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return fuse.EPERM
	}
	return fs.create(&in.InHeader, name, out, func(dir *files.Folder) (files.Result, error) {
		return dir.Commit(fs.ctx, name, content.Ref{}, content.Key{}, files.PutOptions{Attrs: folder.Attrs{Mode: &in.Mode}, Exclusive: true})
	})
}

func (fs *fileSystem) Link(<-chan struct{}, *fuse.LinkIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (fs *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	n, status := fs.enter(in.NodeId)
	if !status.Ok() {
		return nil, status
	}
	defer fs.mu.Unlock()
	return []byte(n.extra.Target), fuse.OK
}

// named returns the node that the kernel means by a name that it has looked up.
// Here and elsewhere, ESTALE makes it look again and repeat the request.
func (fs *fileSystem) named(parent *node, name string) (*node, folder.Entry, error) {
	n, e, err := fs.refresh(parent, name)
	if n == nil && err == nil {
		err = syscall.ESTALE
	}
	return n, e, err
}

func (fs *fileSystem) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return fs.changeIn(in, name, func(parent *node) error { return fs.remove(in, parent, name, false) })
}

func (fs *fileSystem) Rmdir(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return fs.changeIn(in, name, func(parent *node) error { return fs.remove(in, parent, name, true) })
}

func (fs *fileSystem) remove(in *fuse.InHeader, parent *node, name string, wantDir bool) error {
	n, e, err := fs.named(parent, name)
	if errors.Is(err, syscall.ESTALE) && e.Kind == folder.File && !wantDir {
		// It arrived after the kernel looked. ESTALE would not do: the kernel
		// repeats a call only once, and may be late again.
		n = fs.place(parent, name, &e)
		defer fs.forget(n, 0)
	} else if err != nil {
		return err
	}
	if fs.holdsIn(n) {
		return syscall.ENOTEMPTY
	}
	// A file that is being written may have no version yet, or hide another's.
	if !n.held() || (n.stored.exists() && n.is(&e)) {
		// rm then wakes and sends its next name while this deletion is signed.
		sure := func() { fs.answerEarly(in.Unique) }
		if _, err := fs.made(parent.dir.view.Unlink(fs.ctx, name, sure)); err != nil {
			return err
		}
		fs.leave(fs.seen.programs.of(in.Pid), n, &e)
	}
	fs.unlink(n)
	return nil
}

const renameNoReplace = 1

func (fs *fileSystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	if in.Flags&^renameNoReplace != 0 {
		return fuse.EINVAL
	}
	// Other devices must get the new name with the bytes written so far.
	parent, status := fs.enter(in.NodeId)
	if !status.Ok() {
		return status
	}
	fs.mu.Unlock()
	err := fs.reclaim(func() *node {
		if source := parent.dir.children[from]; source != nil && (source.dirty() || fs.overtaken(source)) {
			return source
		}
		return nil
	})
	if err != nil {
		return fs.status(err)
	}
	return fs.changeIn(&in.InHeader, from, func(parent *node) error {
		newParent := fs.nodes[in.Newdir]
		if !newParent.permits(&in.InHeader, fuse.W_OK|fuse.X_OK) {
			return syscall.EACCES
		}
		defer fs.own(newParent, to)()
		return fs.rename(fs.seen.programs.of(in.Pid), parent, from, newParent, to, in.Flags == renameNoReplace)
	})
}

func (fs *fileSystem) rename(by program, parent *node, from string, newParent *node, to string, noReplace bool) error {
	n, e, err := fs.named(parent, from)
	if err != nil {
		return err
	}
	target, old, err := fs.refresh(newParent, to)
	if err != nil {
		return err
	}
	if target == nil && old.Kind == folder.File {
		target = fs.place(newParent, to, &old) // as in remove
		defer fs.forget(target, 0)
	}
	opts := folder.RenameOptions{NoReplace: noReplace, Base: &old, To: &newParent.dir.id}
	switch earlier, stale := fs.behind(by, target); {
	case fs.holdsIn(target):
		return syscall.ENOTEMPTY
	case target == nil && old.Kind != folder.Stub:
		return syscall.ESTALE // the kernel does not know what it would replace
	case target == nil && n.kind == folder.File:
		if err := fs.rescue(newParent, to); err != nil {
			return err
		}
		opts.NoReplace = false
	case stale:
		opts.Base = earlier.base()
	case target != nil && target.held():
		opts.Base = target.stored.base()
	}
	moved, err := fs.made(parent.dir.view.Rename(fs.ctx, from, to, opts))
	if err != nil {
		return err
	}
	unseen := fs.leave(by, n, &e)
	fs.unlink(target)
	if fs.attach(n, newParent, to); target != nil {
		n.offerAsModel()
	}
	if n.ctime = fs.now(); n.is(moved) {
		n.stored = versionOf(moved)
	}
	if n.kind == folder.File {
		if fs.seen.replaced(n, versionOf(opts.Base), fs.now()); !unseen {
			fs.seen.saw(by, n, fs.now())
		}
	}
	fs.touchDir(newParent)
	return nil
}
