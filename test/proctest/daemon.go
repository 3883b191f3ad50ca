package proctest

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

type daemon struct {
	process *os.Process
	exited  chan struct{}
	status  int // set before exited is closed
}

// Up starts the node's device or hub, and waits until it serves.
func (n *Node) Up(flags ...string) {
	w := n.world
	w.t.Helper()
	before := len(n.Log())
	log, err := os.OpenFile(n.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	w.check(err)
	defer log.Close()
	cmd := n.Command(context.Background(), slices.Concat(n.command, []string{"--listen", n.Addr}, flags)...)
	cmd.Stdout, cmd.Stderr = log, log
	if !w.Keep {
		dieWithParent(cmd)
	}
	w.check(cmd.Start())
	d := &daemon{process: cmd.Process, exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // The status says how it ended.
		d.status = cmd.ProcessState.ExitCode()
		close(d.exited)
	}()
	n.daemon = d
	w.Eventually(n.Name+" is up", func() error {
		select {
		case <-d.exited:
			w.t.Fatalf("%s exited %d as it started", n.Name, d.status)
		default:
		}
		if !strings.Contains(n.Log()[before:], "msg=listening") {
			return errors.New("it has not logged that it listens")
		}
		return nil
	})
}

// PID returns the daemon's process id.
func (n *Node) PID() int { return n.daemon.process.Pid }

// Stop asks the daemon to stop, and checks that it does so cleanly.
func (n *Node) Stop() {
	n.world.t.Helper()
	n.signal(syscall.SIGTERM)
	if status := n.Exited(); status != 0 {
		n.world.t.Fatalf("%s exited %d when asked to stop", n.Name, status)
	}
}

// Kill ends the daemon at once, as a crash would.
func (n *Node) Kill() {
	n.world.t.Helper()
	n.signal(os.Kill)
	n.Exited()
}

// Pause freezes the daemon with its connections open.
func (n *Node) Pause() { n.signal(pauseSignal) }

// Resume undoes Pause.
func (n *Node) Resume() { n.signal(resumeSignal) }

// Exited waits until the daemon ends, and returns its exit status.
func (n *Node) Exited() int {
	n.world.t.Helper()
	select {
	case <-n.daemon.exited:
	case <-time.After(Patience):
		n.world.t.Fatalf("%s is still running", n.Name)
	}
	n.API.Close()
	return n.daemon.status
}

// Log returns all that the node's daemons have printed.
func (n *Node) Log() string {
	log, _ := os.ReadFile(n.logPath()) // A node that never ran has none.
	return string(log)
}

func (n *Node) logPath() string { return n.world.Path(n.Name + ".log") }

func (n *Node) signal(s os.Signal) {
	n.world.t.Helper()
	n.world.check(n.daemon.process.Signal(s))
}

// end stops the daemon in whatever state it is, gently first so that it unmounts.
func (n *Node) end() {
	n.API.Close()
	if n.daemon == nil {
		return
	}
	process := n.daemon.process
	if errors.Join(process.Signal(resumeSignal), process.Signal(syscall.SIGTERM)) == nil {
		select {
		case <-n.daemon.exited:
		case <-time.After(10 * time.Second):
		}
	}
	_ = process.Kill() // It has most likely exited.
	<-n.daemon.exited
}
