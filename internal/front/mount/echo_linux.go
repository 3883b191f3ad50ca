package mount

import (
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"os/exec"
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
	// echoDelay lets a run of changes to one name become one event.
	echoDelay = 20 * time.Millisecond
	// helperIdle is how long the helper process outlives its last step.
	helperIdle = 10 * time.Second
)

// echo tells inotify of changes that were not made through the mount. The kernel
// reports only system calls, so a helper process makes the calls that would have
// had the same effect, and echoFS answers them without changing anything.
//
// It must be another process. A thread of this one that is killed while it waits
// for its own mount would keep /dev/fuse open, and so wait for ever.
type echo struct {
	table   *table
	command []string
	// attic names a directory in the root that only the helper can find. In it
	// replaced files, which have no name left, go by their numbers.
	attic  string
	thread atomic.Uint32 // the helper's
	wake   chan struct{}

	// These are under the table's lock.
	queue  []event
	queued map[event]bool
	scene  scene

	mu     sync.Mutex // taken before the table's
	dir    string
	helper *helper
	ended  bool
	warned bool
}

// A scene is what the helper's present step is meant to find.
type scene struct {
	op     echoOp
	path   []*node // from the root to the directory
	name   string
	target *node
	to     spot // where target has moved
	found  bool // the helper has been given target
}

type helper struct {
	cmd *exec.Cmd
	enc *gob.Encoder
	dec *gob.Decoder
}

func newEcho(t *table, command []string) *echo {
	return &echo{table: t, command: command, attic: "." + rand.Text(), wake: make(chan struct{}, 1), queued: map[event]bool{}}
}

// add is called with the table's lock.
func (e *echo) add(events ...event) {
	for _, ev := range events {
		if e.command != nil && !e.queued[ev] {
			e.queue, e.queued[ev] = append(e.queue, ev), true
			if pace.Poke(e.wake); ev.moved != nil {
				ev.moved.lookups++ // The kernel forgets it with its old name.
			}
		}
	}
}

// retire tells those who watch n itself that it has lost its name.
func (e *echo) retire(n *node) {
	if n.lookups > 0 && (n.dir == nil || n.dir.shown) {
		e.add(event{op: echoRetire, node: n})
	}
}

// run plays events until ctx ends.
func (e *echo) run(ctx context.Context, dir string) {
	e.mu.Lock()
	e.dir = dir
	e.mu.Unlock()
	for ctx.Err() == nil {
		var idle <-chan time.Time
		if e.thread.Load() != 0 {
			idle = time.After(helperIdle)
		}
		select {
		case <-ctx.Done():
		case <-idle:
			e.mu.Lock()
			e.dismiss()
			e.mu.Unlock()
		case <-e.wake:
			time.Sleep(echoDelay)
			for ctx.Err() == nil && e.playNext() {
			}
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.ended = true
	e.dismiss()
}

func (e *echo) playNext() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.table.mu.Lock()
	if len(e.queue) == 0 {
		e.queue, e.queued, e.scene = nil, map[event]bool{}, scene{}
		e.table.mu.Unlock()
		return false
	}
	ev := e.queue[0]
	e.queue = e.queue[1:]
	delete(e.queued, ev)
	s, ok := e.stage(ev)
	e.table.mu.Unlock()
	if ok = ok && e.play(s); ev.moved != nil {
		e.table.mu.Lock()
		defer e.table.mu.Unlock()
		if !ok {
			e.splitMove(ev)
		}
		e.table.forget(ev.moved, 1)
	}
	return true
}

// splitMove tells of a move by its halves. The kernel refuses to repeat one whose new
// name a program has found already.
func (e *echo) splitMove(ev event) {
	n, gone := ev.moved, echoRemove
	if n.dir != nil {
		gone = echoRemoveDir
	}
	e.queue = slices.Insert(e.queue, 0, event{op: gone, node: ev.node, name: ev.name}, event{op: echoCreate, node: n.parent, name: n.name})
}

// stage sets the scene for an event, unless nobody can be waiting for it any more.
func (e *echo) stage(ev event) (s step, ok bool) {
	n, dir := ev.node, ev.node
	if n.lookups == 0 {
		return s, false
	}
	e.scene, s = scene{op: ev.op, name: ev.name}, step{Op: ev.op, Name: ev.name}
	switch {
	case ev.op == echoRetire && (n.attached() || n.held()):
		return s, false
	case ev.op == echoRetire && n.dir == nil:
		e.scene.target, e.scene.name = n, strconv.FormatUint(n.id, 10)
		s.Path, s.Name = []string{e.attic}, e.scene.name
		return s, true
	case ev.op == echoRetire:
		if !e.table.deleted(n) {
			return s, false
		}
		dir, e.scene.target, e.scene.name = n.parent, n, n.name
		s.Name, s.Kind = n.name, folder.Dir
	case ev.op == echoMove:
		to := ev.moved.spot
		if !ev.moved.attached() || ev.moved.held() {
			return s, false
		} else if _, s.ToPath, ok = trail(to.parent); !ok {
			return s, false
		}
		e.scene.target, e.scene.to, s.ToName = ev.moved, to, to.name
	case ev.op == echoRemove || ev.op == echoRemoveDir:
	default:
		child, err := e.table.child(dir, ev.name)
		if err != nil {
			return s, false
		}
		if s.Kind, s.Executable = child.kind, child.mode&0o111 != 0; ev.op == echoCreate && child.file != nil {
			// Creating it would cut the name from the open file, as /proc shows it.
			s.Op, e.scene.op = echoWrite, echoWrite
		}
		e.table.forget(child, 0)
	}
	e.scene.path, s.Path, ok = trail(dir)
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

// writeBack has the kernel send the pages that programs have changed through mappings.
func (e *echo) writeBack() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.command != nil && e.dir != "" && !e.ended {
		e.play(step{Op: echoWriteBack})
		pace.Poke(e.wake) // to start the wait for dismissing the helper
	}
}

// play has the helper take a step, and reports whether its calls succeeded.
func (e *echo) play(s step) (taken bool) {
	s.Root, s.Attic = e.dir, e.attic
	var err error
	if e.helper == nil {
		err = e.summon()
	}
	if err == nil {
		err = e.helper.enc.Encode(s)
	}
	if err == nil {
		err = e.helper.dec.Decode(&taken)
	}
	if err != nil {
		if e.dismiss(); !e.table.closing.Load() && !e.warned {
			e.warned = true
			e.table.log.Warn("programs that watch the folder may miss changes from other devices", "error", err)
		}
	}
	return taken
}

func (e *echo) summon() error {
	cmd := exec.Command(e.command[0], e.command[1:]...)
	cmd.Env, cmd.Dir = []string{"GOMAXPROCS=1"}, "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // out of reach of the terminal's signals
	in, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	e.helper = &helper{cmd, gob.NewEncoder(in), gob.NewDecoder(out)}
	var thread uint32
	err = e.helper.dec.Decode(&thread)
	e.thread.Store(thread)
	return err
}

// dismiss ends the helper, which is between steps or has failed.
func (e *echo) dismiss() {
	if h := e.helper; h != nil {
		_ = h.cmd.Process.Kill()
		e.thread.Store(0) // before the id is free for another
		_ = h.cmd.Wait()
		e.helper = nil
	}
}
