//go:build windows || libfuse

package winfs

import (
	"context"
	"fmt"

	"github.com/winfsp/cgofuse/fuse"
)

// A conn is a mount.Conn. The system is told to cache nothing, so there is nothing to drop.
type conn struct {
	host  *fuse.FileSystemHost
	ended chan struct{}
}

func newConn(fs fuse.FileSystemInterface) *conn {
	return &conn{host: fuse.NewFileSystemHost(fs), ended: make(chan struct{})}
}

// serve returns once started is closed, or the mount has failed.
func (c *conn) serve(dir, options string, started <-chan struct{}) error {
	go func() {
		defer close(c.ended)
		c.host.Mount(dir, []string{"-o", options})
	}()
	select {
	case <-started:
		return nil
	case <-c.ended:
		return refused(dir)
	}
}

func refused(dir string) error {
	return fmt.Errorf("cannot mount on %s: the file system driver refused, so choose another place, or install the driver again", dir)
}

func (*conn) DropAttrs(uint64) bool               { return true }
func (*conn) DropPages(uint64)                    {}
func (*conn) DropName(uint64, string)             {}
func (*conn) FollowSleep(context.Context, func()) {}
func (c *conn) Unmounted() <-chan struct{}        { return c.ended }

func (c *conn) Detach() error {
	c.host.Unmount() // It fails if a signal has unmounted already.
	return nil
}
