//go:build !windows && !darwin

package notify

import (
	"context"
	"os"
	"strings"

	"github.com/godbus/dbus/v5"
)

// show uses only the bus that the environment names. The library would otherwise look for one, or start one.
func show(ctx context.Context, title, body string) error {
	bus, err := dbus.Connect(os.Getenv("DBUS_SESSION_BUS_ADDRESS"), dbus.WithContext(ctx))
	if err != nil {
		return err
	}
	defer bus.Close()
	const service, usualTimeout = "org.freedesktop.Notifications", int32(-1)
	body = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;").Replace(body) // A title has no markup.
	return bus.Object(service, "/org/freedesktop/Notifications").CallWithContext(ctx, service+".Notify", 0,
		"Lockbox", uint32(0), "lockbox", title, body, []string{}, map[string]dbus.Variant{}, usualTimeout).Err
}
