package cli

import (
	"context"
	"errors"
	"log/slog"

	"lockbox/internal/front/api"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/logind"
)

// followSleep has a device send its last changes before each sleep, and reconnect after it, until
// ctx ends. One that locks for the sleep ends ctx at once, and sends them as it closes.
func followSleep(ctx context.Context, d *device.Device, mount api.Mount, log *slog.Logger) {
	slept := false
	logind.Follow(ctx, "Sending the last changes", logind.Hooks{
		Sleep: func() {
			slept = true
			ctx, cancel := context.WithTimeout(ctx, api.SleepWarning)
			defer cancel()
			if api.BeforeSleep(ctx, d, mount) != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) { // The rest goes after the sleep.
				log.Warn(device.LogOutOfTime)
			}
		},
		Wake: func() {
			if slept {
				d.Woke()
			}
			slept = false
		},
		Changed: func() {},
	})
}
