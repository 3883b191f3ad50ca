package mount_test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/test/proctest"
)

func TestADeviceAnswersOnceItsMountShows(t *testing.T) {
	a, _ := pair(t)
	a.Stop()
	up := a.Command(t.Context(), "up", "--no-lan", "--listen", a.Addr, "--mount", a.dir)
	if err := up.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = up.Process.Signal(syscall.SIGTERM), up.Wait() }()
	for deadline := time.Now().Add(proctest.Patience); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		if table, _ := os.ReadFile("/proc/self/mounts"); strings.Contains(string(table), " "+strings.ReplaceAll(a.dir, " ", `\040`)+" ") {
			break
		}
	}
	if _, err := a.Machine.Status(); err != nil {
		t.Errorf("the folder is mounted, and status says %v", err)
	}
}
