package mount

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/rules/folder"
)

// inotifyFS answers the helper's requests, and passes on everyone else's. Nothing
// that the helper asks for changes the folder.
type inotifyFS struct {
	*fileSystem
	atticNode *node
}

func newInotifyFS(fs *fileSystem) *inotifyFS {
	attic := fs.phantom(fs.nodes[fuse.FUSE_ROOT_ID], fs.inotify.attic, true)
	attic.lookups, attic.unlinked = 1, false
	return &inotifyFS{fs, attic}
}

func (fs *inotifyFS) fromHelper(in *fuse.InHeader) bool {
	return in.Pid != 0 && in.Pid == fs.inotify.thread.Load()
}

// answer runs a request of the helper's under the lock, and gives it the node
// that results. The kernel may not cache that, so nobody else is given it too.
func (fs *inotifyFS) answer(in *fuse.InHeader, out *fuse.EntryOut, find func(*node, *scene) (*node, error)) fuse.Status {
	parent, status := fs.enter(in.NodeId)
	if !status.Ok() {
		return status
	}
	defer fs.mu.Unlock()
	s := &fs.inotify.scene
	n, err := find(parent, s)
	if err != nil || out == nil {
		return fs.status(err)
	}
	n.lookups++
	out.NodeId = n.id
	if fs.describe(n, &out.Attr); n.attached() && (s.op != eventMove && s.op != eventSync || n != s.target) && (n.dir == nil || n.dir.shown) {
		fs.reveal(n, out)
		n.lookups--
	} else if n == s.target && n.dir != nil && s.op == eventRetire {
		out.Nlink = 0 // The kernel reports it deleted as soon as it drops the name.
	}
	return fuse.OK
}

// about reports whether a name is the one that the scene is about.
func (fs *inotifyFS) about(s *scene, parent *node, name string) bool {
	dir := fs.atticNode
	if s.path != nil {
		dir = s.path[len(s.path)-1]
	}
	return parent == dir && name == s.name
}

func (fs *inotifyFS) Lookup(interrupted <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if !fs.fromHelper(in) {
		return fs.fileSystem.Lookup(interrupted, in, name, out)
	}
	return fs.answer(in, out, func(parent *node, s *scene) (*node, error) {
		about := fs.about(s, parent, name)
		switch {
		case parent.id == fuse.FUSE_ROOT_ID && name == fs.atticNode.name:
			return fs.atticNode, nil
		case about && s.op == eventCreate && !s.found, s.op == eventMove && s.to == spot{parent, name}:
			return nil, syscall.ENOENT
		case parent == fs.atticNode:
			if n := s.target; about && fs.nodes[n.id] == n && (s.op == eventSync || !n.attached() && !n.held()) {
				s.found = true
				return n, nil
			}
			return nil, syscall.ENOENT
		}
		n, err := fs.child(parent, name)
		if !errors.Is(err, syscall.ENOENT) {
			return n, err
		}
		return fs.formerly(s, parent, name)
	})
}

// formerly returns what the helper must find under a name that is now empty.
func (fs *inotifyFS) formerly(s *scene, parent *node, name string) (*node, error) {
	for i, dir := range s.path {
		if i > 0 && s.path[i-1] == parent && dir.name == name && fs.nodes[dir.id] == dir && !dir.attached() && !dir.unlinked {
			return dir, nil
		}
	}
	switch {
	case !fs.about(s, parent, name):
	case s.op == eventRemove || s.op == eventRemoveDir:
		s.found = true
		return fs.phantom(parent, name, s.op == eventRemoveDir), nil
	case s.op == eventMove && fs.nodes[s.target.id] == s.target:
		s.found = true
		return s.target, nil
	case s.op == eventRetire && !s.found && fs.nodes[s.target.id] == s.target && !s.target.attached():
		s.found = true
		return s.target, nil
	}
	return nil, syscall.ENOENT
}

// appear answers a creation with what is there already.
func (fs *inotifyFS) appear(in *fuse.InHeader, name string, kind folder.Kind, out *fuse.EntryOut) fuse.Status {
	return fs.answer(in, out, func(parent *node, s *scene) (*node, error) {
		s.found = true
		n, err := fs.child(parent, name)
		if err == nil && n.kind != kind {
			fs.forget(n, 0)
			err = syscall.EEXIST
		}
		return n, err
	})
}

// vanish lets the kernel remove or move only what Lookup has made up for the purpose. The
// kernel holds the directory's lock from the one to the other.
func (fs *inotifyFS) vanish(in *fuse.InHeader, name string) fuse.Status {
	return fs.answer(in, nil, func(parent *node, s *scene) (*node, error) {
		if !s.found || !fs.about(s, parent, name) {
			return nil, syscall.EPERM
		}
		return nil, nil
	})
}

func (fs *inotifyFS) Mknod(c <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if fs.fromHelper(&in.InHeader) {
		return fs.appear(&in.InHeader, name, folder.File, out)
	}
	return fs.fileSystem.Mknod(c, in, name, out)
}

func (fs *inotifyFS) Mkdir(c <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if fs.fromHelper(&in.InHeader) {
		return fs.appear(&in.InHeader, name, folder.Dir, out)
	}
	return fs.fileSystem.Mkdir(c, in, name, out)
}

func (fs *inotifyFS) Symlink(c <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	if fs.fromHelper(in) {
		return fs.appear(in, name, folder.Symlink, out)
	}
	return fs.fileSystem.Symlink(c, in, target, name, out)
}

func (fs *inotifyFS) Unlink(c <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if fs.fromHelper(in) {
		return fs.vanish(in, name)
	}
	return fs.fileSystem.Unlink(c, in, name)
}

func (fs *inotifyFS) Rmdir(c <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if fs.fromHelper(in) {
		return fs.vanish(in, name)
	}
	return fs.fileSystem.Rmdir(c, in, name)
}

func (fs *inotifyFS) Rename(c <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	if fs.fromHelper(&in.InHeader) {
		return fs.vanish(&in.InHeader, from)
	}
	return fs.fileSystem.Rename(c, in, from, to)
}

func (fs *inotifyFS) SetAttr(c <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if fs.fromHelper(&in.InHeader) {
		return fs.answerAttr(in.NodeId, out, func(*node) error { return nil })
	}
	return fs.fileSystem.SetAttr(c, in, out)
}

// Open gives the helper handle 0, which nobody else gets.
func (fs *inotifyFS) Open(c <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if fs.fromHelper(&in.InHeader) {
		out.Fh, out.OpenFlags = 0, fuse.FOPEN_KEEP_CACHE|fuse.FOPEN_NOFLUSH
		return fuse.OK
	}
	return fs.fileSystem.Open(c, in, out)
}

func (fs *inotifyFS) Flush(c <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if in.Fh == 0 {
		return fuse.OK
	}
	return fs.fileSystem.Flush(c, in)
}

func (fs *inotifyFS) Fsync(c <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if in.Fh == 0 {
		return fuse.OK
	}
	return fs.fileSystem.Fsync(c, in)
}

func (fs *inotifyFS) Release(c <-chan struct{}, in *fuse.ReleaseIn) {
	if in.Fh != 0 {
		fs.fileSystem.Release(c, in)
	}
}
