package mount_test

import (
	"os"
	"os/exec"
	"testing"

	"lockbox/test/proctest"
)

// TestUnprivilegedUser runs the device and its programs as an ordinary user: the
// one who runs the tests, or nobody if that is root.
func TestUnprivilegedUser(t *testing.T) {
	need(t, "setpriv")
	w := proctest.New(t)
	a := newDevice(t, w, "laptop")
	asUser := ""
	if os.Geteuid() == 0 {
		if info, err := os.Stat("/dev/fuse"); err != nil || info.Mode()&0o006 != 0o006 {
			t.Skip("/dev/fuse is closed to other users")
		}
		asUser = "setpriv --reuid 65534 --regid 65534 --clear-groups --pdeathsig keep "
		must(t, exec.Command("cp", w.Binary, w.Path("program")).Run())
		a.Program = w.WriteFile("wrapper", "#!/bin/sh\nexec "+asUser+w.Path("program")+` "$@"`)
		must(t, os.Chmod(a.Program, 0o700))
		must(t, exec.Command("chown", "-R", "65534", w.Dir).Run())
	}
	sh := func(script string) {
		t.Helper()
		out, err := exec.Command("sh", "-c", asUser+`sh -exc "$0" sh "$1"`, `cd "$1"; no() { if ("$@"); then exit 1; fi; }; `+script, a.dir).CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	a.Init()
	a.up()
	sh(`echo one > f; mkdir d; echo two > d/g; chmod 400 f; chmod 500 d; sync f
		no tee f; no truncate -s 0 f; no test -w f; no touch d/new; no rm -f d/g; no mv d/g g; no chown 0 f
		chmod 200 f; no cat f; chmod 600 f; (umask 777; echo three > locked); sync .`)
	sh(`echo x > tool; chmod 6755 tool; echo y >> tool; mkdir shut; echo x > shut/f; chmod 600 shut`)
	a.Run("sync", "--wait", "saved")
	sh(`no test -u tool; no test -g tool; no cat shut/f`)
	a.kill()
	must(t, exec.Command("fusermount3", "-uz", a.dir).Run())
	sh(`no touch autosave`)
	a.up()
	a.kill()
	a.up()
	sh(`grep one f; grep two d/g; no cat locked; chmod 400 locked; grep three locked`)
	if a.Stop(); a.mounted() {
		t.Error("the mount outlived its daemon")
	}
}
