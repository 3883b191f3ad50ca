//go:build linux || darwin

package mount

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/folder"
)

// refresh brings the node at a name, if there is one, into line with the folder.
// It returns that node if it still stands, and the folder's entry, which is zero
// if there is none. A file that is being written keeps its name regardless.
func (fs *fileSystem) refresh(parent *node, name string) (*node, folder.Entry, error) {
	n := parent.dir.children[name]
	e, err := parent.dir.view.Stat(fs.ctx, name)
	switch {
	case n != nil && n.held() && (n.dirty() || !n.is(&e)):
		n.file.masks = n.file.masks || n.stored.place != e.Dot
		return n, e, nil
	case err != nil && !errors.Is(err, syscall.ENOENT):
		return nil, e, err
	case n != nil && !fs.reconcile(n, &e):
		n = nil
	}
	return n, e, nil
}

// reconcile reports whether the clean, attached n is still e, which stands at its name.
func (fs *fileSystem) reconcile(n *node, e *folder.Entry) bool {
	if !n.is(e) {
		fs.supersede(n)
		return false
	}
	if n.stored.place != e.Dot {
		n.adopt(e)
		fs.checkSearch(n)
		fs.notices.add(notice{inode: n.id, parent: n.parent.id, name: n.name})
	}
	return true
}

// child returns the node at a name, making it if need be.
func (fs *fileSystem) child(parent *node, name string) (*node, error) {
	n, e, err := fs.refresh(parent, name)
	switch {
	case n != nil || err != nil:
		return n, err
	case e.Kind == folder.Stub,
		// Another device's log belongs to that device's database.
		e.Author != fs.folder.Replica().Self() && fs.overtakenDatabase(parent, name) != nil:
		return nil, syscall.ENOENT
	}
	return fs.place(parent, name, &e), nil
}

// place attaches a node for e. A directory that has moved keeps its node.
func (fs *fileSystem) place(parent *node, name string, e *folder.Entry) *node {
	n := fs.dirs[e.Dir]
	if !e.IsDir() || n == nil {
		n = fs.newNode(e)
	} else if n.stored.place != e.Dot {
		n.adopt(e)
	}
	if n.attached() {
		fs.supersede(n)
	}
	fs.attach(n, parent, name)
	return n
}

// reveal gives the kernel a reference to n.
func (fs *fileSystem) reveal(n *node, out *fuse.EntryOut) {
	n.lookups++
	if out.NodeId = n.id; n.dir != nil {
		n.dir.shown = true
	}
	out.SetEntryTimeout(cacheTime)
	out.SetAttrTimeout(cacheTime)
	fs.describe(n, &out.Attr)
}

func (fs *fileSystem) Lookup(interrupted <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if status := fs.awaitReady(interrupted); !status.Ok() {
		return status
	}
	parent, status := fs.enter(in.NodeId)
	if !status.Ok() {
		return status
	}
	defer fs.mu.Unlock()
	if !parent.permits(in, fuse.X_OK) {
		return fuse.EACCES
	}
	if r, ok := fs.retries[in.Pid]; ok {
		return fs.status(fs.lookupAgain(in.Pid, r, parent, name, out))
	}
	n, err := fs.child(parent, name)
	if errors.Is(err, syscall.ENOENT) {
		if n = fs.marker(parent, name); n != nil {
			fs.reveal(n, out)
			out.SetEntryTimeout(0) // A real file may arrive.
			return fuse.OK
		}
	}
	if err == nil {
		fs.reveal(n, out)
	}
	return fs.status(err)
}

// lookupAgain finds a name for a thread that is repeating its call, and keeps the
// very version that it answers with.
func (fs *fileSystem) lookupAgain(thread uint32, r retry, parent *node, name string, out *fuse.EntryOut) error {
	n, err := fs.child(parent, name)
	if err != nil {
		fs.retries.end(thread)
		return err
	}
	if n.kind == folder.File && !n.held() {
		closeSource(r.found)
		r.found, _ = parent.dir.view.Open(fs.ctx, name) // The open reports any failure.
		if fs.retries[thread] = r; r.found != nil && !fs.reconcile(n, &r.found.Entry) {
			fs.forget(n, 0)
			n = fs.place(parent, name, &r.found.Entry)
		}
	}
	fs.reveal(n, out)
	return nil
}

func (fs *fileSystem) Forget(id, lookups uint64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if n := fs.nodes[id]; n != nil {
		fs.forget(n, lookups)
	}
}

func (fs *fileSystem) forget(n *node, lookups uint64) {
	if n.lookups -= lookups; n.lookups > 0 {
		return
	}
	n.detach()
	delete(fs.nodes, n.id)
	if n.dir != nil && fs.dirs[n.dir.id] == n {
		delete(fs.dirs, n.dir.id)
	}
}
