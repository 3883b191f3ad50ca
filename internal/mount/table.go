//go:build linux || darwin

package mount

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/files"
	"lockbox/internal/folder"
)

// A table has the nodes that the kernel knows, and keeps them true to the folder.
type table struct {
	*env
	notices    *notices
	echo       *echo
	wakeKeeper chan struct{}

	// mu guards the nodes, all below, and the state of the parts that share the
	// table. It is held across changes to the folder, which are quick, but never
	// across a file's bytes or an fsync. An openFile's lock is taken first.
	mu      sync.Mutex
	nodes   map[uint64]*node
	dirs    map[folder.DirID]*node
	held    map[*openFile]struct{}
	keeping bool // the keeper is awake
	retries retries
	// touched is when each directory's entries last changed, if later than its version.
	touched map[folder.DirID]int64
	// latest is the last change to a shared name and to an ignored one, which an fsync must cover too.
	latest []files.Receipt
}

func newTable(env *env, helper []string) *table {
	t := &table{
		env: env, notices: &notices{wake: make(chan struct{}, 1), clock: &env.lastID}, wakeKeeper: make(chan struct{}, 1),
		nodes: map[uint64]*node{}, dirs: map[folder.DirID]*node{}, held: map[*openFile]struct{}{},
		retries: retries{}, touched: map[folder.DirID]int64{},
	}
	t.echo = newEcho(t, helper)
	root := t.newNode(&folder.Entry{Meta: folder.Meta{Kind: folder.Dir, Mode: 0o700, MTime: t.now()}})
	root.ino, root.lookups = fuse.FUSE_ROOT_ID, 1 // the first id given out
	root.dir.shown = true
	return t
}

// enter locks the table and returns a node. Unless the status is OK, the
// lock is not held.
func (t *table) enter(id uint64) (*node, fuse.Status) {
	t.mu.Lock()
	if n := t.nodes[id]; n != nil && !t.closing.Load() {
		return n, fuse.OK
	}
	t.mu.Unlock()
	return nil, errStopped
}

func (t *table) newNode(e *folder.Entry) *node {
	n := &node{id: t.newID(), ino: inoOf(e), kind: e.Kind}
	n.adopt(e)
	t.nodes[n.id] = n
	switch {
	case e.IsDir():
		// Its entries may have changed since the kernel last knew it.
		n.ctime = t.now()
		n.dir = &directory{id: e.Dir, view: t.folder.In(e.Dir), children: map[string]*node{}}
		t.dirs[e.Dir] = n
		n.mtime = cmp.Or(t.touched[e.Dir], n.mtime)
	case n.stored.exists():
		n.foreign = e.Author != t.folder.Replica().Self()
	default:
		n.ino = rand.Uint64()>>1 | 2
	}
	return n
}

func (t *table) attach(n, parent *node, name string) {
	if old := parent.dir.children[name]; old != nil && old != n {
		t.supersede(old)
	}
	n.detach()
	n.parent, n.name = parent, name
	parent.dir.children[name] = n
}

func (t *table) supersede(n *node) {
	n.detach()
	t.notices.add(notice{parent: n.parent.id, name: n.name})
	t.echo.retire(n)
}

// unlink records that a program here has removed or replaced n.
func (t *table) unlink(n *node) {
	if n == nil {
		return
	}
	n.detach()
	n.unlinked, n.ctime = true, t.now()
	if n.file != nil {
		t.setDirty(n.file, false)
	}
	if n.dir != nil && t.dirs[n.dir.id] == n {
		delete(t.dirs, n.dir.id) // the id may return, but the kernel has marked this inode dead
	}
}

// phantom makes a node that stands for nothing in the folder.
func (t *table) phantom(parent *node, name string, isDir bool) *node {
	n := &node{id: t.newID(), parent: parent, name: name, kind: folder.File, mode: 0o700, unlinked: true}
	if n.ino, t.nodes[n.id] = n.id, n; isDir {
		n.kind, n.dir = folder.Dir, &directory{id: parent.dir.id, view: parent.dir.view}
	}
	return n
}

