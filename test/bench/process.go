package bench

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// command prepares a timed program under the run's conditions. Each wrapper
// ends by becoming the program, so the process id is the program's own.
func (s *session) command(wrapper []string, args ...string) *exec.Cmd {
	if s.Cores > 0 {
		args = append([]string{"taskset", "-c", firstCores(s.Cores)}, args...)
	}
	args = slices.Concat(wrapper, args)
	return exec.CommandContext(s.ctx, args[0], args[1:]...)
}

// finish runs cmd to its end, and puts what it complained of in the error.
func (s *session) finish(cmd *exec.Cmd) error {
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	if err := inOrder(func() error { return s.launch(cmd) }, cmd.Wait); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, tail(complaint.Bytes()))
	}
	return nil
}

func tail(output []byte) []byte { return bytes.TrimSpace(output[max(0, len(output)-1000):]) }

// flush writes out everything that is waiting for the row's disk.
func (s *session) flush() error { return s.finish(s.command(nil, "sync", "-f", s.dir)) }

// A process is a program that runs until it is stopped.
type process struct {
	*os.Process
	log    string
	exited chan struct{}
}

// start runs cmd until the row ends at the latest.
func (s *session) start(cmd *exec.Cmd) (*process, error) {
	log, err := os.CreateTemp(s.dir, "log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if err := s.launch(cmd); err != nil {
		return nil, err
	}
	p := &process{cmd.Process, log.Name(), make(chan struct{})}
	go func() {
		_ = cmd.Wait() // an early end shows in alive
		close(p.exited)
	}()
	s.atEnd(func() { p.stop(syscall.SIGKILL) })
	return p, nil
}

// stop signals the process and waits for its end.
func (p *process) stop(signal syscall.Signal) {
	_ = p.Signal(signal) // fails only if it has ended
	<-p.exited
}

// alive returns the process's last words if it has ended.
func (p *process) alive() error {
	select {
	case <-p.exited:
		output, _ := os.ReadFile(p.log)
		return fmt.Errorf("the program ended: %s", tail(output))
	default:
		return nil
	}
}

// memory returns a field of the process's status in bytes: VmRSS for what it
// holds now, VmHWM for the most it has held.
func (p *process) memory(field string) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid))
	_, rest, _ := bytes.Cut(status, []byte(field+":"))
	value, _, _ := bytes.Cut(rest, []byte("kB"))
	kiB, _ := strconv.ParseInt(string(bytes.TrimSpace(value)), 10, 64)
	return kiB << 10
}

// forgetPeak has VmHWM start again from what the process holds now.
func (p *process) forgetPeak() {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", p.Pid), []byte("5"), 0) // at worst, an earlier peak counts
}

// usage is what some work cost a set of processes.
type usage struct {
	wall, cpu time.Duration
	peak      int64 // the most memory that any one has held since it started
}

func measure(processes []*process, work func() error) (u usage, err error) {
	for _, p := range processes {
		u.cpu -= p.cpu()
	}
	u.wall, err = timed(work)
	for _, p := range processes {
		u.cpu += p.cpu()
		u.peak = max(u.peak, p.memory("VmHWM"))
	}
	return u, err
}
