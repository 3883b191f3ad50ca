package device

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
)

// Status is the replica's status, and what the shell adds to it.
type Status struct {
	replica.Status
	Device circle.DeviceID
	Name   string
	// Log is the log whose epoch Status has.
	Log          *circle.Log
	PeersOnline  int
	HubConnected bool
	// Ignored counts the files that stay on this device. Files leaves them out.
	Ignored int
	// Addrs is where other devices can dial this one.
	Addrs  []string
	Rescue Readiness
}

// Status returns how the device stands. It counts the files that are not
// synced, so it is not for polling while writes are under way.
func (d *Device) Status() Status {
	s := Status{Device: d.id, Name: d.name, Ignored: d.ignored.Count()}
	s.Log, s.Status = withLog(d, d.replica.Status)
	word, list := d.keepersWord()
	s.Rescue = readiness(s.Log, word, list)
	s.Rescue.CutShort = d.rescueCutShort(s.Log)
	s.Rescue.AwaitsFolder = s.AwaitsFolder
	if n := d.net.Load(); n != nil {
		s.Addrs, s.HubConnected = n.mesh.Addrs(), n.hub != nil && n.hub.Connected()
		s.PeersOnline = len(d.Online())
	}
	return s
}

func (d *Device) standing() (*circle.Log, replica.Standing) { return withLog(d, d.replica.Standing) }

// withLog returns what the replica says, and the log whose epoch that has.
func withLog[T any](d *Device, ask func() T) (log *circle.Log, s T) {
	for log == nil || log != d.Log() {
		log, s = d.Log(), ask()
	}
	return log, s
}

// Online returns the connected members, apart from those with which a pause lets no files pass.
func (d *Device) Online() []circle.DeviceID {
	paused := d.replica.PausedWith()
	return slices.DeleteFunc(d.connected(), func(id circle.DeviceID) bool { return slices.Contains(paused, id) })
}

// connected returns the other members that this device has a session with. Its
// cost does not depend on the folder. A removed device has none: members
// talk to it only to say so.
func (d *Device) connected() (ids []circle.DeviceID) {
	log := d.Log()
	for _, p := range d.Peers() {
		if p.Online && log.Live(p.ID) && log.Live(d.id) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// Info is a device as the log and the network know it.
type Info struct {
	circle.Device
	Online, Self bool
	// Heard is when another member was last in touch, and zero if that is not known.
	Heard time.Time
}

// Devices returns every device in the log, members first and then by name. A standby is none.
func (d *Device) Devices() []Info {
	log, online := d.Log(), d.connected()
	known := d.observe(d.standing())
	var all []Info
	for _, dev := range log.Machines() {
		all = append(all, Info{dev, dev.ID == d.id || slices.Contains(online, dev.ID), dev.ID == d.id, known[dev.ID.String()].Heard})
	}
	slices.SortStableFunc(all, func(a, b Info) int { return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(a.Name, b.Name)) })
	return all
}

// minIDPrefix keeps a mistyped name from being taken for the start of an id.
const minIDPrefix = 6

// Find returns the device that has this name, or whose id starts this way. It
// refuses a name that two devices have, even if only one is still a member: a
// command meant for a lost laptop must not strike its replacement.
func (d *Device) Find(nameOrID string) (circle.Device, error) {
	var found []circle.Device
	for _, dev := range d.Log().Machines() {
		id := dev.ID.String()
		if id == nameOrID { // a name cannot pose as another device's whole id
			return dev, nil
		}
		if dev.Name == nameOrID || len(nameOrID) >= minIDPrefix && strings.HasPrefix(id, nameOrID) {
			found = append(found, dev)
		}
	}
	switch len(found) {
	case 0:
		return circle.Device{}, fmt.Errorf("no device is called %q: `lockbox devices` lists them", nameOrID)
	case 1:
		return found[0], nil
	}
	choices := make([]string, len(found))
	for i, dev := range found {
		choices[i] = text.ShortID(dev.ID.String()) + " (" + dev.State.String()
		if joined := d.Log().Joined(dev.ID); !joined.IsZero() {
			choices[i] += ", joined " + text.Time(joined.Local())
		}
		choices[i] += ")"
	}
	return circle.Device{}, fmt.Errorf("%d devices match %q, so give the id of one: %s", len(found), nameOrID, strings.Join(choices, " or "))
}
