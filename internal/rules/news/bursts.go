package news

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/rules/circle"
)

const (
	// Mass is how many files make a mass change.
	Mass = 200
	// gap is the longest pause within a burst. It is by the author's clock, since a device
	// that has been away gets a month's work at once.
	gap = time.Minute
	// maxBursts bounds those that wait for more of their changes to arrive.
	maxBursts = 64
)

// A Change is an edit, move or deletion of a file that this device showed.
type Change struct {
	Device circle.DeviceID
	Time   time.Time // by that device's clock
	File   uint64    // a digest of its name
}

// A burst is a run of changes by one device.
type burst struct {
	Device   circle.DeviceID
	From, To time.Time
	Files    int
	Arrived  time.Time
	Told     bool

	names []uint64 // of the files counted in this run, until it is told
	wait  gathering
}

// bursts tells of each once, if it grows to Mass files.
type bursts []burst

func (all *bursts) see(f *Folder, now time.Time) (events []Event) {
	for _, c := range f.Changes {
		if !c.Time.Before(f.Joined) {
			*all = append(*all, burst{Device: c.Device, From: c.Time, To: c.Time, Files: 1, Arrived: now, names: []uint64{c.File}})
		}
	}
	if len(f.Changes) > 0 {
		all.merge()
	}
	for i := range *all {
		b := &(*all)[i]
		if b.Told || b.Files < Mass {
			continue
		}
		if b.wait.grow(b.Arrived); b.wait.ripe(now) {
			b.Told, b.names = true, nil
			events = append(events, Event{Kind: MassChange, Device: b.Device, Count: b.Files, Since: b.From})
		}
	}
	return events
}

// end returns the date of the last change that is known of a mass change.
func (all *bursts) end(e Event) time.Time {
	for _, b := range *all {
		if b.Device == e.Device && !b.From.After(e.Since) && !b.To.Before(e.Since) {
			return b.To
		}
	}
	return e.Since
}

// merge joins the bursts that are within a gap of each other, in whatever order their changes came.
func (all *bursts) merge() {
	slices.SortFunc(*all, func(a, b burst) int { return cmp.Or(bytes.Compare(a.Device[:], b.Device[:]), a.From.Compare(b.From)) })
	var merged bursts
	for _, b := range *all {
		if n := len(merged) - 1; n >= 0 && merged[n].Device == b.Device && b.From.Sub(merged[n].To) <= gap {
			merged[n].absorb(b)
		} else {
			merged = append(merged, b)
		}
	}
	for i := range merged {
		merged[i].countOnce()
	}
	slices.SortFunc(merged, func(a, b burst) int {
		return cmp.Or(b.urgency()-a.urgency(), b.Arrived.Compare(a.Arrived), b.Files-a.Files)
	})
	*all = slices.Clone(merged[:min(len(merged), maxBursts)])
}

func (b *burst) absorb(next burst) {
	b.To, b.Arrived = clock.Latest(b.To, next.To), clock.Latest(b.Arrived, next.Arrived)
	b.Files, b.Told, b.names = b.Files+next.Files, b.Told || next.Told, append(b.names, next.names...)
	b.wait.first = clock.Earliest(b.wait.first, next.wait.first)
}

// countOnce takes out the further changes to a file.
func (b *burst) countOnce() {
	changes := len(b.names)
	slices.Sort(b.names)
	b.names = slices.Compact(b.names)
	if b.Files -= changes - len(b.names); b.Told {
		b.names = nil
	}
}

func (b *burst) urgency() int {
	if b.Files >= Mass && !b.Told {
		return 1
	}
	return 0
}
