//go:build linux || darwin

package mount

import (
	"context"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/rules/sqlite"
)

// A change to a file that is not here waits until all of it is. These wait under no
// lock, so that other programs go on and the waiting one can be interrupted.

// fetch is called before a change that keeps some of a file's bytes.
func (ch *changer) fetch(interrupted <-chan struct{}, f *openFile) fuse.Status {
	f.mu.RLock()
	if f.whole || f.source == nil || f.source.Local {
		f.mu.RUnlock()
		return fuse.OK
	}
	fetch := f.source.Keep()
	f.mu.RUnlock()
	status := ch.interruptibly(interrupted, fetch)
	if status.Ok() {
		f.mu.Lock()
		f.whole = true
		f.mu.Unlock()
	}
	return status
}

// fetchSource is called before a rename. If that saves a file's bytes over another
// file's, they are here from then until release is called.
func (nm *namer) fetchSource(interrupted <-chan struct{}, in *fuse.RenameIn, from, to string) (release func(), _ fuse.Status) {
	release = func() {}
	parent, status := nm.enter(in.NodeId)
	if !status.Ok() {
		return release, status
	}
	view, over := parent.dir.view, nm.nodes[in.Newdir].dir.children[to] != nil
	if nm.mu.Unlock(); !over {
		return release, fuse.OK
	}
	source, err := view.Open(nm.ctx, from)
	if err != nil {
		return release, fuse.OK // It has no bytes, or the rename will say what is wrong.
	} else if !source.Local {
		status = nm.interruptibly(interrupted, source.Keep())
	}
	return func() { closeSource(source) }, status
}

// fetchJournal is called before an open. If only a file's bytes can tell whether it is a spent journal,
// they are here from then until release is called.
func (o *opener) fetchJournal(interrupted <-chan struct{}, in *fuse.OpenIn) (release func(), _ fuse.Status) {
	release = func() {}
	n, status := o.enter(in.NodeId)
	if !status.Ok() {
		return release, status
	} else if !strings.HasSuffix(n.name, sqlite.Journal) || n.held() || !n.attached() || in.Flags&syscall.O_TRUNC != 0 {
		o.mu.Unlock()
		return release, fuse.OK
	}
	view, name := n.parent.dir.view, n.name
	o.mu.Unlock()
	journal, err := view.Open(o.ctx, name)
	if err != nil {
		return release, fuse.OK // The open will say what is wrong.
	} else if !journal.Local && view.MayBeSpentJournal(o.ctx, name, &journal.Entry) {
		status = o.interruptibly(interrupted, journal.Keep())
	}
	return func() { closeSource(journal) }, status
}

// fetchForLog is called when an open has lacked something. If that was of a write-ahead
// log, the bytes that decide where it belongs are here from then until release is called.
func (o *opener) fetchForLog(interrupted <-chan struct{}, in *fuse.OpenIn) (release func(), _ fuse.Status) {
	n, status := o.enter(in.NodeId)
	if !status.Ok() {
		return func() {}, status
	} else if !n.attached() {
		o.mu.Unlock()
		return func() {}, fuse.EAGAIN
	}
	view, name := n.parent.dir.view, n.name
	o.mu.Unlock()
	needed := view.OpenToPlace(o.ctx, name)
	for _, file := range needed {
		if status.Ok() && !file.Local {
			status = o.interruptibly(interrupted, file.Keep())
		}
	}
	return func() {
		for _, file := range needed {
			closeSource(file)
		}
	}, status
}

// interruptibly runs wait, whose context ends a little after a signal: see interruptGrace.
func (env *env) interruptibly(interrupted <-chan struct{}, wait func(context.Context) error) fuse.Status {
	ctx, cancel := context.WithCancel(env.ctx)
	defer cancel()
	go func() {
		select {
		case <-interrupted:
			time.AfterFunc(interruptGrace, cancel)
		case <-ctx.Done():
		}
	}()
	return env.status(wait(ctx))
}
