package main

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/front/demo/machine"
)

// verdicts runs the tests of testdata/sample apart, and returns the last that go test said of each. The package's is under "".
func verdicts(t *testing.T, flags ...string) (said map[string]string, dir string) {
	t.Helper()
	dir = t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", dir, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	cmd := exec.CommandContext(t.Context(), "go", append([]string{"test", "./testdata/sample", "-json", "-vet=off", "-count=1", "-exec", "'" + filepath.Join(dir, "apart") + "'"}, flags...)...)
	cmd.Env = append(os.Environ(), "SAMPLE_DIR="+dir)
	out, _ := cmd.Output() // Its events say how it ended.
	said = map[string]string{}
	for line := range bytes.Lines(out) {
		var event struct{ Action, Test string }
		if err := json.Unmarshal(line, &event); err != nil {
			t.Fatal(err)
		}
		if event.Action == "pass" || event.Action == "fail" || event.Action == "skip" {
			said[event.Test] = event.Action
		}
	}
	return said, dir
}

func TestEveryKindOfTestRunsAndEveryKindOfFailureCounts(t *testing.T) {
	for pattern, want := range map[string]map[string]string{
		"Good": {
			"": "pass", "TestGood": "pass", "TestGood/part": "pass", "TestGoodSkip": "skip",
			"FuzzGood": "pass", "FuzzGood/seed#0": "pass", "Example_toGood": "pass",
		},
		"Good$/part":    {"": "pass", "TestGood": "pass", "TestGood/part": "pass", "FuzzGood": "pass", "Example_toGood": "pass"},
		"Parallel":      {"": "pass", "TestParallel": "pass"},
		"Fails|Skip":    {"": "fail", "TestFails": "fail", "TestGoodSkip": "skip"},
		"Dies":          {"": "fail", "TestDies": "fail"},
		"LeftOut":       {"": "fail", "TestLeftOut": "fail"},
		"SpoilsTheExit": {"": "fail", "TestSpoilsTheExit": "fail"},
	} {
		if got, _ := verdicts(t, "-run", pattern); !maps.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", pattern, got, want)
		}
	}
}

func TestAHungTestIsNamed(t *testing.T) {
	if got, _ := verdicts(t, "-run", "Hangs", "-timeout", "1s"); got["TestHangs"] != "fail" || got[""] != "fail" {
		t.Errorf("got %v", got)
	}
}

func TestAProcessEndsWithTheTestThatStartedIt(t *testing.T) {
	got, dir := verdicts(t, "-run", "LeavesAChild")
	if got[""] != "pass" {
		t.Fatalf("got %v", got)
	}
	child := string(must.Get(os.ReadFile(filepath.Join(dir, "child"))))
	err := machine.Poll("the child has ended", func() error {
		if line, _ := os.ReadFile("/proc/" + child + "/cmdline"); strings.HasPrefix(string(line), "sleep") {
			return os.ErrExist
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
