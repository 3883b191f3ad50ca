package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// notFound is the error of a name that all the hubs have been asked for in vain.
type notFound struct{ error }

// IsNotFound reports whether err means that there is no such user, device or request.
func IsNotFound(err error) bool {
	_, ok := errors.AsType[notFound](err)
	return ok || errors.Is(err, ErrNoUser) || errors.Is(err, errStranger)
}

// Ambiguous is the error of a clue that does not settle which device is meant.
type Ambiguous struct {
	error
	Candidates []Device
}

// A Clue names a device: by its id or its serial number, with or without its user, or by its user and name.
type Clue struct {
	User, Device, Serial string
	// Since, if set, is when the device was lost. What it has admitted since then goes with it.
	Since time.Time
	// Patient waits for slow hubs even if the others know the device, as when no eviction is to follow.
	Patient bool
	// Ordered says that the eviction follows with no further question, so that it can go along with others: see lobby.
	Ordered bool
}

// IsID reports whether some text could be a device's id, or enough of its start.
func IsID(text string) bool {
	return len(text) >= minPrefix && len(text) <= 2*len(circle.DeviceID{}) && strings.Trim(text, "0123456789abcdefABCDEF") == ""
}

// Check fails if a clue could name no device.
func (c Clue) Check() error {
	switch {
	case (c.Device == "") == (c.Serial == ""):
		return errors.New("give either a device or a serial number")
	case c.Device != "" && c.User == "" && !IsID(c.Device):
		return fmt.Errorf("%q is not a device's id: give %d digits of one at least, or a user and a device", c.Device, minPrefix)
	case c.Device == "" && dossier.Serial(c.Serial) == "":
		return fmt.Errorf("%q is a placeholder, or no serial number: name the device by its user or its id", c.Serial)
	}
	return nil
}

// Locate returns the devices that fit a clue, from their verified logs. Of a serial
// number that very many claim, it returns some. The error may be a *Partial.
func (ev *Evictor) Locate(ctx context.Context, c Clue) ([]Device, error) {
	if err := c.Check(); err != nil {
		return nil, err
	}
	m := &wire.Locate{Serial: dossier.Serial(c.Serial), ID: strings.ToLower(c.Device)}
	devices, users := []Device{}, []string{c.User}
	var partial *Partial
	if c.User == "" {
		var err error
		if users, partial, err = ev.owners(ctx, m); err != nil || len(users) == 0 {
			return devices, cmp.Or(err, partial.Err())
		}
	}
	found := ev.logs.lookUp(ctx, users)
	_ = ev.logs.addAllSeals(ctx, found) // Without a hub, a seal reads as not known.
	for _, l := range found {
		if partial = partial.orWorse(l.partial); l.err != nil { // Leaving a claimant out would make another look like the only one.
			return nil, l.err
		} else if c.User != "" && c.Device != "" {
			devices = append(devices, describeAll(matches(l.views, c.Device))...)
			continue
		}
		for _, v := range l.views {
			devices = append(devices, slices.DeleteFunc(v.devices(), func(d Device) bool { return !m.Fits(v.Dossier, decodeID(d.ID)) })...)
		}
	}
	return sortedDevices(devices), partial.Err()
}

// forgetful reports whether the hubs may have lost a circle.
func (p *Partial) forgetful() bool { return p != nil && !p.Forgotten.IsZero() }

// orWorse returns a later view's Partial, if there is one and p hides no circle.
func (p *Partial) orWorse(later *Partial) *Partial {
	if p.forgetful() || p.couldHideACircle() {
		return p
	}
	return cmp.Or(later, p)
}

func describeAll(targets []target) (devices []Device) {
	for _, t := range targets {
		devices = append(devices, slices.DeleteFunc(t.devices(), func(d Device) bool { return d.ID != t.device.ID.String() })...)
	}
	return devices
}

// owners returns the users who, on any hub's word, have a device that fits.
func (ev *Evictor) owners(ctx context.Context, m *wire.Locate) (users []string, partial *Partial, err error) {
	replies, err := each(ctx, ev.pool, everyHub, func(ctx context.Context, hub *wire.Caller) (*wire.Located, error) {
		return wire.Call[wire.Located](ctx, hub, m)
	})
	if len(replies) == 0 {
		return nil, nil, err
	}
	for _, r := range replies {
		for _, user := range r.value.Users[:min(len(r.value.Users), wire.MaxLocated)] {
			users = append(users, dossier.Fold(user))
		}
	}
	slices.Sort(users)
	if partial = absent(ev.lists.Hubs(), replies); len(users) == 0 || m.Serial != "" {
		partial = ev.logs.askUnheard(ctx, partial)
	}
	return slices.Compact(users), partial, nil
}

// Identify is Preview for a clue. As with names, it never chooses between two devices, even if one is out already.
func (ev *Evictor) Identify(ctx context.Context, c Clue) (*Preview, error) {
	if c.User != "" && c.Device != "" && c.Serial == "" {
		p, err := ev.preview(ctx, c)
		if IsNotFound(err) && len(ev.self.register.Entries(c.User)) > 0 {
			if lost := ev.logs.askUnheard(ctx, nil); lost.forgetful() {
				err = fmt.Errorf("no device %q of %q was found, but %w", c.Device, c.User, lost)
			}
		}
		return p, err
	}
	devices, err := ev.Locate(ctx, c)
	partial, err := SplitPartial(err)
	if err = cmp.Or(err, c.settledBy(devices, partial)); err != nil {
		return nil, err
	}
	c.User, c.Device = devices[0].User, devices[0].ID
	return ev.preview(ctx, c)
}

// settledBy fails unless the devices that fit a clue are one, which may be in several of its user's circles.
func (c Clue) settledBy(devices []Device, partial *Partial) error {
	what := fmt.Sprintf("the id %q", c.Device)
	if c.Serial != "" {
		what = fmt.Sprintf("the serial number %q", c.Serial)
	}
	switch {
	case len(devices) == 0 && partial != nil:
		return fmt.Errorf("no device with %s was found, but %w", what, partial)
	case len(devices) == 0 && c.User != "":
		return notFound{fmt.Errorf("%q has no device that has reported %s: `lockbox admin devices` lists them", c.User, what)}
	case len(devices) == 0:
		return notFound{fmt.Errorf("the hubs have no record of %s: look for the device with `lockbox admin devices USER`", what)}
	}
	switch d := devices[0]; {
	case slices.ContainsFunc(devices, func(o Device) bool { return o.ID != d.ID || dossier.Fold(o.User) != dossier.Fold(d.User) }):
		return &Ambiguous{fmt.Errorf("several devices claim %s: give the user and id of %s", what, nameEach(devices)), devices}
	case c.Serial != "" && d.Serial != dossier.Serial(c.Serial):
		return &Ambiguous{fmt.Errorf("%s had %s, but has since reported %q, so it may be on another machine: if you mean it, give its id", nameEach(devices), what, d.Serial), devices}
	case c.Serial != "" && (partial.couldHideACircle() || partial.forgetful()):
		return fmt.Errorf("another device may claim %s, since %w; if you mean %s, give its id", what, partial, nameEach(devices))
	}
	return nil
}

func nameEach(devices []Device) string {
	var all []string
	for _, d := range devices[:min(len(devices), wire.MaxLocated)] {
		all = append(all, fmt.Sprintf("%s's %s (%.16s, %s)", d.User, d.Name, d.ID, d.State))
	}
	if len(devices) >= wire.MaxLocated {
		all = append(all, "another")
	}
	return strings.Join(all, " or ")
}
