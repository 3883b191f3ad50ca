package hub

import (
	"slices"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// noteCondition keeps what a device says of itself, if that is news.
func (s *session) noteCondition(c *dossier.Condition, serial string) {
	if s.conn.Before4() { // A build from source may say only "(devel)".
		c.Version = org.EarlyVersion(c.Version)
	}
	old := s.room.dossier().AsOf(time.Now()).Contact(s.device).Condition
	if !c.Valid() || c.Same(old) && (serial == "" || serial == old.Serial()) {
		return
	}
	if c.Stamp = s.room.store.peers.pauses.sentAt().UnixNano(); old != nil { // Another hub's clock may be ahead.
		c.Stamp = max(c.Stamp, old.Stamp+1)
	}
	c.Claims = old.Claiming(serial, c.Stamp)
	_ = s.room.merge(dossier.Update{Contacts: []dossier.Contact{{Device: s.device, Time: s.heard.Load(), Condition: c}}}, nil) // A contact is never refused.
}

// tellRequests says which members are asking for a new phrase, unless the device
// knows. The caller holds the room's lock.
func (s *session) tellRequests(d *dossier.Dossier) {
	var asking []wire.Asking
	for _, r := range d.Requests {
		asking = append(asking, wire.Asking{Device: r.Member, Time: r.Time})
	}
	if !s.conn.Version1() && !slices.Equal(asking, s.requests) {
		s.requests = asking
		s.conn.Send(&wire.Requests{Asking: asking})
	}
}
