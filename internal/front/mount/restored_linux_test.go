package mount_test

import (
	"os"
	"os/exec"
	"testing"
)

func TestRestoredDeviceKeepsItsOwnUnseenVersion(t *testing.T) {
	a, b := pair(t)
	backup, lone := a.world.Path("backup"), a.world.WriteFile("lone", "first")
	a.sh(`mkdir in-place renamed vim put; for d in in-place renamed vim; do printf first > $d/f; done`)
	a.Run("put", lone, "put/f")
	sync(a, b)
	a.Stop()
	must(t, exec.Command("cp", "-a", a.Home, backup).Run())
	a.up()
	dirs := []string{"in-place", "renamed", "vim", "put"}
	for _, dir := range dirs {
		a.Put(dir+"/f", "second")
	}
	sync(a, b)
	a.Stop()
	b.Stop()
	must(t, os.RemoveAll(a.Home))
	must(t, os.Rename(backup, a.Home))
	a.up()
	for _, dir := range dirs[:3] {
		a.expect(dir+"/f", "first")
	}
	b.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	a.Stop() // It must still know after a restart.
	a.up()

	a.write("in-place/f", "stale")
	a.write("renamed/new", "stale")
	must(t, os.Rename(a.path("renamed/new"), a.path("renamed/f")))
	must(t, os.Rename(a.path("vim/f"), a.path("vim/f~")))
	a.write("vim/f", "stale")
	must(t, os.Remove(a.path("vim/f~")))
	a.Run("put", a.world.WriteFile("lone", "stale"), "put/f")
	sync(a, b)
	for _, dir := range dirs {
		b.expectFiles(dir, "second", "stale")
	}
}
