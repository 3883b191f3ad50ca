//go:build linux || darwin

package mount

import (
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/rules/folder"
)

// A browser answers the requests that find and list names.
type browser struct {
	*table
	seen     *seen
	listings map[uint64]*listing
}

func (b *browser) Lookup(interrupted <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if status := b.awaitReadyFor(interrupted, in.NodeId, name); !status.Ok() {
		return status
	}
	parent, status := b.enter(in.NodeId)
	if !status.Ok() {
		return status
	}
	defer b.mu.Unlock()
	if !parent.permits(in, fuse.X_OK) {
		return fuse.EACCES
	}
	if r, ok := b.retries[in.Pid]; ok && (r.missed == spot{} || r.missed == spot{parent, name} && time.Since(r.since) < time.Second) {
		return b.status(b.lookupAgain(in.Pid, r, parent, name, out))
	} else if ok {
		b.retries.end(in.Pid)
	}
	n, err := b.child(parent, name)
	if errors.Is(err, syscall.ENOENT) {
		if n = b.marker(parent, name); n != nil {
			b.reveal(n, out)
			out.SetEntryTimeout(0) // A real file may arrive.
			return fuse.OK
		}
	}
	if err == nil {
		b.reveal(n, out)
	}
	return b.status(err)
}

// lookupAgain finds a name for a thread that is repeating its call, and keeps the
// very version that it answers with.
func (b *browser) lookupAgain(thread uint32, r retry, parent *node, name string, out *fuse.EntryOut) error {
	n, err := b.child(parent, name)
	if err != nil {
		b.retries.end(thread)
		b.retries[thread] = retry{since: r.since, missed: spot{parent, name}}
		return err
	}
	r.missed = spot{}
	b.retries[thread] = r
	if n.kind == folder.File && !n.held() {
		closeSource(r.found)
		own := b.seen.ownMessage(thread, spot{parent, name})
		if r.found = own; own == nil {
			r.found, _ = parent.dir.view.Open(b.ctx, name) // The open reports any failure.
		}
		if b.retries[thread] = r; r.found != nil && !b.reconcile(n, spot{parent, name}, &r.found.Entry) {
			shown := n.ino
			b.forget(n, 0)
			if n = b.place(parent, name, &r.found.Entry); own != nil {
				n.ino = shown // cp refuses a file whose number is not the one that stat gave.
			}
		}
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

func (b *browser) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	n, status := b.enter(in.NodeId)
	if !status.Ok() {
		return nil, status
	}
	defer b.mu.Unlock()
	return []byte(n.extra.Target), fuse.OK
}
