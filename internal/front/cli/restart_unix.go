//go:build unix

package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/shell/device"
)

// restart replaces the process's memory with a fresh image of the same command.
// Its id stays, so a shell or a service manager sees no change.
func restart(note lockNote, socket, claim, delay *os.File) (err error) {
	defer socket.Close()
	if note.Socket, err = passOn(socket); err != nil {
		return err
	} else if note.Claim, err = passOn(claim); err != nil {
		return err
	} else if note.Sleep.Delay, err = passOn(delay); err != nil {
		return err
	}
	// An upgrade may have deleted the program and moved a link to it. Linux can still run what is running.
	running, _ := os.Executable()
	started, _ := exec.LookPath(os.Args[0])
	for _, program := range []string{running, started, "/proc/self/exe"} {
		err = errors.Join(err, syscall.Exec(program, os.Args, note.environ()))
	}
	return err
}

// passOn returns the descriptor by which the next image has a file, or 0 for nil.
func passOn(f *os.File) (uintptr, error) {
	if f == nil {
		return 0, nil
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFD, 0)
	return f.Fd(), err
}

// inherit returns what passOn has passed, and keeps it from this image's children.
func inherit(descriptor uintptr, name string) *os.File {
	if descriptor == 0 {
		return nil
	}
	syscall.CloseOnExec(int(descriptor))
	return os.NewFile(descriptor, name)
}

// claimHome keeps any other `up` out of a home until this process ends. The home's own lock
// is free while a device locks or unlocks, and a service that was waiting would take it.
func claimHome(home string, inherited uintptr) (*os.File, error) {
	if inherited != 0 {
		return inherit(inherited, home), nil
	}
	dir, err := os.Open(home)
	if err != nil {
		return nil, nil //nolint:nilerr // The start says what is wrong with the home.
	}
	// A child that a killed device was just starting has the claim too, until it has run its program.
	for range 50 {
		if !isClaimed(dir, unix.LOCK_EX) {
			return dir, nil
		}
		time.Sleep(downPoll)
	}
	return nil, errors.Join(fmt.Errorf("%s: %w", home, device.ErrInUse), dir.Close())
}

func isClaimed(dir *os.File, how int) bool {
	return errors.Is(unix.Flock(int(dir.Fd()), how|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// hostImages has nothing to do, since one process has them all.
func hostImages(*env, string) (hosted bool, _ error) { return false, nil }

// betweenImages reports whether an `up` may be about to take a home again.
func betweenImages(home string) bool {
	dir, err := os.Open(home)
	if err != nil {
		return false
	}
	defer dir.Close()
	return isClaimed(dir, unix.LOCK_SH)
}
