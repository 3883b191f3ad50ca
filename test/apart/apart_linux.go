// Command apart runs each test of a package in a process of its own.
//
//	go test -timeout 0 -exec /path/to/apart ./...
//
// In one process, tests that are not parallel wait for each other, and under the race
// detector a fake clock leaves them all one processor. Apart, each also has a deadline of
// its own, which ends the processes that it started.
//
// The package's binary lists its tests, fuzz tests and examples, and one that then gives no
// verdict fails. Those in slow.txt start first. Each one's seconds, seconds of CPU, package
// and name are added to the file "times" beside this program, in the form of slow.txt.
package main

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/must"
)

//go:embed slow.txt
var slow string

var (
	// Other flags of go test, such as those for profiles and fuzzing, need all tests in one process.
	divisible = regexp.MustCompile(`^-test\.((count|fullpath|paniconexit0|parallel|short|timeout|v)\b|run=[^/]*$)`)
	listed    = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)
	closing   = regexp.MustCompile(`(?m)^\x16?(PASS|FAIL)\n`)
)

// A suite is the binary of one package's tests.
type suite struct {
	binary   string
	flags    []string
	deadline time.Duration // for each test
	state    string        // the directory that all suites share
	out      *log.Logger
}

func main() {
	log.SetFlags(0)
	s := suite{
		binary: os.Args[1], flags: os.Args[2:], state: filepath.Dir(must.Get(os.Executable())), out: log.New(os.Stdout, "", 0),
		deadline: max(15*time.Minute, 2*time.Hour/time.Duration(runtime.NumCPU())),
	}
	if slices.ContainsFunc(s.flags, func(f string) bool { return strings.HasPrefix(f, "-test.") && !divisible.MatchString(f) }) {
		log.Fatal(syscall.Exec(s.binary, os.Args[1:], os.Environ()))
	}
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGHUP)
	if err := s.run(ctx); err != nil {
		s.out.Fatalf("%sFAIL\n%v", s.frame(), err)
	}
	s.out.Printf("%sPASS", s.frame())
}

// frame returns what starts each line that go test -json is to interpret.
func (s suite) frame() string {
	if s.flag("v") == "test2json" {
		return "\x16"
	}
	return ""
}

// flag returns the value that go test gave a flag.
func (s suite) flag(name string) (value string) {
	for _, f := range s.flags {
		if v, ok := strings.CutPrefix(f, "-test."+name+"="); ok {
			value = v
		}
	}
	return value
}

func (s suite) run(ctx context.Context) error {
	list, _, err := s.process(ctx, "-test.list="+cmp.Or(s.flag("run"), "."))
	if err != nil {
		return fmt.Errorf("%slist the tests: %w", list, err)
	}
	names := listed.FindAllString(string(list), -1)
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a, b)) })
	var tests errgroup.Group
	for _, name := range slices.Compact(names) {
		slot, err := takeSlot(ctx, s.state, rank(name) < len(slow))
		if err != nil {
			return errors.Join(err, tests.Wait())
		}
		tests.Go(func() error {
			defer slot.Close()
			return s.test(ctx, name)
		})
	}
	return tests.Wait()
}

// rank is lowest for the slowest test, and len(slow) for all that are not slow.
func rank(name string) int {
	before, _, _ := strings.Cut(slow, " "+name+"\n")
	return len(before)
}

// test runs one test, and prints its output in one piece.
func (s suite) test(ctx context.Context, name string) error {
	start := time.Now()
	out, cpu, err := s.process(ctx, "-test.v="+cmp.Or(s.flag("v"), "true"), "-test.run=^"+name+"$")
	seconds := time.Since(start).Seconds()
	said := func(verdict string) bool { return bytes.Contains(out, []byte("--- "+verdict+": "+name+" (")) }
	if err == nil && !said("PASS") && !said("SKIP") {
		err = errors.New("it gave no verdict")
	}
	if err != nil && !said("FAIL") {
		out = fmt.Appendf(out, "\n%s=== NAME  %s\n    %v\n%[1]s--- FAIL: %[2]s (%.2[4]fs)\n", s.frame(), name, err, seconds)
	}
	s.out.Printf("%s", closing.ReplaceAll(out, nil))
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	dir := must.Get(filepath.Rel(filepath.Join(s.state, "../.."), must.Get(syscall.Getwd()))) // From the top of the checkout, which has bin/apart.
	return s.record(fmt.Sprintf("%.0f %.1f ./%s %s\n", seconds, cpu.Seconds(), dir, name))
}

// process runs the binary, and then ends whatever is left of its process group.
func (s suite) process(ctx context.Context, flags ...string) (out []byte, cpu time.Duration, err error) {
	output, err := os.CreateTemp("", "apart-") // Not a pipe, which a stray process would hold open.
	if err != nil {
		return nil, 0, err
	}
	defer os.Remove(output.Name())
	defer output.Close()
	deadline := s.deadline
	if given, _ := time.ParseDuration(s.flag("timeout")); given > 0 {
		deadline = given
	}
	// At its deadline the test prints its stacks and exits, unless it is stopped or stuck in the kernel.
	ctx, cancel := context.WithTimeout(ctx, deadline+time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, s.binary, slices.Concat(s.flags, flags, []string{"-test.timeout=" + deadline.String()})...)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if err := cmd.Start(); err != nil {
		return nil, 0, err
	}
	ended := cmd.Wait()
	_ = cmd.Cancel() // Usually nothing is left.
	out, err = os.ReadFile(output.Name())
	return out, cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(), errors.Join(ended, err)
}

func (s suite) record(line string) error {
	times, err := os.OpenFile(filepath.Join(s.state, "times"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = times.WriteString(line)
	return errors.Join(err, times.Close())
}
