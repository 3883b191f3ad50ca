package proctest

import (
	"fmt"

	"lockbox/internal/api"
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
	args := []string{"admin", "init", "--name", "helpdesk"}
	for i := range hubs {
		hub := w.Node(fmt.Sprint("hub", i+1))
		org.Hubs = append(org.Hubs, hub)
		args = append(args, "--hub", hub.Addr)
	}
	org.Admin.Run(args...)
	for _, hub := range org.Hubs {
		config := w.Path(hub.Name + ".config")
		org.Admin.Run("admin", "hub-config", hub.Addr, "--out", config)
		hub.RunHub(config)
	}
	return org
}

// Circle enrols a user, and is then World.Circle, with every device on a hub.
func (o *Org) Circle(user string, names ...string) []*Node {
	w := o.Admin.world
	w.t.Helper()
	enrolment := w.Path(user + ".enrol")
	o.Admin.Run("admin", "enrol", user, "--out", enrolment)
	devices := w.circle([]string{"--enrol", enrolment}, names)
	for _, n := range devices {
		n.Await("is on a hub", func(s api.Status) bool { return s.HubConnected })
	}
	return devices
}

// RunHub starts a node as the hub that a configuration file describes.
func (n *Node) RunHub(config string) {
	n.command = []string{"hub", "--config", config}
	n.Up()
}
