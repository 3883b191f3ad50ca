package replica

import (
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
)

// A Trace is what a member's latest parcel shows of it. Members that never meet have no other sign of each other.
type Trace struct {
	// Time is by its own clock, and Heads are those of its log. It has signed both.
	Time  time.Time
	Heads []circle.RecordID
}

func (d *depot) noteTrace(it *deposit.Item) {
	if d.traces == nil {
		d.traces = map[circle.DeviceID]Trace{}
	}
	if at := time.Unix(0, it.Label.Time); at.After(d.traces[it.Depositor].Time) {
		d.traces[it.Depositor] = Trace{at, it.Heads}
	}
}
