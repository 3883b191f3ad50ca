package service

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"lockbox/internal/base/disk"
)

// A manager returns once it has begun a process, and keeps what that prints in a log of its own. So a
// device that fails leaves the reason beside its lock record, for the command that has installed it.

// failureRecord is named after the arguments too, so that a service which is being replaced cannot speak for the new one.
func failureRecord(args []string) (_ disk.Dir, name string) {
	dir, _ := lockRecord(homeIn(args))
	return dir, fmt.Sprintf("lockbox-%.12x.failed", sha256.Sum256([]byte(strings.Join(args, "\x00"))))
}

// NoteFailure records why this process ends, if it is a home's service.
func NoteFailure(why error) {
	args := os.Args[1:]
	if dir, name := failureRecord(args); dir != "" && Supervised(homeIn(args)) {
		_ = disk.WriteFile(dir, name, []byte(why.Error())) // The manager's log has it too.
	}
}

// Failure returns why a service has failed since it was installed, or "".
func Failure(spec Spec) string {
	dir, name := failureRecord(spec.Command[1:])
	if dir == "" {
		return ""
	}
	why, _ := os.ReadFile(filepath.Join(string(dir), name)) // There may be none.
	return string(why)
}

func forgetFailure(spec Spec) error {
	if dir, name := failureRecord(spec.Command[1:]); dir != "" {
		return disk.Discard(dir, name)
	}
	return nil
}

// A State is a manager's word on a service's process.
type State int

// The states. Only systemd is asked, and with other managers a service is always Begun.
const (
	Begun State = iota
	Ended
	// Ignored is the state where systemctl does nothing and succeeds, as in a chroot.
	Ignored
)

// StateOf returns the state of a home's service.
func StateOf(home string) State {
	if runtime.GOOS != "linux" {
		return Begun
	}
	pid, err := exec.Command("systemctl", "--user", "show", "--property=MainPID", "--value", nameFor(home)+".service").Output()
	switch pid := strings.TrimSpace(string(pid)); {
	case err == nil && pid == "":
		return Ignored
	case pid == "0":
		return Ended
	}
	return Begun
}

// LogOf says where to read what a home's service has printed.
func LogOf(home string) string {
	switch name := nameFor(home); runtime.GOOS {
	case "linux":
		return "`journalctl --user -u " + name + "`"
	case "darwin":
		return "~/Library/Logs/" + name + ".log"
	default:
		return name + ".log, beside the service's file"
	}
}
