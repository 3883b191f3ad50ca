package wire

import (
	"slices"

	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
)

// Admin is an admin's hello. The hub answers Done, and then takes calls.
type Admin struct {
	_    struct{} `cbor:",toarray"`
	Hubs []byte
	Cert []byte
}

// Probe is a hello that anyone may send, or an admin's call. Health answers it.
type Probe struct {
	_ struct{} `cbor:",toarray"`
}

// Health describes a hub. A stranger gets only the first two fields.
type Health struct {
	_       struct{} `cbor:",toarray"`
	Hubs    []byte
	Ready   bool
	Devices int
	Circles int
	Peers   int // other hubs that it is connected to
}

// Holders answers an admin who sends an empty Handover as a call, which a hub of 0.3.0 denies.
type Holders struct {
	_ struct{} `cbor:",toarray"`
	// Groups has, for each of the hub's circles, the other hubs that have all of its log on disk. None is repeated.
	Groups [][]org.Key
}

// Steady is a call that a hub refuses unless it holds its whole share under its
// newest list.
type Steady struct {
	_ struct{} `cbor:",toarray"`
}

// Memory answers an admin who sends Whole as a call, which a hub of 0.2.0 refuses. It says
// what the hub may have lost. As a call, it gives a hub the Logs of all the hubs together.
type Memory struct {
	// Since is when its disk was last found empty, damaged or restored, in Unix seconds.
	Since int64
	// Refilled are the admins whose ledgers it has had, since it started and the hubs last changed.
	Refilled []org.Key
	// Logs is Since for circles' logs, which other hubs may have made good.
	Logs int64
	// Met has the time of the first mark that it had from each hub, by that hub's clock.
	Met map[org.Key]share.Time
	// PolicyLost says that the hub knows of a home with a share, and of no unlock policy.
	PolicyLost bool
	// Intents says that the hub knows the message Intend.
	Intents bool
	// Uninformed says that the hub takes nothing new from an admin, until it hears which are revoked.
	Uninformed bool
	// Hears has the other hubs that answer it now.
	Hears []org.Key
	// StoreFailure says why its depot's directory or bucket fails, if it does.
	StoreFailure string
}

// MarshalCBOR leaves out an empty Met.
func (m Memory) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 3) }

// UnmarshalCBOR reverses MarshalCBOR.
func (m *Memory) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, m, 3) }

// Find asks for one user's circles, or with no user for a page of the circles
// that have evictions.
type Find struct {
	_    struct{} `cbor:",toarray"`
	User string
	From uint16 // the first bucket
}

// FindUsers asks for the circles of several users. Index answers it.
type FindUsers struct {
	_     struct{} `cbor:",toarray"`
	Users []string
}

// FindClosed asks for the circles that an offboarding closes, and that have a device to evict. Index answers it.
type FindClosed struct {
	_ struct{} `cbor:",toarray"`
}

// Index answers Find, once all that it mentions is durable.
type Index struct {
	_       struct{} `cbor:",toarray"`
	Entries []Entry
	Next    uint16 // the bucket to go on from, or 0 at the end
}

// An Entry is what a hub holds of one circle.
type Entry struct {
	_         struct{} `cbor:",toarray"`
	Circle    circle.ID
	Digest    dossier.Digest
	Evictions []circle.RecordID
	Online    []circle.DeviceID
}

// Fetch asks for the rest of some dossiers, in ascending order of circle.
type Fetch struct {
	_    struct{} `cbor:",toarray"`
	Have []Have
}

// Submit hands records to a hub. Done means that all of them are durable.
type Submit struct {
	_       struct{} `cbor:",toarray"`
	Updates []dossier.Update
}

// Check asks which of some records a hub lacks.
type Check struct {
	_       struct{} `cbor:",toarray"`
	Records []Ref
}

// A Ref names a record.
type Ref struct {
	_      struct{} `cbor:",toarray"`
	Circle circle.ID
	Record circle.RecordID
}

// Missing answers Check.
type Missing struct {
	_       struct{} `cbor:",toarray"`
	Records []Ref
}

