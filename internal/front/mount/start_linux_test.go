package mount_test

import (
	"os/exec"
	"testing"
	"time"

	"lockbox/test/proctest"
)

func TestKillWhileMountingEndsTheDevice(t *testing.T) {
	t.Parallel()
	need(t)
	a := newDevice(t, proctest.New(t), "laptop")
	a.Init()
	for round := 0; round < 60 && !t.Failed(); round++ {
		up := a.Command(t.Context(), "up", "--no-lan", "--listen", a.Addr, "--mount", a.dir)
		must(t, up.Start())
		for start := time.Now(); !a.mounted(); {
			if time.Since(start) > proctest.Patience {
				t.Fatal("it does not mount")
			}
		}
		time.Sleep(time.Duration(round) * 50 * time.Microsecond) // to reach each moment after it
		stuck := time.AfterFunc(time.Minute, func() {
			t.Error("the killed device does not end")
			_ = exec.Command("umount", "--force", "--no-canonicalize", a.dir).Run() // The test has failed anyway.
		})
		must(t, up.Process.Kill())
		_ = up.Wait() // It was killed.
		stuck.Stop()
		a.world.Eventually("the dead mount is cleared", func() error {
			_ = exec.Command("fusermount3", "-uzq", a.dir).Run() // What counts is below.
			return errIf(a.mounted(), "it is not")
		})
	}
}
