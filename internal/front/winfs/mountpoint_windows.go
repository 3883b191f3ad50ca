package winfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sys/windows"

	"lockbox/internal/front/mount"
)

var driveLetter = regexp.MustCompile(`^[A-Za-z]:[\\/]?$`)

// Prepare returns a drive letter with its colon, or the absolute path of a directory whose parent exists.
func (Driver) Prepare(dir, home string) (string, error) {
	if driveLetter.MatchString(dir) {
		return strings.ToUpper(dir[:2]), nil
	}
	dir, dirErr := filepath.Abs(dir)
	home, homeErr := filepath.Abs(home)
	if err := errors.Join(dirErr, homeErr); err != nil {
		return "", fmt.Errorf("cannot mount: %w", err)
	} else if err := mount.CheckOutside(dir, home); err != nil {
		return "", err
	} else if err := os.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return "", fmt.Errorf("cannot mount: %w", err)
	}
	return dir, nil
}

// ClearDead has nothing to do, since a mount ends with its process.
func (Driver) ClearDead(string) error { return nil }

// vacate frees a name for WinFsp, which makes the directory itself. It removes only an empty one, and no link.
func vacate(dir string) error {
	inUse := mount.Obstacle(dir + " is in use: free it, and the folder appears there, or choose another place")
	if driveLetter.MatchString(dir) {
		drives, err := windows.GetLogicalDrives()
		if drives&(1<<(dir[0]-'A')) != 0 {
			return inUse
		}
		return err
	}
	info, err := os.Lstat(dir)
	if err == nil && info.Mode().Type() != fs.ModeDir {
		return inUse
	} else if err == nil {
		err = windows.Rmdir(dir)
	}
	if errors.Is(err, windows.ERROR_DIR_NOT_EMPTY) {
		return mount.NotEmpty(dir)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot mount on %s: %w", dir, err)
	}
	return nil
}
