package standby

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

// NoCutOff is the time of a loss after which nobody else has had the device. It is later than any clock, right or wrong, so
// only the device's eviction ends its work.
var NoCutOff = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

// Unproven explains why a suspect may have joined before the loss after all.
const Unproven = "A join counts from when it was first heard of, since a thief can give it any date. A device of the owner's can join again, and keeps its files."

// A Loss is what a user and the keepers say of some devices that are gone.
type Loss struct {
	// Since has the time at which each was lost.
	Since map[circle.DeviceID]time.Time
	// Lodged has the standbys whose pieces the keepers may hold, each with the time at which they got them,
	// or zero if none in reach can say. It is nil if the keepers have not been heard.
	Lodged map[circle.DeviceID]time.Time
	// Arrivals are the word of the hubs, and of the device that asks. Only hubs of 0.4.0 and earlier give none for a join.
	Arrivals circle.Arrivals
	// Approved are the machines whose rescue the helpdesk has approved. They are the owner's, whichever standby let them in.
	Approved []circle.DeviceID
}

// Suspects returns the Admitted keys that have yet to be evicted. Those that left are among them, since a leave voids nothing.
func (l Loss) Suspects(log *circle.Log) []circle.Device {
	return slices.DeleteFunc(l.Admitted(log), func(d circle.Device) bool { return d.State == circle.Evicted })
}

// Admitted returns the keys that the lost devices have admitted since, directly or not, sorted by ID.
// Each shows that the phrase of its join was known.
func (l Loss) Admitted(log *circle.Log) (found []circle.Device) {
	for lost, since := range l.Since {
		found = append(found, log.AdmittedSince(lost, func(join *circle.Record) bool { return l.late(log, join, since) })...)
	}
	found = slices.DeleteFunc(found, func(d circle.Device) bool { _, lost := l.Since[d.ID]; return lost || l.IsRescued(log, d.ID) })
	slices.SortFunc(found, func(a, b circle.Device) int { return circle.Compare(a.ID, b.ID) })
	return slices.CompactFunc(found, func(a, b circle.Device) bool { return a.ID == b.ID })
}

// IsRescued reports whether a key came in by an Approved machine's rescue, and by way of no lost device since.
func (l Loss) IsRescued(log *circle.Log, id circle.DeviceID) bool {
	for _, join := range log.Lineage(id) {
		sponsor, _ := log.Device(join.Member)
		if _, lost := l.Since[join.Member]; lost {
			return false
		} else if sponsor.Standby && slices.Contains(l.Approved, join.Subject) {
			return true
		}
	}
	return false
}

// late takes a join for an early one only if a witness had it in time, since a thief dates his own records.
// One that was first held under 0.4.0 or earlier has only its date.
func (l Loss) late(log *circle.Log, join *circle.Record, since time.Time) bool {
	lodged, held := l.Lodged[join.Subject]
	switch {
	case !lodged.IsZero():
		return !lodged.Before(since)
	case l.Lodged != nil && !held && log.Serves(join.Subject):
		return true // It can rescue nobody but whoever has kept its keys.
	}
	return join.Date().IsZero() || join.Date().After(since) || l.Arrivals[join.ID].After(since.Unix())
}

// Admitter returns the standby by which a machine comes in, of those that are Lodged: the
// oldest, and a suspect only if there is no other. Of two rescues at once, neither then voids the other.
func (l Loss) Admitter(log *circle.Log) (circle.DeviceID, bool) {
	suspects := l.Suspects(log)
	rank := func(d circle.Device) int {
		return min(1, 1+slices.IndexFunc(suspects, func(s circle.Device) bool { return s.ID == d.ID }))
	}
	held := slices.DeleteFunc(log.Serving(), func(d circle.Device) bool { _, ok := l.Lodged[d.ID]; return !ok })
	if len(held) == 0 {
		return circle.DeviceID{}, false
	}
	return slices.MinFunc(held, func(a, b circle.Device) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), l.Lodged[a.ID].Compare(l.Lodged[b.ID]))
	}).ID, true
}

// Strands reports whether the admitter would be evicted along with every member but self. Its
// inventories are all later than the loss, so none is taken, and afterwards nothing opens them.
func (l Loss) Strands(log *circle.Log, admitter, self circle.DeviceID) bool {
	going := map[circle.DeviceID]bool{}
	for _, d := range l.Suspects(log) {
		going[d.ID] = true
	}
	return going[admitter] && !slices.ContainsFunc(log.Members(), func(d circle.Device) bool {
		_, lost := l.Since[d.ID]
		return !lost && !going[d.ID] && d.ID != self
	})
}

// PhraseKnown reports whether some suspects show that a thief has today's phrase.
func PhraseKnown(log *circle.Log, suspects []circle.Device) bool {
	return slices.ContainsFunc(log.Records(), func(r *circle.Record) bool {
		return r.Kind == circle.Join && log.IsOwner(r.Owner) && slices.ContainsFunc(suspects, func(d circle.Device) bool { return d.ID == r.Subject })
	})
}
