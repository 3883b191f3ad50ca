// Package record is the events that a run writes down as it goes: what clients
// sent and got back, and which envelopes devices sent and stored. They are lines of
// JSON, and each shard writes its own. Package check puts them together.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"strconv"
	"time"

	"lockbox/test/lab/plan"
)

// Version is the version of the record's format.
const Version = 2

// Hash is a short name for a content, a version, a key or a log. 0 is none.
type Hash uint64

// Sum names a content.
func Sum(data []byte) Hash { return Short(sha256.Sum256(data)) }

// Short abbreviates an id that is already a hash or a public key.
func Short[ID ~[32]byte](id ID) Hash { return Hash(binary.BigEndian.Uint64(id[:])) }

func (h Hash) String() string { return strconv.FormatUint(uint64(h), 16) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(h), 16), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*h = Hash(n)
	return err
}

// Kind says what happened, and so which of an Event's fields are set.
type Kind string

// Events of a shard.
const (
	Opened   Kind = "opened"   // Run
	Ticked   Kind = "ticked"   // Usage, Err; the shard was alive
	Serving  Kind = "serving"  // Usage; a hub has started, and refilled if it had to
	Searched Kind = "searched" // Hub, Final, the Recipients of the slips on its disk and the work that is Awaited, once it has stopped
	Closed   Kind = "closed"   // the record is whole
)

// Events of a device, or of the admin in a circle.
const (
	Seeded Kind = "seeded" // Contents, of the setup files in order
	// Began is written before a save can have any effect, so a kill never
	// hides one: Op, Size and Content of the file afterwards, Base.
	Began     Kind = "began"
	Read      Kind = "read"      // Op, Since, then Content or Miss; saves read what they replace, too
	Done      Kind = "done"      // Op, Late, then Version for a save, or Miss, or Err
	Saved     Kind = "saved"     // Op, which is durable here; only on devices that the plan kills
	Synced    Kind = "synced"    // Op, Holders
	Deposited Kind = "deposited" // Op, which is in a depot or synced; only in a workload with days
	// Looked is a look at a path that was saved elsewhere, soon after a move: Path, Since,
	// then Miss, or the Content that was read, which may be of a conflict Copy.
	Looked Kind = "looked"
	// Admitted is the header of another device's Version; only in circles with an eviction.
	Admitted Kind = "admitted"
	// Recovered is the owner's asking for the last work of the removed device in slot Op: Since, Err. Miss says
	// that the device had yet to see the removal, or that no depot had answered it.
	Recovered Kind = "recovered"
	// Tried is an evicted device's call at the depot of a Hub: Since, and Err unless it got
	// something. Miss says that the Err is the depot's refusal.
	Tried   Kind = "tried"
	Shown   Kind = "shown"   // Version
	Flowing Kind = "flowing" // Peer, with which file data may now pass
	Sent    Kind = "sent"    // Version, the device's own, which has left for Peer
	// Stepped is a membership step, dated from the start of the attempt that worked: Op is
	// its index. A refused attempt has Err.
	Stepped Kind = "stepped"
	// Accepted is the admin's learning that two hubs have the eviction of step Op. It names the circle's Keepers.
	Accepted Kind = "accepted"
	Logged   Kind = "logged" // Log, which the device has now seen
	// Wrapped is an envelope that the device made, sent or stored: Way,
	// Recipients. It is left out if it only repeats the one before.
	Wrapped Kind = "wrapped"
	// Rewrapped is the device's claim to have no stale envelope, with Log, and
	// the Recipients that a scan of its disk then found.
	Rewrapped Kind = "rewrapped"
	Refused   Kind = "refused"  // the device turned down a push
	Keyed     Kind = "keyed"    // Op, and the Keys of what that save added
	Attached  Kind = "attached" // Hub, which has welcomed the device
	Served    Kind = "served"   // Hub, whose depot has answered the device
	Left      Kind = "left"     // Hub, and the Err for which the device has left its depot
	Down      Kind = "down"     // killed or paused; a kill has Disk
	Up        Kind = "up"       // started or resumed
	Crashed   Kind = "crashed"  // Err; the device stopped outside the plan
	Ended     Kind = "ended"    // Final
)

