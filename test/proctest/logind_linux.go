package proctest

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/godbus/dbus/v5"
	"github.com/godbus/dbus/v5/prop"
)

const (
	logindPath    = "/org/freedesktop/login1"
	logindManager = "org.freedesktop.login1.Manager"
)

// A Logind is a fake login manager on a private bus. No machine is suspended.
type Logind struct {
	// Env makes a node use it.
	Env string

	world      *World
	bus        *dbus.Conn
	daemon     *exec.Cmd
	inhibitors chan inhibitor
	properties *prop.Properties
	others     *others
}

// A listed is an entry of ListInhibitors.
type listed struct {
	What, Who, Why, Mode string
	User, Process        uint32
}

// others has the inhibitors that a test has made up. NetworkManager's, which outlasts a device's, is always there.
type others struct {
	held  sync.Map
	asked atomic.Int64
}

// An inhibitor is both ends of a pipe, whose far end has been handed out.
type inhibitor struct {
	why       string
	near, far *os.File
}

type manager struct {
	inhibitors chan<- inhibitor
	others     *others
}

// ListInhibitors is called over the bus.
func (m manager) ListInhibitors() ([]listed, *dbus.Error) {
	me := uint32(os.Getuid())
	all := []listed{{"sleep", "NetworkManager", "", "delay", me + 1, 1}, {"sleep", "Lockbox", "", "delay", me, 1}}
	for who := range m.others.held.Range {
		all = append(all, listed{"shutdown:sleep", who.(string), "", "delay", me, 1})
	}
	m.others.asked.Add(1)
	return all, nil
}

// Inhibit is called over the bus.
func (m manager) Inhibit(what, _, why, mode string) (dbus.UnixFD, *dbus.Error) {
	r, w, err := os.Pipe()
	if err != nil || what != "sleep" || mode != "delay" {
		return 0, dbus.MakeFailedError(fmt.Errorf("%s, %s: %w", what, mode, err))
	}
	fd := dbus.UnixFD(w.Fd())
	m.inhibitors <- inhibitor{why, r, w}
	return fd, nil
}

// Logind starts one. It needs dbus-daemon.
func (w *World) Logind() *Logind {
	w.t.Helper()
	address, daemon := w.bus("bus")
	var err error
	l := &Logind{Env: "DBUS_SYSTEM_BUS_ADDRESS=" + address, world: w, daemon: daemon, inhibitors: make(chan inhibitor, 64), others: &others{}}
	l.bus, err = dbus.Connect(address)
	w.check(err)
	w.t.Cleanup(func() { _ = l.bus.Close() })
	w.check(l.bus.Export(manager{l.inhibitors, l.others}, logindPath, logindManager))
	l.properties, err = prop.Export(l.bus, logindPath, prop.Map{logindManager: {
		"InhibitDelayMaxUSec": {Value: uint64(5e6)}, "PreparingForSleep": {Value: false},
	}})
	w.check(err)
	_, err = l.bus.RequestName("org.freedesktop.login1", 0)
	w.check(err)
	return l
}

// Stop ends the bus and the login manager. World.Logind starts others at the same address.
func (l *Logind) Stop() {
	l.world.t.Helper()
	l.world.check(l.daemon.Process.Signal(syscall.SIGTERM))
	l.world.check(l.daemon.Wait())
}

// Announce says that the machine is about to sleep, or has woken.
func (l *Logind) Announce(sleeps bool) {
	l.world.t.Helper()
	l.properties.SetMust(logindManager, "PreparingForSleep", sleeps)
	l.world.check(l.bus.Emit(logindPath, logindManager+".PrepareForSleep", sleeps))
}

// Allow sets the longest that a sleep can be delayed. It is only said, and not enforced.
func (l *Logind) Allow(limit time.Duration) {
	l.properties.SetMust(logindManager, "InhibitDelayMaxUSec", uint64(limit.Microseconds()))
}

// Hold lists another program of this user's as delaying sleep, until release is called.
func (l *Logind) Hold(who string) (release func()) {
	l.others.held.Store(who, nil)
	return func() { l.others.held.Delete(who) }
}

// AwaitPolling returns once a device keeps asking who delays the sleep, as it does while it waits for them.
func (l *Logind) AwaitPolling() {
	l.world.t.Helper()
	enough := l.others.asked.Load() + 10
	l.world.Eventually("the device waits for the other programs", func() error {
		if l.others.asked.Load() < enough {
			return errors.New("it does not ask about them")
		}
		return nil
	})
}

// Inhibited waits until sleep is delayed for a reason. It returns a function that
// waits for the end of that delay, once a sleep has been announced.
func (l *Logind) Inhibited(why string) (released func()) {
	w := l.world
	w.t.Helper()
	for deadline := time.After(Patience); ; {
		select {
		case i := <-l.inhibitors:
			w.t.Cleanup(func() { _ = errors.Join(i.near.Close(), i.far.Close()) })
			if i.why != why {
				continue
			}
			return func() {
				w.t.Helper()
				w.check(l.bus.BusObject().Call("org.freedesktop.DBus.Peer.Ping", 0).Err) // The far end has been sent.
				w.check(errors.Join(i.far.Close(), i.near.SetReadDeadline(time.Now().Add(Patience))))
				if _, err := i.near.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
					w.t.Fatalf("waiting for the inhibitor's release gave %v", err)
				}
			}
		case <-deadline:
			w.t.Fatalf("nothing has delayed sleep for %q", why)
		}
	}
}

// bus starts a private one.
func (w *World) bus(name string) (string, *exec.Cmd) {
	w.t.Helper()
	address := "unix:path=" + w.Path(name)
	daemon := exec.Command("dbus-daemon", "--nofork", "--print-address", "--config-file", w.WriteFile(name+".conf",
		`<busconfig><listen>`+address+`</listen><policy context="default">
		<allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`))
	out, err := daemon.StdoutPipe()
	w.check(err)
	w.check(daemon.Start())
	w.t.Cleanup(func() { _ = errors.Join(daemon.Process.Kill(), daemon.Wait()) })
	bufio.NewScanner(out).Scan()
	return address, daemon
}
