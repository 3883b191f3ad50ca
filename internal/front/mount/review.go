package mount

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// A notifier tells the kernel and watchers of changes made elsewhere.
type notifier struct {
	*table
	// reviewed is where each directory that has changed elsewhere was then.
	reviewed map[folder.DirID]slot
}

// takeReports does so between two changes, so that a move has both its names.
func (nf *notifier) takeReports() (names map[slot]report, barriers []chan struct{}) {
	q := nf.notices
	take := sync.OnceFunc(func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		names, barriers, q.names, q.barriers = q.names, q.barriers, nil, nil
	})
	_ = nf.folder.Replica().View(func(*folder.Tree) { take() })
	take()
	return names, barriers
}

// notify keeps the kernel's caches in step with the folder until the mount stops.
func (nf *notifier) notify(server Conn) {
	q := nf.notices
	for {
		select {
		case <-nf.ctx.Done():
			return
		case <-q.wake:
		}
		names, barriers := nf.takeReports()
		moves := nf.findMoves(names)
		for _, at := range slices.SortedFunc(maps.Keys(names), func(a, b slot) int { return cmp.Compare(names[a].last, names[b].last) }) {
			nf.look(at, names, moves)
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

// A move is of a node that the kernel knows, between two directories that it knows.
type move struct {
	node     *node
	from, to spot
}

// findMoves returns the moves among some changes, by both their names.
func (nf *notifier) findMoves(names map[slot]report) map[slot]*move {
	moves := map[slot]*move{}
	for at := range names {
		nf.mu.Lock()
		if m := nf.moveFrom(at); m != nil && names[m.to.slot()] != (report{}) {
			moves[at], moves[m.to.slot()] = m, m
		}
		nf.mu.Unlock()
	}
	return moves
}

func (nf *notifier) moveFrom(at slot) *move {
	from := spot{nf.dirs[at.dir], at.name}
	if from.parent == nil || !from.parent.watchable() {
		return nil
	}
	n := from.occupant()
	if n == nil || n.held() || n.links > 1 || n.spot != from {
		return nil
	}
	if _, err := from.parent.dir.view.Stat(nf.ctx, at.name); !errors.Is(err, syscall.ENOENT) {
		return nil
	}
	there, moved := nf.elsewhere(n)
	if to := (spot{nf.dirs[there.dir], there.name}); moved && to.parent != nil && to.parent.watchable() && to.occupant() == nil {
		return &move{n, from, to}
	}
	return nil
}

// watchable reports whether a program may be watching the directory n.
func (n *node) watchable() bool { return n.dir.shown && n.lookups > 0 }

// look reviews a name, or both those of a move, and takes them from names.
func (nf *notifier) look(at slot, names map[slot]report, moves map[slot]*move) {
	nf.mu.Lock()
	defer nf.mu.Unlock()
	review := func(at slot) (events []event) {
		if r, due := names[at]; due {
			delete(names, at)
			return nf.review(at, r.first)
		}
		return nil
	}
	m := moves[at]
	if m == nil {
		nf.inotify.add(review(at)...)
		return
	}
	events := append(review(m.from.slot()), review(m.to.slot())...)
	if len(events) == 2 && m.to.parent.watchable() {
		if n, err := nf.child(m.to.parent, m.to.name); n == m.node {
			events = []event{{op: EventMove, node: m.from.parent, name: m.from.name, moved: n}}
		} else if err == nil {
			nf.forget(n, 0)
		}
	}
	nf.inotify.add(events...)
}

// review queues the notices that a change made elsewhere calls for, moves its
// directory's time, and returns its event, if any. Nodes numbered above since came
// after it.
func (nf *notifier) review(at slot, since uint64) []event {
	parent, view := nf.dirs[at.dir], nf.folder.In(at.dir)
	var was *node
	var wasDir bool
	if parent != nil {
		if was = parent.dir.children[at.name]; was != nil && was.dirty() {
			_, _, _ = nf.refresh(parent, at.name) // for its attributes; it keeps the name whatever the answer
		}
		nf.recheck(spot{parent, at.name})
		wasDir = was != nil && was.dir != nil || was == nil && parent.dir.left[at.name]
		delete(parent.dir.left, at.name)
	}
	e, err := view.Stat(nf.ctx, at.name)
	op := EventCreate
	switch known := was != nil && was.id < since; {
	case was != nil && was.held() && (was.dirty() || was.file.masks):
		nf.heirOf(was)
		return nil // until it is let go
	case err != nil && wasDir:
		op = EventRemoveDir
	case err != nil:
		op = EventRemove
	case known && parent.dir.children[at.name] == was:
		op = EventAttrs
	case known && was.kind == folder.File && e.Kind == folder.File:
		op = EventWrite
	}
	moves := op != EventAttrs && !nf.cameLate(view, &e)
	if e.IsDir() {
		moves = moves && nf.reviewed[e.Dir] != at
		nf.reviewed[e.Dir] = at
		delete(nf.touched, e.Dir)
		if n := nf.dirs[e.Dir]; n != nil {
			if parent != nil && op == EventCreate && !n.attached() {
				nf.attach(n, spot{parent, at.name}) // Those who watch it have followed it here.
			}
			n.mtime = e.MTime
			nf.notices.add(notice{inode: n.id})
		}
	}
	if moves {
		nf.touched[at.dir] = nf.now()
	}
	if parent == nil {
		return nil
	}
	if parent.ctime = nf.now(); moves {
		parent.mtime = nf.touched[at.dir]
	}
	if nf.notices.add(notice{inode: parent.id}); !parent.watchable() {
		return nil
	}
	return []event{{op: op, node: parent, name: at.name}}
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
