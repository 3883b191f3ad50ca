package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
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

// An endpoint is an HTTP API on a Unix socket.
type endpoint struct {
	ctx    context.Context
	client *http.Client
	header http.Header
}

func (s *session) endpoint(socket string, header http.Header) endpoint {
	transport := &http.Transport{MaxIdleConnsPerHost: 64, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}
	s.atEnd(transport.CloseIdleConnections)
	return endpoint{s.ctx, &http.Client{Transport: transport}, header}
}

// call sends a request, with a file as its body if there is one. It hands a
// successful answer to read, which may be nil.
func (e endpoint) call(method, path string, body *file, read func(io.Reader) error) error {
	req, err := http.NewRequestWithContext(e.ctx, method, "http://localhost"+path, nil)
	if err != nil {
		return err
	}
	req.Header = e.header
	if body != nil && body.size > 0 {
		req.Body, req.ContentLength = io.NopCloser(body.open()), body.size
		if body.size <= smallSize { // from memory, net/http sends it with the header
			content, _ := io.ReadAll(req.Body)
			req.Body = io.NopCloser(bytes.NewReader(content))
		}
	}
	resp, err := e.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	// 202 would mean that the work is not done yet.
	if resp.StatusCode/100 != 2 || resp.StatusCode == http.StatusAccepted {
		complaint, _ := io.ReadAll(resp.Body)
		return fmt.Errorf("%s %s: %s: %s", method, path, resp.Status, tail(complaint))
	}
	if read != nil {
		if err := read(resp.Body); err != nil {
			return err
		}
	}
	_, err = io.Copy(io.Discard, resp.Body)
	return err
}

func (e endpoint) getJSON(path string, v any) error {
	return e.call(http.MethodGet, path, nil, func(r io.Reader) error { return json.NewDecoder(r).Decode(v) })
}
