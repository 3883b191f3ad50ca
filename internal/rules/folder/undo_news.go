package folder

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// An undo is run again whenever more of what it is meant for may have come into the view, by whatever way.

// news has the devices that TakeNewsOf has been asked about, and whether there is any of each.
type news map[circle.DeviceID]bool

// TakeNewsOf reports whether an undo of a device may find more than it did at the last call. At the first it may.
func (t *records) TakeNewsOf(device circle.DeviceID) bool {
	some, watched := t.news[device]
	if t.news == nil {
		t.news = news{}
	}
	t.news[device] = false
	return some || !watched
}

// LastFrom returns when the latest of a device's versions came, or zero.
func (t *Tree) LastFrom(device circle.DeviceID) (came int64) {
	for _, part := range slices.Concat(t.Waiting, t.Shown, t.Past, t.Stubs) { // A chain has one author.
		if v := t.Get(part.Last()); v != nil && v.Author == device {
			came = max(came, v.came)
		}
	}
	return came
}

func (n news) noteOf(devices ...circle.DeviceID) {
	for _, id := range devices {
		if _, watched := n[id]; watched {
			n[id] = true
		}
	}
}

// note is called when v takes effect, and again if it has been parked.
func (n news) note(v *Version) {
	if len(n) == 0 {
		return
	}
	n.noteOf(v.Author)
	if v.Repeats != nil {
		n.noteOf(v.Repeats.Authors...)
	}
	if o := v.debtor(); o != nil {
		n.noteOf(o.Author)
	}
	// Any member may copy or drop a side that has come of anyone's changes.
	if s, _ := v.stamp(); s.Role >= unit.End || s.Role == unit.Change && s.Size > 0 {
		for id := range n {
			n[id] = true
		}
	}
}
