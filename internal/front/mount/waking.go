package mount

import (
	"context"
	"errors"
	"syscall"

	"lockbox/internal/rules/folder"
)

// The kernel walks a path by the names that it has cached, and only the last step comes here. After a sleep
// those may lead through a directory that another device has moved. ESTALE has the kernel walk again.

// awaitByWay is await for the last step of a path. While the device catches up, it also waits to learn whether
// the request's directory, or its file's, is still where it was. It takes the lock.
func (t *table) awaitByWay(in Call, ready func(context.Context) error) (moved bool, err error) {
	r := t.folder.Replica()
	err = t.await(in.Interrupted, func(ctx context.Context) error {
		way, dir := t.wayTo(in.Node)
		leadsThere := func() bool {
			e, err := t.folder.Stat(t.ctx, way)
			return err == nil && e.IsDir() && e.Dir == dir
		}
		// If it has moved already, the kernel is being told, and this may be the call that it has repeated.
		if way == "" || !errors.Is(r.Ready(t.noWait), context.Canceled) || !leadsThere() {
			return ready(ctx)
		}
		if err := r.ReadyFor(ctx, folder.DirID{}, way); errors.Is(err, context.Canceled) {
			return err
		}
		err := ready(ctx)
		moved = !leadsThere()
		return err
	})
	return moved && err == nil, err
}

func (t *table) wayTo(id uint64) (path string, dir folder.DirID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.nodes[id]
	if n != nil && n.dir == nil {
		n = n.parent
	}
	if n == nil {
		return "", dir
	}
	return n.path(), n.dir.id
}

// awaitToOpen is awaitByWay for a request that opens its node.
func (t *table) awaitToOpen(in Call, ready func(context.Context) error) error {
	moved, err := t.awaitByWay(in, ready)
	if !moved {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.retries.begin(in.Pid) {
		return syscall.ESTALE
	}
	return nil
}

// isMisled reports whether a lookup is to fail because its directory has moved. If it only checks a name that the kernel
// has, the kernel does not walk again: it drops the name and asks for it anew, so that request must fail too.
func (b *browser) isMisled(thread uint32, at spot, moved bool) bool {
	again := b.misled[thread] == at
	delete(b.misled, thread)
	if moved && at.parent.dir != nil && at.parent.dir.children[at.name] != nil {
		b.misled[thread] = at
	}
	return moved || again
}
