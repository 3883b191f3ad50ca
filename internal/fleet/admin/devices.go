package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// A Device is one that a circle's log knows, in any state.
type Device struct {
	User        string    `json:"user"`
	Circle      string    `json:"circle"`
	ID          string    `json:"id"`
	Name        string    `json:"name"`
	State       string    `json:"state"`
	Joined      time.Time `json:"joined,omitzero"` // by its sponsor's clock
	Sponsor     string    `json:"sponsor,omitempty"`
	SponsorName string    `json:"sponsor_name,omitempty"`
	Rescued     bool      `json:"rescued,omitempty"` // its sponsor is a standby
	Reason      string    `json:"reason,omitempty"`
	Online      bool      `json:"online"`
	LastContact time.Time `json:"last_contact,omitzero"`
	// These three are the device's own word, as of its last contact. One that runs
	// the first release gives none.
	Version  string `json:"version,omitempty"`
	System   string `json:"system,omitempty"`
	Unsynced *int   `json:"unsynced,omitempty"` // files that no other device has, apart from ignored ones
	// Deposited counts those of them that a depot has. It is not known if the device or its hubs run 0.3.1, and
	// a listing of the whole fleet has it only where there are any unsynced.
	Deposited *int `json:"deposited,omitempty"`
	// These three describe the rest, and are known when Deposited is: when the oldest was saved, by
	// the device's clock, how much has yet to leave it, and the state of its depot.
	AtRiskSince time.Time `json:"at_risk_since,omitzero"`
	AtRiskBytes int64     `json:"at_risk_bytes,omitempty"`
	Depot       string    `json:"depot,omitempty"`
	// Ignored counts the files that it does not sync. It is known only of one user's devices, and if neither they nor their hubs run 0.2.0.
	Ignored int `json:"ignored,omitempty"`
	// Serial is the serial number that it gave last. A listing of the whole fleet lacks it too.
	Serial string `json:"serial,omitempty"`
	// Asked is when it asked for a new owner phrase that awaits an admin, by its clock.
	Asked time.Time `json:"phrase_asked,omitzero"`
	Sealing
}

// HasUnsynced reports whether the device is a member that has said it has unsynced files.
func (d Device) HasUnsynced() bool {
	return d.State == circle.Member.String() && d.Unsynced != nil && *d.Unsynced > 0
}

// InDepot counts the unsynced files that are known to be in a depot.
func (d Device) InDepot() int { return *cmp.Or(d.Deposited, new(0)) }

// OnlyCopies counts the others.
func (d Device) OnlyCopies() int { return *cmp.Or(d.Unsynced, new(0)) - d.InDepot() }

// AtRisk reports whether the device is a member that has such files.
func (d Device) AtRisk() bool { return d.HasUnsynced() && d.OnlyCopies() > 0 }

// SortByRisk puts the devices with the oldest such files first, and those that have not given an age last.
func SortByRisk(devices []Device) {
	slices.SortStableFunc(devices, func(a, b Device) int {
		return dossier.OldestFirst(max(a.AtRiskSince.Unix(), 0), max(b.AtRiskSince.Unix(), 0))
	})
}

// Below reports whether the device is a member that has not said that it runs the least version or a later one,
// or that is too old to sync.
func (d Device) Below(b org.Bounds) bool {
	return d.State == circle.Member.String() && b.Outdates(d.Version) || d.TooOld()
}

// TooOld reports whether the device is a member whose release is too old to sync. Only the first connects and gives no version.
func (d Device) TooOld() bool {
	return d.State == circle.Member.String() && (org.TooOldToSync(d.Version) || d.Version == "" && !d.LastContact.IsZero())
}

// UnseenFor reports whether the device is a member that no hub has heard from for so long.
func (d Device) UnseenFor(span time.Duration) bool {
	return d.State == circle.Member.String() && !d.Online && time.Since(cmp.Or(d.LastContact, d.Joined)) >= span
}

// Fleet lists, searches and audits the organisation's devices and hubs.
type Fleet struct {
	base
	evictor *Evictor
	locking *Locking
}