// refresh brings the node at a name, if there is one, into line with the folder.
// It returns that node if it still stands, and the folder's entry, which is zero
// if there is none. A file that is being written keeps its name regardless.
func (t *table) refresh(parent *node, name string) (*node, folder.Entry, error) {
	n := parent.dir.children[name]
	e, err := parent.dir.view.Stat(t.ctx, name)
	switch {
	case n != nil && n.held() && (n.dirty() || !n.is(&e)):
		n.file.masks = n.file.masks || n.stored.place != e.Dot
		return n, e, nil
	case err != nil && !errors.Is(err, syscall.ENOENT):
		return nil, e, err
	case n != nil && !t.reconcile(n, &e):
		n = nil
	}
	return n, e, nil
}

// reconcile reports whether the clean, attached n is still e, which stands at its name.
func (t *table) reconcile(n *node, e *folder.Entry) bool {
	if !n.is(e) {
		t.supersede(n)
		return false
	}
	if n.stored.place != e.Dot {
		n.adopt(e)
		t.checkSearch(n)
		t.notices.add(notice{inode: n.id, parent: n.parent.id, name: n.name})
	}
	return true
}

func (t *table) recheck(parent *node, name string) {
	if n := parent.dir.children[name]; n != nil && !n.dirty() {
		if _, _, err := t.refresh(parent, name); err != nil {
			t.supersede(n)
		}
	}
}

// child returns the node at a name, making it if need be.
func (t *table) child(parent *node, name string) (*node, error) {
	n, e, err := t.refresh(parent, name)
	switch {
	case n != nil || err != nil:
		return n, err
	case e.Kind == folder.Stub,
		// Another device's log belongs to that device's database.
		e.Author != t.folder.Replica().Self() && t.overtakenDatabase(parent, name) != nil:
		return nil, syscall.ENOENT
	}
	return t.place(parent, name, &e), nil
}

// place attaches a node for e. A directory that has moved keeps its node.
func (t *table) place(parent *node, name string, e *folder.Entry) *node {
	n := t.dirs[e.Dir]
	if !e.IsDir() || n == nil {
		n = t.newNode(e)
	} else if n.stored.place != e.Dot {
		n.adopt(e)
	}
	if n.attached() {
		t.supersede(n)
	}
	t.attach(n, parent, name)
	return n
}

// reveal gives the kernel a reference to n.
func (t *table) reveal(n *node, out *fuse.EntryOut) {
	n.lookups++
	if out.NodeId = n.id; n.dir != nil {
		n.dir.shown = true
	}
	out.SetEntryTimeout(cacheTime)
	out.SetAttrTimeout(cacheTime)
	t.describe(n, &out.Attr)
}

func (t *table) forget(n *node, lookups uint64) {
	if n.lookups -= lookups; n.lookups > 0 {
		return
	}
	n.detach()
	delete(t.nodes, n.id)
	if n.dir != nil && t.dirs[n.dir.id] == n {
		delete(t.dirs, n.dir.id)
	}
}

// changeIn runs a change to one of a directory's entries under the lock.
func (t *table) changeIn(in *fuse.InHeader, name string, change func(parent *node) error) fuse.Status {
	parent, status := t.enter(in.NodeId)
	if !status.Ok() {
		return status
	}
	defer t.mu.Unlock()
	if !parent.permits(in, fuse.W_OK|fuse.X_OK) {
		return fuse.EACCES
	}
	defer t.own(parent, name)()
	err := change(parent)
	if err == nil {
		t.touchDir(parent)
	}
	return t.status(err)
}

// touchDir records a change to a directory's entries, which outlasts its node.
func (t *table) touchDir(n *node) {
	n.touch(t.now())
	t.touched[n.dir.id] = n.mtime
}

// made notes a change that succeeded, and passes its outcome on.
func (t *table) made(r files.Result, err error) (*folder.Entry, error) {
	if err == nil && len(r.Receipts) > 0 {
		t.latest = files.Latest(t.latest, r.Receipts)
	}
	return &r.Entry, err
}
