//go:build !linux && !darwin

package fusefs

import (
	"fmt"
	"runtime"

	"lockbox/internal/front/mount"
)

var errUnsupported = fmt.Errorf("there is no FUSE on %s", runtime.GOOS)

// Prepare always fails.
func (Driver) Prepare(string, string) (string, error) { return "", errUnsupported }

// ClearDead does nothing.
func (Driver) ClearDead(string) error { return nil }

// Mount always fails.
func (Driver) Mount(*mount.FS, string) (mount.Conn, error) { return nil, errUnsupported }
