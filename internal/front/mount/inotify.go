package mount

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
)

const (
	// eventDelay lets a run of changes to one name become one event.
	eventDelay = 20 * time.Millisecond
	// helperIdle is how long the helper process outlives its last step.
	helperIdle = 10 * time.Second
)

// An inotifier tells inotify of changes that were not made through the mount. The kernel
// reports only system calls, so a helper process makes the calls that would have
// had the same effect, and inotifyFS answers them without changing anything.
//
// It must be another process. A thread of this one that is killed while it waits
// for its own mount would keep /dev/fuse open, and so wait for ever.
type inotifier struct {
	table  *table
	start  func() (Helper, error)      // nil if there is none
	notify func(EventOp, string, bool) // see Host
	// fallsAsleep is Host.FallsAsleep.
	fallsAsleep func() bool
	// attic names a directory in the root that only the helper can find. In it
	// files go by their numbers, since they may have no name left.
	attic  string
	thread atomic.Uint32 // the helper's
	wake   chan struct{}

	// These are under the table's lock.
	queue  []event
	queued map[event]bool
	scene  scene

	mu     sync.Mutex // taken before the table's
	dir    string
	helper Helper
	kept   map[*node]bool // the files that it has open
	ended  bool
	warned bool
}

// A scene is what the helper's present step is meant to find.
type scene struct {
	op     EventOp
	path   []*node // from the root to the directory
	name   string
	target *node
	to     spot // where target has moved
	found  bool // the helper has been given target
}

func newInotifier(t *table) *inotifier {
	return &inotifier{
		table: t, attic: "." + rand.Text(), wake: make(chan struct{}, 1), queued: map[event]bool{},
		fallsAsleep: func() bool { return false },
	}
}

// add is called with the table's lock.
func (in *inotifier) add(events ...event) {
	for _, ev := range events {
		if (in.start != nil || in.notify != nil) && !in.queued[ev] {
			in.queue, in.queued[ev] = append(in.queue, ev), true
			if pace.Poke(in.wake); ev.moved != nil {
				ev.moved.lookups++ // The kernel forgets it with its old name.
			}
		}
	}
}

// retire tells those who watch n itself that it has lost its name.
func (in *inotifier) retire(n *node) {
	if n.lookups > 0 && (n.dir == nil || n.dir.shown) {
		in.add(event{op: EventRetire, node: n})
	}
}