// Search asks for users whose names contain some text.
type Search struct {
	_     struct{} `cbor:",toarray"`
	Text  string
	Limit uint16
}

// Users answers Search, best match first.
type Users struct {
	_     struct{} `cbor:",toarray"`
	Users []User
}

// A User is someone who has founded a circle.
type User struct {
	_       struct{} `cbor:",toarray"`
	Name    string
	Circles []Headcount
}

// A Headcount is the size of one of a user's circles.
type Headcount struct {
	_       struct{} `cbor:",toarray"`
	Circle  circle.ID
	Records int
	Members int
}

// List asks for a page of every circle's devices.
type List struct {
	_    struct{} `cbor:",toarray"`
	From uint16
}

// Listings answers List.
type Listings struct {
	Circles []dossier.Listing
	Next    uint16
	// Deposited has that count of each condition with unsynced files, which a listing's own form lacks.
	// Admins before version 5 cannot read it.
	Deposited map[circle.DeviceID]uint32
	Risks     map[circle.DeviceID]*dossier.Risk // likewise
}

// AddDeposited fills in those fields.
func (m *Listings) AddDeposited() {
	m.Deposited, m.Risks = map[circle.DeviceID]uint32{}, map[circle.DeviceID]*dossier.Risk{}
	for _, l := range m.Circles {
		for _, d := range l.Devices {
			if c := d.Condition; c != nil && c.Unsynced > 0 && c.Deposited != nil {
				m.Deposited[d.ID] = *c.Deposited
			}
			if d.Condition.AtRiskSince() != 0 {
				m.Risks[d.ID] = d.Condition.Risk
			}
		}
	}
}

// LeaveOutStandbys is for an admin before version 5, who would take each for a member that has never been seen.
func (m *Listings) LeaveOutStandbys() {
	for i, l := range m.Circles {
		m.Circles[i].Devices = slices.DeleteFunc(l.Devices, func(d dossier.Listed) bool { return d.State == circle.Standby })
	}
}

// MarshalCBOR leaves out the last fields if they are nil.
func (m Listings) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 2) }

// UnmarshalCBOR reverses MarshalCBOR, and puts each count back in its condition.
func (m *Listings) UnmarshalCBOR(data []byte) error {
	err := tuple.Unmarshal(data, m, 2)
	for _, l := range m.Circles {
		for _, d := range l.Devices {
			if n, ok := m.Deposited[d.ID]; ok && d.Condition != nil {
				d.Condition.Deposited, d.Condition.Risk = &n, m.Risks[d.ID]
			}
		}
	}
	return err
}

// Survey asks for the state of the fleet.
type Survey struct {
	_ struct{} `cbor:",toarray"`
}

// Fleet answers Survey.
type Fleet struct {
	_           struct{} `cbor:",toarray"`
	Users       int
	Circles     int
	Devices     int // members
	Online      int
	Alone       []Named // circles with one member
	Disagreeing []Named // circles with a member on this hub whose log stays different
}

// Named is a circle and its user.
type Named struct {
	_      struct{} `cbor:",toarray"`
	Circle circle.ID
	User   string
}

// ListLeft is an admin's call for the work that some circles' removed devices have left in a hub's depot.
type ListLeft struct {
	_       struct{} `cbor:",toarray"`
	Circles []circle.ID
}

// Drain has a hub that an admin is about to remove refuse its members' deposits for a while, or take them again.
type Drain struct {
	_  struct{} `cbor:",toarray"`
	On bool
}

// CheckStore has a hub that is to stay find out whether its depot's packs are still there. It refuses if it cannot.
type CheckStore struct {
	_ struct{} `cbor:",toarray"`
}

// Left answers ListLeft.
type Left struct {
	_    struct{} `cbor:",toarray"`
	Work []LeftWork
	// LastCopies, if no circle was named, counts those whose parcels may be at no other hub.
	LastCopies int
}

// LeftWork is one device's parcels that no member has stored.
type LeftWork struct {
	_       struct{} `cbor:",toarray"`
	Circle  circle.ID
	Device  circle.DeviceID
	Parcels int
	Bytes   int64
	Last    int64 // when the newest was deposited, in Unix nanoseconds
}
