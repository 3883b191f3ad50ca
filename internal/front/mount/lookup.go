package mount

import (
	"cmp"
	"errors"
	"syscall"
	"time"

	"lockbox/internal/rules/folder"
)

// A browser answers the requests that find and list names.
type browser struct {
	*table
	seen     *seen
	listings map[uint64]*listing
	misled   map[uint32]spot // see isMisled
}

func (b *browser) Lookup(in Call, name string, out *Entry) error {
	moved, err := b.awaitByWay(in, b.readyFor(in.Node, name, false))
	if err != nil {
		return err
	}
	parent, err := b.enter(in.Node)
	if err != nil {
		return err
	}
	defer b.mu.Unlock()
	if b.isMisled(in.Pid, spot{parent, name}, moved) {
		return syscall.ESTALE
	} else if !parent.permits(in, mayRun) {
		return syscall.EACCES
	}
	if r, ok := b.retries[in.Pid]; ok && (r.missed == spot{} || r.missed == spot{parent, name} && time.Since(r.since) < time.Second) {
		return b.lookupAgain(in.Pid, r, parent, name, out)
	} else if ok {
		b.retries.end(in.Pid)
	}
	n, err := b.child(parent, name)
	if errors.Is(err, syscall.ENOENT) {
		b.seen.findsNothing(in.Pid, spot{parent, name})
		if n = cmp.Or(b.marker(parent, name), b.selfLink(parent, name)); n != nil {
			b.reveal(n, out)
			out.CacheName = false // A real file may arrive.
			return nil
		}
	}
	if err == nil {
		b.reveal(n, out)
	}
	return err
}

// lookupAgain finds a name for a thread that is repeating its call, and keeps the
// very version that it answers with.
func (b *browser) lookupAgain(thread uint32, r retry, parent *node, name string, out *Entry) error {
	r.astray = r.astray || b.hasLostWay(parent, r.walked)
	b.keepWay(spot{parent, name})
	n, err := b.child(parent, name)
	if r.walked = time.Now(); err != nil {
		b.retries.end(thread)
		b.retries[thread] = retry{since: r.since, walked: r.walked, astray: r.astray, missed: spot{parent, name}}
		return err
	}
	r.missed, r.at = spot{}, spot{parent, name}
	b.retries[thread] = r
	if n.kind == folder.File && !n.held() {
		closeSource(r.found)
		r.found, _ = parent.dir.view.Open(b.ctx, name) // The open reports any failure.
		if b.retries[thread] = r; r.found != nil && !b.reconcile(n, spot{parent, name}, &r.found.Entry) {
			b.forget(n, 0)
			n = b.place(parent, name, &r.found.Entry)
		}
		r.keepPromise(thread, n)
	}
	b.reveal(n, out)
	return nil
}

func (b *browser) Forget(id, lookups uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := b.nodes[id]; n != nil {
		b.forget(n, lookups)
	}
}

func (b *browser) Readlink(in Call) ([]byte, error) {
	n, err := b.enter(in.Node)
	if err != nil {
		return nil, err
	}
	defer b.mu.Unlock()
	return []byte(n.extra.Target), nil
}