// Devices lists a user's devices from their verified logs. With no user it
// lists the whole fleet, on the hubs' word. The error may be a *Partial.
func (fl *Fleet) Devices(ctx context.Context, user string) ([]Device, error) {
	devices := []Device{}
	if user == "" {
		c, err := fl.logs.takeCensus(ctx)
		if err != nil {
			return nil, err
		}
		if fl.locking.HasShares() { // Fetching enters them in the ledger, without which RestoreShares could reopen a device.
			_ = c.fetch(ctx, fl.logs, func(one *counted) bool { return fl.logs.lacksAnEviction(one.Listing) }) // The listing stands.
		}
		seals := fl.logs.allSeals(ctx, c.partial)
		for _, one := range c.circles {
			devices = append(devices, describe(one.Listing, seals, seemsStandby)...)
		}
		return sortedDevices(devices), fl.logs.addUnheard(ctx, seals.narrow(c.partial), func() []*wire.Counts { return []*wire.Counts{c.counts(nil)} }).Err()
	}
	views, partial, err := fl.logs.gather(ctx, user, everyHub)
	if err != nil {
		return nil, err
	}
	partial = fl.logs.addSeals(ctx, partial, views...)
	for _, v := range views {
		devices = append(devices, v.devices()...)
	}
	return sortedDevices(devices), partial.Err()
}

func sortedDevices(devices []Device) []Device {
	slices.SortFunc(devices, func(a, b Device) int {
		return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Circle, b.Circle), cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	return devices
}

func (v *view) devices() []Device { return describe(v.Listing(v.online), v.seals, v.isStandby) }

func (v *view) isStandby(d dossier.Listed) bool {
	known, _ := v.Log.Device(d.ID)
	return known.Standby
}

// seemsStandby is isStandby without the log. It hides no device that is still to be evicted, whatever that is called.
func seemsStandby(d dossier.Listed) bool {
	return d.State == circle.Standby || d.State == circle.Evicted && d.Name == circle.StandbyName && d.LastContact == 0
}

// describe leaves out the standbys.
func describe(l dossier.Listing, seals *seals, isStandby func(dossier.Listed) bool) (devices []Device) {
	id := l.Circle.String()
	for _, d := range l.Devices {
		if isStandby(d) {
			continue
		}
		device := Device{
			User: l.User, Circle: id, ID: d.ID.String(), Name: d.Name, State: d.State.String(), Reason: d.Reason,
			Online: d.Online, LastContact: lastContact(d.Online, d.LastContact), Joined: when(d.Joined), Sealing: seals.of(l.Circle, d.ID, d.State, d.LastContact),
		}
		if c := d.Condition; c != nil {
			device.Version, device.System, device.Unsynced = c.Version, c.System, new(int(c.Unsynced))
			device.Ignored, device.Serial = int(c.Ignored), c.Serial()
			if c.Deposited != nil {
				device.Deposited = new(int(c.Unsynced - c.OnlyCopies()))
			}
			if since := c.AtRiskSince(); since != 0 {
				device.AtRiskSince, device.AtRiskBytes, device.Depot = when(since), max(c.Risk.Bytes, 0), c.Risk.Depot
			}
		}
		if d.Asked != 0 { // A thief's wild date must not hide the request.
			device.Asked = cmp.Or(when(d.Asked), when(1))
		}
		if i := slices.IndexFunc(l.Devices, func(s dossier.Listed) bool { return s.ID == d.Sponsor }); i >= 0 {
			device.Sponsor, device.SponsorName = d.Sponsor.String(), l.Devices[i].Name
			device.Rescued = isStandby(l.Devices[i])
		}
		devices = append(devices, device)
	}
	return devices
}

func lastContact(online bool, unix int64) time.Time {
	if online {
		unix = time.Now().Unix()
	}
	return when(unix)
}

// when returns the zero time for a time that was not given or cannot be shown.
func when(unix int64) time.Time {
	if unix <= 0 || unix >= 1<<36 {
		return time.Time{}
	}
	return time.Unix(unix, 0).UTC()
}
