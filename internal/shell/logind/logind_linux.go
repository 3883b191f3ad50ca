package logind

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/godbus/dbus/v5"

	"lockbox/internal/base/pace"
)

const (
	busName       = "org.freedesktop.DBus"
	logind        = "org.freedesktop.login1"
	logindPath    = "/org/freedesktop/login1"
	logindManager = logind + ".Manager"

	// wakeLimit ends a sleep if logind never does. Time asleep does not count.
	wakeLimit = time.Minute

	// The pauses between tries at reaching the bus.
	firstPause = 250 * time.Millisecond
	lastPause  = 10 * time.Second
)

// Follow calls the hooks until ctx ends. It keeps looking for a system bus that is
// absent or has been restarted, since without one there is no warning.
func Follow(ctx context.Context, why string, hooks Hooks) {
	for pause, first := firstPause, true; ; pause, first = min(2*pause, lastPause), false {
		if bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx)); err == nil {
			if follow(ctx, bus, why, hooks, !first) {
				pause = firstPause
			}
			_ = bus.Close()
			if ctx.Err() == nil {
				hooks.Wake()
				hooks.Changed()
			}
		}
		if !pace.Sleep(ctx, pause) {
			return
		}
	}
}

// follow returns when the bus is gone, and says whether it had been able to listen.
func follow(ctx context.Context, bus *dbus.Conn, why string, hooks Hooks, returned bool) bool {
	signals := make(chan *dbus.Signal, 16)
	bus.Signal(signals)
	if errors.Join(
		bus.AddMatchSignalContext(ctx, dbus.WithMatchSender(logind), dbus.WithMatchInterface(logindManager), dbus.WithMatchMember("PrepareForSleep")),
		bus.AddMatchSignalContext(ctx, dbus.WithMatchSender(busName), dbus.WithMatchMember("NameOwnerChanged"), dbus.WithMatchArg(0, logind)),
	) != nil {
		return false
	}
	delay := delaySleep(ctx, bus, why)
	defer func() { _ = delay.Close() }()
	if returned {
		hooks.Changed()
	}
	var overdue <-chan time.Time
	for {
		sleeps, restarted := false, false
		select {
		case <-ctx.Done():
			return true
		case <-overdue:
		case s, ok := <-signals:
			if !ok {
				return true
			}
			restarted = s.Sender == busName && s.Name == busName+".NameOwnerChanged"
			if !restarted && (!fromLogind(ctx, bus, s) || dbus.Store(s.Body, &sleeps) != nil) {
				continue
			}
		}
		if sleeps {
			hooks.Sleep()
			_ = delay.Close()
			overdue = time.After(wakeLimit)
			continue
		}
		hooks.Wake()
		_ = delay.Close()
		if delay, overdue = delaySleep(ctx, bus, why), nil; restarted {
			hooks.Changed()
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
		bus.BusObject().CallWithContext(ctx, busName+".GetNameOwner", 0, logind).Store(&owner) == nil && owner == s.Sender
}
