package plan

import (
	"cmp"
	"slices"
	"time"
)

// Role is a device's standing by the plan, whatever the system makes of it.
type Role uint8

// The roles.
const (
	Absent Role = iota // not yet joined
	Member
	Left
	Thief // evicted, or admitted by a thief
)

// Role returns a device's standing at time t.
func (c *Circle) Role(slot int, t time.Duration) Role {
	role := Absent
	if slot < c.Founders {
		role = Member
	}
	for _, s := range c.Steps {
		if s.On != slot || s.At > t {
			continue
		}
		switch {
		case s.Thief:
			if role == Absent && s.Do == Join {
				role = Thief
			}
		case s.Do == Evict:
			role = Thief
		case s.Do == Leave:
			role = Left
		case c.Meet(slot, s.By, s.At) <= t: // a join has to wait for its sponsor
			role = Member
		}
	}
	return role
}

// Fault returns the fault of one kind that a device has at time t, if any.
func (c *Circle) Fault(kind Action, slot int, t time.Duration) (Fault, bool) {
	for _, f := range c.Faults {
		if f.Do == kind && f.On == slot && f.covers(t) {
			return f, true
		}
	}
	return Fault{}, false
}

func (f Fault) covers(t time.Duration) bool { return f.From <= t && t < f.To }

func (c *Circle) has(kind Action, slot int, t time.Duration) bool {
	_, ok := c.Fault(kind, slot, t)
	return ok
}

// Running reports whether a device is neither killed nor paused.
func (c *Circle) Running(slot int, t time.Duration) bool {
	return !c.has(Kill, slot, t) && !c.has(Pause, slot, t)
}

// Cut reports whether a fault drops what a and b send each other.
func (c *Circle) Cut(a, b int, t time.Duration) bool {
	return a != b && (c.has(Offline, a, t) || c.has(Offline, b, t) || c.has(Partition, a, t) != c.has(Partition, b, t) ||
		c.world != nil && c.world.Parted(c.Place(a, t), c.Place(b, t), t))
}

// CutFromHub is Cut for a hub, and a device or the admin.
func (c *Circle) CutFromHub(slot, hub int, t time.Duration) bool {
	return c.has(Offline, slot, t) || c.has(Partition, slot, t) || c.world != nil && c.world.Parted(c.Place(slot, t), c.world.Hubs[hub], t)
}

// Reach reports whether a and b are both running and not cut apart, and have a relay if they need one.
func (c *Circle) Reach(a, b int, t time.Duration) bool {
	return c.Running(a, t) && c.Running(b, t) && !c.Cut(a, b, t) && c.has(SiteCut, a, t) == c.has(SiteCut, b, t) &&
		(!c.Relayed(a, b, t) || c.HasHub(a, t))
}

// Moments returns from, and then each time up to and including to at which a
// role, a place or a fault may change. Whatever holds at all of them holds throughout.
func (c *Circle) Moments(from, to time.Duration) []time.Duration {
	moments := []time.Duration{from}
	add := func(t time.Duration) {
		if from < t && t <= to {
			moments = append(moments, t)
		}
	}
	for _, f := range c.Faults {
		add(f.From)
		add(f.To)
	}
	for _, s := range c.Steps {
		add(s.At)
	}
	for _, d := range c.diaries {
		for _, s := range d.stays {
			add(s.from)
			add(s.to)
		}
	}
	if c.world != nil {
		for _, t := range c.world.edges {
			add(t)
		}
	}
	slices.Sort(moments)
	return slices.Compact(moments)
}

// Meet returns the first time, from t on, at which a and b reach each other.
func (c *Circle) Meet(a, b int, t time.Duration) time.Duration {
	moments := c.Moments(t, c.End)
	// Every fault is over by the last moment.
	return moments[slices.IndexFunc(moments, func(t time.Duration) bool { return c.Reach(a, b, t) })]
}

// Stops returns a device's faults of one kind, with overlaps merged.
func (c *Circle) Stops(kind Action, slot int) []Fault {
	return merged(slices.DeleteFunc(slices.Clone(c.Faults), func(f Fault) bool { return f.Do != kind || f.On != slot }))
}

func merged(faults []Fault) []Fault {
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.From, b.From) })
	var out []Fault
	for _, f := range faults {
		if len(out) == 0 || f.From > out[len(out)-1].To {
			out = append(out, f)
			continue
		}
		last := &out[len(out)-1]
		last.To = max(last.To, f.To)
		if f.Disk != Kept {
			last.Disk = f.Disk
		}
	}
	return out
}

// hearing is how long two parties must reach each other before the plan takes
// one to know what the other does.
const hearing = 5 * time.Second

// Certain reports whether a device is a member at time t, beyond doubt.
func (c *Circle) Certain(slot int, t time.Duration) bool {
	return c.Role(slot, t) == Member && !c.Doubtful(slot, t)
}

// Doubtful reports whether a member may turn out to be none. That is so if its
// sponsor is evicted by a party that may not have heard of the join, or if a
// thief with the phrase has signed its eviction.
func (c *Circle) Doubtful(slot int, t time.Duration) bool {
	doubtful := false
	for i, s := range c.Steps {
		switch {
		case s.On != slot || s.At > t:
		case s.Thief:
			doubtful = doubtful || s.Do == Evict
		case s.Do == Join || s.Do == Rejoin:
			doubtful = c.undermined(i)
		default:
			doubtful = false
		}
	}
	return doubtful && c.Role(slot, t) == Member
}

// undermined reports whether the join at step i may turn out void.
func (c *Circle) undermined(i int) bool {
	join := c.Steps[i]
	for _, s := range c.Steps[i+1:] {
		if s.Do == Evict && s.On == join.By && !c.heard(s.By, join, s.At) {
			return true
		}
	}
	for j := i - 1; j >= 0; j-- {
		if s := c.Steps[j]; s.On == join.By && (s.Do == Join || s.Do == Rejoin) {
			return c.undermined(j)
		}
	}
	return false
}

// heard reports whether a party must know of a join by time t.
func (c *Circle) heard(party int, join Step, t time.Duration) bool {
	for _, from := range c.Moments(c.Meet(join.On, join.By, join.At), t) {
		for _, source := range []int{join.By, join.On} {
			apart := func(t time.Duration) bool { return !c.Reach(party, source, t) }
			if from+hearing <= t && !slices.ContainsFunc(c.Moments(from, from+hearing), apart) {
				return true
			}
		}
	}
	return false
}

// Expects reports whether the plan can end with just these devices as members.
func (c *Circle) Expects(members []int) bool {
	for slot := range c.Devices {
		if slices.Contains(members, slot) != (c.Role(slot, c.End) == Member) && !c.Doubtful(slot, c.End) {
			return false
		}
	}
	return true
}

// Evicts reports whether the circle has an eviction.
func (c *Circle) Evicts() bool {
	return slices.ContainsFunc(c.Steps, func(s Step) bool { return s.Do == Evict })
}

// Removed returns when a device that ends outside the circle was last a member, or else Never.
func (c *Circle) Removed(slot int) time.Duration {
	for _, s := range slices.Backward(c.Steps) {
		if s.On == slot && c.Role(slot, s.At-1) == Member && c.Role(slot, c.End) != Member {
			return s.At
		}
	}
	return Never
}
