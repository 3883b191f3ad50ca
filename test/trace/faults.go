package trace

import "time"

// A Wall kept some devices from reaching each other, but for a hub's relay, from
// the start of a round to the end of its audit.
type Wall struct {
	Round int
	Nodes []string
}

// An Outage is a time during which nodes were killed, paused or cut off. Its
// span covers making and undoing it, and it was in full force From..To, which is
// never if To comes first.
type Outage struct {
	Span
	From, To time.Duration
	Kind     string // kill, stop, PowerCut, Lock, pause, cut or drop; any other is never in full force
	// Nodes are those affected. A cut parts them from Others; a drop loses only
	// what they send to Others.
	Nodes, Others []string
}

// PowerCut is the Kind of a kill that also drops what the disk had not been made to write.
const PowerCut = "power cut"

// Lock is the Kind of an outage in which a device runs without its keys.
const Lock = "lock"

// NoticeRoom is how long a device may take to notice that a full disk has room again.
const NoticeRoom = 6 * time.Second

// A Shortage is a time during which a node had too little space.
type Shortage struct {
	Span
	Node string
	// Pinned is a file that never changes, and that its cache had to keep.
	Pinned string `json:",omitempty"`
}

// A Loss is a stopped node's disk being emptied, damaged or replaced by an older copy.
type Loss struct {
	Span
	Node string
	Old  bool
	What string
	// Whole says that all of the home went, and not only its store or log.
	Whole bool `json:",omitempty"`
	// Rot says that only some bytes were altered, or with Old that the copy had been.
	Rot bool `json:",omitempty"`
}

// A Salvage is all that the members could still give of a file that had no copy left.
type Salvage struct {
	Span
	File File
	// Versions has each member's history of the file, newest first.
	Versions []Revision
	// Restored says that an earlier version took its place, and File then has its sum. Otherwise it was deleted.
	Restored bool `json:",omitempty"`
}

// A Revision is one member's attempt to read a version in a file's history.
type Revision struct {
	Node, ID, Author string
	Local            bool // the member said that it had the content
	Current          bool // it is the file, or one of its conflict copies
	Outcome          Outcome
	Sum              string   `json:",omitempty"`
	Marks            []string `json:",omitempty"`
}
