package mount

import (
	"errors"
	"path"
	"syscall"

	"lockbox/internal/rules/folder"
)

// inotifyFS answers the helper's requests, and passes on everyone else's. Nothing
// that the helper asks for changes the folder.
type inotifyFS struct {
	*fileSystem
	atticNode *node
}

func newInotifyFS(fs *fileSystem) *inotifyFS {
	attic := fs.phantom(fs.nodes[RootID], fs.inotify.attic, true)
	attic.lookups, attic.unlinked = 1, false
	return &inotifyFS{fs, attic}
}

func (fs *inotifyFS) fromHelper(in Call) bool {
	return in.Pid != 0 && in.Pid == fs.inotify.thread.Load()
}

// answer runs a request of the helper's under the lock, and gives it the node
// that results. The kernel may not cache that, so nobody else is given it too.
func (fs *inotifyFS) answer(in Call, out *Entry, find func(*node, *scene) (*node, error)) error {
	parent, err := fs.enter(in.Node)
	if err != nil {
		return err
	}
	defer fs.mu.Unlock()
	s := &fs.inotify.scene
	n, err := find(parent, s)
	if err != nil || out == nil {
		return err
	}
	n.lookups++
	out.Node = n.id
	fs.describe(n, &out.Attr)
	out.Cache = false
	if n.attached() && (s.op != EventMove && s.op != EventSync || n != s.target) && (n.dir == nil || n.dir.shown) {
		fs.reveal(n, out)
		n.lookups--
	} else if n == s.target && n.dir != nil && s.op == EventRetire {
		out.Links = 0 // The kernel reports it deleted as soon as it drops the name.
	}
	return nil
}

// about reports whether a name is the one that the scene is about.
func (fs *inotifyFS) about(s *scene, parent *node, name string) bool {
	dir := fs.atticNode
	if s.path != nil {
		dir = s.path[len(s.path)-1]
	}
	return parent == dir && name == s.name
}

func (fs *inotifyFS) Lookup(in Call, name string, out *Entry) error {
	if !fs.fromHelper(in) {
		return fs.fileSystem.Lookup(in, name, out)
	}
	fs.findOutIfEntered(in.Node, name)
	return fs.answer(in, out, func(parent *node, s *scene) (*node, error) {
		about := fs.about(s, parent, name)
		switch {
		case parent.id == RootID && name == fs.atticNode.name:
			return fs.atticNode, nil
		case about && s.op == EventCreate && isEntered(spot{parent, name}.occupant()):
			// Making it again would cut it from its name for a moment, and getcwd(2) would fail inside.
		case about && s.op == EventCreate && !s.found, s.op == EventMove && s.to == spot{parent, name}:
			return nil, syscall.ENOENT
		case parent == fs.atticNode:
			if n := s.target; about && fs.nodes[n.id] == n && (s.op == EventSync || !n.attached() && !n.held()) {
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

func isEntered(n *node) bool { return n != nil && n.dir != nil && n.dir.entered }

// findOutIfEntered is for a directory that the helper is about to make again, if the kernel tells of no chdir(2).
func (fs *inotifyFS) findOutIfEntered(parent uint64, name string) {
	fs.mu.Lock()
	n := fs.childOf(parent, name)
	s := &fs.inotify.scene
	if !fs.checksModes || n == nil || n.dir == nil || !n.dir.shown || s.op != EventCreate || !fs.about(s, n.parent, name) {
		fs.mu.Unlock()
		return
	}
	within := n.path()
	fs.mu.Unlock()
	entered := inTime(func() bool { return anyProcessIn(path.Join(fs.mountPoint(), within)) })
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n.dir.entered = entered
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
	case s.op == EventRemove || s.op == EventRemoveDir:
		s.found = true
		return fs.phantom(parent, name, s.op == EventRemoveDir), nil
	case s.op == EventMove && fs.nodes[s.target.id] == s.target:
		s.found = true
		return s.target, nil
	case s.op == EventRetire && !s.found && fs.nodes[s.target.id] == s.target && !s.target.attached():
		s.found = true
		return s.target, nil
	}
	return nil, syscall.ENOENT
}

// appear answers a creation with what is there already.
func (fs *inotifyFS) appear(in Call, name string, kind folder.Kind, out *Entry) error {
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
func (fs *inotifyFS) vanish(in Call, name string) error {
	return fs.answer(in, nil, func(parent *node, s *scene) (*node, error) {
		if !s.found || !fs.about(s, parent, name) {
			return nil, syscall.EPERM
		}
		return nil, nil
	})
}

func (fs *inotifyFS) Mknod(in MakeCall, name string, out *Entry) error {
	if fs.fromHelper(in.Call) {
		return fs.appear(in.Call, name, folder.File, out)
	}
	return fs.fileSystem.Mknod(in, name, out)
}

func (fs *inotifyFS) Mkdir(in MakeCall, name string, out *Entry) error {
	if fs.fromHelper(in.Call) {
		return fs.appear(in.Call, name, folder.Dir, out)
	}
	return fs.fileSystem.Mkdir(in, name, out)
}

func (fs *inotifyFS) Symlink(in Call, target, name string, out *Entry) error {
	if fs.fromHelper(in) {
		return fs.appear(in, name, folder.Symlink, out)
	}
	return fs.fileSystem.Symlink(in, target, name, out)
}

func (fs *inotifyFS) Unlink(in Call, name string) error {
	if fs.fromHelper(in) {
		return fs.vanish(in, name)
	}
	return fs.fileSystem.Unlink(in, name)
}

func (fs *inotifyFS) Rmdir(in Call, name string) error {
	if fs.fromHelper(in) {
		return fs.vanish(in, name)
	}
	return fs.fileSystem.Rmdir(in, name)
}

func (fs *inotifyFS) Rename(in RenameCall, from, to string) error {
	if fs.fromHelper(in.Call) {
		return fs.vanish(in.Call, from)
	}
	return fs.fileSystem.Rename(in, from, to)
}

func (fs *inotifyFS) SetAttr(in AttrCall, out *Attr) error {
	if fs.fromHelper(in.Call) {
		return fs.GetAttr(in.Call, out)
	}
	return fs.fileSystem.SetAttr(in, out)
}

func (fs *inotifyFS) GetAttr(in Call, out *Attr) error {
	if !fs.fromHelper(in) {
		return fs.fileSystem.GetAttr(in, out)
	}
	n, err := fs.enter(in.Node)
	if err != nil {
		return err
	}
	defer fs.mu.Unlock()
	fs.describe(n, out)
	fs.countLostName(n, out)
	return nil
}

// Open gives the helper handle 0, which nobody else gets.
func (fs *inotifyFS) Open(in OpenCall, out *Opened) error {
	if fs.fromHelper(in.Call) {
		*out = Opened{KeepCache: true, NoFlush: true}
		return nil
	}
	fs.beforeOpen(in.Call)
	return fs.fileSystem.Open(in, out)
}

func (fs *inotifyFS) OpenDir(in Call, out *Opened) error {
	fs.beforeOpen(in)
	return fs.fileSystem.OpenDir(in, out)
}

func (fs *inotifyFS) Flush(in CloseCall) error {
	if in.Handle == 0 {
		return nil
	}
	return fs.fileSystem.Flush(in)
}

func (fs *inotifyFS) Fsync(fh uint64) error {
	if fh == 0 {
		return nil
	}
	return fs.fileSystem.Fsync(fh)
}

func (fs *inotifyFS) Release(fh uint64) {
	if fh != 0 {
		fs.fileSystem.Release(fh)
	}
}
