package mount_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMountPointIsWhereItsLinksLead(t *testing.T) {
	a, b := pair(t)
	a.Stop()
	top := t.TempDir()
	for _, dir := range []string{"disk/work", "disk/vault", "user"} {
		must(t, os.MkdirAll(filepath.Join(top, dir), 0o700))
	}
	for link, target := range map[string]string{"user/work": top + "/disk/work", "disk/work/Lockbox": "../next", "disk/next": "vault", "home": a.Home} {
		must(t, os.Symlink(target, filepath.Join(top, link)))
	}
	if out := a.Try(nil, "up", "--no-lan", "--mount", top+"/home/files"); !strings.Contains(out.Stderr, "inside the device's home") {
		t.Errorf("a mount in the home gave %q", out.Stderr)
	}
	a.dir = top + "/user/work/Lockbox"
	for _, text := range []string{"at first", "over a dead mount"} {
		a.up()
		a.write("f", text)
		sync(a, b)
		b.expect("f", text)
		a.Kill()
	}
	a.up()
	a.Stop()
}
