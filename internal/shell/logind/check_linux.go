package logind

import (
	"context"
	"errors"

	"github.com/godbus/dbus/v5"
)

// Check says why Follow would get no time before a sleep, if it would not.
func Check(ctx context.Context) error {
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return errors.New("there is no system bus on which to reach logind")
	}
	defer bus.Close()
	delay := delaySleep(ctx, bus, "Checking")
	if delay == nil {
		return errors.New("logind is absent, or does not let it delay a sleep")
	}
	return delay.Close()
}
