// Package sample has a test that ends in each way.
package sample

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

var spoilt bool

func TestMain(m *testing.M) {
	_ = flag.Set("test.skip", "LeftOut")
	m.Run()
	if spoilt {
		os.Exit(66)
	}
}

func TestGood(t *testing.T)        { t.Run("part", func(t *testing.T) { t.Parallel() }) }
func TestGoodSkip(t *testing.T)    { t.Skip() }
func TestParallel(t *testing.T)    { t.Parallel() }
func TestFails(t *testing.T)       { t.Fail() }
func TestDies(*testing.T)          { _ = syscall.Kill(os.Getpid(), syscall.SIGKILL); time.Sleep(time.Hour) }
func TestHangs(*testing.T)         { time.Sleep(time.Hour) }
func TestLeftOut(*testing.T)       {}
func TestSpoilsTheExit(*testing.T) { spoilt = true }

func TestLeavesAChild(t *testing.T) {
	child := exec.Command("sleep", "600")
	child.Stdout = os.Stdout
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(os.Getenv("SAMPLE_DIR")+"/child", fmt.Append(nil, child.Process.Pid), 0o600); err != nil {
		t.Fatal(err)
	}
}

func FuzzGood(f *testing.F) {
	f.Add(1)
	f.Fuzz(func(*testing.T, int) {})
}

func Example_toGood() {
	fmt.Println("out")
	// Output: out
}
