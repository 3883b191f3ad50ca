package logind

import (
	"context"
	"os"
	"time"

	"github.com/godbus/dbus/v5"
)

const (
	logind        = "org.freedesktop.login1"
	logindPath    = "/org/freedesktop/login1"
	logindManager = logind + ".Manager"

	// wakeLimit ends a sleep if logind never does. Time asleep does not count.
	wakeLimit = time.Minute
)

// Follow calls sleep before each sleep, which waits for it to return or for the
// process's image to end, and wake afterwards. It returns when ctx ends, or at
// once on a machine without logind, which gives no warning.
func Follow(ctx context.Context, why string, sleep, wake func()) {
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return
	}
	defer bus.Close()
	signals := make(chan *dbus.Signal, 16)
	bus.Signal(signals)
	if bus.AddMatchSignalContext(ctx, dbus.WithMatchSender(logind), dbus.WithMatchInterface(logindManager), dbus.WithMatchMember("PrepareForSleep")) != nil {
		return
	}
	delay := delaySleep(ctx, bus, why)
	defer func() { _ = delay.Close() }()
	var overdue <-chan time.Time
	for {
		sleeps := false
		select {
		case <-ctx.Done():
			return
		case <-overdue:
		case s, ok := <-signals:
			if !ok {
				return
			}
			if !fromLogind(ctx, bus, s) || dbus.Store(s.Body, &sleeps) != nil {
				continue
			}
		}
		if sleeps {
			sleep()
			_ = delay.Close()
			overdue = time.After(wakeLimit)
		} else {
			wake()
			_ = delay.Close()
			delay, overdue = delaySleep(ctx, bus, why), nil
		}
	}
}

// delaySleep returns a file whose closing lets the machine sleep, or nil.
func delaySleep(ctx context.Context, bus *dbus.Conn, why string) *os.File {
	var fd dbus.UnixFD
	call := bus.Object(logind, logindPath).CallWithContext(ctx, logindManager+".Inhibit", 0,
		"sleep", "Lockbox", why, "delay")
	if call.Store(&fd) != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), "sleep inhibitor")
}

// fromLogind checks the sender, since any user can address a signal to this process.
func fromLogind(ctx context.Context, bus *dbus.Conn, s *dbus.Signal) bool {
	var owner string
	return s.Name == logindManager+".PrepareForSleep" &&
		bus.BusObject().CallWithContext(ctx, "org.freedesktop.DBus.GetNameOwner", 0, logind).Store(&owner) == nil && owner == s.Sender
}
