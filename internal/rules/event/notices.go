package event

import (
	"fmt"
	"time"

	"lockbox/internal/rules/org"
)

// OfNotice describes all that a notice does. nameOf gives the name of the admin, or the address of the hub, that has a key.
// A kind that is not known here is told all the same.
func OfNotice(n *org.Notice, nameOf func(org.Key) string) (events []Event) {
	// An event that several notices may imply brings its own id.
	add := func(action string, e Event) {
		if e.ID == (ID{}) {
			e.ID = IDOf(FromRegister, n.ID, len(events))
		}
		if e.Source, e.Time, e.Action, e.Actor = FromRegister, n.Time, action, "root"; n.Admin != nil && n.Kind != org.Certified {
			e.Actor = "admin:" + n.Admin.Name
		}
		events = append(events, e)
	}
	switch n.Kind {
	case org.Certified:
		add("admin.add", Event{Target: "admin:" + n.Admin.Name, Until: n.Admin.Expires, Detail: "role: " + n.Admin.Role.String()})
	case org.Listed, org.Relisted:
		if n.Rotates() {
			add("root.rotate", Event{Detail: "to " + n.List.CurrentRoot().String()})
		}
		for _, key := range n.List.RevokedAdmins() {
			add("admin.revoke", Event{ID: IDOf("revoke", key), Target: "admin:" + nameOf(key)})
		}
		for _, hub := range n.Added {
			add("hub.add", Event{Target: "hub:" + hub.Addr})
		}
		for _, key := range n.Retired {
			add("hub.remove", Event{Target: "hub:" + nameOf(key)})
		}
		if n.Kind == org.Relisted {
			add("hubs.sign", Event{Detail: fmt.Sprintf("hub list %d", n.List.Serial)})
		}
	case org.Enrolled:
		for _, u := range n.Users {
			add("user.enrol", Event{User: u.Name, Until: n.Expires})
		}
	case org.Ended:
		add("user.end-enrolments", Event{User: n.User})
	case org.Offboarded:
		add("user.offboard", Event{User: n.User})
	case org.Ruled:
		policy := org.UnlockLocal
		if n.NeedsHub() {
			policy = org.UnlockHub
		}
		add("policy.set", Event{Detail: fmt.Sprint("unlock: ", policy)})
	case org.Bounded:
		add("policy.set", Event{Detail: fmt.Sprint("fleet: ", n.Bounds)})
	case org.Sized:
		add("policy.set", Event{Detail: fmt.Sprintf("depot: %d bytes", n.DepotSize)})
	case org.Rescuing:
		add("policy.set", Event{Detail: RescuePolicy(n)})
	case org.Allotted:
		add("user.quota", Event{User: n.User, Detail: fmt.Sprintf("depot: %d bytes", n.DepotSize)})
	case org.Released:
		add("device.release", Event{User: n.User, Key: n.Keys[0][:]})
	case org.Renewed:
		for _, key := range n.Keys {
			add("admin.renew", Event{Target: "admin:" + nameOf(key), Until: n.Expires})
		}
	case org.Requested:
		for _, u := range n.Users {
			if u.IsPerson() {
				add("request.offboard", Event{User: u.Name, Detail: requestName(n.ID)})
			} else {
				add("request.evict", Event{User: u.Name, Key: u.Key[:], Detail: requestName(n.ID)})
			}
		}
	case org.Approved:
		add("request.approve", Event{Target: requestName(n.Request)})
	case org.Refused:
		add("request.refuse", Event{Target: requestName(n.Request)})
	case org.Vouched:
		add("hubs.vouch", Event{Detail: "records lost: " + time.Unix(n.Lost, 0).UTC().Format(time.RFC3339)})
	case org.Serving:
		add("sign-on.serve", Event{})
	case org.Named:
		for _, u := range n.Users {
			add("user.name", Event{User: u.Name, Detail: "a name of the person " + u.Key.String()})
		}
	case org.Suspended:
		for _, turn := range n.Turns {
			e := Event{User: turn.Name}
			if turn.Due != 0 {
				e.Detail = "offboarding is due at " + time.Unix(turn.Due, 0).UTC().Format(time.RFC3339)
			}
			if turn.Revision == 0 {
				add("user.suspend", e)
			} else {
				add("user.reschedule", e)
			}
		}
	case org.Reinstated:
		for _, turn := range n.Turns {
			add("user.reinstate", Event{User: turn.Name})
		}
	case org.Closed: // It is a part of a revocation.
	default:
		detail := fmt.Sprintf("a notice of kind %d", n.Kind)
		for _, u := range n.Users {
			add("notice.sign", Event{User: u.Name, Detail: detail})
		}
		if len(n.Users) == 0 {
			add("notice.sign", Event{User: n.User, Detail: detail})
		}
	}
	return events
}

func requestName(id org.NoticeID) string { return fmt.Sprintf("request:%x", id[:]) }

// RescuePolicy words a notice of kind org.Rescuing.
func RescuePolicy(n *org.Notice) string {
	if !n.AllowsRescue() {
		return "standby: off"
	}
	return fmt.Sprintf("standby: on, %d bytes", n.DepotSize)
}
