//go:build linux

package e2e

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestALogThatNobodyReadsStopsNothing(t *testing.T) {
	for name, spoil := range map[string]func(r, w *os.File) error{
		"stalled": func(_, w *os.File) error { return fillPipe(w) },
		"closed":  func(r, _ *os.File) error { return r.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := proctest.New(t)
			org := w.Org(1)
			devices := org.Circle("ana", "laptop", "desktop", "lost")
			laptop := devices[0]
			for _, n := range []*node{org.Hubs[0], laptop} {
				n.Stop()
				unread, log, err := os.Pipe()
				must(t, err)
				must(t, spoil(unread, log))
				cmd := n.Command(t.Context(), append(n.Serve, "--listen", n.Addr)...)
				cmd.Stderr = log
				must(t, cmd.Start())
				t.Cleanup(func() { _, _, _ = cmd.Wait(), unread.Close(), log.Close() })
			}
			w.Eventually("the laptop is on the hub", func() error {
				if s, err := laptop.Machine.Status(); err != nil || !s.HubConnected {
					return os.ErrNotExist
				}
				return nil
			})
			org.Admin.Run("admin", "evict", "ana", "lost", "--yes")
			laptop.Await("hears of the eviction", func(s api.Status) bool { return len(s.Members) == 2 })
			laptop.Run("lock")
		})
	}
}

// fillPipe leaves no room for another byte.
func fillPipe(w *os.File) error {
	size, err := unix.FcntlInt(w.Fd(), unix.F_SETPIPE_SZ, os.Getpagesize())
	if err == nil {
		_, err = w.Write(make([]byte, size))
	}
	return err
}
