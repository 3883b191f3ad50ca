package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/base/pipe"
	"lockbox/internal/base/proc"
)

const (
	restartPause = 10 * time.Second
	// stopPatience is how long a command has to stop before it is killed, as under systemd.
	stopPatience = 90 * time.Second
	poll         = 20 * time.Millisecond
	// maxLog is the size at which a start sets the log aside.
	maxLog = 8 << 20
)

// A supervisor is the process that does for one service what systemd would. While it runs it has
// a file locked, and a byte on its pipe stops it.
type supervisor struct{ dir, name string }

func supervisorNamed(name string) (supervisor, error) {
	local, err := os.UserCacheDir()
	return supervisor{filepath.Join(local, "lockbox", "services"), name}, err
}

func (s supervisor) path(ext string) string { return filepath.Join(s.dir, s.name+ext) }

func (s supervisor) spec() (spec Spec, _ error) {
	data, err := disk.ReadFile(disk.Dir(s.dir), s.name+".json")
	if err == nil && (json.Unmarshal(data, &spec) != nil || len(spec.Command) == 0) {
		err = fmt.Errorf("%s is damaged: install the service again", s.path(".json"))
	}
	return spec, err
}

// send reports whether the supervisor listens.
func (s supervisor) send(ctx context.Context, message string) bool {
	conn, err := pipe.Dial(ctx, disk.Dir(s.dir), s.name+".pipe")
	if err == nil {
		_, _ = conn.Write([]byte(message)) // It may be ending.
		_ = conn.Close()
	}
	return err == nil
}

// halt returns once there is no supervisor.
func (s supervisor) halt() error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*stopPatience)
	defer cancel()
	lock := flock.New(s.path(".lock"))
	defer lock.Close()
	for {
		if free, err := lock.TryLock(); free || err != nil {
			return err
		} else if s.send(ctx, "stop"); !pace.Sleep(ctx, poll) {
			return errors.New("the service does not stop")
		}
	}
}

// Launch returns once a service's supervisor runs, with no window.
func Launch(name string) error {
	s, err := supervisorNamed(name)
	spec, unread := s.spec()
	if err = errors.Join(err, unread); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	cmd := exec.Command(spec.Command[0], "service", "supervise", name)
	cmd.Dir, cmd.SysProcAttr = s.dir, proc.Detached()
	// A login would not have what is set in the shell that installs.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, "LOCKBOX_") })
	if err := cmd.Start(); err != nil {
		return err
	}
	for !s.send(ctx, "") {
		if !pace.Sleep(ctx, poll) {
			return errors.New("the service does not start")
		}
	}
	return cmd.Process.Release()
}

// Supervise runs a service's command, and again whenever it fails, until it succeeds or the service
// is stopped. down asks the command to stop. Supervise returns at once if the service runs already.
func Supervise(ctx context.Context, name string, down func(ctx context.Context, home string)) error {
	s, err := supervisorNamed(name)
	spec, unread := s.spec()
	if err = errors.Join(err, unread); err != nil {
		return err
	}
	lock := flock.New(s.path(".lock"))
	defer lock.Close()
	if free, err := lock.TryLock(); !free {
		return err
	}
	l, err := pipe.Listen(disk.Dir(s.dir), name+".pipe")
	if err != nil {
		return err
	}
	defer l.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go hearStop(l, stop)
	ForgetLock(homeIn(spec.Command)) // Only a login or the user starts a supervisor.
	for s.run(ctx, spec, down) != nil && pace.Sleep(ctx, restartPause) {
	}
	return nil
}

// hearStop ends with the listener.
func hearStop(l net.Listener, stop func()) {
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		if n, _ := conn.Read(make([]byte, 1)); n > 0 {
			stop()
		}
		_ = conn.Close()
	}
}

func (s supervisor) run(ctx context.Context, spec Spec, down func(ctx context.Context, home string)) error {
	cmd := exec.CommandContext(ctx, spec.Command[0], spec.Command[1:]...)
	cmd.Env, cmd.WaitDelay = append(os.Environ(), spec.Env...), stopPatience
	if info, err := os.Stat(s.path(".log")); err == nil && info.Size() > maxLog {
		_ = os.Rename(s.path(".log"), s.path(".old.log")) // Or the next start does.
	}
	if log, err := os.OpenFile(s.path(".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil { // It runs without one too.
		defer log.Close()
		cmd.Stdout, cmd.Stderr = log, log
	}
	running, ended := context.WithCancel(context.Background())
	defer ended()
	cmd.Cancel = func() error {
		go func() { // One that is just starting does not hear the first time.
			for pace.Sleep(running, poll) {
				down(running, homeIn(spec.Command))
			}
		}()
		return nil
	}
	return cmd.Run()
}
