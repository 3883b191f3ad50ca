package logind

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/godbus/dbus/v5"

	"lockbox/internal/base/pace"
)

const (
	busName       = "org.freedesktop.DBus"
	logind        = "org.freedesktop.login1"
	logindPath    = "/org/freedesktop/login1"
	logindManager = logind + ".Manager"

	// who names this program's inhibitors. The package's script for NetworkManager looks for it.
	who = "Lockbox"
	// usualLimit is logind's default for InhibitDelayMaxSec.
	usualLimit = 5 * time.Second

	// answerLimit keeps a silent logind from using up that time.
	answerLimit = time.Second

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
	var limit delayLimit
	go limit.ask(ctx, bus) // It ends with the bus.
	delay := delaySleep(ctx, bus, why)
	defer func() { _ = delay.Close() }()
	if returned {
		hooks.Changed()
	}
	var overdue <-chan time.Time
	sleep := func() {
		hooks.Sleep(warning(ctx, bus, delay, &limit))
		_ = delay.Close()
		overdue = time.After(wakeLimit)
	}
	if isPreparing(ctx, bus) { // The signal came too early for this program.
		sleep()
	}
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
			sleep()
			continue
		}
		hooks.Wake()
		_ = delay.Close()
		if delay, overdue = delaySleep(ctx, bus, why), nil; restarted {
			hooks.Changed()
		}
	}
}

// A delayLimit is the last InhibitDelayMaxSec that logind has given, in microseconds, or zero.
// It may be too busy to repeat that as a sleep begins.
type delayLimit struct{ atomic.Int64 }

func (l *delayLimit) ask(ctx context.Context, bus *dbus.Conn) {
	if micros, ok := property(ctx, bus, "InhibitDelayMaxUSec").(uint64); ok {
		l.Store(int64(max(1, min(micros, uint64(time.Hour.Microseconds()))))) // It can be infinite.
	}
}

func warning(ctx context.Context, bus *dbus.Conn, delay *os.File, limit *delayLimit) Warning {
	w := Warning{At: time.Now(), Delay: delay}
	w.programsBusy = func(ctx context.Context) bool { return programsBusy(ctx, bus) }
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	limit.ask(ctx, bus)
	w.Limit = cmp.Or(time.Duration(limit.Load())*time.Microsecond, usualLimit)
	return w
}

// property returns nil if logind does not give it before ctx ends.
func property(ctx context.Context, bus *dbus.Conn, name string) any {
	var value dbus.Variant
	_ = bus.Object(logind, logindPath).CallWithContext(ctx, busName+".Properties.Get", 0, logindManager, name).Store(&value) // Then it stays empty.
	return value.Value()
}

func isPreparing(ctx context.Context, bus *dbus.Conn) bool {
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	return property(ctx, bus, "PreparingForSleep") == true
}

// programsBusy leaves out other users' programs, which cannot enter the mount. NetworkManager is one, and waits for this one.
func programsBusy(ctx context.Context, bus *dbus.Conn) bool {
	type inhibitor struct {
		What, Who, Why, Mode string
		User, Process        uint32
	}
	var all []inhibitor
	_ = bus.Object(logind, logindPath).CallWithContext(ctx, logindManager+".ListInhibitors", 0).Store(&all) // Then none is known.
	return slices.ContainsFunc(all, func(i inhibitor) bool {
		return strings.Contains(i.What, "sleep") && i.Mode == "delay" && i.Who != who && int(i.User) == os.Getuid()
	})
}

// AwaitWaking returns once no sleep is under way, or ctx ends.
func AwaitWaking(ctx context.Context) {
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return
	}
	defer bus.Close()
	for property(ctx, bus, "PreparingForSleep") == true {
		pace.Sleep(ctx, firstPause)
	}
}

// delaySleep returns a file whose closing lets the machine sleep, or nil.
func delaySleep(ctx context.Context, bus *dbus.Conn, why string) *os.File {
	var fd dbus.UnixFD
	call := bus.Object(logind, logindPath).CallWithContext(ctx, logindManager+".Inhibit", 0,
		"sleep", who, why, "delay")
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
