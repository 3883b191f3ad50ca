//go:build !linux && !windows

package logind

import "context"

// Follow returns at once, since this system gives no warning.
func Follow(_ context.Context, _ string, _ Hooks) {}

// AwaitWaking returns at once too.
func AwaitWaking(context.Context) {}
