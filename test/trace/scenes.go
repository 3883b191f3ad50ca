package trace

import "time"

// An Undo is a stolen member's changes to one tree, and the commands that took them back.
// Its span is the instant of the theft. The changes themselves are not on record.
type Undo struct {
	Span
	Thief, Dir string
	// Before is the tree at the theft, which every member held.
	Before []Item
	// Edit is another member's later save of one of those files, if there was one.
	Edit  *Change `json:",omitempty"`
	Calls []Call
}

// A Seizure is a device in a thief's hands, with its unlock secret, under the hub policy.
// It had stopped by the span's Start, and its eviction was accepted by the End.
type Seizure struct {
	Span
	Node string
	// Released is when the admin began to let it unlock again, or Forever.
	Released time.Duration
}

// An Unlock is a row of `lockbox admin locks`: yes, no or unknown, to whether a device
// has been unlocked since some time.
type Unlock struct {
	Span
	Node   string
	Since  time.Duration
	Answer string
}

// A Link is what a node's path to the others was from some time on. It helps to diagnose,
// and excuses nothing.
type Link struct {
	At         time.Duration
	Node, What string
}
