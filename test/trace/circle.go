package trace

import "time"

// The kinds of Membership.
const (
	Join  = "join"
	Evict = "evict"
	Leave = "leave"
	Void  = "void"  // a join by a sponsor that was being evicted out of its sight, or by a thief
	Doubt = "doubt" // from now on the promises let the node be a member or not
	Lie   = "lie"   // from now until its eviction the node claims copies that it lacks
	Try   = "try"   // a step that may add to the log, and says nothing of who is a member
)

// A Membership is a change to the circle. Those of one node are in time order.
type Membership struct {
	Span
	Kind   string
	Node   string // its subject
	Device string `json:",omitempty"` // the id of the subject's key, if the run knows it
	By     string // the node that made it
	// Accepted says that an admin's eviction was reported durable on two hubs.
	Accepted bool `json:",omitempty"`
	// Keepers are the hubs that kept the circle at an admin's eviction, if the run knows them.
	Keepers []string `json:",omitempty"`
	// HandedOver says that a node left only once others had its files.
	HandedOver bool `json:",omitempty"`
}

// A Sighting is a node's own account of the circle. A node's are in time order.
type Sighting struct {
	Span
	Node string
	// Log names its log and recipients, and was still true at Until. It is empty,
	// like Members, if the node said only whom it had evicted.
	Log   string
	Until time.Duration `json:",omitempty"`
	// Members and Evicted give the node of each key.
	Members, Evicted map[string]string
}

// Sent is the Way of a Wrap that left its node. The others are stored and accepted.
const Sent = "sent"

// A Wrap is an envelope for some keys, which a node made, sent or took.
type Wrap struct {
	Span
	Node, Way  string
	Recipients []string
}

// A Claim is a node's word that it has rewrapped, and the keys that a scan of its
// disk then found wraps for.
type Claim struct {
	Sighting
	Recipients []string
}

// A Roster is the answer to `lockbox admin devices`: each device's state by id.
type Roster struct {
	Span
	States map[string]string
}

// A Progress is the answer to `lockbox admin evictions`: each eviction's state by
// the id of the evicted device.
type Progress Roster

// Loot is all that a removed node's home yields: sums of contents, or
// fingerprints of keys.
type Loot struct {
	Span
	Node   string
	Sums   []string
	Detail string `json:",omitempty"` // any complaint
}

// An Audit ends a round. Its span begins when the last fault was undone.
type Audit struct {
	Span
	// Marks are those that are in any file.
	Marks []string `json:",omitempty"`
	// MarksAt has them by path, with those of its conflict copies.
	MarksAt map[string][]string `json:",omitempty"`
	// Agreed is how long the members then took to agree, and Listed how much longer
	// the hubs took to list them, if the run waited for that.
	Agreed, Listed time.Duration
	// Rewrapped is the longest that a member took to rewrap.
	Rewrapped time.Duration
	Views     []View
	Roster    map[string]string // nil if no admin was asked
	// Held has the contents that each member's home then yielded, with all of them stopped.
	// It is nil if the run did not look.
	Held      map[string][]string `json:",omitempty"`
	Plaintext []string            // files on any node that hold a name, content or the phrase
}

// A View is all that one member showed at an audit.
type View struct {
	Sighting
	Files []File
	// Ignored are the files that it says stay on it. They are not among Files.
	Ignored []Item `json:",omitempty"`
	// Wraps has each list of recipients among its Envelopes.
	Wraps     [][]string
	Envelopes int
	// Err says why the view is incomplete, if it is.
	Err     string   `json:",omitempty"`
	Answers *Answers `json:",omitempty"`
}

// A File is one file in a device's folder. A conflict copy has the path of the
// file that it is a copy of, and its own as Name.
type File struct {
	Item
	Name string
}

// Answers are what a member's commands said at an audit.
type Answers struct {
	Status  Status
	Records []string // the ids in its log
	// Inspected is by the names of the files.
	Inspected map[string]Envelope
	Damaged   int
	// Usurped says that it did not refuse to evict without the current phrase.
	Usurped bool `json:",omitempty"`
	// History has, for a sample of the files deleted since the last audit, the sums
	// of all the versions that could still be read.
	History map[string][]string `json:",omitempty"`
	// Secrets are the paths of other devices' ignored files that a search of its folder and history found.
	Secrets []string `json:",omitempty"`
	// OldWraps counts wraps from before an eviction that are still on its disk.
	// FoundWrap says that the same search found a current one, and so can work.
	OldWraps  int
	FoundWrap bool
}

// Status is the answer to `lockbox status`.
type Status struct {
	State           string   `json:"state"`
	Unlock          string   `json:"unlock"`
	Epoch           string   `json:"epoch"`
	RecipientDigest string   `json:"recipient_digest"`
	Members         []string `json:"members"`
	PeersOnline     int      `json:"peers_online"`
	Files           int      `json:"files"`
	Unsynced        int      `json:"unsynced"`
	StaleEnvelopes  int      `json:"stale_envelopes"`
	Conflicts       int      `json:"conflicts"`
}

// An Envelope is the answer to `lockbox inspect`, with the Copies that `ls` gave.
type Envelope struct {
	Epoch      string   `json:"epoch"`
	Recipients []string `json:"recipients"`
	Holders    []string `json:"holders"`
	Copies     int      `json:"copies"`
}
