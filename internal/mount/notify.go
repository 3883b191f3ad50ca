//go:build linux || darwin

package mount

import (
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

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
	wake chan struct{}

	mu       sync.Mutex
	names    map[slot]struct{} // changed in the folder, and not yet looked at
	own      []slot            // being changed by the mount itself
	queue    []notice
	barriers []chan struct{}
}

func newNotices() *notices { return &notices{wake: make(chan struct{}, 1)} }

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
			q.names = map[slot]struct{}{}
		}
		q.names[slot{dir, name}] = struct{}{}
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
		for at := range names {
			fs.review(at)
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

// review queues the notices that a change made elsewhere calls for.
func (fs *fileSystem) review(at slot) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if parent := fs.dirs[at.dir]; parent != nil {
		fs.recheck(parent, at.name)
		parent.ctime = fs.now()
		fs.notices.add(notice{inode: parent.id})
	}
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
