//go:build !linux && !darwin

package mount

import (
	"context"
	"fmt"
	"runtime"

	"lockbox/internal/files"
)

// Mount cannot be made on this system.
type Mount struct{}

// Start always fails.
func Start(string, *files.Folder, Options) (*Mount, error) {
	return nil, fmt.Errorf("there is no mount on %s: run without --mount, and use put, get and cat", runtime.GOOS)
}

// Flush does nothing.
func (*Mount) Flush(context.Context) error { return nil }

// Settle does nothing.
func (*Mount) Settle(context.Context) error { return nil }

// Unsaved returns 0.
func (*Mount) Unsaved() int { return 0 }

// Close does nothing.
func (*Mount) Close() error { return nil }
