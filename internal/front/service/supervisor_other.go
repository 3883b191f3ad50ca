//go:build !windows

package service

import (
	"context"
	"errors"
)

var errNoManager = errors.New("only systemd, launchd and Windows are supported: have this system's own scheduler run `lockbox up` at login")

func loginManager(string) (*manager, error) { return nil, errNoManager }

// Launch is only for Windows.
func Launch(string) error { return errors.ErrUnsupported }

// Supervise is only for Windows.
func Supervise(context.Context, string, func(ctx context.Context, home string)) error {
	return errors.ErrUnsupported
}
