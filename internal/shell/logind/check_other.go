//go:build !linux && !windows

package logind

import (
	"context"
	"errors"
)

// Check fails, since this system gives no warning.
func Check(context.Context) error { return errors.New("this system gives it no warning of one") }
