package plan

import (
	"slices"
	"time"
)

// ThereWithin is how soon after a move the saves made elsewhere should be readable.
const ThereWithin = 10 * time.Second

// A Use is a time that the person spends at one device.
type Use struct {
	Slot     int
	From, To time.Duration
	// Moved says that the use before it was of another device.
	Moved bool
}

// Uses returns where the person is during the load, in time order.
func (c *Circle) Uses() (uses []Use) {
	if c.world == nil || c.End == 0 {
		return nil
	}
	moments := append(c.Moments(0, c.End-1), c.End)
	for i, t := range moments[:len(moments)-1] {
		u, since := Use{From: t, To: moments[i+1]}, Setup
		for slot, d := range c.diaries {
			if s, ok := d.latest(func(s stay) bool { return s.use && s.covers(t) }); ok && s.from > since && c.usable(slot, t) {
				u.Slot, since = slot, s.from
			}
		}
		last := len(uses) - 1
		switch u.Moved = last >= 0 && uses[last].Slot != u.Slot; {
		case since == Setup:
		case last >= 0 && !u.Moved && uses[last].To == t:
			uses[last].To = u.To
		default:
			uses = append(uses, u)
		}
	}
	return uses
}

// NextMove returns the first use, after an operation, that is a move to another device than its own.
func NextMove(uses []Use, op Op) (Use, bool) {
	if i := slices.IndexFunc(uses, func(u Use) bool { return u.Moved && u.From > op.Due && u.Slot != op.Slot }); i >= 0 {
		return uses[i], true
	}
	return Use{}, false
}
