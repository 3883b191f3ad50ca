package check

import (
	"slices"
	"time"

	"lockbox/test/lab/record"
)

// Stage is a part of a save's way from being due to being synced.
type Stage int

// The stages, in the order that a save passes them.
const (
	// Starting ends when the generator begins the operation.
	Starting Stage = iota
	// Reading ends when the client has read what it replaces. That waits for a device
	// which is starting or catching up, and for content that is not there.
	Reading
	// Writing ends when the device has made the version.
	Writing
	// Connecting ends when the device has a flow to the member that takes the save.
	Connecting
	// Queued ends when the version leaves for that member.
	Queued
	// Travelling ends when that member has all of the content.
	Travelling
	// Confirming ends when the device has heard that the copy is durable.
	Confirming
	// Stages is the number of stages.
	Stages
)

func (s Stage) String() string {
	return [...]string{"generator late", "reading first", "writing", "no session", "queued", "on the way", "fsync and receipt"}[s]
}

// A SlowSave is a timed save that was synced after more than twice its floor.
type SlowSave struct {
	Wait
	// Spent adds up to Took.
	Spent [Stages]time.Duration
}

// Cause returns the stage that took longest.
func (s *SlowSave) Cause() Stage { return Stage(slices.Index(s.Spent[:], slices.Max(s.Spent[:]))) }

// stages splits the wait of a save that was synced. A stage of which the trace has no
// end, as when another member has passed the save on, counts towards the next.
func (s *story) stages(o *operation) (spent [Stages]time.Duration) {
	ends := [Stages]time.Duration{Starting: o.Due + o.done.Late, Reading: o.began.At, Writing: o.done.At, Confirming: o.synced.At}
	holder := -1
	if i := slices.IndexFunc(o.synced.Holders, func(slot int) bool { return slot != o.Slot }); i >= 0 {
		holder = o.synced.Holders[i]
	}
	if holder >= 0 && holder < len(s.devices) {
		ends[Travelling] = min(s.devices[holder].shows(o), o.synced.At)
		author := &s.devices[o.Slot]
		for _, e := range author.sending {
			if slot, known := author.log(e.At).Members[e.Peer]; !known || slot != holder || e.At > ends[Travelling] {
				continue
			} else if e.Kind == record.Flowing {
				ends[Connecting] = e.At
			} else if e.Version == o.done.Version {
				ends[Queued] = e.At
			}
		}
	}
	at := o.Due
	for stage, end := range ends {
		spent[stage] = max(min(end, o.synced.At)-at, 0)
		at += spent[stage]
	}
	return spent
}
