package mount_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/test/proctest"
)

func TestLostContentFailsAReadAndAWrite(t *testing.T) {
	a, b := pair(t)
	content := proctest.Random(300_000)
	a.write("f", content)
	sync(a, b)
	a.Stop()
	b.Stop()
	must(t, os.RemoveAll(filepath.Join(b.Home, "store", "chunks")))
	b.up()
	f := b.open("f", os.O_RDWR)
	_, readErr := f.Read(make([]byte, 10))
	_, writeErr := f.WriteString("x")
	must(t, f.Close())
	if !errors.Is(readErr, unix.EHOSTDOWN) || !errors.Is(writeErr, unix.EHOSTDOWN) {
		t.Errorf("reading gives %v, and writing %v", readErr, writeErr)
	}
	a.up()
	a.world.Settle(a.Node, b.Node)
	b.expect("f", content)
}

func TestOldStoreCallsNoVersionCurrentAndNoDirectoryEmpty(t *testing.T) {
	a, b := pair(t)
	a.write("f", "old")
	a.sh("mkdir d")
	sync(a, b)
	a.Stop()
	store, backup := filepath.Join(a.Home, "store"), filepath.Join(t.TempDir(), "store")
	must(t, os.CopyFS(backup, os.DirFS(store)))
	a.up()
	a.write("f", "newer")
	a.write("d/x", "x")
	sync(a, b)
	a.Stop()
	b.Stop()
	must(t, errors.Join(os.RemoveAll(store), os.CopyFS(store, os.DirFS(backup))))
	a.up()
	if r := a.Try(nil, "history", "f"); r.Status == 0 {
		t.Errorf("history says %q", r.Stdout)
	}
	if err := os.Remove(a.path("d")); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("rmdir gives %v", err)
	}
	b.up()
	a.world.Settle(a.Node, b.Node)
	a.Run("history", "f")
	a.expect("d/x", "x")
}
