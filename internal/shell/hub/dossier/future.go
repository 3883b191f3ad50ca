package dossier

import (
	"slices"
	"time"
)

// clockSlack is how far a hub's clock may be ahead, and its times still be believed.
const clockSlack = 5 * time.Minute

// asOf takes the dates off a contact if they have yet to come. Contacts merge by
// maximum, so such a date would hide every true one until then.
func (c Contact) asOf(now time.Time) Contact {
	limit := now.Add(clockSlack)
	if c.Time > limit.Unix() {
		c.Time = 0
	}
	if c.Condition != nil && c.Condition.Stamp > limit.UnixNano() {
		undated := *c.Condition
		undated.Stamp, c.Condition = 0, &undated
	}
	return c
}

// contactsAsOf returns a changed copy, or nil if every date can be believed.
func contactsAsOf(contacts []Contact, now time.Time) (believed []Contact) {
	if slices.ContainsFunc(contacts, func(c Contact) bool { return c.asOf(now) != c }) {
		for _, c := range contacts {
			believed = append(believed, c.asOf(now))
		}
	}
	return believed
}

// AsOf returns the update without the dates that have yet to come.
func (u *Update) AsOf(now time.Time) Update {
	next := *u
	if believed := contactsAsOf(u.Contacts, now); believed != nil {
		next.Contacts = believed
	}
	return next
}

// AsOf returns the dossier without the dates that have yet to come.
func (d *Dossier) AsOf(now time.Time) *Dossier {
	contacts, arrivals := contactsAsOf(d.contacts, now), arrivalsAsOf(d.arrivals, now)
	if contacts == nil && arrivals == nil {
		return d
	}
	next := *d
	if contacts != nil {
		next.contacts = contacts
	}
	if arrivals != nil {
		next.arrivals = arrivals
	}
	next.Digest = next.digest()
	return &next
}

// AsOf returns the listing without the dates that have yet to come.
func (l *Listing) AsOf(now time.Time) Listing {
	next := *l
	next.Devices = slices.Clone(l.Devices)
	for i := range next.Devices {
		d := &next.Devices[i]
		c := Contact{Time: d.LastContact, Condition: d.Condition}.asOf(now)
		d.LastContact, d.Condition = c.Time, c.Condition
	}
	return next
}
