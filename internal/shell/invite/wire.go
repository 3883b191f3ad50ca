package invite

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/link"
)

// The exchange is four frames, each a CBOR array:
//
//	newcomer          sponsor
//	  hello     ->               proves the secret, and gives a name and KEM key
//	            <-    offer      the join record, unsigned
//	  consent   ->               the same, with the newcomer's signature
//	            <-    admission  the log with that record in it
//
// Either of the sponsor's frames may be a refusal.
const (
	maxRequest = 2 * circle.MaxRecordSize // from a newcomer, who may be anyone
	maxReply   = 64 << 20
	// patience bounds a whole exchange.
	patience = time.Minute
)

type hello struct {
	_     struct{} `cbor:",toarray"`
	Proof []byte
	Name  string
	KEM   []byte
	// Former is a key of the newcomer's that may still be a member, or zero.
	Former circle.DeviceID
}

type offer struct {
	Refusal refusal
	// Draft is empty if the newcomer's key is a member already.
	Draft []byte
	Terms Terms
	Ruled bool
	Pass  []byte
	// Adoption is the Welcome's.
	Adoption []byte
	// NewDraft takes the place of Draft if 0.2.1 could not read the log. Draft is then tooNew.
	NewDraft []byte
	// StandbyDraft takes the place of both in a circle with a standby, beside which 0.3.1 could not sync.
	// Refusal is then set, for that release alone.
	StandbyDraft []byte
	// Arrivals are the Welcome's.
	Arrivals circle.Arrivals
}

// tooNew is a record of a later version. An earlier release refuses it, before it is admitted.
const tooNew = "\x02"

func (o offer) draft() []byte {
	if len(o.NewDraft) > 0 {
		return o.NewDraft
	}
	return o.Draft
}

func (o offer) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&o, 2) }

func (o *offer) UnmarshalCBOR(data []byte) error {
	err := tuple.Unmarshal(data, o, 2)
	if len(o.StandbyDraft) > 0 {
		o.Refusal, o.Draft, o.StandbyDraft = 0, o.StandbyDraft, nil
	}
	return err
}

// Terms is what a newcomer to an organisation must know before it stores its keys.
type Terms struct {
	_ struct{} `cbor:",toarray"`
	// Hubs is the signed hub list.
	Hubs []byte
	// Guarded says that the sponsor is under the hub policy.
	Guarded bool
	// Pass is a signed share.Pass. It goes at the end of the offer, where an earlier release ignores it.
	Pass []byte `cbor:"-"`
}

type consent struct {
	_     struct{} `cbor:",toarray"`
	Draft []byte
}

type admission struct {
	_       struct{} `cbor:",toarray"`
	Refusal refusal
	Log     []byte
	Welcome Welcome
}

// Welcome is what a new member needs besides the log.
type Welcome struct {
	_           struct{} `cbor:",toarray"`
	ChunkSecret [32]byte
	// Hubs is the organisation's signed hub list, if there is one.
	Hubs  []byte
	Addrs map[circle.DeviceID][]string
	// Ruled says that the folder has had ignore rules. It goes in the offer, so that
	// an earlier release, which cannot read it, fails before it is admitted.
	Ruled bool `cbor:"-"`
	// Adoption is the circle's choice of a personal hub, if it has made one. It goes at the end
	// of the offer, where an earlier release ignores it.
	Adoption []byte `cbor:"-"`
	// Arrivals say when the sponsor first held each join, and go there too. Without them, all would look as young as the newcomer.
	Arrivals circle.Arrivals `cbor:"-"`
}

// The reasons why a sponsor refuses.
var (
	ErrUnknown = errors.New("the inviting device does not know this code, perhaps because it has restarted: run `lockbox invite` there again")
	ErrUsed    = errors.New("this code has been used: on a member, evict any device in `lockbox devices` that is not yours, and run `lockbox invite` for another")
	ErrExpired = errors.New("this code has expired: run `lockbox invite` on a member for another, and use it within ten minutes")
	ErrMember  = errors.New("this home is still a member, as far as the inviting device knows: start it with `lockbox up`")
	ErrVoid    = errors.New("the inviting device has been removed, or the owner phrase replaced, since this code was made: run `lockbox invite` on a member")
	errFailed  = errors.New("the inviting device could not record the join: read its log, and try again")
)

// A refusal is an index into refusals. Zero is none.
type refusal uint8

var refusals = []error{nil, ErrUnknown, ErrUsed, ErrExpired, ErrMember, ErrVoid, circle.ErrFull, errFailed}

func refusalOf(err error) refusal {
	for i, known := range refusals {
		if errors.Is(err, known) {
			return refusal(i)
		}
	}
	return refusalOf(errFailed)
}

func (r refusal) err() error { return refusals[min(int(r), len(refusals)-1)] }

// binding returns a value that only the two ends of c share. Someone between
// them would have two connections, with two values.
func binding(c *tls.Conn) ([]byte, error) {
	state := c.ConnectionState()
	return state.ExportKeyingMaterial("EXPORTER-lockbox-invite", nil, sha256.Size)
}

func proof(secret [16]byte, binding []byte) []byte {
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(binding)
	return mac.Sum(nil)
}

func send(w io.Writer, message any) error {
	frame, err := cbor.Marshal(message)
	if err != nil {
		return err
	}
	return link.WriteFrame(w, frame)
}

func receive(r io.Reader, message any, limit int) error {
	frame, err := link.ReadFrame(r, nil, limit)
	if err == nil {
		err = cbor.Unmarshal(frame, message)
	}
	if err != nil {
		return fmt.Errorf("read the other device's message: %w", err)
	}
	return nil
}