// Event is one line of a record.
type Event struct {
	Kind   Kind          `json:"kind"`
	At     time.Duration `json:"at"`
	Circle int           `json:"circle"`
	Slot   int           `json:"slot"`

	Op         int           `json:"op,omitempty"`
	Path       int           `json:"path,omitempty"`
	Copy       bool          `json:"copy,omitempty"`
	Hub        int           `json:"hub,omitempty"`
	Size       int           `json:"size,omitempty"`
	Content    Hash          `json:"content,omitempty"`
	Base       Hash          `json:"base,omitempty"` // the content that the client opened
	Version    Hash          `json:"version,omitempty"`
	Peer       Hash          `json:"peer,omitempty"`    // its key
	Holders    []int         `json:"holders,omitempty"` // slots
	Keepers    []int         `json:"keepers,omitempty"` // hubs
	Contents   []Hash        `json:"contents,omitempty"`
	Recipients []Hash        `json:"recipients,omitempty"`
	Keys       []Hash        `json:"keys,omitempty"`
	Awaited    [][2]Hash     `json:"awaited,omitempty"` // the keys of each depositor and recipient
	Way        string        `json:"way,omitempty"`
	Disk       plan.Disk     `json:"disk,omitempty"`
	Miss       bool          `json:"miss,omitempty"`
	Since      time.Duration `json:"since,omitempty"`       // when the client asked
	CatchingUp bool          `json:"catching_up,omitempty"` // that is what Err says
	// NotHere says that Err was for content that no member in reach had.
	NotHere bool          `json:"not_here,omitempty"`
	Late    time.Duration `json:"late,omitempty"` // how long after it could have the generator began
	Err     string        `json:"err,omitempty"`
	Log     *Log          `json:"log,omitempty"`
	Final   *Final        `json:"final,omitempty"`
	Run     *Run          `json:"run,omitempty"`
	Usage   *Usage        `json:"usage,omitempty"`
}

// Log is a device's view of its circle.
type Log struct {
	Epoch  Hash `json:"epoch"`
	Digest Hash `json:"digest"` // of the recipients
	// Members and Evicted map device keys to their slots.
	Members map[Hash]int `json:"members"`
	Evicted map[Hash]int `json:"evicted,omitempty"`
}

// Final is a device's state at the end of the run.
type Final struct {
	Files map[string]Hash `json:"files,omitempty"`
	// Copies maps each conflict copy to the path that it is a copy of.
	Copies map[string]string `json:"copies,omitempty"`
	// Wraps has each distinct list of recipients among the stored Envelopes.
	Wraps     [][]Hash `json:"wraps,omitempty"`
	Envelopes int      `json:"envelopes,omitempty"`
	// Plaintext names a file in the device's home that holds some.
	Plaintext string `json:"plaintext,omitempty"`
	// Loot is every key that an evicted device can get from its disk.
	Loot []Hash `json:"loot,omitempty"`
	Err  string `json:"err,omitempty"`
}

// Run says how a shard ran, so that a record can be judged by itself.
type Run struct {
	Version   int            `json:"version"`
	Workload  *plan.Workload `json:"workload"`
	Shard     int            `json:"shard"`
	Shards    int            `json:"shards"`
	Hubs      int            `json:"hubs"`
	HubsApart bool           `json:"hubs_apart,omitempty"`
	Processes bool           `json:"processes"`
	Mount     bool           `json:"mount"`
	// Freeze is when the first hub is paused, or 0.
	Freeze time.Duration `json:"freeze,omitempty"`
	// Fsync is the median time of a small write and fsync on the idle disk.
	Fsync time.Duration `json:"fsync"`
}

// Usage is what one process had used at some time.
type Usage struct {
	Process string        `json:"process"`
	Devices int           `json:"devices"` // run by it, or for a hub connected to it
	Memory  int64         `json:"memory"`  // bytes that the Go runtime holds
	CPU     time.Duration `json:"cpu"`
}

// HubProcess begins the name of every process that is a hub.
const HubProcess = "hub"

// Line returns the event as a line of a record.
func (e *Event) Line() []byte {
	line, err := json.Marshal(e)
	if err != nil {
		panic(err) // every field can be encoded
	}
	return append(line, '\n')
}
