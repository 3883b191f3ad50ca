package inventory

import (
	"time"

	"lockbox/internal/rules/circle"
)

// keepersDiffer is how far the keeper that dated a parcel may be ahead of those that have told the time.
const keepersDiffer = time.Minute

// A Cut says how much of the lost devices' inventories a rescue takes. Its times are by the keepers' clocks.
type Cut struct {
	// Before has the time up to which each device's work is taken.
	Before map[circle.DeviceID]time.Time
	// Now is no earlier than their evictions.
	Now time.Time
}

// Date returns when a part was added, which is zero until its label has been read if the keepers do not know.
//
// A keeper dates a parcel after its base. So if its clock has once been ahead, the rest of the series has dates
// that have yet to come. Those are no times, and only the author's is left.
func (c Cut) Date(p *Part) time.Time {
	if at := time.Unix(0, p.Time); at.Before(c.Now.Add(keepersDiffer)) {
		return at
	} else if p.Label == nil {
		return time.Time{}
	} else if at := time.Unix(0, p.Label.Time); at.Before(c.Now) {
		return at
	}
	return c.Now
}

// Excludes reports whether a part is known to be from after its depositor was lost.
func (c Cut) Excludes(p *Part) bool {
	before, lost := c.Before[p.Depositor]
	return lost && !c.Date(p).Before(before)
}
