//go:build !linux && !darwin

package transfer

import (
	"errors"
	"os"
	"syscall"
	"time"
)

const neverBlock = 0

// linkRefusals has Windows' ERROR_INVALID_FUNCTION, as on FAT, and ERROR_PRIVILEGE_NOT_HELD.
var linkRefusals = []error{syscall.Errno(1), syscall.Errno(1314)}

func getXattrs(*os.File) (map[string][]byte, error) { return nil, nil }

func setXattr(*os.File, string, []byte) error { return errors.ErrUnsupported }

func fileExtents(*os.File, int64) []Extent { return nil }

func setLinkTime(*os.Root, string, time.Time) error { return nil }

func syncDir(*os.File) error { return nil }

func isLocked(*os.File) bool { return false }
