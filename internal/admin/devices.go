package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/hub/dossier"
	"lockbox/internal/hub/wire"
)

// minPrefix is the fewest digits of an id that name a device.
const minPrefix = 8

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

// A target is a device in the circle that knows it.
type target struct {
	*view
	device circle.Device
}

// matches returns the devices that a name, an id or the start of an id could mean.
func matches(views []*view, nameOrID string) (found []target) {
	want := dossier.Fold(nameOrID)
	for _, v := range views {
		for _, d := range v.Log.Devices() {
			if d.ID.String() == want {
				found = slices.DeleteFunc(found, func(t target) bool { return t.device.ID != d.ID })
			} else if dossier.Fold(d.Name) != want && (len(want) < minPrefix || !strings.HasPrefix(d.ID.String(), want)) ||
				len(found) > 0 && found[0].device.ID.String() == want {
				continue // A thief could name a device after another's id.
			}
			found = append(found, target{v, d})
		}
	}
	return found
}

// choose picks the match that most needs evicting: a member before a device
// that is out already. It never guesses between two.
func choose(user, nameOrID string, found []target) (target, error) {
	for _, state := range []circle.State{circle.Member, circle.Held, circle.Left, circle.Evicted} {
		same := slices.DeleteFunc(slices.Clone(found), func(t target) bool { return t.device.State != state })
		if len(same) == 1 || len(same) > 1 && state == circle.Evicted {
			return same[0], nil
		}
		if len(same) > 1 {
			return target{}, fmt.Errorf("%q fits %d devices of %q: give one's id, %s", nameOrID, len(same), user, ids(same))
		}
	}
	return target{}, fmt.Errorf("%q has no device %q: `lockbox admin devices` lists them", user, nameOrID)
}

func ids(targets []target) string {
	var list []string
	for _, t := range targets {
		list = append(list, fmt.Sprintf("%.16s (%v)", t.device.ID, t.device.State))
	}
	return strings.Join(list, " or ")
}

func (a *Admin) find(ctx context.Context, user, nameOrID string) (target, error) {
	if user == "" {
		return target{}, ErrNoUser
	}
	views, err := a.gather(ctx, user)
	if err != nil {
		return target{}, err
	}
	return choose(user, nameOrID, matches(views, nameOrID))
}
