package dossier

import (
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"lockbox/internal/rules/circle"
)

// A Listing is a circle's devices as an admin sees them, without the evidence.
type Listing struct {
	_       struct{} `cbor:",toarray"`
	Circle  circle.ID
	User    string
	Devices []Listed
}

// Listed is one device of a Listing.
type Listed struct {
	_           struct{} `cbor:",toarray"`
	ID          circle.DeviceID
	Name        string
	State       circle.State
	Sponsor     circle.DeviceID
	Reason      string
	Online      bool
	LastContact int64
	Joined      int64
	Condition   *Condition
	Asked       int64 // when it asked for a new phrase that awaits an admin, or 0
}

// Listing summarises the dossier, given who is connected to a hub.
func (d *Dossier) Listing(online []circle.DeviceID) Listing {
	l := Listing{Circle: d.Log.ID(), User: d.User()}
	for _, dev := range d.Log.Devices() {
		l.Devices = append(l.Devices, Listed{
			ID: dev.ID, Name: dev.Name, State: dev.State, Sponsor: dev.Sponsor, Reason: dev.Reason,
			Online: slices.Contains(online, dev.ID), LastContact: d.LastContact(dev.ID), Joined: max(d.Log.Joined(dev.ID).Unix(), 0),
			Condition: d.Contact(dev.ID).Condition, Asked: d.asked(dev.ID),
		})
	}
	return l
}

// Include adds what another hub's listing of the circle says of its devices' contact.
func (l *Listing) Include(other Listing) {
	for _, told := range other.Devices {
		if i := slices.IndexFunc(l.Devices, func(d Listed) bool { return d.ID == told.ID }); i >= 0 {
			d := &l.Devices[i]
			d.Online, d.LastContact = d.State == circle.Member && (d.Online || told.Online), max(d.LastContact, told.LastContact)
			if told.Condition.Follows(d.Condition) {
				d.Condition = told.Condition
			}
		}
	}
}

// Fold returns the form in which names are compared. Names that differ only in
// case, or in how an accent is encoded, are one name.
func Fold(name string) string { return strings.ToLower(norm.NFC.String(name)) }
