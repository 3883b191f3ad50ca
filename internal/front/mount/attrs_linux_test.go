package mount_test

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func (d *device) protect(name string) {
	d.t.Helper()
	must(d.t, os.Chmod(d.path(name), 0o600))
	must(d.t, unix.Setxattr(d.path(name), "user.tag", []byte("x"), 0))
}

func (d *device) awaitProtected(name string) {
	d.t.Helper()
	d.world.Eventually(fmt.Sprintf("%s has the attributes of %s", d.Name, name), func() error {
		if info, err := os.Stat(d.path(name)); err != nil {
			return err
		} else if info.Mode() != 0o600 {
			return fmt.Errorf("its mode is %v", info.Mode())
		}
		_, err := unix.Getxattr(d.path(name), "user.tag", nil)
		return err
	})
}

func TestSaveKeepsAttributesSetElsewhere(t *testing.T) {
	a, b := pair(t, "dd")
	a.write("f", "0123456789abcdef")
	sync(a, b)
	want := a.update("f", "0123456789abcdef")
	b.protect("f")
	b.Run("sync", "--wait", "all")
	sync(a, b)
	b.expect("f", want)
	a.awaitProtected("f")
	b.awaitProtected("f")
}

func TestMergedAttributesShow(t *testing.T) {
	a, b := pair(t)
	a.write("f", "one\n")
	apart(a, b, func() { a.protect("f") }, func() { b.sh(`echo two >> f`) })
	b.awaitProtected("f")
	b.sh(`echo three >> f`)
	sync(b, a)
	a.awaitProtected("f")
}

func TestAttributesOfOpenFilesSurviveAKill(t *testing.T) {
	a, b := pair(t, "dd")
	a.write("old", "0123456789abcdef")
	sync(a, b)
	want := a.update("old", "0123456789abcdef")
	fmt.Fprint(a.start(`exec dd bs=1 seek=1 of=new`).in, "x")
	a.awaitDrafts(2)
	a.eventually("new", "\x00x")
	a.protect("old")
	a.protect("new")
	b.awaitProtected("old")
	// A later file's draft shows that the keeper has been round since.
	fmt.Fprint(a.start(`exec dd bs=1 seek=1 of=later`).in, "x")
	a.awaitDrafts(3)
	a.kill()
	a.up()
	a.eventually("old", want)
	a.awaitProtected("old")
	a.awaitProtected(a.awaitUnfinished("new", "\x00x"))
}
