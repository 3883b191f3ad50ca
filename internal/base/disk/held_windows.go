package disk

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/windows"
)

// Virus scanners, indexers and backup programs open files at any time. Until they have
// closed one, Windows refuses to remove it or to replace it, and perhaps to open it.
const (
	// heldPatience is how long to wait for such a program.
	heldPatience = 5 * time.Minute
	// deniedPatience is for a refusal that is most likely meant. It may also be of a file that is being deleted.
	deniedPatience = 2 * time.Second
)

var held = []error{windows.ERROR_SHARING_VIOLATION, windows.ERROR_LOCK_VIOLATION, windows.ERROR_USER_MAPPED_FILE, windows.ERROR_DELETE_PENDING}

func openFile(path string, flag int) (f *os.File, err error) {
	err = outlast(deniedPatience, func() error { f, err = os.OpenFile(path, flag, 0o600); return err })
	return f, err
}

// rename is denied if its target is open, or any file in a directory that it moves.
func rename(from, to string) error {
	denied := heldPatience
	if info, err := os.Lstat(to); err == nil && (info.IsDir() || info.Mode()&0o200 == 0) {
		denied = 0
	}
	return outlast(denied, func() error { return os.Rename(from, to) })
}

func remove(path string) error {
	return outlast(deniedPatience, func() error { return os.Remove(path) })
}

func truncate(f *os.File, size int64) error {
	return outlast(0, func() error { return f.Truncate(size) })
}

// outlast repeats a call while another program has its file, and for a given time while access is denied.
func outlast(denied time.Duration, call func() error) error {
	for start, pause := time.Now(), time.Millisecond; ; pause = min(2*pause, 16*time.Millisecond) {
		err := call()
		switch waited := time.Since(start); {
		case err != nil && waited >= heldPatience:
			return fmt.Errorf("another program, such as a virus scanner, has kept a file open for %v: %w", heldPatience, err)
		case !isAny(err, held) && (!errors.Is(err, windows.ERROR_ACCESS_DENIED) || waited >= denied):
			return err
		}
		time.Sleep(pause)
	}
}
