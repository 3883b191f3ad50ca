package proctest

import (
	"errors"
	"fmt"
	"strings"
)

// An Org is an admin's home and its running hubs.
type Org struct {
	Admin *Node
	Hubs  []*Node
}

// Org sets up an organisation with the given number of hubs.
func (w *World) Org(hubs int) *Org {
	w.t.Helper()
	org := &Org{Admin: w.Node("admin")}
	for i := range hubs {
		org.Hubs = append(org.Hubs, w.Node(fmt.Sprint("hub", i+1)))
	}
	w.check(org.Admin.StartOrg(machines(org.Hubs)))
	return org
}

// WithoutStandbys turns rescues off, as an organisation with devices of 0.3.1 has them.
func (o *Org) WithoutStandbys() *Org {
	o.Admin.world.t.Helper()
	o.Admin.Run("admin", "policy", "--standby", "off")
	return o
}

// Circle enrols a user, and is then World.Circle, with every device on a hub.
func (o *Org) Circle(user string, names ...string) []*Node {
	w := o.Admin.world
	w.t.Helper()
	devices := w.newNodes(names)
	w.check(o.Admin.Enrol(user, w.Path(user+".enrol"), machines(devices)))
	return devices
}

// Rescue gets a new node into a user's circle, by way of the last hub and with the first admin's approval. It does not start the device.
func (o *Org) Rescue(name, user, phrase string, flags ...string) *Node {
	w := o.Admin.world
	w.t.Helper()
	n := w.Node(name)
	w.check(n.Rescue(o.Hubs[len(o.Hubs)-1].Addr, user, phrase, o.Admin.Machine, flags...))
	return n
}

// GiveSerial restarts a user's device with a serial number, and waits until a hub has that.
func (o *Org) GiveSerial(device *Node, user, serial string) {
	device.world.t.Helper()
	device.Stop()
	device.Env = append(device.Env, "LOCKBOX_SERIAL="+serial)
	device.Up()
	device.world.Eventually("the serial number is reported", func() error {
		listed := o.Admin.Run("admin", "devices", user)
		for line := range strings.Lines(listed) {
			if strings.Contains(line, device.ID[:16]) && strings.Contains(line, serial) {
				return nil
			}
		}
		return errors.New(listed)
	})
}

// RunHub starts a node as the hub that a configuration file describes.
func (n *Node) RunHub(config string) {
	n.world.t.Helper()
	n.world.check(n.Machine.RunHub(config))
}

// RunPersonalHub starts a node as a personal hub, and returns the code that it prints.
func (n *Node) RunPersonalHub() string {
	n.world.t.Helper()
	code, err := n.Machine.RunPersonalHub()
	n.world.check(err)
	return code
}
