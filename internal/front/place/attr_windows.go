package place

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// FileSystem is what a mount calls its kind of volume.
const FileSystem = "Lockbox"

// readAttr returns nothing for a directory that is in no mount, and fs.ErrNotExist for
// what is not a directory. A mount point is a junction, which Go calls irregular.
func readAttr(dir string) ([]byte, error) {
	info, err := os.Lstat(dir)
	if err == nil && info.Mode()&(fs.ModeDir|fs.ModeIrregular) == 0 || errors.Is(err, fs.ErrNotExist) || errors.Is(err, windows.ERROR_INVALID_NAME) {
		return nil, fs.ErrNotExist
	}
	f, err := os.Open(filepath.Join(dir, File))
	if err != nil {
		return nil, nil
	}
	defer f.Close()
	var kind [windows.MAX_PATH + 1]uint16
	err = windows.GetVolumeInformationByHandle(windows.Handle(f.Fd()), nil, 0, nil, nil, nil, &kind[0], uint32(len(kind)))
	if err != nil || windows.UTF16ToString(kind[:]) != FileSystem { // Any disk can hold a file of that name.
		return nil, err
	}
	return io.ReadAll(f)
}
