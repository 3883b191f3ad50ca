package hub

// A contact enters a dossier when a session ends, and otherwise only once in contactEvery, since every keeper then
// writes it. A crash ends no session. So a hub also notes who is connected in a file of its own, and the
// other keepers note the devices of a hub that they lose.

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/base/tuple"
	"lockbox/internal/shell/hub/dossier"
)

const (
	seatsFile = "seats"
	// seatsEvery bounds how far back a last contact goes when every keeper crashes.
	seatsEvery = time.Minute
	// hostLag is how long a device can have been silent while its hub still tells the others that it is online.
	hostLag = devicePatience + 2*time.Second
)

// keepSeats takes in the contacts that the last run has noted, and notes this one's until ctx ends.
func (s *store) keepSeats(ctx context.Context, home disk.FS) {
	var noted []dossier.Update
	data, _ := disk.ReadFile(home, seatsFile) // Without it, some last contacts are earlier than they could be.
	_ = tuple.Decode(data, &noted)
	for _, u := range noted {
		if r := s.find(u.Circle); r != nil {
			r.touch(u.Contacts...)
		}
	}
	for pace.Sleep(ctx, seatsEvery) {
		if seated := s.seated(); len(seated)+len(noted) > 0 {
			noted = seated
			data, _ = cbor.Marshal(seated)            // It has no type that could fail.
			_ = disk.WriteFile(home, seatsFile, data) // The log reports a disk that fails.
		}
	}
}

// seated returns the last contact of each device that is connected here.
func (s *store) seated() (all []dossier.Update) {
	for r := range s.all {
		seats := r.seats.Load()
		if seats == nil || len(*seats) == 0 {
			continue
		}
		u := dossier.Update{Circle: r.id}
		for _, d := range *seats {
			u.Contacts = append(u.Contacts, d.contact())
		}
		all = append(all, u)
	}
	return all
}

// contactsAt returns what a host's devices are known to have had, if it was last heard at some time.
func (h host) contactsAt(heard time.Time) (contacts []dossier.Contact) {
	for _, who := range h.online {
		contacts = append(contacts, dossier.Contact{Device: who.Device, Time: heard.Add(-hostLag).Unix()})
	}
	return contacts
}
