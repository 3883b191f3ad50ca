package proctest

import (
	"time"

	"github.com/godbus/dbus/v5"
)

// A Desktop is a fake notification centre on a private session bus.
type Desktop struct {
	// Env makes a node notify it.
	Env     []string
	world   *World
	bus     *dbus.Conn
	notices centre
}

// A Notice is what a Desktop has been sent.
type Notice struct{ Title, Body string }

type centre chan Notice

func (c centre) Notify(_ string, _ uint32, _, title, body string, _ []string, _ map[string]dbus.Variant, _ int32) (uint32, *dbus.Error) {
	c <- Notice{title, body}
	return 1, nil
}

// Desktop starts a bus, on which nothing takes notices until LogIn. It needs dbus-daemon.
func (w *World) Desktop() *Desktop {
	w.t.Helper()
	address, _ := w.bus("session")
	bus, err := dbus.Connect(address)
	w.check(err)
	w.t.Cleanup(func() { _ = bus.Close() })
	return &Desktop{[]string{"DBUS_SESSION_BUS_ADDRESS=" + address, "LOCKBOX_NO_NOTIFY=0"}, w, bus, make(centre, 64)}
}

// LogIn starts the notification centre.
func (d *Desktop) LogIn() {
	d.world.t.Helper()
	const name = "org.freedesktop.Notifications"
	d.world.check(d.bus.Export(d.notices, "/org/freedesktop/Notifications", name))
	_, err := d.bus.RequestName(name, 0)
	d.world.check(err)
}

// Next waits for a notice.
func (d *Desktop) Next() (n Notice) {
	d.world.t.Helper()
	select {
	case n = <-d.notices:
	case <-time.After(2 * time.Minute):
		d.world.t.Fatalf("the desktop was told nothing")
	}
	return n
}
