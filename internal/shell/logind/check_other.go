//go:build !linux

package logind

import (
	"context"
	"errors"
)

// Check fails, since only Linux has logind.
func Check(context.Context) error { return errors.New("this system gives it no warning of one") }
