//go:build linux || darwin

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"lockbox/internal/files"
	"lockbox/internal/folder"
	"lockbox/internal/replica"
)

// Mount is a mounted folder. Its methods are safe for concurrent use.
type Mount struct {
	fs      *fileSystem
	dir     string
	cancel  context.CancelFunc
	stopped chan struct{}
	err     error // from stopping
}

// Start mounts f on dir, which is made if need be and must be empty. A mount
// that a killed daemon left there is cleared first. The folder stays mounted
// until Close, or until the device is no longer a member.
func Start(dir string, f *files.Folder, opts Options) (*Mount, error) {
	opts.Logger = cmp.Or(opts.Logger, slog.New(slog.DiscardHandler))
	if !isMember(f) {
		// Not an error: the device must still run, to say what happened to it.
		opts.Logger.Warn("not mounting, because this device is no longer a member")
		m := &Mount{fs: newFileSystem(f, opts), cancel: func() {}, stopped: make(chan struct{})}
		close(m.stopped)
		return m, nil
	}
	dir, err := prepare(dir, opts.Home)
	if err != nil {
		return nil, err
	}
	fs := newFileSystem(f, opts)
	if opts.Key != nil {
		fs.seen.opened.report(fs.seen.opened.load(opts.Home, opts.Key, fs.now()))
	}
	unwatch := f.Replica().Watch(fs.notices.changed)
	server, err := serve(fs, dir)
	if err != nil {
		unwatch()
		fs.seen.opened.close()
		return nil, fmt.Errorf("cannot mount on %s: %w; %s", dir, err, installHint)
	}
	ctx, cancel := context.WithCancel(context.Background())
	m := &Mount{fs: fs, dir: dir, cancel: cancel, stopped: make(chan struct{})}
	go func() {
		defer close(m.stopped)
		defer unwatch()
		m.err = m.run(ctx, server)
	}()
	return m, nil
}

func isMember(f *files.Folder) bool {
	return !errors.Is(f.Replica().View(func(*folder.Tree) {}), replica.ErrRemoved)
}

// run keeps the kernel's caches true until it is time to unmount.
func (m *Mount) run(ctx context.Context, server *conn) error {
	fs := m.fs
	defer server.close()
	var notifier sync.WaitGroup
	notifier.Go(func() { fs.notify(server) })
	defer notifier.Wait()

	removed := m.awaitEnd(ctx, server)
	// Programs that are still inside reach the file system until it is closed.
	// Their writes are refused first, so that none is accepted and then lost.
	fs.closing.Store(true)
	var err error
	if removed {
		fs.log.Warn("unmounting, because this device is no longer a member", "dir", m.dir)
	}
	select {
	case <-server.unmounted():
		fs.log.Warn("the folder was unmounted from outside; restart to mount it again", "dir", m.dir)
	default:
		if err = detach(m.dir); err != nil {
			err = fmt.Errorf("unmount %s: %w", m.dir, err)
		}
	}
	if !removed {
		err = errors.Join(err, fs.saveAll(context.WithoutCancel(ctx)))
	}
	fs.stop(server)
	return err
}

// awaitEnd reports whether the mount ends because the device was removed.
func (m *Mount) awaitEnd(ctx context.Context, server *conn) bool {
	for {
		changed := m.fs.folder.Replica().Changed(replica.Membership)
		if !isMember(m.fs.folder) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		case <-server.unmounted():
			return false
		}
	}
}

// Flush makes a version of each file that has been written and is still open.
func (m *Mount) Flush(ctx context.Context) error {
	if m.fs.closing.Load() {
		return nil
	}
	return m.fs.saveAll(ctx)
}

// Settle waits until the kernel has dropped what earlier changes made stale.
func (m *Mount) Settle(ctx context.Context) error {
	select {
	case <-m.fs.notices.barrier():
	case <-m.stopped:
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

// Unsaved counts the files that Flush would save.
func (m *Mount) Unsaved() int { return int(m.fs.unsavedCount.Load()) }

// Close saves the open files and unmounts. Call it before closing the device.
func (m *Mount) Close() error {
	m.cancel()
	<-m.stopped
	return m.err
}
