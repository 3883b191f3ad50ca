package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"

	"lockbox/test/lab/check"
	"lockbox/test/lab/report"
	"lockbox/test/lab/stage"
	"lockbox/test/room"
)

// asProgram makes the test binary act as lockbox-lab, which a run needs in
// order to start its processes.
const asProgram = "LOCKBOX_LAB_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	room.Require()
	os.Exit(m.Run())
}

// This workload has each kind of operation and fault, but no circle has two steps whose order
// matters. So it has one right outcome however late any of them comes.
const smoke = "testdata/any-pace.json"

func command(t testing.TB, args ...string) *exec.Cmd {
	if runtime.GOOS != "linux" {
		t.Skip("the lab runs on Linux")
	}
	// A workload goes by the clock, and its faults are a second or so from its saves. So it
	// takes the processors ahead of other packages' tests. Without root, nice only warns.
	cmd := exec.CommandContext(t.Context(), "nice", append([]string{"-n", "-15", os.Args[0]}, args...)...)
	cmd.Env = append(os.Environ(), asProgram+"=1")
	return cmd
}

func lab(t *testing.T, args ...string) *report.Report {
	t.Helper()
	cmd := command(t, append(args, "--json")...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	r := new(report.Report)
	if err != nil || json.Unmarshal(out, r) != nil || bytes.Contains(stderr.Bytes(), []byte("DATA RACE")) {
		t.Fatalf("%v: %v\n%s\n%s", args, err, &stderr, out)
	}
	return r
}

func checkPromises(t *testing.T, r *report.Report) {
	t.Helper()
	for _, name := range check.Names {
		if !r.Checks[name] {
			t.Errorf("%s failed: %v", name, r.SomeFailures)
		}
	}
}

func checkSmoke(t *testing.T, r *report.Report) {
	t.Helper()
	checkPromises(t, r)
	if r.Synced.Count < 100 || r.Synced.Never+r.Readable.Never > 0 || r.Rewrapped.Count != 3 || r.HubKilled.Never > 0 || r.Errors > 0 {
		t.Errorf("the run fell short:\n%s", r.Table())
	}
}

func TestSmoke(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"shared": nil, "processes": {"--processes"}, "mount": {"--mount"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := os.Stat("/dev/fuse"); err != nil && name == "mount" {
				t.Skip("this machine has no FUSE")
			}
			checkSmoke(t, lab(t, append([]string{"run", smoke, "--dir", t.TempDir()}, flags...)...))
		})
	}
}

// This workload races a join against an eviction, and loses two disks of one circle. Which of
// its reads are refused goes by its pace, but no check may fail.
func TestSmokeWithRaces(t *testing.T) {
	t.Parallel()
	r := lab(t, "run", "../../test/workloads/smoke.json", "--dir", t.TempDir())
	checkPromises(t, r)
	if r.Synced.Count < 100 || r.Rewrapped.Count != 3 || r.HubKilled.Never > 0 {
		t.Errorf("the run fell short:\n%s", r.Table())
	}
}

func TestSmokeInShards(t *testing.T) {
	t.Parallel()
	checkSmoke(t, inShards(t, smoke, 9000))
}

func TestDaysInShards(t *testing.T) {
	t.Parallel()
	r := inShards(t, "testdata/short-days.json", 9100)
	checkPromises(t, r)
	if r.Days == nil || r.ThereOf < 30 || r.ThereBest <= r.ThereBestNoDepot || r.TookWorkOf != 2 || r.Synced.Count == 0 || r.Synced.Never > 0 || r.TurnedAway == 0 {
		t.Errorf("the run fell short:\n%s", r.Table())
	}
}

func TestAllDormantDevicesReturnAtOnce(t *testing.T) {
	t.Parallel()
	r := lab(t, "run", "testdata/drawers.json", "--all-at-once", "--dir", t.TempDir())
	checkPromises(t, r)
	if r.Rewrapped.Count != 5 || r.Rewrapped.Never+r.Errors > 0 {
		t.Errorf("the run fell short:\n%s", r.Table())
	}
}

func TestARunStartsFromAnEarlierSetup(t *testing.T) {
	t.Parallel()
	const workload = "testdata/short-days.json"
	setup, used := t.TempDir(), t.TempDir()
	if out, err := command(t, "run", workload, "--only-setup", "--dir", setup).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	r := lab(t, "run", workload, "--from", setup, "--tidy", "--dir", used)
	checkPromises(t, r)
	if r.ThereOf < 30 || r.TookWorkOf != 2 || r.Synced.Never > 0 {
		t.Errorf("the run fell short:\n%s", r.Table())
	}
	for complaint, flags := range map[string][]string{"another workload": {"--from", setup, "--seed", "77"}, "not a setup": {"--from", used}} {
		out, err := command(t, append([]string{"run", workload, "--dir", t.TempDir()}, flags...)...).CombinedOutput()
		if err == nil || !bytes.Contains(out, []byte(complaint)) {
			t.Errorf("%v gives %v\n%s", flags, err, out)
		}
	}
}

func inShards(t *testing.T, workload string, port int) *report.Report {
	// Each shard has a loopback address made from this process's id, so that no
	// other test wants its ports.
	var hosts []string
	for shard := range 3 {
		pid := os.Getpid()
		hosts = append(hosts, fmt.Sprintf("127.%d.%d.%d:%d", 1+shard<<6+pid>>16, pid>>8&255, pid&255, port))
	}
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	args := func(shard int) []string {
		return []string{"run", workload, "--hosts", strings.Join(hosts, ","), "--shard", fmt.Sprint(shard), "--dir", dirs[shard]}
	}
	var others sync.WaitGroup
	t.Cleanup(others.Wait)
	for shard := 1; shard < len(hosts); shard++ {
		cmd := command(t, args(shard)...)
		others.Go(func() {
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Errorf("shard %d: %v\n%s", shard, err, out)
			}
		})
	}
	r := lab(t, args(0)...)
	others.Wait()

	judge := []string{"judge"}
	for shard, dir := range dirs {
		judge = append(judge, stage.Dir(dir).Record(shard))
	}
	if again := lab(t, judge...); again.Table() != r.Table() {
		t.Errorf("the shards' own records give\n%s\nand their copies\n%s", again.Table(), r.Table())
	}
	return r
}
