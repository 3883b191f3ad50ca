// Package wire is the protocol that devices, admins and hubs speak to a hub.
// docs/formats/hub.md specifies it.
//
// The dialling side opens with a hello that says what it is: Attach, Watch, Peer,
// Admin, Probe, Dial, Knock or Answer. TLS has already proved its key.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
)

// Limits on frames.
const (
	MaxHello = 64 << 10
	MaxFrame = 32 << 20
	// Page is the size at which a reply that can be continued stops growing.
	Page = 1 << 20
)

// Buckets is the number of parts into which the first bits of their ids divide
// the circles, for paging.
const Buckets = 1024

// BucketOf returns a circle's bucket.
func BucketOf(id circle.ID) int { return int(binary.BigEndian.Uint16(id[:])) * Buckets >> 16 }

// A Message is a pointer to one of the types in kinds.
type Message any

// kinds numbers the messages from 1. New ones go at the end.
var kinds = []Message{
	&Refusal{}, &Done{}, &Ping{}, &Hubs{},
	&Attach{}, &Peer{}, &Admin{}, &Probe{}, &Dial{}, &Knock{}, &Answer{},
	&Log{}, &Welcome{}, &Stored{}, &Announce{}, &Members{}, &Confirm{}, &Request{}, &Invite{}, &Ring{},
	&Push{}, &Presence{}, &Share{}, &Holdings{}, &Inquire{}, &Updates{},
	&Health{}, &Find{}, &Index{}, &Fetch{}, &Submit{}, &Check{}, &Missing{}, &Search{}, &Users{}, &List{}, &Listings{}, &Survey{}, &Fleet{},
	&Beat{}, &Checked{}, &Ask{}, &Voucher{}, &News{}, &Whole{}, &Findings{}, &Handover{}, &Kept{}, &Steady{},
	&CompareNotices{}, &NoticeIDs{}, &FetchNotices{}, &Notices{}, &Report{}, &Requests{},
	&Unlock{}, &Release{}, &Plea{}, &Entrust{}, &Latched{}, &Policy{}, &Guarded{}, &Witness{}, &Testimony{}, &ListShares{}, &Shares{}, &Restore{}, &Restored{},
	&Marks{}, &AskPolicy{}, &ListSeals{}, &Seals{}, &Memory{}, &Mend{}, &AskPart{}, &Part{},
	&Lease{}, &Watch{}, &FindClosed{}, &Runs{}, &Reserve{},
	&Claim{}, &Adopted{},
	&Depot{}, &Visits{},
	&Promise{}, &Fence{},
	&ListLeft{}, &Left{},
	&Outline{}, &Cells{}, &Itemise{}, &Count{}, &Counts{}, &FindChanged{}, &Changed{}, &Bookmark{}, &FindUsers{},
	&ComparePieces{}, &Testimonies{},
	&Laden{}, &Feed{}, &Fed{},
	&Spend{}, &Receipts{},
	&Locate{}, &Located{},
	&ReadEvents{}, &Events{}, &Acts{}, &ListUnsealed{}, &Unsealed{},
	&Holders{}, &Intend{},
	&Outdated{},
	&Drain{},
	&Lodge{}, &Rescue{}, &Awaiting{}, &Rescued{}, &ListRescues{}, &Rescues{}, &ApproveRescue{}, &ListStandbys{}, &Standbys{},
	&Clock{},
	&AskArrivals{}, &Arrivals{},
	&Spent{},
	&CheckStore{},
	&Calm{},
}

var kindOf = func() map[reflect.Type]byte {
	m := map[reflect.Type]byte{}
	for i, example := range kinds {
		m[reflect.TypeOf(example)] = byte(i + 1)
	}
	return m
}()

// ErrUnexpected reports a message that has no place where it came.
var ErrUnexpected = errors.New("the other end broke the hub protocol")

// Encode returns a frame: the kind, the call's number or 0, and the fields.
func Encode(call uint64, m Message) []byte {
	kind := kindOf[reflect.TypeOf(m)]
	body, err := cbor.Marshal(m)
	if err != nil || kind == 0 {
		panic(fmt.Sprintf("wire: cannot encode %T: %v", m, err))
	}
	frame := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(body)), kind)
	return append(binary.AppendUvarint(frame, call), body...)
}

