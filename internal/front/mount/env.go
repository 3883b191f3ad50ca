package mount

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// env is what every part of a mount needs, and none has to lock.
type env struct {
	folder    *files.Folder
	home      string
	log       *slog.Logger
	superuser bool // the device runs as root

	// ctx ends when the mount stops.
	ctx    context.Context
	cancel context.CancelFunc
	noWait context.Context // has ended
	// renaming is ctx, unless a rename may not wait for content: see Host.
	renaming context.Context

	checksModes      bool // see Host
	coherentDirectIO bool // the kernel drops cached pages under a direct write
	// answerEarly tells the kernel that a request has succeeded, where the system
	// allows that. The kernel ignores the answer that follows.
	answerEarly func(request uint64)
	// mountPoint says where the mount is now. It is set before the first request.
	mountPoint  func() string
	syncImages  func() error // or nil
	budget      budget
	closing     atomic.Bool
	leaving     atomic.Int32 // see RefuseWrites
	lastAbsence atomic.Int64 // the minute in which the log last named a file's holders
	lastID      atomic.Uint64
	changeCount atomic.Uint64
}

func newEnv(f *files.Folder, opts Options) *env {
	env := &env{
		folder: f.ForPrograms(), home: opts.Home, log: opts.Logger,
		superuser:   os.Geteuid() == 0,
		answerEarly: func(uint64) {}, budget: budget{held: map[*openFile]int64{}},
	}
	env.ctx, env.cancel = context.WithCancel(context.Background())
	noWait, cancel := context.WithCancel(env.ctx)
	cancel()
	env.noWait, env.renaming = noWait, env.ctx
	return env
}

func (env *env) newID() uint64 {
	return env.lastID.Add(1)
}

func (env *env) now() int64 { return env.folder.Replica().Now().UnixNano() }

const errStopped = syscall.ENOTCONN

// Errno is what a program is told of err.
func (env *env) Errno(err error) syscall.Errno {
	var errno syscall.Errno
	switch {
	case err == nil:
		return 0
	case errors.Is(err, replica.ErrCatchingUp):
		return syscall.EAGAIN
	case errors.Is(err, replica.ErrRemoved), errors.Is(err, replica.ErrLocking), env.ctx.Err() != nil:
		return errStopped
	case errors.Is(err, context.Canceled):
		return syscall.EINTR
	case errors.Is(err, replica.ErrNotHere):
		if minute := time.Now().Unix() / 60; env.lastAbsence.Swap(minute) != minute {
			env.log.Warn("a program cannot read a file on the mount", "error", withoutName(err))
		}
		return syscall.EHOSTDOWN
	case errors.Is(err, folder.ErrNotDir):
		return syscall.ENOTDIR
	case errors.As(err, &errno):
		return errno
	}
	env.log.Error("a request on the mount failed", "error", withoutName(err))
	return syscall.EIO
}

// IOErrno is Errno for a read or write, which never gives EAGAIN. Programs take that for "no bytes
// just now" and not for a failure: Python ends a copy there, and Go waits for a poll.
func (env *env) IOErrno(err error) syscall.Errno {
	if errno := env.Errno(err); errno != syscall.EAGAIN {
		return errno
	}
	return syscall.EHOSTDOWN
}

// withoutName keeps file names out of the log.
func withoutName(err error) error {
	if named, ok := errors.AsType[*os.PathError](err); ok {
		return named.Err
	}
	return err
}

// awaitReadyToList waits while the device catches up with a directory. It does so outside
// the lock, so that the waiting program can be interrupted.
func (t *table) awaitReadyToList(interrupted <-chan struct{}, id uint64) error {
	return t.await(interrupted, func(ctx context.Context) error {
		var dir folder.DirID
		t.mu.Lock()
		if n := t.nodes[id]; n != nil && n.dir != nil {
			dir = n.dir.id
		}
		t.mu.Unlock()
		return t.folder.Replica().ReadyAt(ctx, dir, "", folder.Entries)
	})
}

// readyFor returns what to await before a request about one name in a directory's node, or
// with no name, about the node's own. toRead says that its bytes are needed.
func (t *table) readyFor(id uint64, name string, toRead bool) func(context.Context) error {
	r := t.folder.Replica()
	return func(ctx context.Context) error {
		var at spot
		t.mu.Lock()
		if n := t.nodes[id]; n != nil && name == "" && !n.unlinked {
			at, toRead = n.spot, toRead && !n.held() // The opener of a held file gets what is here.
		} else if n != nil && n.dir != nil {
			at = spot{n, name}
		}
		if at.parent == nil {
			t.mu.Unlock()
			return r.ReadyAt(ctx, folder.DirID{}, "", folder.OneName)
		}
		dir := at.parent.dir.id
		t.mu.Unlock()
		if err := r.AwaitName(ctx, dir, at.name, toRead); err != nil || name == "" {
			return err
		}
		return t.folder.In(dir).CompareRules(ctx, name) // The kernel looks up each name before it makes it.
	}
}

func (env *env) await(interrupted <-chan struct{}, ready func(context.Context) error) error {
	err := env.folder.Replica().Ready(env.noWait)
	if errors.Is(err, context.Canceled) || env.folder.Replica().Starved() || env.folder.Replica().AwaitsEdits() {
		ctx, cancel := context.WithCancel(env.ctx)
		defer cancel()
		go func() {
			select {
			case <-interrupted:
				cancel()
			case <-ctx.Done():
			}
		}()
		err = ready(ctx)
	}
	if errors.Is(err, replica.ErrCatchingUp) && !errors.Is(err, replica.ErrStarved) {
		return nil // what is here can be read
	}
	return err
}

func (env *env) awaitDisk(receipts []files.Receipt) error {
	_, err := env.folder.Wait(env.ctx, files.Result{Receipts: receipts}, replica.Saved, 0)
	return err
}
