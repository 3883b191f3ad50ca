package main

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

func TestASmallSwarmSeesEveryEviction(t *testing.T) {
	dir := t.TempDir()
	run := func(cmd *exec.Cmd) []byte {
		t.Helper()
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v\n%s", cmd.Args, err, out)
		}
		return out
	}
	lockbox := filepath.Join(dir, "lockbox")
	host := fmt.Sprintf("127.%d.%d.1", 1+rand.N(250), rand.N(250)) // Its ports are this test's alone.
	setting := []string{"--dir", filepath.Join(dir, "org"), "--hosts", host, "--circles", "70", "--evictions", "5", "--step", "100ms", "--ramp", "3s", "--patient", "--tail", "2m"}
	run(command(t, append([]string{"swarm", "prepare"}, setting...)...))
	run(exec.CommandContext(t.Context(), "go", "build", "-o", lockbox, "../lockbox"))
	run(command(t, append([]string{"swarm", "run", "--lockbox", lockbox, "--homes", dir, "--out", dir}, setting...)...))
	report := run(command(t, "swarm", "report", dir))
	for _, row := range []string{`eviction to seen, ms +5 +0 `, `hubs' return to seen, ms +1 +0 `, `hubs' return to attached, ms +222 +0 `} {
		if !regexp.MustCompile(row).Match(report) {
			t.Errorf("no row is like %q in\n%s", row, report)
		}
	}
	storm := run(command(t, "swarm", "storm", "--lockbox", lockbox, "--host", host, "--devices", "20", "--depot", "--waking", "--idle", "0"))
	if !regexp.MustCompile(`20 devices start .*\n.*20 devices wake `).Match(storm) {
		t.Errorf("the storm lacks a round:\n%s", storm)
	}
}