// Decode reverses Encode. The result does not alias frame.
func Decode(frame []byte) (call uint64, m Message, err error) {
	if len(frame) == 0 || frame[0] == 0 || int(frame[0]) > len(kinds) {
		return 0, nil, fmt.Errorf("%w: unknown kind of message", ErrUnexpected)
	}
	call, n := binary.Uvarint(frame[1:])
	if n <= 0 {
		return 0, nil, ErrUnexpected
	}
	m = reflect.New(reflect.TypeOf(kinds[frame[0]-1]).Elem()).Interface()
	if err := tuple.Decode(frame[1+n:], m); err != nil {
		return 0, nil, fmt.Errorf("%w: %w", ErrUnexpected, err)
	}
	return call, m, nil
}

// As returns m if it is a *T. A Refusal becomes the error.
func As[T any](m Message, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	switch m := m.(type) {
	case *T:
		return m, nil
	case *Refusal:
		return nil, m
	}
	return nil, ErrUnexpected
}

// Code says why a hub refused.
type Code uint8

// The reasons for a Refusal.
const (
	Refilling   Code = 1 + iota // ask another hub
	Full                        // ask another hub
	Denied                      // every hub would say the same
	Unreachable                 // the other end of a relay is not there
	Replaced                    // a newer connection has the same key
	Unproven                    // the piece needs the owner's consent
	Rationed                    // the admin has reached their hourly limit; only in answer to a call
	Suspended                   // the user is, and so the home is given no piece
	OutOfBounds                 // the fleet policy forbids it
	NoStandby                   // the circle has none that could rescue a machine
)

// Refusal answers a hello or a call that the hub will not serve.
type Refusal struct {
	Code   Code
	Reason string
	// Order is the offboarding that closes the device's circle. Versions before 4 cannot read it.
	Order []byte
	// Word comes with the refusal of an unlock that another keeper's word would allow. The same versions cannot read it.
	Word share.Signed[share.Word]
}

// MarshalCBOR leaves out the last fields if they are empty.
func (r *Refusal) MarshalCBOR() ([]byte, error) { return tuple.Marshal(r, 2) }

// UnmarshalCBOR reverses MarshalCBOR.
func (r *Refusal) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, r, 2) }

func (r *Refusal) Error() string { return r.Reason }

// ErrAbsent refuses a relayed stream to a device that no hub has.
var ErrAbsent = Refuse(Unreachable, "the other device is not connected to a hub")

// Refuse returns a Refusal.
func Refuse(code Code, reason string) *Refusal { return &Refusal{Code: code, Reason: reason} }

// Refused reports whether err is a Refusal with that code.
func Refused(err error, code Code) bool {
	r, ok := errors.AsType[*Refusal](err)
	return ok && r.Code == code
}

// Done is the answer that has nothing to add.
type Done struct {
	_ struct{} `cbor:",toarray"`
}

// Ping is the dialling side's heartbeat, which the hub echoes.
type Ping struct {
	_ struct{} `cbor:",toarray"`
}

// Hubs passes on a signed hub list.
type Hubs struct {
	_    struct{} `cbor:",toarray"`
	List []byte
}

// Have says how much of a circle's dossier the sender holds.
type Have struct {
	_      struct{} `cbor:",toarray"`
	Circle circle.ID
	Digest dossier.Digest
	Heads  []circle.RecordID
}

// Updates answers Fetch.
type Updates struct {
	_       struct{} `cbor:",toarray"`
	Updates []dossier.Update
	More    bool // the page is full: ask again for circles after the last one here
}

// Within reports whether a log has every record that h describes.
func (h Have) Within(log *circle.Log) bool {
	return !slices.ContainsFunc(h.Heads, func(id circle.RecordID) bool { return !log.Has(id) })
}

// HaveOf describes a dossier.
func HaveOf(d *dossier.Dossier) Have {
	return Have{Circle: d.Log.ID(), Digest: d.Digest, Heads: d.Log.Heads()}
}
