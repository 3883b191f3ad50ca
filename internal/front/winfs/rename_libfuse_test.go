//go:build libfuse

package winfs

import (
	"testing"

	"github.com/winfsp/cgofuse/fuse"

	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
	"lockbox/internal/front/mount"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/storage/identity"
	"lockbox/test/proctest"
)

func TestMain(m *testing.M) { proctest.Main(m) }

// WinFsp holds one lock for the whole volume during a rename.
func TestARenameDoesNotWaitForADownload(t *testing.T) {
	for name, target := range map[string]string{"over a file": "/old", "over an ignored file": "/old.tmp"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := proctest.New(t)
			holders, cache, film := w.Circle("laptop", "desktop"), w.Node("cache"), proctest.Random(3<<20)
			holders[0].Put(".lockboxignore", "*.tmp\n")
			holders[0].Put("film", film)
			cache.Join(holders[0])
			cache.Up("--cache-size", "1MiB")
			cache.Run("sync")
			cache.Await("lacks the film", func(s api.Status) bool { return s.Absent == 1 && s.AbsentUnsynced == 0 })
			cache.Run("history", "--purge", "film", "--yes") // This frees any pieces of it.
			cache.Await("has none of it", func(s api.Status) bool { return s.Stored < 1<<20 })
			cache.Stop()

			d := must.Get(device.Start(device.Config{Home: cache.Home, Listen: cache.Addr, Secret: identity.Unlock(identity.User{File: w.Path("unlock")})}))
			t.Cleanup(func() { d.Close() })
			must.Get(0, d.Replica().Ready(t.Context()))
			v := volumeOf(t, d, mount.Options{Home: cache.Home, Key: d.LocalKey(drafts.KeyUse)})
			v.write(target, "old")
			v.gives(v.Rename("/film", "/moved"), 0)
			v.gives(v.Rename("/moved", target), -fuse.EBUSY)
			w.Eventually("it can be renamed", func() error {
				if status := v.Rename("/moved", target); status != 0 {
					return fuse.Error(status)
				}
				return nil
			})
			holders[0].Stop()
			holders[1].Stop()
			fh := v.createFile(target, fuse.O_RDONLY)
			defer v.closeFile(fh)
			v.reads(target, fh, film)
		})
	}
}
