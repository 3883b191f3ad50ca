// Package news decides what is worth interrupting a user for. It compares each look at a
// device with what it remembers of the last, so it does not matter how or when a change came.
// It reads no clock, and is never given a file's name.
package news

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Kind says what an Event is about.
type Kind string

// The kinds of event.
const (
	Conflict   Kind = "conflict"
	Eviction   Kind = "eviction"
	Rescue     Kind = "rescue"
	OneCopy    Kind = "one-copy"
	AtRisk     Kind = "at-risk"
	MassChange Kind = "mass-change"
	Unsent     Kind = "unsent"
)

// Kept is how many events a Memory keeps.
const Kept = 100

// An Event is one thing to tell.
type Event struct {
	ID   uint64 // counts from 1
	Time time.Time
	Kind Kind
	// Device was evicted or rescued, or made a mass change. It is zero if a checkpoint hides who did.
	Device circle.DeviceID `json:",omitzero"`
	Count  int
	// Since is when a mass change began, by its author's clock, or since when work has had one copy or been at risk.
	Since time.Time `json:",omitzero"`
}

// A Look is how a device stands at one moment.
type Look struct {
	Now     time.Time
	Evicted []circle.DeviceID
	// Rescued are the other devices that a standby has admitted.
	Rescued []circle.DeviceID
	// Folder is nil while the device cannot say what is in it.
	Folder *Folder
	// Slept is what was left at the last sleep, in the first look after it.
	Slept *Waiting
}

// Folder is the part of a Look that is about files.
type Folder struct {
	// Conflicts has a digest of each conflict copy's name, in order.
	Conflicts []uint64
	// Changes are what other devices have done to the files of the last look.
	Changes []Change
	// Joined is when this device did. Earlier changes are only history to it.
	Joined time.Time
	// Shown has the current versions, and Lone the files that have no copy but this one.
	Shown, Lone causal.Set
	// InTouch says that another member is in reach.
	InTouch bool
	// Waiting is zero in a circle of one.
	Waiting Waiting
}

// Memory is what has been seen and told. Its exported fields are to outlast a restart.
type Memory struct {
	Events    []Event
	Evicted   []circle.DeviceID
	Rescued   []circle.DeviceID `json:",omitempty"`
	Conflicts conflicts
	Bursts    bursts
	Lone      lone
	AtRisk    atRisk
	Unsent    unsent
}

// See takes a look, and returns the events that it has added.
func (m *Memory) See(l Look) (events []Event) {
	for _, id := range l.Evicted {
		if !slices.Contains(m.Evicted, id) {
			events = append(events, Event{Kind: Eviction, Device: id})
		}
	}
	for _, id := range l.Rescued {
		if !slices.Contains(m.Rescued, id) {
			events = append(events, Event{Kind: Rescue, Device: id})
		}
	}
	m.Evicted, m.Rescued = l.Evicted, l.Rescued
	if f := l.Folder; f != nil {
		events = slices.Concat(events, m.Bursts.see(f, l.Now), m.Conflicts.see(f.Conflicts, l.Now), m.Lone.see(f, l.Now), m.AtRisk.see(f.Waiting, l.Now))
	}
	if l.Slept != nil {
		events = append(events, m.Unsent.see(*l.Slept)...)
	}
	for i := range events {
		events[i].ID, events[i].Time = 1, l.Now
		if n := len(m.Events); n > 0 {
			events[i].ID += m.Events[n-1].ID
		}
		m.Events = append(m.Events, events[i])
	}
	m.Events = m.Events[max(0, len(m.Events)-Kept):]
	return events
}

// End returns when a mass change ended, by its author's clock, or when it began if that is forgotten.
func (m *Memory) End(e Event) time.Time { return m.Bursts.end(e) }

// Fresh returns those of some events that are still worth showing: of the last week's, the
// latest of each kind about each device.
func Fresh(events []Event, now time.Time) (fresh []Event) {
	for i, e := range events {
		outdates := func(later Event) bool { return later.Kind == e.Kind && later.Device == e.Device }
		if now.Sub(e.Time) < 7*day && !slices.ContainsFunc(events[i+1:], outdates) {
			fresh = append(fresh, e)
		}
	}
	return fresh
}
