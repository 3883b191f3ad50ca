package parcel

import (
	"fmt"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
)

// Limits on a conversation.
const (
	MaxFrame = 4 << 20
	// MaxIDs bounds each list of ids or entries in a frame.
	MaxIDs = 4096
	// MaxOwed bounds the ids that have been asked for or about, and the deposits, that await an answer.
	MaxOwed = 16 * MaxIDs
)

// Hello is a member's first frame. It need not wait for an answer before it sends more.
type Hello struct {
	Epoch circle.Epoch
	// Bulk says that no Listing is wanted, and that others' work may go first.
	Bulk bool
	// Eager asks for a Coming.
	Eager bool
	// Cursor is from the last Listing of this depot that the member remembers, or zero.
	Cursor Cursor
}

// A Cursor names a moment in the life of one circle at one depot. Any other depot
// takes it for zero, and so does that one if it has lost the moment.
type Cursor struct{ Run, Seq uint64 }

// A Listing says what a depot durably holds. One answers Hello, and another
// follows each change. Entries come in the order of their last change.
type Listing struct {
	// Reset says to forget all that the depot has said before.
	Reset bool
	// More says that the next page follows at once. Until the last, absence means nothing.
	More bool
	// Partial says that the depot has yet to hear what the other keepers hold, so they may have more.
	Partial bool
	// Short says that a keeper which is or was out of reach may have more, and that no other is awaited.
	Short   bool
	Cursor  Cursor
	Entries []Entry
	// Quota is zero if the depot takes no deposits. Both are in bytes.
	Quota, Used int64
	// Rooms is for the member that is served, and is on the last page. It is nil from a hub of 0.3.1.
	Rooms *Rooms
	// Inventories is likewise, and is nil unless the circle has a standby that serves.
	Inventories *Inventories
}

// An Entry replaces any earlier one for the same parcel.
type Entry struct {
	ID        ID
	Depositor circle.DeviceID
	Time      int64 // in Unix nanoseconds, when a keeper first took it, as that keeper claims
	Size      int64 // with the chunks that it lists
	Note      bool
	// Left says that the depositor has been removed since.
	Left bool
	// Gone says that it can no longer be collected, and Base that its chunks stay for a later parcel.
	Gone, Base bool
	// Damaged says that the depot has lost part of it or of a base, so it does not count as deposited.
	Damaged bool
	// Slips has the members for which the depot holds one, the depositor included.
	// A slip stays until the parcel goes or its member is removed.
	Slips    []circle.DeviceID
	Receipts []Receipt // of today's members
	// Marks name only today's members. A hub of 0.3.1 lists none.
	Marks Marks
}

// Verdict returns what a member has said of the parcel, or zero.
func (e *Entry) Verdict(of circle.DeviceID) Verdict {
	for _, r := range e.Receipts {
		if r.Device == of {
			return r.Verdict
		}
	}
	return 0
}

// Ask asks which of some chunks the depot lacks.
type Ask struct{ Chunks []content.ChunkID }

// Lacks answers each Ask, in order.
type Lacks struct{ Chunks []content.ChunkID }

// A Chunk goes to a depot unanswered. From a depot it answers Get, with no Data if it is not there.
type Chunk struct {
	ID   content.ChunkID
	Data []byte
}

// List has the start of the next Deposit's list of chunks, or more of it.
type List struct{ Chunks []content.ChunkID }

// Deposit hands over a parcel, with the end of its list. Held or a Refusal answers each, in order.
type Deposit Sealed

// Held says that a parcel, its slips and its chunks are durable.
type Held struct{ ID ID }

// Get asks for heads, whole parcels and chunks. Each is answered, in that order,
// and after those of any earlier Get.
type Get struct {
	Heads, Parcels []ID
	Chunks         []content.ChunkID
}

// Delivery answers Get for a head or a parcel. It has only the ID if the depot
// lacks the parcel, or a slip for a recipient. A member that is no recipient gets a Slip with no Capsule.
type Delivery struct {
	ID   ID
	Data []byte
	Slip Slip
}

// Release gives a member's verdict. It has no answer, but shows in a Listing.
type Release struct {
	ID      ID
	Receipt Receipt
}

// Coming goes just before the last page of the first Listing, if the Hello was eager and anything
// waits. The depot then sends those parcels, and among them so many chunks, as if they had been asked for.
type Coming struct {
	Parcels []ID
	Chunks  uint64
}

// Poll asks the depot to collect from the circle's other keepers. Polled answers once it has listed all that
// they held, whatever has been asked since. Of several that have no answer, only the last gets one.
type Poll struct{ Number uint64 }

// Polled has the Number of a Poll. Short says that some keeper could not be asked.
type Polled struct {
	Number uint64
	Short  bool
}

// A Code says why a depot refuses.
type Code uint8

// The first five end the conversation.
const (
	Stale       Code = 1 + iota // the epochs differ: exchange logs with the hub, and start again
	Denied                      // the caller is no member
	Behind                      // the hub has not caught up, is swamped, or does not keep the circle: try another
	Unavailable                 // it has no depot, or its store fails: try another
	Broken                      // the caller broke the protocol
	Missing                     // send the Chunks, or do without the Bases, and deposit again
	Full                        // with no ID, it says that chunks are being dropped
	Off                         // the quota is zero; the same holds
	TooLarge
	Bad
	Shut // it may hold parcels of the circle, but is turned off or cannot read its book: try another
)

var reasons = [...]string{
	Stale:       "the depot has another membership log",
	Denied:      "the depot serves only the circle's members",
	Behind:      "the hub has not caught up with this circle, is too busy, or is not one of its keepers",
	Unavailable: "the hub has no depot, or cannot reach its store",
	Broken:      "the depot was sent something that it cannot read",
	Missing:     "the depot lacks something that the parcel needs",
	Full:        "the depot is full",
	Off:         "the depot is turned off",
	TooLarge:    "the parcel is too large",
	Bad:         "the parcel is malformed, or not this device's",
	Shut:        "the hub has deposits of this circle, but its depot is turned off or its disk fails",
}

func (c Code) String() string {
	if c == 0 || c > Shut {
		return fmt.Sprintf("the depot refuses with code %d", uint8(c))
	}
	return reasons[c]
}

// Ends reports whether a refusal with this code is the depot's last frame.
func (c Code) Ends() bool { return c <= Broken || c == Shut }

// A Refusal answers the Deposit with that ID, or with none speaks of the conversation.
type Refusal struct {
	Code   Code
	ID     ID
	Chunks []content.ChunkID // the first MaxIDs that are missing
	Bases  []ID
}

func (r *Refusal) Error() string { return r.Code.String() }

// Visit opens a conversation between two keepers, in which the one that is called
// collects, or with Pull the caller. The collector's Hello comes next.
type Visit struct {
	Circle     circle.ID
	Epoch      circle.Epoch
	Bulk, Pull bool
}

// Done is a collecting keeper's last frame. Its Code is zero if it now holds
// all that was listed, and TooLarge if the rest needs the bulk lane.
type Done struct{ Code Code }
