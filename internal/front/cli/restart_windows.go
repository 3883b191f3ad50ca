package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sys/windows"

	"lockbox/internal/base/proc"
	"lockbox/internal/base/wipe"
	"lockbox/internal/shell/device"
)

// Windows cannot replace a process's image. So the `up` that was started stays, with no
// keys, for a shell or a service to wait on, and each image is a child that ends with it.
const (
	// imageVar gives an image the handle to which it writes its lockNote.
	imageVar = "LOCKBOX_IMAGE"
	// hostFile is locked by the process that stays, so that the home is in use between two images too.
	hostFile = "lock.up"
)

// hostImages returns false in an image. In their host, it ends as the last image does.
func hostImages(e *env, home string) (hosted bool, _ error) {
	if os.Getenv(imageVar) != "" {
		return false, nil
	} else if err := proc.BindChildren(); err != nil {
		return true, err
	}
	host := flock.New(filepath.Join(home, hostFile))
	defer host.Close()
	patience, cancel := context.WithTimeout(context.Background(), time.Second) // betweenImages takes it for a moment.
	defer cancel()
	if _, err := host.TryLockContext(patience, downPoll); errors.Is(err, context.DeadlineExceeded) { // The image says what else is wrong.
		return true, fmt.Errorf("%s: %w", home, device.ErrInUse)
	}
	environ := os.Environ()
	_ = os.Unsetenv(handedKeyVar) // Only the first image gets a key.
	for {
		note, err := runImage(e, environ)
		if exit, ok := errors.AsType[*exec.ExitError](err); ok {
			os.Exit(exit.ExitCode()) // The image has said why.
		} else if note == nil {
			return true, err
		}
		environ = note.environ()
	}
}

// runImage returns a note if the image ended in order to lock.
func runImage(e *env, environ []string) (note *lockNote, _ error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	notes, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer notes.Close()
	image := exec.Command(program, os.Args[1:]...)
	image.Stdin, image.Stdout, image.Stderr = os.Stdin, os.Stdout, os.Stderr
	image.Env = append(environ, fmt.Sprint(imageVar, "=", theirs.Fd()))
	image.SysProcAttr = &syscall.SysProcAttr{AdditionalInheritedHandles: []syscall.Handle{syscall.Handle(theirs.Fd())}}
	if err := errors.Join(image.Start(), theirs.Close()); err != nil {
		return nil, err
	}
	if json.NewDecoder(notes).Decode(&note) != nil {
		return nil, image.Wait()
	}
	if err := wipe.Zero(image.Process.Pid); err != nil {
		e.notef("Warning: the memory that held the keys was freed without being zeroed: %v", err)
	}
	_, _ = image.Process.Kill(), image.Wait() // It may have ended already.
	return note, nil
}

// restart has the host zero and end this image, and start another. It returns only if it fails.
func restart(note lockNote, _, _, _ *os.File) error {
	var handle uintptr
	if _, err := fmt.Sscan(os.Getenv(imageVar), &handle); err != nil {
		return err
	} else if err := json.NewEncoder(os.NewFile(handle, "host")).Encode(note); err != nil {
		return err
	}
	for {
		windows.SleepEx(windows.INFINITE, false)
	}
}

// betweenImages reports whether an `up` may be about to take a home again.
func betweenImages(home string) bool {
	host := flock.New(filepath.Join(home, hostFile), flock.SetFlag(os.O_RDONLY))
	defer host.Close()
	free, err := host.TryLock()
	return err == nil && !free
}

// inherit returns nil, since an image is passed no files.
func inherit(uintptr, string) *os.File { return nil }

// claimHome has nothing to do, since the host has hostFile.
func claimHome(string, uintptr) (*os.File, error) { return nil, nil }
