//go:build unix

package disk

import (
	"os"
	"syscall"
)

// noRoom has the errors, besides ENOSPC, that mean a full disk.
var noRoom = []error{syscall.EDQUOT}

func syncDir(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}
