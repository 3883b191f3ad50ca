package disk

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
)

func TestEveryFullDiskIsENOSPC(t *testing.T) {
	for _, full := range noRoom {
		if err := portable(&fs.PathError{Op: "write", Path: "f", Err: full}); !errors.Is(err, syscall.ENOSPC) || !errors.Is(err, full) {
			t.Errorf("%v became %v", full, err)
		}
	}
	if err := portable(fs.ErrPermission); errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a refusal became %v", err)
	}
}
