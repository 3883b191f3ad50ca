//go:build linux || darwin

package mount

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/files"
	"lockbox/internal/folder"
	"lockbox/internal/pace"
)

// A notice tells the kernel to drop something: an inode's attributes if inode
// is set, and otherwise a name.
type notice struct {
	inode  uint64
	pages  bool // the inode's bytes too
	parent uint64
	name   string
}

// notices is the work waiting for the notifier. The kernel takes its own locks
// to act on a notice, and may hold them while it waits for us, so notices are
// never sent from a request or under the file system's lock.
type notices struct {
	wake  chan struct{}
	clock *atomic.Uint64

	mu       sync.Mutex
	names    map[slot]report // changed in the folder, and not yet looked at
	own      []slot          // being changed by the mount itself
	queue    []notice
	barriers []chan struct{}
}

// A report says when a name first and last changed, among the ids of nodes.
type report struct{ first, last uint64 }

// An echoOp is a kind of change that watchers are told of.
type echoOp uint8

const (
	echoCreate echoOp = iota
	echoWrite
	echoAttrs
	echoRemove
	echoRemoveDir
	echoRetire    // of a file or directory that is itself watched
	echoWriteBack // no change, but another call that only the helper can make
)

func (q *notices) post(add func()) {
	q.mu.Lock()
	add()
	q.mu.Unlock()
	pace.Poke(q.wake)
}

func (q *notices) add(n notice) {
	q.post(func() {
		if len(q.queue) == 0 || q.queue[len(q.queue)-1] != n {
			q.queue = append(q.queue, n)
		}
	})
}

// changed is called by the folder, under its lock.
func (q *notices) changed(dir folder.DirID, name string) {
	q.mu.Lock()
	own := slices.Contains(q.own, slot{dir, name})
	q.mu.Unlock()
	if own {
		return
	}
	q.post(func() {
		if q.names == nil {
			q.names = map[slot]report{}
		}
		at, now := slot{dir, name}, q.clock.Add(1)
		q.names[at] = report{cmp.Or(q.names[at].first, now), now}
	})
}

// own mutes the reports about a name that the caller, who has the file system's
// lock, is going to change. That saves waking the notifier for each of the
// mount's own changes. The caller must defer the result, which catches any other
// change that was muted too.
func (fs *fileSystem) own(parent *node, name string) (done func()) {
	q := fs.notices
	q.mu.Lock()
	defer q.mu.Unlock()
	q.own = append(q.own, slot{parent.dir.id, name})
	return func() {
		q.mu.Lock()
		q.own = q.own[:len(q.own)-1]
		q.mu.Unlock()
		fs.recheck(parent, name)
	}
}

// barrier returns a channel that closes once all earlier work is done.
func (q *notices) barrier() <-chan struct{} {
	done := make(chan struct{})
	q.post(func() { q.barriers = append(q.barriers, done) })
	return done
}

// notify keeps the kernel's caches in step with the folder until the mount stops.
func (fs *fileSystem) notify(server *conn) {
	q := fs.notices
	for {
		select {
		case <-fs.ctx.Done():
			return
		case <-q.wake:
		}
		q.mu.Lock()
		names, barriers := q.names, q.barriers
		q.names, q.barriers = nil, nil
		q.mu.Unlock()
		for _, at := range slices.SortedFunc(maps.Keys(names), func(a, b slot) int { return cmp.Compare(names[a].last, names[b].last) }) {
			fs.review(at, names[at].first)
		}
		q.mu.Lock()
		queue := q.queue
		q.queue = nil
		q.mu.Unlock()
		for _, n := range queue {
			n.send(server)
		}
		for _, done := range barriers {
			close(done)
		}
	}
}

// review queues the notices and events that a change made elsewhere calls for,
// and moves its directory's time. Nodes numbered above since came after it.
func (fs *fileSystem) review(at slot, since uint64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	parent, view := fs.dirs[at.dir], fs.folder.In(at.dir)
	var was *node
	if parent != nil {
		was = parent.dir.children[at.name]
		fs.recheck(parent, at.name)
	}
	e, err := view.Stat(fs.ctx, at.name)
	op := echoCreate
	switch known := was != nil && was.id < since; {
	case was != nil && was.held() && (was.dirty() || was.file.masks):
		return // until it is let go
	case err != nil && was != nil && was.dir != nil:
		op = echoRemoveDir
	case err != nil:
		op = echoRemove
	case known && was.attached():
		op = echoAttrs
	case known && was.kind == folder.File && e.Kind == folder.File:
		op = echoWrite
	}
	moves := op != echoAttrs && !fs.cameLate(view, &e)
	if e.IsDir() {
		moves = moves && fs.reviewed[e.Dir] != at
		fs.reviewed[e.Dir] = at
		delete(fs.touched, e.Dir)
		if n := fs.dirs[e.Dir]; n != nil {
			if parent != nil && op == echoCreate && !n.attached() {
				fs.attach(n, parent, at.name) // Those who watch it have followed it here.
			}
			n.mtime = e.MTime
			fs.notices.add(notice{inode: n.id})
		}
	}
	if moves {
		fs.touched[at.dir] = fs.now()
	}
	if parent == nil {
		return
	}
	if parent.ctime = fs.now(); moves {
		parent.mtime = fs.touched[at.dir]
	}
	if fs.notices.add(notice{inode: parent.id}); parent.dir.shown {
		fs.echo.add(op, parent, at.name)
	}
}

// cameLate reports whether e's author set the directory's time after making e,
// as tar does. A large file can arrive after that, and must not disturb it.
func (fs *fileSystem) cameLate(dir *files.Folder, e *folder.Entry) bool {
	if e.Version == nil {
		return false
	}
	d, err := dir.Stat(fs.ctx, "")
	return err == nil && d.Version != nil && d.Author == e.Author && d.Time > e.Time
}

func (fs *fileSystem) recheck(parent *node, name string) {
	if n := parent.dir.children[name]; n != nil && !n.dirty() {
		if _, _, err := fs.refresh(parent, name); err != nil {
			fs.supersede(n)
		}
	}
}

// send ignores failures, which mean that the kernel has nothing to drop.
func (n notice) send(server *conn) {
	switch {
	case n.pages:
		server.InodeNotify(n.inode, 0, 0)
	case n.inode == 0 || server.InodeNotify(n.inode, -1, 0) == fuse.ENOENT && n.parent != 0:
		// An inode that the kernel lacks may be in a reply that it has yet to
		// read. Dropping the name waits for that reply.
		server.EntryNotify(n.parent, n.name)
	}
}
