//go:build !linux

package logind

import "context"

// Follow returns at once, since only Linux has logind.
func Follow(_ context.Context, _ string, _ Hooks) {}
