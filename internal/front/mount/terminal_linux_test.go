package mount_test

import (
	"regexp"
	"strings"
	"testing"
)

func TestUpSpeaksToAPerson(t *testing.T) {
	a, b := pair(t, "script")
	longID := regexp.MustCompile(`[0-9a-f]{64}`)
	if log := a.Log(); !strings.Contains(log, "msg=mounted") || longID.MatchString(log) {
		t.Errorf("the log is %s", log)
	}
	a.Stop()
	up := a.Command(t.Context(), "up", "--no-lan", "--listen", a.Addr, "--mount", a.dir)
	t.Cleanup(func() {
		a.world.Eventually("it has unmounted", func() error { return errIf(a.mounted(), "it has not") })
	})
	terminal := (&device{t: t, dir: a.world.Dir, env: up.Env}).start(`exec env --default-signal=HUP script -qec "exec $1" /dev/null`,
		"'"+strings.Join(up.Args, "' '")+"'")
	for missing := 3; missing > 0; {
		if !terminal.scan() {
			t.Fatalf("%d lines never came", missing)
		}
		line := terminal.out.Text()
		if strings.Contains(line, "msg=") || longID.MatchString(line) {
			t.Errorf("it printed %q", line)
		}
		for _, want := range []string{"The folder is mounted at " + a.dir, "Running as laptop", "Connected to " + b.Name} {
			if strings.Contains(line, want) {
				missing--
			}
		}
	}
}
