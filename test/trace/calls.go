package trace

import "time"

// An Item is some content under a path. The zero Item is nothing. No content is
// written twice, so a Sum also names the change that wrote it.
type Item struct {
	Path string `json:",omitempty"`
	Sum  string `json:",omitempty"`
}

// Scratch ends the names of temporary files, whose content may be partial.
const Scratch = ".tmp"

// An Outcome is the kind of answer that a request got.
type Outcome string

// The outcomes. A change is OK if it was taken and not yet called durable, and
// Saved if it was durable but never called synced.
const (
	OK          Outcome = "ok"
	Saved       Outcome = "saved"
	Synced      Outcome = "synced"
	Missing     Outcome = "missing"
	CatchingUp  Outcome = "catching-up"
	Removed     Outcome = "removed"
	Damaged     Outcome = "damaged"
	NotHere     Outcome = "not-here"
	NoSpace     Outcome = "no-space"
	WrongPhrase Outcome = "wrong-phrase"
	Failed      Outcome = "failed" // no answer, or any other error
)

// A Call is one request to one device.
type Call struct {
	Span
	Node    string
	Via     string // api, cli or mount
	Outcome Outcome
	Detail  string `json:",omitempty"`
}

// A Change turns Old, which its client had read, into New. A creation has no Old
// and a deletion no New; an edit keeps the path, and a move the content. A file
// that the circle starts with is a synced change with no Node.
type Change struct {
	Call
	Old, New Item
	Size     int `json:",omitempty"` // of New
	// SyncedAt is when it was called synced, if that was after the call's End.
	SyncedAt time.Duration `json:",omitempty"`
	// DepositedAt, unless zero, is when a wait for its deposit ended.
	DepositedAt time.Duration `json:",omitempty"`
	// Holders are the nodes that were said to have it then, if the answer named them.
	Holders []string `json:",omitempty"`
	// Copy says that it deleted a conflict copy of Old.Path, and not that file.
	Copy bool `json:",omitempty"`
	// Blind says that the client had no way to name Old, as with unlink(2). The
	// change took away whatever its paths held by then.
	Blind bool `json:",omitempty"`
	// ByRename says that another process than Old's reader wrote New under another name, and moved it into place.
	ByRename bool `json:",omitempty"`
	// Unshared, unless zero, is a time before which no other node had its content.
	Unshared time.Duration `json:",omitempty"`
	// Linked is the name that a link was made from.
	Linked string `json:",omitempty"`
	// Keys are fingerprints of the keys that it added.
	Keys []string `json:",omitempty"`
}

// A Read asked for Path, and got Sum if its outcome is OK.
type Read struct {
	Call
	Item
	// Listed says that it only looked for the name in a listing. Sum is then that
	// of the only content ever written under the name.
	Listed bool `json:",omitempty"`
}

// An Arrival is a node first showing Changes[Change].
type Arrival struct {
	At     time.Duration
	Node   string
	Change int
}
