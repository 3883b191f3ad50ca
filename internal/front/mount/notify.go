package mount

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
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
	// changes counts the folder's reports, even of the mount's own changes.
	changes  atomic.Uint64
	followed followed

	mu       sync.Mutex
	names    map[slot]report // changed in the folder, and not yet looked at
	own      []slot          // being changed by the mount itself
	queue    []notice
	barriers []chan struct{}
}

// A report says when a name first and last changed, among the ids of nodes.
type report struct{ first, last uint64 }

// An EventOp is a kind of change that watchers are told of.
type EventOp uint8

// The kinds of event.
const (
	EventCreate EventOp = iota
	EventWrite
	EventAttrs
	EventRemove
	EventRemoveDir
	EventMove
	EventRetire    // of a file or directory that is itself watched
	EventWriteBack // no change, but another call that only the helper can make
	EventSync      // likewise
	EventKeep      // likewise: it opens a file for EventWriteBack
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
	q.changes.Add(1)
	q.followed.note(slot{dir, name})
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

// own mutes the reports about a name that the caller, who has the table's lock, is
// going to change, and about its node's others. That saves waking the notifier for
// each of the mount's own changes. The caller must defer the result, which catches
// any other change that was muted too.
func (t *table) own(at spot) (done func()) {
	q, spots := t.notices, []spot{at}
	q.followed.note(at.slot())
	if n := at.occupant(); n != nil {
		spots = n.spots()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	before := len(q.own)
	for _, at := range spots {
		q.own = append(q.own, at.slot())
	}
	return func() {
		q.mu.Lock()
		q.own = q.own[:before]
		q.mu.Unlock()
		t.recheck(spots...)
	}
}

// barrier returns a channel that closes once all earlier work is done.
func (q *notices) barrier() <-chan struct{} {
	done := make(chan struct{})
	q.post(func() { q.barriers = append(q.barriers, done) })
	return done
}

// An event is about a name in node, or with no name about node itself.
type event struct {
	op    EventOp
	node  *node
	name  string
	moved *node // what has left the name
}

func (n notice) send(server Conn) {
	switch {
	case n.pages:
		server.DropPages(n.inode)
	case n.inode == 0 || !server.DropAttrs(n.inode) && n.parent != 0:
		// An inode that the kernel lacks may be in a reply that it has yet to
		// read. Dropping the name waits for that reply.
		server.DropName(n.parent, n.name)
	}
}
