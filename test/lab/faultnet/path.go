package faultnet

import (
	"lockbox/test/lab/plan"
	"lockbox/test/wan"
)

// circle returns the circle of a device that is in the plan, or nil.
func (s *Switch) circle(p Party) *plan.Circle {
	if !p.IsDevice() || int(p.Circle) >= len(s.Plan.Circles) || p.Slot < 0 || int(p.Slot) >= s.Plan.Circles[p.Circle].Devices {
		return nil
	}
	return s.Plan.Circles[p.Circle]
}

// place returns where a party is just now. The plan must have a World.
func (s *Switch) place(p Party) plan.Place {
	if c := s.circle(p); c != nil {
		return c.Place(int(p.Slot), s.Clock.Now())
	} else if p.Circle == hubs {
		return s.Plan.World.Hubs[p.Slot]
	}
	return s.Plan.World.Admin
}

// cut reports whether a fault or a NAT drops what a and b send each other just now.
func (s *Switch) cut(a, b Party) bool {
	if !a.IsDevice() {
		a, b = b, a
	}
	c, slot, now := s.circle(a), int(a.Slot), s.Clock.Now()
	switch {
	case c == nil:
		return s.Plan.World != nil && s.Plan.World.Parted(s.place(a), s.place(b), now)
	case b.Circle == hubs:
		return c.CutFromHub(slot, int(b.Slot), now)
	case s.circle(b) == c:
		return c.Cut(slot, int(b.Slot), now) || c.Relayed(slot, int(b.Slot), now)
	}
	return c.Cut(slot, plan.Admin, now)
}

func (s *Switch) passesUDP(a, b Party) bool {
	return s.Plan.World == nil || s.place(a).PassesUDP(s.place(b))
}

func (s *Switch) asleep(p Party) bool {
	c := s.circle(p)
	return c != nil && c.Asleep(int(p.Slot), s.Clock.Now())
}

// link gives the delay, jitter and loss between two parties just now.
func (s *Switch) link(from, to Party) plan.Link {
	if s.Plan.World == nil {
		return s.Plan.Link
	}
	return s.Plan.World.Link(s.place(from), s.place(to))
}

// caps returns the rates of the party's own link just now. Only devices are capped.
func (h *Host) caps() (up, down wan.Shape) {
	if !h.party.IsDevice() {
		return up, down
	}
	if h.sw.Plan.World == nil {
		up.Mbit, down.Mbit = h.sw.Plan.Link.Mbit, h.sw.Plan.Link.Mbit
	} else if n := h.sw.place(h.party).Network; n != nil {
		up.Mbit, down.Mbit = n.UpMbit, n.DownMbit
	}
	return up, down
}
