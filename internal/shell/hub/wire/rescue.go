package wire

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/link"
)

// ErrNoRescue stands for the answer of a hub before version 5 to any message in this file, which would end the connection.
var ErrNoRescue = errors.New("it runs Lockbox 0.3.1 or earlier, which has no rescues: ask an admin to upgrade it")

// Lodge is a member's hello that leaves a standby's piece with a keeper, before the join is written. With no
// piece, it gives back the ticket of a standby that the keeper has lost. Done answers it.
type Lodge struct {
	_       struct{} `cbor:",toarray"`
	Hubs    []byte
	Records [][]byte // of the circle's log, which the keeper hears first
	Notice  []byte   // with a piece, that of kind org.Rescuing
	Ticket  share.Signed[share.Ticket]
	Piece   *share.Piece
}

// Rescue is the hello of a machine that wants to be let into its user's circle, under the key that it will
// have there. A keeper answers Awaiting, and then Rescued. Meanwhile it echoes each Ping.
type Rescue struct {
	_       struct{} `cbor:",toarray"`
	Hubs    []byte   // as in Attach
	User    string
	Circle  circle.ID // zero until a keeper has named it
	Name    string    // of the machine
	Version string    // of the program that asks
	Proof   share.Signed[share.Proof]
	// Approval and Words are those that keepers have sent, so that each may have what another has.
	Approval share.Signed[share.Approval]
	Words    []share.Signed[share.Word]
}

// ProofFor returns what the owner key must sign for a Rescue on this connection.
func (c *Conn) ProofFor(hub org.Key, machine circle.DeviceID) (share.Proof, error) {
	secret, err := c.Secret([]byte("rescue"))
	if err != nil {
		return share.Proof{}, err
	}
	return share.Proof{Hub: hub, Machine: machine, Connection: [32]byte(secret)}, nil
}

// OpenRescue is Open for a Rescue, which cannot be made before the connection is.
func OpenRescue(ctx context.Context, network link.Network, key ed25519.PrivateKey, hub org.Hub, hello func(*Conn) (Message, error), learn func([]byte)) (c *Conn, answer *Awaiting, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("hub %s: %w", hub.Addr, err)
		}
	}()
	if c, err = (dial{network: network, key: key, hub: hub, learn: learn}).connect(ctx); err != nil {
		return nil, nil, err
	} else if c.Before5() {
		c.Close()
		return nil, nil, ErrNoRescue
	}
	m, err := hello(c)
	if err != nil {
		c.Close()
		return nil, nil, err
	}
	answer, err = Greet[Awaiting](ctx, c, m, learn)
	return c, answer, err
}

// Awaiting says that a keeper holds a request. It is sent again when the approval comes.
type Awaiting struct {
	_        struct{} `cbor:",toarray"`
	Circle   circle.ID
	Approval share.Signed[share.Approval]
	Lapsed   bool // the machine has had one, which has expired
}

// Rescued gives an approved machine its circle's log, and the keeper's pieces.
type Rescued struct {
	_       struct{} `cbor:",toarray"`
	Records [][]byte
	Pieces  []StandbyPiece
	Word    share.Signed[share.Word] // if it has gone by another keeper's, which may still need this one
}

// A StandbyPiece is one keeper's, of one standby's share.
type StandbyPiece struct {
	_      struct{} `cbor:",toarray"`
	Ticket share.Signed[share.Ticket]
	Piece  share.Piece
	Lodged share.Time // as in Standby
}

// Clock is a hello that asks a hub for its time, and the answer. Hubs of 0.4.0 refuse it.
type Clock struct {
	_   struct{} `cbor:",toarray"`
	Now share.Time
}

// ListRescues is a helpdesk's call for the requests that a hub holds for a user. Rescues answers it.
type ListRescues struct {
	_    struct{} `cbor:",toarray"`
	User string
}

// Rescues lists the machines that are connected to a hub and wait.
type Rescues struct {
	_       struct{} `cbor:",toarray"`
	Waiting []WaitingMachine
}

// A WaitingMachine has proved a live owner key of its circle.
type WaitingMachine struct {
	_       struct{} `cbor:",toarray"`
	Machine share.Home
	Name    string
	Since   share.Time
}

// ApproveRescue is a helpdesk's call to a keeper that lists the machine. Done answers it.
// One keeper is enough, since the machine shows the approval to the others.
type ApproveRescue struct {
	_        struct{} `cbor:",toarray"`
	Approval share.Signed[share.Approval]
}

// MaxStandbyCircles is the most circles in one ListStandbys.
const MaxStandbyCircles = 1024

// ListStandbys is the call, of an admin or another hub, for what a hub itself has on some circles' standbys. Standbys answers it.
type ListStandbys struct {
	_       struct{} `cbor:",toarray"`
	Circles []circle.ID
	Tickets bool // they are wanted too
	// Homes names further standbys, of whose joins the hub may have yet to hear. They count as circles.
	Homes []share.Home
}

// Standbys answers ListStandbys, and then has evicted ones too. A hub also sends it to a member, with the word of
// all the keepers in reach: after Welcome if there is anything to tell, and whenever that may have changed.
type Standbys struct {
	_      struct{} `cbor:",toarray"`
	Held   []Standby
	Notice []byte // to a member: the newest of kind org.Rescuing, if there is one
}

// A Standby is what some keepers have on one.
type Standby struct {
	_       struct{} `cbor:",toarray"`
	Home    share.Home
	Holders []org.Key  // the keepers that would give their pieces
	Lacking []org.Key  // those that have answered, and have not even the ticket
	Lodged  share.Time // when the first piece came, by its keeper's clock, or 0 if that has been lost
	// Stale says that its share may be known, from a former root key or former keepers. A new standby mends that.
	Stale   bool
	Rescues []share.Rescue // the last few
	Ticket  share.Signed[share.Ticket]
}

// Include adds another hub's answer.
func (m *Standbys) Include(other *Standbys) {
	at := map[share.Home]int{}
	for i, s := range m.Held {
		at[s.Home] = i
	}
	for _, s := range other.Held {
		if _, known := at[s.Home]; !known {
			at[s.Home], m.Held = len(m.Held), append(m.Held, Standby{Home: s.Home})
		}
		m.Held[at[s.Home]].include(s)
	}
}

// MayBeHeld reports whether some keeper has a piece, or enough for a rescue have yet to say that they have nothing.
func (s *Standby) MayBeHeld(list *org.HubList) bool {
	return len(s.Holders) > 0 || len(keepers.First(list.Hubs))-len(s.Lacking) >= share.Needed(list)
}

func (s *Standby) include(other Standby) {
	s.Holders, s.Lacking = append(s.Holders, other.Holders...), append(s.Lacking, other.Lacking...)
	s.Lodged, s.Stale = share.Earliest(s.Lodged, other.Lodged), s.Stale || other.Stale
	if s.Ticket == nil {
		s.Ticket = other.Ticket
	}
	s.Rescues = share.MergeRescues(s.Rescues, other.Rescues...)
}

// Of returns what is told of one standby, which is nothing if m is nil.
func (m *Standbys) Of(home share.Home) Standby {
	for _, s := range cmp.Or(m, &Standbys{}).Held {
		if s.Home == home {
			return s
		}
	}
	return Standby{Home: home}
}
