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
}
