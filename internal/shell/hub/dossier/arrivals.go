package dossier

// A join's date is its signers' word, and a thief may be all of them. So hubs note when they first held each.
// That travels among the contacts, under the record's id, which an earlier release passes over as an unknown device's.
// It is no part of the digest, so that such a hub still agrees with the others. Whoever relies on it asks every keeper.

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

func admits(r *circle.Record) bool { return r.Kind == circle.Found || r.Kind == circle.Join }

// takeArrival keeps the earlier of two times for a record that admits a device. It passes over any other contact.
func (d *Dossier) takeArrival(c Contact, news *Update) {
	id := circle.RecordID(c.Device)
	if !circle.Arrival(c.Time).Replaces(d.Arrived(id)) {
		return
	}
	if slices.ContainsFunc(d.Log.Records(), func(r *circle.Record) bool { return r.ID == id && admits(r) }) {
		arrival := Contact{Device: c.Device, Time: c.Time}
		d.arrivals = put(d.arrivals, arrival, compareContacts)
		news.Contacts = append(news.Contacts, arrival)
	}
}

// Arrived returns when a hub first held a record that admits a device, or 0 if none has said.
func (d *Dossier) Arrived(id circle.RecordID) circle.Arrival {
	if i, ok := slices.BinarySearchFunc(d.arrivals, Contact{Device: circle.DeviceID(id)}, compareContacts); ok {
		return circle.Arrival(d.arrivals[i].Time)
	}
	return 0
}

// Arrivals returns all that Arrived knows.
func (d *Dossier) Arrivals() circle.Arrivals {
	all := circle.Arrivals{}
	for _, c := range d.arrivals {
		all[circle.RecordID(c.Device)] = circle.Arrival(c.Time)
	}
	return all
}

// Stamp gives a time of arrival to each record among the dossier's latest news that needs one, and has come without.
// unnoted says that an earlier release may have held them long before.
func (d *Dossier) Stamp(news Update, at time.Time, unnoted bool) (*Dossier, Update) {
	if len(news.Records) == 0 {
		return d, news
	}
	next := *d
	for _, r := range d.Log.Records()[d.Log.Len()-len(news.Records):] {
		if admits(r) && d.Arrived(r.ID) == 0 {
			arrival := Contact{Device: circle.DeviceID(r.ID), Time: max(at.Unix(), 1)}
			if unnoted {
				arrival.Time = int64(circle.Unnoted(arrival.Time))
			}
			next.arrivals = put(next.arrivals, arrival, compareContacts)
			news.Contacts = append(slices.Clip(news.Contacts), arrival)
		}
	}
	return &next, news
}

// arrivalsAsOf brings back to the present any that have yet to come. It returns nil if there is none.
func arrivalsAsOf(arrivals []Contact, now time.Time) (believed []Contact) {
	if slices.ContainsFunc(arrivals, func(c Contact) bool { return c.asOf(now) != c }) {
		for _, c := range arrivals {
			believed = append(believed, Contact{Device: c.Device, Time: min(c.Time, now.Unix())})
		}
	}
	return believed
}
