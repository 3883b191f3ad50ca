package mount_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

func TestDoctorTriesAMountAndLeavesItAsItWas(t *testing.T) {
	t.Parallel()
	need(t)
	a := newDevice(t, proctest.New(t), "laptop")
	a.Init()
	a.up()
	a.write("saved", "the user's")
	a.Run("doctor", "--mount", a.dir)
	if got := a.sh("ls -A; cat saved"); got != "saved\nthe user's" {
		t.Errorf("the folder now has %q", got)
	}
	a.kill()
	for _, dir := range []string{a.dir, t.TempDir()} {
		out, err := exec.Command(os.Getenv(proctest.BinaryVar), "doctor", "--home", t.TempDir(), "--mount", dir).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "FAILED  Find the folder") {
			t.Errorf("%s: %v, %s", dir, err, out)
		}
	}
}
