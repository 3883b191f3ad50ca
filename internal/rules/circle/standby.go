package circle

import (
	"slices"
	"time"

	"lockbox/internal/rules/org"
)

// A standby is a key that runs nowhere, and is there to admit a device when no member can. Its join
// is an ordinary one with the time negated, so that every release agrees on which records are valid.

// StandbyName is the name in a standby's join. An admin's tool of 0.3.1 lists it among one user's devices.
const StandbyName = "standby (for rescues)"

// JoinStandby is Join for a standby.
func (l *Log) JoinStandby(id DeviceID, kem []byte, sponsor DeviceID, owner org.Key) (*Draft, error) {
	if !l.Live(sponsor) {
		return nil, ErrNotMember
	}
	d, err := l.Join(id, StandbyName, kem, sponsor, owner)
	if err != nil {
		return nil, err
	}
	d.Time = -1
	return d, nil
}

// ForStandby reports whether the record is a standby's join.
func (b *Body) ForStandby() bool { return b.Kind == Join && b.Time < 0 }

// Stamp dates a draft before it is signed. Whatever the clock says, it does not change whom a join is for.
func (d *Draft) Stamp(now time.Time) {
	if d.ForStandby() {
		d.Time = -max(now.Unix(), 1)
	} else {
		d.Time = max(now.Unix(), 0)
	}
}

// isStandby asks for all of a key's grants, or a second join could hide a stolen device from the list of members.
func (f *fold) isStandby(id DeviceID) bool {
	grants := f.grants[device(id)]
	return slices.ContainsFunc(grants, f.in.has) &&
		!slices.ContainsFunc(grants, func(g int) bool { return f.in.has(g) && !f.nodes[g].ForStandby() })
}

func (f *fold) isMember(id DeviceID) bool { return f.standing(device(id)) != nil && !f.isStandby(id) }

// serves reports whether the owner key that admitted a live key is still the owner's.
func (f *fold) serves(id DeviceID) bool {
	return slices.ContainsFunc(f.standing(device(id)), func(g int) bool { return f.standing(ownerKey(f.behind(g).Owner)) != nil })
}

// Standbys returns the live standbys, sorted by ID, including any that no longer serve.
func (l *Log) Standbys() []Device {
	return l.devicesThat(func(d Device) bool { return d.State == Standby })
}

// Serves reports whether a key is a live standby whose phrase has not been replaced.
// Only such a one can rescue, or is sent anything.
func (l *Log) Serves(id DeviceID) bool { return slices.Contains(l.serving, id) }

// Serving returns the standbys that serve, sorted by ID.
func (l *Log) Serving() []Device { return l.devicesThat(func(d Device) bool { return l.Serves(d.ID) }) }

// Machines is Devices without the standbys, live or not.
func (l *Log) Machines() []Device { return l.devicesThat(func(d Device) bool { return !d.Standby }) }

func (l *Log) devicesThat(are func(Device) bool) (found []Device) {
	for _, d := range l.devices {
		if are(d) {
			found = append(found, d)
		}
	}
	return found
}

// AdmittedSince returns the keys that a lost device has admitted in the joins for which late is true, and
// all that those have admitted in turn. They may since have left, or been evicted.
func (l *Log) AdmittedSince(lost DeviceID, late func(join *Record) bool) []Device {
	suspect := map[DeviceID]bool{}
	for grown := true; grown; { // A key may have joined twice, so one pass is not enough.
		grown = false
		for _, n := range l.nodes {
			if n.Kind == Join && n.Subject != lost && !suspect[n.Subject] && (suspect[n.Member] || n.Member == lost && late(n.Record)) {
				suspect[n.Subject], grown = true, true
			}
		}
	}
	return l.devicesThat(func(d Device) bool { return suspect[d.ID] })
}

// Rescued reports whether a standby admitted a device, or its sponsor, and so on back. A later join of any of them does not count.
func (l *Log) Rescued(id DeviceID) bool {
	return slices.ContainsFunc(l.Lineage(id), func(join *Record) bool {
		sponsor, _ := l.Device(join.Member)
		return sponsor.Standby
	})
}

// Lineage returns a device's first join, the one that its sponsor stood on, and so on back to the founder.
func (l *Log) Lineage(id DeviceID) (joins []*Record) {
	first := func(id DeviceID) int {
		return slices.IndexFunc(l.nodes, func(n *node) bool { return n.grantsDevice() && n.Subject == id })
	}
	for at := first(id); at >= 0 && l.nodes[at].Kind == Join; {
		if n := l.nodes[at]; n.revives() {
			at = first(n.Subject)
		} else {
			joins, at = append(joins, n.Record), n.memberVia[0]
		}
	}
	return joins
}

// HasStandby reports whether any is live.
func (l *Log) HasStandby() bool {
	return slices.ContainsFunc(l.devices, func(d Device) bool { return d.State == Standby })
}
