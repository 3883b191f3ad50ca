package trace

import "time"

// A Slip is a parcel's key for one device's key, found on a hub's disk.
type Slip struct {
	Span
	Hub, Key string
	File     string `json:",omitempty"`
}

// A Handout is a depot's answering a node with more than a refusal.
type Handout struct {
	Span
	Hub, Node string
}

// A Collection is a run of `sync`, with the hubs from whose depots it said that it had collected.
type Collection struct {
	Call
	Hubs []string
}

// A Recovery is a member's being asked to take what a removed node had saved before some time.
type Recovery struct {
	Call
	Of     string
	Before time.Duration
	// StillHeld says that no depot answered it, and that a search of the hubs' disks has since found such work waiting for it.
	StillHeld bool `json:",omitempty"`
}

// A Crossing is one save that was too large for the quota, and the turns that its author and one
// other device then took, with no fault and no third device on.
type Crossing struct {
	Old, New    Item
	Size, Quota int
	// Turns has the other device's read of the file at the end of each of its turns.
	Turns []Read
}

// A Fit is a save for which the depot had to have room, and a patient wait for its deposit.
type Fit struct {
	Call
	Size int
	Why  string
}

// A Rescue is a new machine's getting in while every member was off, and at most one hub failed.
type Rescue struct {
	// Node is the new machine. Of is the device that was lost, and Before the time that was given for it.
	Node, Of string
	Before   time.Duration
	// Alone says that every other device was lost too.
	Alone bool `json:",omitempty"`
	// Had is what that device listed when it last said that a rescue would work, with nothing left to add.
	Had      []Listed
	Attempts []Attempt
	// Got is what the new machine listed, once it had no more to fetch.
	Got []Listed `json:",omitempty"`
}

// A Listed is a file in a listing, or a conflict copy of it. It has a Sum if it could be read.
type Listed struct {
	Item
	Size int
}

// An Attempt is a run of `lockbox rescue`.
type Attempt struct {
	Call
	RightPhrase, Approved, Interrupted bool
	// Code is the one that it showed, if any.
	Code string `json:",omitempty"`
}
