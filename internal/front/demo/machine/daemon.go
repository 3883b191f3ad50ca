package machine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

type daemon struct {
	process *os.Process
	exited  chan struct{}
	state   *os.ProcessState // set before exited is closed
}

// Up starts the machine's device or hub, and waits until it serves.
func (m *Machine) Up(flags ...string) error {
	before := len(m.Log())
	log, err := os.OpenFile(m.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := m.Command(context.Background(), slices.Concat(m.Serve, []string{"--listen", m.Addr}, flags)...)
	cmd.Stdout, cmd.Stderr = log, log
	if !m.Detached {
		dieWithParent(cmd)
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	d := &daemon{process: cmd.Process, exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // The state says how it ended.
		d.state = cmd.ProcessState
		close(d.exited)
	}()
	m.daemon = d
	var exited error
	err = Poll(m.Name+" is up", func() error {
		select {
		case <-d.exited:
			exited = fmt.Errorf("%s exited %d as it started", m.Name, d.state.ExitCode())
		default:
			if log := m.Log()[before:]; !strings.Contains(log, "msg=listening") && !strings.Contains(log, "msg=locked") {
				return errors.New("it has not logged that it listens")
			}
		}
		return nil
	})
	return errors.Join(exited, err)
}

// PID returns the daemon's process id.
func (m *Machine) PID() int { return m.daemon.process.Pid }

// Signal sends the daemon a signal, if one was ever started. If it has ended, the error says how.
func (m *Machine) Signal(s os.Signal) error {
	if m.daemon == nil {
		return os.ErrProcessDone
	}
	err := m.daemon.process.Signal(s)
	if errors.Is(err, os.ErrProcessDone) {
		<-m.daemon.exited
		return fmt.Errorf("%s had already ended (%v)", m.Name, m.daemon.state)
	}
	return err
}

// Kill ends the daemon at once, as a crash would.
func (m *Machine) Kill() error {
	if err := m.Signal(os.Kill); err != nil {
		return err
	}
	_, err := m.Exited()
	return err
}

// Exited waits until the daemon ends, and returns its exit status.
func (m *Machine) Exited() (int, error) {
	select {
	case <-m.daemon.exited:
	case <-time.After(Patience):
		return 0, fmt.Errorf("%s is still running", m.Name)
	}
	m.API.Close()
	return m.daemon.state.ExitCode(), nil
}

// Close stops the daemon if there is one, gently first so that it unmounts.
func (m *Machine) Close() {
	m.API.Close()
	if m.daemon == nil {
		return
	}
	if m.Signal(syscall.SIGTERM) == nil {
		select {
		case <-m.daemon.exited:
		case <-time.After(10 * time.Second):
		}
	}
	_ = m.Signal(os.Kill) // It has most likely exited.
	<-m.daemon.exited
}

// Log returns all that the machine's daemons have printed.
func (m *Machine) Log() string {
	log, _ := os.ReadFile(m.logPath()) // A machine that never ran has none.
	return string(log)
}

func (m *Machine) logPath() string { return m.Home + ".log" }
