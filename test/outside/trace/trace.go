// Package trace is the record of a black-box run: what clients sent, what came
// back, and which faults were made. It holds no verdicts.
//
// A run is a series of rounds. Each has load and faults, then heals, and ends
// with an audit of every member. Unless a Loss says otherwise, a round destroys
// at most one copy of any synced change, so none may ever be lost.
package trace

import "time"

// A Span says when something began and ended, counted from the start of the run.
type Span struct {
	Round      int
	Start, End time.Duration
}

// Overlaps reports whether the span shares an instant with from..to.
func (s Span) Overlaps(from, to time.Duration) bool { return s.Start <= to && s.End >= from }

// An Item is some content under a path. The zero Item is nothing.
type Item struct {
	Path string `json:",omitempty"`
	Sum  string `json:",omitempty"`
}

// An Outcome is the kind of answer that a request got.
type Outcome string

// The outcomes. A change that timed out waiting for others is Saved.
const (
	OK          Outcome = "ok"
	Saved       Outcome = "saved"
	Synced      Outcome = "synced"
	Missing     Outcome = "missing"
	CatchingUp  Outcome = "catching-up"
	Removed     Outcome = "removed"
	Damaged     Outcome = "damaged"
	WrongPhrase Outcome = "wrong-phrase"
	Failed      Outcome = "failed" // no answer, or any other error
)

// A Call is one request to one device.
type Call struct {
	Span
	Node    string // the machine
	Device  string // the id of its key at the time
	Via     string // api, cli or mount
	Outcome Outcome
	Detail  string `json:",omitempty"`
}

// A Change turns Old into New. A creation has no Old and a deletion no New; an
// edit keeps the path, and a move the content. No content is written twice.
type Change struct {
	Call
	Old, New Item
}

// A Read asked for Path, and got Sum if its outcome is OK.
type Read struct {
	Call
	Item
	// Listed says that it only looked for the name in a listing. Sum is then that
	// of the only content ever written under the name.
	Listed bool `json:",omitempty"`
}

// Status is the answer to `lockbox status`.
type Status struct {
	State           string   `json:"state"`
	Epoch           string   `json:"epoch"`
	RecipientDigest string   `json:"recipient_digest"`
	Members         []string `json:"members"`
	PeersOnline     int      `json:"peers_online"`
	Files           int      `json:"files"`
	Unsynced        int      `json:"unsynced"`
	StaleEnvelopes  int      `json:"stale_envelopes"`
	Conflicts       int      `json:"conflicts"`
}

// An Envelope is the answer to `lockbox inspect`.
type Envelope struct {
	Epoch      string   `json:"epoch"`
	Recipients []string `json:"recipients"`
	Holders    []string `json:"holders"`
}

// A Probe asked for a device's status, saved a file there, and inspected it.
type Probe struct {
	Call
	Status   Status
	Envelope *Envelope `json:",omitempty"`
}

// A Roster is the answer to `lockbox admin devices`: each device's state by id.
type Roster struct {
	Span
	States map[string]string
}

// A Progress is the answer to `lockbox admin evictions`: each eviction's state by
// the id of the evicted device.
type Progress Roster

// A Wall kept some devices from reaching each other, but for a hub's relay, from
// the start of a round to the end of its audit.
type Wall struct {
	Round int
	Nodes []string
}

// An Outage is a time during which nodes were killed, paused or cut off. Its
// span covers making and undoing it, and it was in full force From..To.
type Outage struct {
	Span
	From, To time.Duration
	Kind     string // kill, stop, pause, cut or drop
	// Nodes are those affected. A cut parts them from Others; a drop loses only
	// what they send to Others.
	Nodes, Others []string
}

// A Loss is a stopped node's disk being emptied, damaged or replaced by an older copy.
type Loss struct {
	Span
	Node string
	Old  bool
	What string
	// Rot says that only some bytes were altered.
	Rot bool `json:",omitempty"`
	// Together says that other members lost theirs too, under load, so that both
	// copies of a change that this node had just synced may be gone.
	Together bool `json:",omitempty"`
}

// The kinds of Membership.
const (
	Join  = "join"
	Evict = "evict"
	Leave = "leave"
	Void  = "void" // a join whose sponsor was being evicted out of its sight
)

// A Membership is a change to the circle that a command confirmed.
type Membership struct {
	Span
	Kind         string
	Node, Device string // its subject
	By           string // the id of the device that made it, or empty for an admin
	Accepted     bool   // an admin's eviction was reported durable on two hubs
}

// A File is one file in a device's folder. A conflict copy has the path of the
// file that it is a copy of, and its own as Name.
type File struct {
	Item
	Name     string
	Copies   int
	Envelope Envelope
}

// A View is all that one member showed at an audit.
type View struct {
	Node, Device string
	Status       Status
	Log          []string
	Files        []File
	Damaged      int
	// Usurped says that it did not refuse to evict without the current phrase.
	Usurped bool `json:",omitempty"`
	// History has, for a sample of the files deleted since the last audit, the sums
	// of all the versions that could still be read.
	History map[string][]string `json:",omitempty"`
	// OldWraps counts wraps from before an eviction that are still on its disk.
	// FoundWrap says that the same search found a current one, and so can work.
	OldWraps  int
	FoundWrap bool
}

// An Audit ends a round. Its span begins when the last fault was undone.
type Audit struct {
	Span
	Agreed, Rewrapped time.Duration // after Start
	Listed            time.Duration // how much longer the hubs took to list the members
	Views             []View
	Roster            map[string]string // nil without hubs
	Plaintext         []string          // files on any node that hold a name, content or the phrase
}

// Loot is all that could be exported from a removed device's home.
type Loot struct {
	Span
	Device string
	Sums   []string
}

// A Trace is the record of one run.
type Trace struct {
	Version     int
	Seed        uint64
	Hubs        []string
	Changes     []Change
	Reads       []Read
	Probes      []Probe
	Rosters     []Roster
	Progress    []Progress
	Walls       []Wall
	Outages     []Outage
	Losses      []Loss
	Memberships []Membership
	Audits      []Audit
	Loot        []Loot
	// Stuck says why the run could not go on, if it could not.
	Stuck string `json:",omitempty"`
}

// Version is that of the format.
const Version = 1

// Scratch ends the names of temporary files, whose content may be partial.
const Scratch = ".tmp"

// Admin names the admin's node.
const Admin = "admin"