// run plays events until ctx ends.
func (in *inotifier) run(ctx context.Context, dir string) {
	in.mu.Lock()
	in.dir = dir
	in.mu.Unlock()
	for ctx.Err() == nil {
		var idle <-chan time.Time
		if in.thread.Load() != 0 {
			idle = time.After(helperIdle)
		}
		select {
		case <-ctx.Done():
		case <-idle:
			in.awaitWaking(ctx) // The helper closes its files as it ends.
			in.mu.Lock()
			in.dismiss()
			in.mu.Unlock()
		case <-in.wake:
			time.Sleep(eventDelay)
			in.playQueue(ctx)
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.ended = true
	in.dismiss()
}

// playQueue plays the events so far, once the kernel has dropped the names that they are
// about. It would not ask for a name that it still had, and so the helper would miss its scene.
func (in *inotifier) playQueue(ctx context.Context) {
	in.table.mu.Lock()
	events := in.queue
	in.queue, in.queued = nil, map[event]bool{}
	in.table.mu.Unlock()
	select {
	case <-ctx.Done():
	case <-in.table.notices.barrier():
	}
	for _, ev := range events {
		if in.awaitWaking(ctx) {
			in.tell(ev)
		}
	}
}

// awaitWaking returns once no sleep is under way, and reports whether ctx is still alive.
func (in *inotifier) awaitWaking(ctx context.Context) bool {
	for ctx.Err() == nil && in.fallsAsleep() {
		pace.Sleep(ctx, eventDelay)
	}
	return ctx.Err() == nil
}

// tell plays one event. The kernel refuses to repeat a move whose new name a program has
// found already, so that is told by its halves.
func (in *inotifier) tell(ev event) {
	in.mu.Lock()
	in.table.mu.Lock()
	s, staged := in.stage(ev)
	play := in.play
	if staged && in.notify != nil {
		play = in.direct()
	}
	in.table.mu.Unlock()
	told := staged && play(s)

	var halves []event
	in.table.mu.Lock()
	if in.scene = (scene{}); ev.moved != nil {
		if !told {
			halves = ev.halves()
		}
		in.table.forget(ev.moved, 1)
	}
	in.table.mu.Unlock()
	in.mu.Unlock()
	for _, half := range halves {
		in.tell(half)
	}
}

// direct returns what tells of the staged event without a helper.
func (in *inotifier) direct() func(Step) bool {
	path := localPath(in.scene.path, in.scene.name)
	return func(s Step) bool {
		if s.Op == EventMove || s.Op == EventRetire {
			return false
		}
		in.notify(s.Op, path, s.Kind == folder.Dir)
		return true
	}
}

func (ev event) halves() []event {
	n, gone := ev.moved, EventRemove
	if n.dir != nil {
		gone = EventRemoveDir
	}
	return []event{{op: gone, node: ev.node, name: ev.name}, {op: EventCreate, node: n.parent, name: n.name}}
}

// stage sets the scene for an event, unless nobody can be waiting for it any more.
func (in *inotifier) stage(ev event) (s Step, ok bool) {
	n, dir := ev.node, ev.node
	if n.lookups == 0 {
		return s, false
	}
	in.scene, s = scene{op: ev.op, name: ev.name}, Step{Op: ev.op, Name: ev.name}
	switch {
	case ev.op == EventRetire && (n.attached() || n.held()):
		return s, false
	case ev.op == EventRetire && n.dir == nil:
		in.scene.target, in.scene.name = n, strconv.FormatUint(n.id, 10)
		s.Path, s.Name = []string{in.attic}, in.scene.name
		return s, true
	case ev.op == EventRetire:
		if !in.table.deleted(n) {
			return s, false
		}
		dir, in.scene.target, in.scene.name = n.parent, n, n.name
		s.Name, s.Kind = n.name, folder.Dir
	case ev.op == EventMove:
		to := ev.moved.spot
		if !ev.moved.attached() || ev.moved.held() {
			return s, false
		} else if _, s.ToPath, ok = trail(to.parent); !ok {
			return s, false
		}
		in.scene.target, in.scene.to, s.ToName = ev.moved, to, to.name
	case ev.op == EventRemove || ev.op == EventRemoveDir:
	default:
		child, err := in.table.child(dir, ev.name)
		if err != nil {
			return s, false
		}
		if s.Kind, s.Executable = child.kind, child.mode&0o111 != 0; ev.op == EventCreate && child.file != nil {
			// Creating it would cut the name from the open file, as /proc shows it.
			s.Op, in.scene.op = EventWrite, EventWrite
		}
		in.table.forget(child, 0)
	}
	in.scene.path, s.Path, ok = trail(dir)
	return s, ok
}

// trail returns the directories from the root to dir, and the names that lead there.
func trail(dir *node) (dirs []*node, names []string, ok bool) {
	for ; dir.parent != nil; dir = dir.parent {
		if len(names) > 2*folder.MaxDepth { // see path
			return nil, nil, false
		}
		names, dirs = append(names, dir.name), append(dirs, dir)
	}
	dirs = append(dirs, dir)
	slices.Reverse(names)
	slices.Reverse(dirs)
	return dirs, names, true
}

// deleted tells a directory that is gone from one that has moved.
func (t *table) deleted(n *node) bool {
	e, err := n.dir.view.Stat(t.ctx, "")
	if err == nil {
		e, err = t.folder.In(e.Parent).Stat(t.ctx, e.Name)
	}
	return errors.Is(err, syscall.ENOENT) || err == nil && !n.is(&e)
}

func (in *inotifier) running() bool { return in.start != nil && in.dir != "" && !in.ended }

// play has the helper take a step, and reports whether its calls succeeded.
func (in *inotifier) play(s Step) (taken bool) {
	s.Root, s.Attic = in.table.mountPoint(), in.attic
	var err error
	if in.helper == nil {
		if in.helper, err = in.start(); err == nil {
			in.thread.Store(in.helper.Thread())
		}
	}
	if err == nil {
		taken, err = in.helper.Take(s)
	}
	if err != nil {
		if in.dismiss(); !in.table.closing.Load() && !in.warned {
			in.warned = true
			in.table.log.Warn("programs that watch the folder may miss changes from other devices", "error", err)
		}
	}
	return taken
}

// dismiss ends the helper, which is between steps or has failed.
func (in *inotifier) dismiss() {
	if in.helper != nil {
		in.thread.Store(0) // before the id is free for another
		in.helper.Kill()
		in.helper, in.kept = nil, nil
	}
}
