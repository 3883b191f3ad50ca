package fusefs

import (
	"context"
	"errors"

	"lockbox/internal/front/mount"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	installHint  = "install macFUSE"
	capabilities = fuse.CAP_ATOMIC_O_TRUNC
)

// A conn is the kernel's end of a mount.
type conn struct {
	*fuse.Server
	done chan struct{}
}

// serve mounts fs on dir.
func serve(fs *adapter, dir string, host mount.Host) (*conn, error) {
	fs.core.Attach(host)
	server, err := fuse.NewServer(fs, dir, fs.options())
	if err != nil {
		return nil, err
	}
	c := &conn{server, make(chan struct{})}
	go func() {
		defer close(c.done)
		server.Serve()
	}()
	if err := server.WaitMount(); err != nil {
		return nil, errors.Join(err, detach(dir))
	}
	return c, nil
}

func (c *conn) unmounted() <-chan struct{} { return c.done }

// close has nothing to do, since detach has cut everyone off.
func (c *conn) close() {}

// detach unmounts dir even if it is in use.
func detach(dir string) error { return unix.Unmount(dir, unix.MNT_FORCE) }

func (c *conn) beforeDetach() {}

// followSleep has nothing to do, since macOS does not freeze processes to sleep.
func (c *conn) followSleep(context.Context, func()) {}
