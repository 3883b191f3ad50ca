package standby

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// ToRevive chooses the evicted standby by which a circle with no way in is to be rescued, among those whose tickets are kept.
//
// It is the oldest of today's phrase, since a thief's comes after the owner's. An admin's eviction with no device left is an
// order to give the files up, and stands. A member's may be a thief's. Any other of an admin's, and a helpdesk's after that of
// the sponsor, may have been meant for a thief's own standby. The log cannot show that, so they stand unless an admin vouches.
func ToRevive(log *circle.Log, vouched bool, kept func(circle.DeviceID) bool) (circle.DeviceID, bool) {
	givenUp, live, ended := map[circle.DeviceID]bool{}, map[circle.DeviceID]bool{}, false
	for _, r := range log.Records() {
		switch r.Kind {
		case circle.Found, circle.Join:
			live[r.Subject] = true
		case circle.Evict, circle.Leave:
			delete(live, r.Subject)
		}
		if d, _ := log.Device(r.Subject); r.Kind == circle.Evict && d.Standby {
			suspect := r.Cert != nil && !live[d.Sponsor] && len(live) > 0
			ended = r.Cert != nil && r.Cert.Role.Covers(org.Admin) && (!vouched || !slices.ContainsFunc(log.Machines(), func(m circle.Device) bool { return live[m.ID] }))
			givenUp[d.ID] = givenUp[d.ID] || ended || suspect && !vouched
		}
	}
	if ended || len(log.Members())+len(log.Serving()) > 0 {
		return circle.DeviceID{}, false
	}
	all := log.Records()
	at := slices.IndexFunc(all, func(r *circle.Record) bool {
		d, _ := log.Device(r.Subject)
		return r.ForStandby() && d.Standby && d.State == circle.Evicted && log.IsOwner(r.Owner) && !givenUp[d.ID] && kept(d.ID)
	})
	if at < 0 {
		return circle.DeviceID{}, false
	}
	return all[at].Subject, true
}
