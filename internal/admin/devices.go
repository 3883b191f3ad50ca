package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"lockbox/internal/hub/dossier"
	"lockbox/internal/hub/wire"
)

// A User is someone with a circle.
type User struct {
	Name    string `json:"user"`
	Members int    `json:"members"`
}

// A Device is one that a circle's log knows, in any state.
type Device struct {
	User        string    `json:"user"`
	Circle      string    `json:"circle"`
	ID          string    `json:"id"`
	Name        string    `json:"name"`
	State       string    `json:"state"`
	Sponsor     string    `json:"sponsor,omitempty"`
	SponsorName string    `json:"sponsor_name,omitempty"`
	Reason      string    `json:"reason,omitempty"`
	Online      bool      `json:"online"`
	LastContact time.Time `json:"last_contact,omitzero"`
}

// Search returns the users whose names contain every word of text, best first.
func (a *Admin) Search(ctx context.Context, text string, limit int) ([]User, error) {
	replies, err := ask[wire.Users](ctx, a, &wire.Search{Text: strings.ToValidUTF8(text, ""), Limit: uint16(min(max(limit, 0), 1000))}, anyHub)
	if err != nil {
		return nil, err
	}
	users := []User{}
	for _, u := range replies[0].value.Users {
		users = append(users, User{u.Name, u.Members})
	}
	return users, nil
}

// Devices lists a user's devices from their verified logs. With no user it
// lists the whole fleet, on one hub's word.
func (a *Admin) Devices(ctx context.Context, user string) ([]Device, error) {
	devices := []Device{}
	if user == "" {
		replies, err := ask[wire.Listings](ctx, a, &wire.List{}, anyHub)
		if err != nil {
			return nil, err
		}
		for page, from := replies[0].value, uint16(0); ; {
			for _, listing := range page.Circles {
				devices = append(devices, describe(listing)...)
			}
			if page.Next <= from {
				break
			}
			from = page.Next
			if page, err = wire.Call[wire.Listings](ctx, replies[0].caller, &wire.List{From: from}); err != nil {
				return nil, err
			}
		}
	} else {
		views, err := a.gather(ctx, user)
		if err != nil {
			return nil, err
		}
		for _, v := range views {
			devices = append(devices, v.devices()...)
		}
	}
	slices.SortFunc(devices, func(a, b Device) int {
		return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Circle, b.Circle), cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	return devices, nil
}

func (v *view) devices() []Device { return describe(v.Listing(v.online)) }

func describe(l dossier.Listing) (devices []Device) {
	id := l.Circle.String()
	for _, d := range l.Devices {
		device := Device{
			User: l.User, Circle: id, ID: d.ID.String(), Name: d.Name, State: d.State.String(), Reason: d.Reason,
			Online: d.Online, LastContact: lastContact(d.Online, d.LastContact),
		}
		if i := slices.IndexFunc(l.Devices, func(s dossier.Listed) bool { return s.ID == d.Sponsor }); i >= 0 {
			device.Sponsor, device.SponsorName = d.Sponsor.String(), l.Devices[i].Name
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
