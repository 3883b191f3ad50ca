// Package proctest runs real lockbox processes, for tests and the outside
// check: devices, hubs and admins that can be killed, paused and cut off.
//
//	func TestMain(m *testing.M) { proctest.Main(m) }
//
//	func TestSync(t *testing.T) {
//		devices := proctest.New(t).Circle("laptop", "desktop")
//		devices[0].Put("note", "hello")
//		devices[1].Run("sync")
//	}
//
// A step that fails ends the test, so callers check no errors.
package proctest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"lockbox/test/room"
)

// T is the part of testing.TB that the harness uses. Do supplies one to
// programs that are not tests.
type T interface {
	Helper()
	Cleanup(func())
	Failed() bool
	Fatalf(format string, args ...any)
	Logf(format string, args ...any)
}

// BinaryVar names a lockbox program for Main to use in place of a fresh build.
const BinaryVar = "LOCKBOX_TEST_BINARY"

// Main builds lockbox once, runs a package's tests and exits.
func Main(m interface{ Run() int }) {
	room.Require()
	status, err := runWithBinary(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		status = 1
	}
	os.Exit(status)
}

func runWithBinary(m interface{ Run() int }) (int, error) {
	if os.Getenv(BinaryVar) != "" {
		return m.Run(), nil
	}
	dir, err := os.MkdirTemp("", "lockbox-bin-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	out, err := exec.Command("go", "build", "-buildvcs=false", "-o", dir, "lockbox/cmd/lockbox").CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("build lockbox: %w\n%s", err, out)
	}
	if err := os.Setenv(BinaryVar, filepath.Join(dir, "lockbox")); err != nil {
		return 0, err
	}
	return m.Run(), nil
}

// Do runs steps outside a test, cleans up after them, and returns the failure
// that ended them, with whatever they logged.
func Do(steps func(T)) error {
	run := new(program)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer run.cleanUp()
		steps(run)
	}()
	<-done
	if !run.Failed() {
		return nil
	}
	return errors.Join(slices.Concat(run.failures, run.logs)...)
}

type program struct {
	mu             sync.Mutex
	cleanups       []func()
	failures, logs []error
}

func (p *program) Helper() {}

func (p *program) Cleanup(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cleanups = append(p.cleanups, f)
}

func (p *program) Failed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.failures) > 0
}

func (p *program) Fatalf(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failures = append(p.failures, fmt.Errorf(format, args...))
	runtime.Goexit()
}

func (p *program) Logf(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.logs = append(p.logs, fmt.Errorf(format, args...))
}

func (p *program) cleanUp() {
	for _, f := range p.cleanups {
		defer f() // Deferred, so that one that fails does not skip the rest.
	}
}
