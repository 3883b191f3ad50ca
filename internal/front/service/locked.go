package service

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"lockbox/internal/base/disk"
)

// A manager starts a device again after a crash or an upgrade, and that must not undo a lock. So a
// lock is recorded for the rest of the login. That is outside the home, whose disk may be full.

// Supervised reports whether a manager has started this process as a home's device.
func Supervised(home string) bool {
	installed := Installed(home)
	return os.Getenv("SYSTEMD_EXEC_PID") == strconv.Itoa(os.Getpid()) || installed != nil && slices.Equal(installed[1:], os.Args[1:])
}

// lockRecord returns where a home's is. The directory is "" outside any login, where no service runs either.
func lockRecord(home string) (_ disk.Dir, name string) {
	dir := os.Getenv("XDG_RUNTIME_DIR")
	if runtime.GOOS != "linux" {
		dir = os.TempDir() // It is the user's own.
	}
	if physical, err := filepath.EvalSymlinks(home); err == nil {
		home = physical
	}
	return disk.Dir(dir), fmt.Sprintf("lockbox-%.12x.locked", sha256.Sum256([]byte(home)))
}

// KeepLock records that a home is locked, with a note that is not secret.
func KeepLock(home string, note []byte) error {
	if dir, name := lockRecord(home); dir != "" {
		return os.WriteFile(filepath.Join(string(dir), name), note, 0o600) // Even an empty one counts.
	}
	return nil
}

// KeptLock returns that note, which may be cut short.
func KeptLock(home string) (note []byte, locked bool) {
	dir, name := lockRecord(home)
	if dir == "" {
		return nil, false
	}
	note, err := disk.ReadFile(dir, name)
	return note, !errors.Is(err, fs.ErrNotExist)
}

// ForgetLock is for when the home's user has set up, started or unlocked its device.
func ForgetLock(home string) {
	if dir, name := lockRecord(home); dir != "" {
		_ = disk.Discard(dir, name) // Or its service starts locked, and says so.
	}
}

// Credential returns the path of a file if systemd has given it to this service, and otherwise "".
// The service's user can read such a file for as long as the service runs.
func Credential(path string) string {
	if dir := os.Getenv("CREDENTIALS_DIRECTORY"); dir == "" || filepath.Dir(path) != filepath.Clean(dir) {
		return ""
	}
	return path
}
