//go:build !linux && !darwin

package mount

import (
	"context"
	"fmt"
	"runtime"

	"lockbox/internal/base/disk"
	"lockbox/internal/shell/files"
)

// Mount cannot be made on this system.
type Mount struct{}

// Start always fails.
func Start(string, *files.Folder, Options) (*Mount, error) {
	return nil, fmt.Errorf("there is no mount on %s: run without --mount, and use put, get and cat", runtime.GOOS)
}

// ClearDead does nothing.
func ClearDead(string) error { return nil }

// Rekey does nothing.
func Rekey(disk.FS, []byte, []byte) error { return nil }

// Flush does nothing.
func (*Mount) Flush(context.Context) error { return nil }

// Settle does nothing.
func (*Mount) Settle(context.Context) error { return nil }

// Unsaved returns nothing.
func (*Mount) Unsaved() (open, failed []string, why error) { return nil, nil, nil }

// Err returns nil.
func (*Mount) Err() error { return nil }

// Close does nothing.
func (*Mount) Close() error { return nil }
