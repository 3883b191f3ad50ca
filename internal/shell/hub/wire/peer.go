package wire

import (
	"context"
	"slices"

	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// Peer is a hub's hello to another, which answers Done. From then on the other
// sends News of the circles that the dialler keeps, stands in for or serves.
type Peer struct {
	_    struct{} `cbor:",toarray"`
	Hubs []byte
}

// Push is an entry in a hub's store. It is never sent.
type Push struct {
	_      struct{} `cbor:",toarray"`
	Update dossier.Update
}

// News is what has just been added to a dossier. It may leave out records: a
// receiver that then lacks one of the heads fetches the rest.
type News struct {
	_      struct{} `cbor:",toarray"`
	Update dossier.Update
	Have   Have // what the sender now holds
}

// Presence lists a circle's devices that are connected to the sender, and
// replaces the last such list. It comes back to a hub that is no keeper, with
// the devices that are connected elsewhere.
type Presence struct {
	_      struct{} `cbor:",toarray"`
	Have   Have
	Online []Introduction
}

// Share is a call for a page of the circles that the caller keeps.
type Share struct {
	_      struct{}       `cbor:",toarray"`
	Roster dossier.Digest // of the hubs, on which both ends must agree
	From   uint16         // the first bucket
}

// Holdings answers Share.
type Holdings struct {
	_     struct{} `cbor:",toarray"`
	Open  []Have   // circles with an eviction that a member has yet to see
	Rest  []Have
	Next  uint16 // the bucket to go on from, or 0 at the end
	Whole bool   // the sender has refilled its own share
}

// Laden is a call, and its answer: the circles that the caller keeps, and of which the other's depot holds something.
type Laden struct {
	_       struct{} `cbor:",toarray"`
	Circles IDs
	Off     bool  // so it names none, whatever it holds
	Logs    int64 // as in Memory
}

// Whole tells the other hubs that the sender has refilled its share.
type Whole struct {
	_ struct{} `cbor:",toarray"`
}

// Inquire is a call for the rest of one dossier, on a device's behalf.
type Inquire struct {
	_    struct{} `cbor:",toarray"`
	Have Have
}

// Findings answers Inquire.
type Findings struct {
	Update dossier.Update
	Whole  bool
	// Standing is the last notice on whether the circle's user is suspended. Versions before 4 cannot read it.
	Standing org.NoticeID
	// Uninformed answers an Inquire for no circle: the hub may not know which admins are revoked.
	Uninformed bool
}

// MarshalCBOR leaves out a standing of zero.
func (m Findings) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 2) }

// UnmarshalCBOR reverses MarshalCBOR.
func (m *Findings) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, m, 2) }

// Promise is a call. Done promises that, for a moment, the hub will acknowledge no record of a
// circle that the caller keeps until the caller has been sent it, and has echoed a Fence.
type Promise struct {
	_      struct{} `cbor:",toarray"`
	Roster dossier.Digest
}

// Fence follows some News. The receiver echoes it.
type Fence struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
}

// Calm follows the echo of another hub's Ping, if the sender's depot has time for more devices.
type Calm struct {
	_ struct{} `cbor:",toarray"`
}

// Handover asks a keeper whether it holds all of some dossiers, which the
// caller means to forget.
type Handover struct {
	_       struct{} `cbor:",toarray"`
	Roster  dossier.Digest
	Circles []News // without records
}

// Kept answers Handover, with the circles that are on the keeper's disk.
type Kept struct {
	_       struct{} `cbor:",toarray"`
	Circles []circle.ID
}

// FetchAll calls Fetch until it has been answered in full, and passes on each page.
func FetchAll(ctx context.Context, hub *Caller, have []Have, take func([]dossier.Update)) error {
	for len(have) > 0 {
		page, err := Call[Updates](ctx, hub, &Fetch{Have: have})
		if err != nil {
			return err
		}
		last := len(have)
		for _, u := range page.Updates {
			if last = slices.IndexFunc(have, func(h Have) bool { return h.Circle == u.Circle }); last < 0 {
				return ErrUnexpected
			}
		}
		if take(page.Updates); !page.More {
			break
		}
		have = have[min(last+1, len(have)):]
	}
	return nil
}
