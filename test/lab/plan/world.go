package plan

import (
	"slices"
	"time"
)

// World is the regions of a workload, with their hubs and what befalls them.
type World struct {
	Hubs  []Place
	Admin Place

	workload *Workload
	kills    [][]Fault // by hub
	cuts     []Fault   // each is On a region
	edges    []time.Duration
}

// Place is where a party is.
type Place struct {
	Region int
	// Network is nil for a hub or the admin, which add nothing to their region's delay.
	Network *Network
	NAT     NAT
}

func (w *Workload) region(name string) int {
	return slices.IndexFunc(w.Regions, func(r Region) bool { return r.Name == name })
}

func (w *Workload) network(name string) int {
	return slices.IndexFunc(w.Networks, func(n Network) bool { return n.Name == name })
}

func (w *Workload) presence(name string) int {
	return slices.IndexFunc(w.Presence, func(p Presence) bool { return p.Name == name })
}

func newWorld(workload *Workload) *World {
	w := &World{workload: workload, Admin: Place{Region: workload.region(workload.AdminRegion)}}
	for i, r := range workload.Regions {
		w.Hubs = append(w.Hubs, slices.Repeat([]Place{{Region: i}}, r.Hubs)...)
	}
	for hub := range w.Hubs {
		w.kills = append(w.kills, workload.hubKills(hub, len(w.Hubs)))
	}
	for _, c := range workload.Cuts {
		w.cuts = append(w.cuts, Fault{On: workload.region(c.Region), From: c.At.Time(), To: min(c.At+c.For, workload.Duration).Time()})
	}
	for _, f := range append(slices.Concat(w.kills...), w.cuts...) {
		w.edges = append(w.edges, f.From, f.To)
	}
	slices.Sort(w.edges)
	w.edges = slices.Compact(w.edges)
	return w
}

// Site names the region of a hub.
func (w *World) Site(hub int) string { return w.workload.Regions[w.Hubs[hub].Region].Name }

// Parted reports whether a closed border lies between two places.
func (w *World) Parted(a, b Place, t time.Duration) bool {
	return a.Region != b.Region && slices.ContainsFunc(w.cuts, func(f Fault) bool { return (f.On == a.Region || f.On == b.Region) && f.covers(t) })
}

// outage returns the disk that a hub will come back with, or "" if it is running.
func (w *World) outage(hub int, t time.Duration) Disk {
	for _, f := range w.kills[hub] {
		if f.covers(t) {
			return f.Disk
		}
	}
	return ""
}

// beside reports whether two devices of a circle are on one local network.
func (a Place) beside(b Place) bool { return a.Network != nil && a == b }

// Relayed reports whether two devices of a circle have only a relay between them.
func (a Place) Relayed(b Place) bool {
	return a.Network != nil && b.Network != nil && !a.PassesUDP(b)
}

// PassesUDP reports whether datagrams get from one place to another.
func (a Place) PassesUDP(b Place) bool {
	return a.beside(b) || a.NAT != TCPOnly && b.NAT != TCPOnly && (a.NAT != Symmetric || b.NAT != Symmetric)
}

// Link returns the direct way between two places. Its cap is that of the sender.
func (w *World) Link(from, to Place) (l Link) {
	if regions := w.workload.Regions; !from.beside(to) {
		l.RTTMillis = regions[min(from.Region, to.Region)].RTTMillis[regions[max(from.Region, to.Region)].Name]
	}
	if n := from.Network; n != nil {
		l = l.then(Link{n.RTTMillis, n.UpMbit, n.Loss, n.JitterMillis})
	}
	if n := to.Network; n != nil {
		l = l.then(Link{n.RTTMillis, 0, n.Loss, n.JitterMillis})
	}
	return l
}

// then returns two links end to end.
func (l Link) then(next Link) Link {
	if l.Mbit == 0 || next.Mbit != 0 && next.Mbit < l.Mbit {
		l.Mbit = next.Mbit
	}
	return Link{l.RTTMillis + next.RTTMillis, l.Mbit, 1 - (1-l.Loss)*(1-next.Loss), l.JitterMillis + next.JitterMillis}
}

// Floor is the least time in which n bytes can cross and be answered, with all of the jitter.
func (l Link) Floor(n int) time.Duration { return l.RTT() + l.Jitter() + l.Transfer(n) }

// Relayed reports whether two devices have only a relay between them at time t.
func (c *Circle) Relayed(a, b int, t time.Duration) bool {
	return c.world != nil && c.Place(a, t).Relayed(c.Place(b, t))
}

// Serves reports whether a hub is running, and no fault cuts it from a device. It needs a World.
func (c *Circle) Serves(hub, slot int, t time.Duration) bool {
	return c.world.outage(hub, t) == "" && !c.CutFromHub(slot, hub, t)
}

// HasHub reports whether some hub serves a device. It needs a World.
func (c *Circle) HasHub(slot int, t time.Duration) bool {
	for hub := range c.world.Hubs {
		if c.Serves(hub, slot, t) {
			return true
		}
	}
	return false
}

// Link returns the shortest way from one device to another that it reaches, capped by both ends.
func (c *Circle) Link(from, to int, t time.Duration) Link {
	if c.world == nil {
		return c.link
	}
	end := c.Place(to, t)
	onward := func(p Place) Link { return c.world.Link(p, end).then(Link{Mbit: end.Network.DownMbit}) }
	if c.Relayed(from, to, t) {
		return c.byHub(from, t, onward)
	}
	return onward(c.Place(from, t))
}

// HubLink returns the way to the nearest hub that serves a device. It needs a World.
func (c *Circle) HubLink(slot int, t time.Duration) Link {
	return c.byHub(slot, t, func(Place) Link { return Link{} })
}

func (c *Circle) byHub(slot int, t time.Duration, onward func(hub Place) Link) (best Link) {
	found := false
	for hub, place := range c.world.Hubs {
		l := c.world.Link(c.Place(slot, t), place).then(onward(place))
		if (!found || l.RTTMillis < best.RTTMillis) && c.Serves(hub, slot, t) {
			best, found = l, true
		}
	}
	return best
}

// IsDown reports whether an outage has a hub at time t.
func (w *World) IsDown(hub int, t time.Duration) bool { return w.outage(hub, t) != "" }
