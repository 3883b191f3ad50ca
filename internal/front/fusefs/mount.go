//go:build linux || darwin

package fusefs

import (
	"context"
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"

	"lockbox/internal/front/mount"
)

// Mount serves core on dir, which must be empty.
func (d Driver) Mount(core *mount.FS, dir string) (mount.Conn, error) {
	m := &mounted{followsSleep: d.FollowSleep}
	err := CoverEmpty(dir, func() (err error) {
		if m.where, m.unfollow, err = follow(dir); err != nil {
			return err
		}
		if m.conn, err = serve(newAdapter(core, d.Helper), dir, mount.Host{MountPoint: m.where}); err != nil {
			m.unfollow()
			return fmt.Errorf("cannot mount on %s: %w; %s", dir, err, installHint)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return m, nil
}

// mounted is a mount.Conn. A notice that fails means that the kernel has nothing to drop.
type mounted struct {
	conn         *conn
	where        func() string
	unfollow     func()
	followsSleep bool
}

func (m *mounted) DropAttrs(node uint64) bool          { return m.conn.InodeNotify(node, -1, 0) != fuse.ENOENT }
func (m *mounted) DropPages(node uint64)               { m.conn.InodeNotify(node, 0, 0) }
func (m *mounted) DropName(parent uint64, name string) { m.conn.EntryNotify(parent, name) }
func (m *mounted) Unmounted() <-chan struct{}          { return m.conn.unmounted() }

func (m *mounted) Detach() error {
	m.conn.beforeDetach()
	return detach(m.where())
}

func (m *mounted) FollowSleep(ctx context.Context, beforeSleep func()) {
	if m.followsSleep {
		m.conn.followSleep(ctx, beforeSleep)
	}
}

func (m *mounted) Close() {
	m.conn.close()
	m.unfollow()
}
