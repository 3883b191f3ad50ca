package proctest

import "github.com/godbus/dbus/v5/prop"

// NetworkManager adds a fake one to the bus, whose Metered property has a state. It returns a function that changes that.
func (l *Logind) NetworkManager(state uint32) (set func(uint32)) {
	const name = "org.freedesktop.NetworkManager"
	l.world.t.Helper()
	properties, err := prop.Export(l.bus, "/org/freedesktop/NetworkManager", prop.Map{name: {"Metered": {Value: state, Emit: prop.EmitTrue}}})
	l.world.check(err)
	_, err = l.bus.RequestName(name, 0)
	l.world.check(err)
	return func(state uint32) { properties.SetMust(name, "Metered", state) }
}
