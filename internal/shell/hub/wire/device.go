package wire

import (
	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// Limits on what a device announces.
const (
	MaxAddrs   = 16
	MaxAddr    = 255
	MaxInvites = 8
)

// A Token names an invite or a relayed stream. It cannot be guessed.
type Token = [16]byte

// Attach is a device's hello. The hub answers with Log.
type Attach struct {
	_      struct{} `cbor:",toarray"`
	Hubs   []byte   // the device's list, or its ListDigest
	Circle circle.ID
	Heads  []circle.RecordID
	Addrs  []string
}

// ListDigest stands for a hub list, which can be longer than a whole handshake.
func ListDigest(list *org.HubList) []byte {
	sum := dossier.Sum(list.Marshal())
	return sum[:]
}

// Log goes both ways, whenever the sender's log has changed.
type Log struct {
	_       struct{} `cbor:",toarray"`
	Heads   []circle.RecordID
	Records [][]byte
	Member  bool // from a hub: false asks for the device's records, once
}

// Welcome follows the first Log that calls the device a member.
type Welcome struct {
	_         struct{}               `cbor:",toarray"`
	Confirmed []dossier.Confirmation // what it need not confirm again
}

// Checked follows Welcome, unless the hub could not ask the circle's keepers.
// It says that the device has now been sent all that they hold.
type Checked struct {
	_ struct{} `cbor:",toarray"`
}

// Beat is the hub's heartbeat. The device answers every second one with Ping.
type Beat struct {
	_ struct{} `cbor:",toarray"`
}

// Lease names the circle's keepers that the hub does not hear from, and whose news it may
// therefore miss. The hub sends it after Welcome, and whenever they change.
type Lease struct {
	_       struct{} `cbor:",toarray"`
	Unheard []org.Key
}

// Lapsed reports whether those keepers are enough to accept an eviction.
func (l *Lease) Lapsed() bool { return len(l.Unheard) >= 2 }

// Watch is the hello of a device that is attached to another hub. It is answered as Attach is,
// but only records and confirmations pass, and the device does not count as online here.
// From protocol 5, an Attach may follow on the same connection.
type Watch struct {
	_      struct{} `cbor:",toarray"`
	Hubs   []byte   // as in Attach
	Circle circle.ID
	Heads  []circle.RecordID
}

// Stored tells a device that the records up to these heads are durable.
type Stored struct {
	_     struct{} `cbor:",toarray"`
	Heads []circle.RecordID
}

// Announce replaces the addresses that a device listens on.
type Announce struct {
	_     struct{} `cbor:",toarray"`
	Addrs []string
}

// Members lists the members that are connected to any hub.
type Members struct {
	_      struct{} `cbor:",toarray"`
	Online []Introduction
}

// An Introduction says where to find a device.
type Introduction struct {
	_      struct{} `cbor:",toarray"`
	Device circle.DeviceID
	Stamp  int64 // changes when it reconnects or moves; 0 if it has gone
	Addrs  []string
}

// Confirm reports a device's progress with evictions.
type Confirm struct {
	_             struct{} `cbor:",toarray"`
	Confirmations []dossier.Confirmation
}

// Request is a call that leaves a new phrase for an admin to approve. Done
// means that it is durable.
type Request struct {
	_     struct{} `cbor:",toarray"`
	Draft []byte
}

// Invite lets whoever knows the ticket reach the device for a while.
type Invite struct {
	_       struct{} `cbor:",toarray"`
	Ticket  Token
	Seconds uint16
}

// Dial is the hello of a stream to be relayed to another member. After Done
// the connection carries the stream's bytes.
type Dial struct {
	_      struct{} `cbor:",toarray"`
	Circle circle.ID
	Peer   circle.DeviceID
}

// Knock is Dial for a newcomer with an invite.
type Knock struct {
	_      struct{} `cbor:",toarray"`
	Ticket Token
}

// Ring asks a device to pick up a stream at a hub. Hubs pass it to each other.
type Ring struct {
	_      struct{} `cbor:",toarray"`
	Circle circle.ID
	Device circle.DeviceID
	Hub    string
	Token  Token
}

// Answer is the hello that picks a stream up.
type Answer struct {
	_     struct{} `cbor:",toarray"`
	Token Token
}

// Report gives a device's condition, at first and when it has changed. If it is a call, Done answers it.
type Report struct {
	Condition dossier.Condition
	Ignored   uint32        // the Condition's, and zero for a hub of version 2
	Serial    string        // the machine's, and empty for a hub before version 4
	Deposited *uint32       // the Condition's
	Risk      *dossier.Risk // likewise
}

// MarshalCBOR leaves out the last fields if they are empty.
func (m Report) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 1) }

// UnmarshalCBOR reverses MarshalCBOR.
func (m *Report) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, m, 1) }

// Requests lists the members that await an admin's approval of a new phrase. A
// hub sends it after Welcome if there are any, and whenever they change.
type Requests struct {
	_      struct{} `cbor:",toarray"`
	Asking []Asking
}

// Outdated lists the members that last reported a release which is too old to sync. A hub sends it
// before Welcome if there are any, and whenever they change. Versions before 5 cannot read it.
type Outdated struct {
	_       struct{} `cbor:",toarray"`
	Devices []circle.DeviceID
}

// Asking is one request, without the draft that would give its code away.
type Asking struct {
	_      struct{} `cbor:",toarray"`
	Device circle.DeviceID
	Time   int64 // by its clock
}
