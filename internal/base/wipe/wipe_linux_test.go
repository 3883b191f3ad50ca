//go:build amd64 || arm64

package wipe

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// stage tells a copy of the test which side of the execve it is on.
const stage = "WIPE_TEST_STAGE"

var kept []byte

func TestMain(m *testing.M) {
	if os.Getenv(exitVar) != "" { // A holder has started this image, and the test is to see what it has left.
		orphan, _ := syscall.Wait4(-1, nil, syscall.WUNTRACED, nil)
		fmt.Println(orphan)
		_, _ = io.Copy(io.Discard, os.Stdin)
		_ = syscall.Kill(orphan, syscall.SIGCONT) // It stops again, for FinishExit.
	}
	FinishExit()
	os.Exit(m.Run())
}

func secret() []byte { sum := sha256.Sum256([]byte("secret")); return sum[:] }

func holds(t *testing.T, pid int) bool {
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		t.Fatal(err)
	}
	defer memory.Close()
	for line := range strings.Lines(string(maps)) {
		var from, to int64
		if _, err := fmt.Sscanf(line, "%x-%x rw-p", &from, &to); err == nil && to-from < 1<<28 {
			region := make([]byte, to-from)
			if n, _ := memory.ReadAt(region, from); bytes.Contains(region[:n], secret()) {
				return true
			}
		}
	}
	return false
}

func TestTheOldImageIsZeroed(t *testing.T) {
	args := []string{os.Args[0], "-test.run=^TestTheOldImageIsZeroed$"}
	switch pid, _ := strconv.Atoi(os.Getenv(stage)); pid {
	case 0:
		cmd := exec.Command(args[0], args[1])
		cmd.Env = []string{stage + "=-1"}
		if out, err := cmd.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("zeroed")) {
			t.Fatalf("%v: %s", err, out)
		}
	case -1:
		kept = secret()
		holder, err := Hold()
		if err == nil {
			err = syscall.Exec(args[0], args, []string{fmt.Sprint(stage, "=", holder)})
		}
		t.Fatal(err)
	default:
		if !holds(t, pid) {
			t.Fatal("the search misses the secret in the old image")
		} else if err := zero(pid); err != nil || holds(t, pid) {
			t.Fatalf("the secret is still there: %v", err)
		} else if err := Erase(pid); err != nil || syscall.Kill(pid, 0) == nil {
			t.Fatalf("the holder is still there: %v", err)
		}
		fmt.Println("zeroed")
	}
}

func TestMemoryIsZeroedThoughItsProcessIsKilledBeforeThat(t *testing.T) {
	if os.Getenv(stage) != "" {
		kept = secret()
		if _, err := Hold(); err != nil {
			t.Fatal(err)
		}
		t.Fatal(syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = []string{stage + "=-1"}
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	var orphan int
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer cmd.Wait() //nolint:errcheck // It is killed.
	if _, err := fmt.Fscan(out, &orphan); err != nil || !holds(t, orphan) {
		t.Fatalf("nothing has kept the memory: %v", err)
	}
	// The orphan has the other end of the pipe, until Erase has zeroed it and ended it.
	_ = in.Close()
	if _, err := io.Copy(io.Discard, out); err != nil || syscall.Kill(orphan, 0) == nil {
		t.Fatalf("the orphan is still there: %v", err)
	}
}

func TestMemoryIsLockedOrTheRiskReported(t *testing.T) {
	err := KeepOutOfSwap()
	defer syscall.Munlockall() //nolint:errcheck // The process is about to end.
	status, _ := os.ReadFile("/proc/self/status")
	locked := regexp.MustCompile(`VmLck:\s+[1-9]`).Match(status)
	if (err != nil) != (!locked && canSwap()) {
		t.Errorf("locked is %v, and the error %v", locked, err)
	}
	t.Log("locked:", locked)
}
