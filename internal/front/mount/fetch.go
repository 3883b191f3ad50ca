package mount

import (
	"context"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/rules/sqlite"
)

// A change to a file that is not here waits until all of it is. These wait under no
// lock, so that other programs go on and the waiting one can be interrupted.

// fetch is called before a change that keeps some of a file's bytes.
func (ch *changer) fetch(interrupted <-chan struct{}, f *openFile) error {
	f.mu.RLock()
	if f.whole || f.source == nil || f.source.Local {
		f.mu.RUnlock()
		return nil
	}
	fetch := f.source.Keep()
	f.mu.RUnlock()
	err := ch.interruptibly(interrupted, fetch)
	if err == nil {
		f.mu.Lock()
		f.whole = true
		f.mu.Unlock()
	}
	return err
}

// fetchSource is called before a rename. If that saves a file's bytes over another
// file's, they are here from then until release is called.
func (nm *namer) fetchSource(in RenameCall, from, to string) (release func(), _ error) {
	release = func() {}
	parent, err := nm.enter(in.Node)
	if err != nil {
		return release, err
	}
	view, over := parent.dir.view, nm.nodes[in.NewDir].dir.children[to] != nil
	if nm.mu.Unlock(); !over {
		return release, nil
	}
	source, err := view.Open(nm.ctx, from)
	if err != nil {
		return release, nil // It has no bytes, or the rename will say what is wrong.
	} else if !source.Local {
		err = nm.interruptibly(in.Interrupted, source.Keep())
	}
	return func() { closeSource(source) }, err
}

// fetchJournal is called before an open. If only a file's bytes can tell whether it is a spent journal,
// they are here from then until release is called.
func (o *opener) fetchJournal(in OpenCall) (release func(), _ error) {
	release = func() {}
	n, err := o.enter(in.Node)
	if err != nil {
		return release, err
	} else if !strings.HasSuffix(n.name, sqlite.Journal) || n.held() || !n.attached() || in.Flags&syscall.O_TRUNC != 0 {
		o.mu.Unlock()
		return release, nil
	}
	view, name := n.parent.dir.view, n.name
	o.mu.Unlock()
	journal, err := view.Open(o.ctx, name)
	if err != nil {
		return release, nil // The open will say what is wrong.
	} else if !journal.Local && view.MayBeSpentJournal(o.ctx, name, &journal.Entry) {
		err = o.interruptibly(in.Interrupted, journal.Keep())
	}
	return func() { closeSource(journal) }, err
}

// fetchForLog is called when an open has lacked something. If that was of a write-ahead
// log, the bytes that decide where it belongs are here from then until release is called.
func (o *opener) fetchForLog(in OpenCall) (release func(), _ error) {
	n, err := o.enter(in.Node)
	if err != nil {
		return func() {}, err
	} else if !n.attached() {
		o.mu.Unlock()
		return func() {}, syscall.EAGAIN
	}
	view, name := n.parent.dir.view, n.name
	o.mu.Unlock()
	needed := view.OpenToPlace(o.ctx, name)
	for _, file := range needed {
		if err == nil && !file.Local {
			err = o.interruptibly(in.Interrupted, file.Keep())
		}
	}
	return func() {
		for _, file := range needed {
			closeSource(file)
		}
	}, err
}

// interruptibly runs wait, whose context ends a little after a signal: see interruptGrace.
func (env *env) interruptibly(interrupted <-chan struct{}, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(env.ctx)
	defer cancel()
	go func() {
		select {
		case <-interrupted:
			time.AfterFunc(interruptGrace, cancel)
		case <-ctx.Done():
		}
	}()
	return wait(ctx)
}
