//go:build linux || darwin

package mount

import (
	"errors"
	"syscall"
)

func hasExited(id uint32) bool { return errors.Is(syscall.Kill(int(id), 0), syscall.ESRCH) }
