package mount_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/test/proctest"
)

func TestMountFollowsARenameAboveIt(t *testing.T) {
	need(t) // not parallel: another test's child would close the file too
	w := proctest.New(t)
	a := newDevice(t, w, "laptop")
	a.dir = w.Path("work/files")
	a.Init()
	a.up()
	a.write("f", "....")
	must(t, os.Rename(w.Path("work"), w.Path("job")))
	a.dir = filepath.Join(w.Path("job"), "files")
	t.Cleanup(func() { _ = exec.Command("fusermount3", "-uzq", a.dir).Run() }) // if the test fails
	mapped := mapFile(a, "f", 4)
	copy(mapped, "sent")
	if a.Run("sync", "--wait", "saved"); a.Cat("f") != "sent" {
		t.Error("sync left the mapped write out")
	}
	must(t, unix.Munmap(mapped))
	if a.Stop(); a.mounted() {
		t.Error("a dead mount is left")
	}
}
