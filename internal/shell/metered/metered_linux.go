package metered

import (
	"context"
	"errors"
	"time"

	"github.com/godbus/dbus/v5"

	"lockbox/internal/base/pace"
)

const (
	busName     = "org.freedesktop.DBus"
	manager     = "org.freedesktop.NetworkManager"
	managerPath = "/org/freedesktop/NetworkManager"
	// Values of NMMetered. It guesses so of a modem, or a phone's hotspot.
	yes, guessYes = 1, 3

	busPause = 10 * time.Second
)

// Follow keeps the last answer while NetworkManager or the bus is away, since their restart makes no link free.
func Follow(ctx context.Context, tell func(metered bool)) {
	for metered, again := false, true; again; again = pace.Sleep(ctx, busPause) {
		if bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx)); err == nil {
			onChanges(ctx, bus, func() {
				var state uint32
				if bus.Object(manager, managerPath).CallWithContext(ctx, busName+".Properties.Get", dbus.FlagNoAutoStart, manager, "Metered").Store(&state) == nil {
					metered = state == yes || state == guessYes
				}
				tell(metered)
			})
			_ = bus.Close()
		}
		tell(metered)
	}
}

// onChanges calls ask now and at each signal, until the bus is gone. Any user can send a signal, so none is believed.
func onChanges(ctx context.Context, bus *dbus.Conn, ask func()) {
	signals := make(chan *dbus.Signal, 16)
	bus.Signal(signals)
	err := errors.Join(
		bus.AddMatchSignalContext(ctx, dbus.WithMatchSender(manager), dbus.WithMatchObjectPath(managerPath), dbus.WithMatchMember("PropertiesChanged")),
		bus.AddMatchSignalContext(ctx, dbus.WithMatchSender(busName), dbus.WithMatchMember("NameOwnerChanged"), dbus.WithMatchArg(0, manager)),
	)
	for open := err == nil; open; _, open = <-signals {
		ask()
	}
}
