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
// never sent from a request or under the table's lock.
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

// own mutes the reports about a name that the caller, who has the table's
// lock, is going to change. That saves waking the notifier for each of the
// mount's own changes. The caller must defer the result, which catches any other
// change that was muted too.
func (t *table) own(parent *node, name string) (done func()) {
	q := t.notices
	q.mu.Lock()
	defer q.mu.Unlock()
	q.own = append(q.own, slot{parent.dir.id, name})
	return func() {
		q.mu.Lock()
		q.own = q.own[:len(q.own)-1]
		q.mu.Unlock()
		t.recheck(parent, name)
	}
}

// barrier returns a channel that closes once all earlier work is done.
func (q *notices) barrier() <-chan struct{} {
	done := make(chan struct{})
	q.post(func() { q.barriers = append(q.barriers, done) })
	return done
}

// A notifier tells the kernel and watchers of changes made elsewhere.
type notifier struct {
	*table
	// reviewed is where each directory that has changed elsewhere was then.
	reviewed map[folder.DirID]slot
}

// notify keeps the kernel's caches in step with the folder until the mount stops.
func (nf *notifier) notify(server *conn) {
	q := nf.notices
	for {
		select {
		case <-nf.ctx.Done():
			return
		case <-q.wake:
		}
		q.mu.Lock()
		names, barriers := q.names, q.barriers
		q.names, q.barriers = nil, nil
		q.mu.Unlock()
		for _, at := range slices.SortedFunc(maps.Keys(names), func(a, b slot) int { return cmp.Compare(names[a].last, names[b].last) }) {
			nf.review(at, names[at].first)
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
func (nf *notifier) review(at slot, since uint64) {
	nf.mu.Lock()
	defer nf.mu.Unlock()
	parent, view := nf.dirs[at.dir], nf.folder.In(at.dir)
	var was *node
	if parent != nil {
		was = parent.dir.children[at.name]
		nf.recheck(parent, at.name)
	}
	e, err := view.Stat(nf.ctx, at.name)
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
	moves := op != echoAttrs && !nf.cameLate(view, &e)
	if e.IsDir() {
		moves = moves && nf.reviewed[e.Dir] != at
		nf.reviewed[e.Dir] = at
		delete(nf.touched, e.Dir)
		if n := nf.dirs[e.Dir]; n != nil {
			if parent != nil && op == echoCreate && !n.attached() {
				nf.attach(n, parent, at.name) // Those who watch it have followed it here.
			}
			n.mtime = e.MTime
			nf.notices.add(notice{inode: n.id})
		}
	}
	if moves {
		nf.touched[at.dir] = nf.now()
	}
	if parent == nil {
		return
	}
	if parent.ctime = nf.now(); moves {
		parent.mtime = nf.touched[at.dir]
	}
	if nf.notices.add(notice{inode: parent.id}); parent.dir.shown {
		nf.echo.add(op, parent, at.name)
	}
}

// cameLate reports whether e's author set the directory's time after making e,
// as tar does. A large file can arrive after that, and must not disturb it.
func (nf *notifier) cameLate(dir *files.Folder, e *folder.Entry) bool {
	if e.Version == nil {
		return false
	}
	d, err := dir.Stat(nf.ctx, "")
	return err == nil && d.Version != nil && d.Author == e.Author && d.Time > e.Time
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
