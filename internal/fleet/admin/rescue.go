package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// Rescues approves the machines that ask to be let into a circle by its standby, and says whose rescue would work.
type Rescues struct{ base }

// A Machine is one that has proved a user's owner phrase, and waits for the helpdesk. Its code is never shown
// to an admin: the caller reads it out.
type Machine struct {
	User   string    `json:"user"`
	Circle string    `json:"circle"`
	Name   string    `json:"name"` // its own word
	Since  time.Time `json:"since,omitzero"`
	// Approved says that the helpdesk has answered, and that it waits only for the keepers.
	Approved bool `json:"approved,omitempty"`
	// Find sets the rest.
	DeviceID string   `json:"device_id,omitempty"` // left out of lists, since the code follows from it
	Warnings []string `json:"warnings,omitempty"`

	home share.Home
}

func (m *Machine) code() string { return circle.RescueCode(m.home.Circle, m.home.Device) }

// RescueRisk is what a helpdesk must weigh before it approves a machine.
const RescueRisk = "Whoever holds that machine will read all of the user's files, and can evict their other devices. " +
	"A thief who has found the owner phrase has a code too, so call the user back on a number that you know."

// Waiting lists the machines of a user that are connected to a hub and wait. The error may be a *Partial.
func (rs *Rescues) Waiting(ctx context.Context, user string) ([]Machine, error) {
	machines, _, partial, err := rs.waiting(ctx, user)
	if err != nil {
		return nil, err
	}
	return machines, partial.Err()
}

// waiting takes a hub's word for a machine only if its circle is the user's.
func (rs *Rescues) waiting(ctx context.Context, user string) (machines []Machine, views []*view, partial *Partial, err error) {
	if user == "" {
		return nil, nil, nil, ErrNoUser
	} else if err := rs.self.may(org.Helpdesk); err != nil {
		return nil, nil, nil, err
	}
	if views, partial, err = rs.logs.gather(ctx, user, everyHub); err != nil {
		return nil, nil, nil, err
	}
	replies, _ := round(ctx, rs.pool.present(partial), everyHub, 1, func(ctx context.Context, hub *wire.Caller) (*wire.Rescues, error) {
		if hub.Before5() {
			return &wire.Rescues{}, nil
		}
		return wire.Call[wire.Rescues](ctx, hub, &wire.ListRescues{User: user})
	})
	partial = rs.logs.addStandbys(ctx, partial, views...)
	machines = []Machine{}
	for _, r := range replies {
		for _, w := range r.value.Waiting {
			i := slices.IndexFunc(views, func(v *view) bool { return v.Log.ID() == w.Machine.Circle })
			if i >= 0 && !slices.ContainsFunc(machines, func(m Machine) bool { return m.home == w.Machine }) {
				machines = append(machines, views[i].machine(w))
			}
		}
	}
	slices.SortFunc(machines, func(a, b Machine) int { return a.Since.Compare(b.Since) })
	return machines, views, partial.orWorse(absent(rs.lists.Hubs(), replies)), ctx.Err()
}

func (v *view) machine(w wire.WaitingMachine) Machine {
	m := Machine{User: v.User(), Circle: v.Log.ID().String(), Name: w.Name, Since: w.Since.Time(), home: w.Machine}
	m.Approved = slices.ContainsFunc(v.approvals(), func(a approved) bool { return a.Machine == w.Machine && a.Check(time.Now()) == nil })
	return m
}

// Find returns the waiting machine of a user that has a code.
func (rs *Rescues) Find(ctx context.Context, user, code string) (*Machine, error) {
	waiting, views, partial, err := rs.waiting(ctx, user)
	if err != nil {
		return nil, err
	}
	found := slices.DeleteFunc(slices.Clone(waiting), func(m Machine) bool { return !circle.SameCode(code, m.code()) })
	switch {
	case len(found) > 1:
		return nil, errors.New("two machines have that code, so one may be a thief's: have the caller run `lockbox rescue` again in a new home")
	case len(found) == 1:
	case rs.self.register.Standing(user).Suspended():
		return nil, fmt.Errorf("%q is suspended, and cannot be rescued until they are reinstated", user)
	case len(waiting) > 0:
		return nil, fmt.Errorf("%w: have the caller read it again. If they never asked, someone else has their owner phrase", ErrWrongCode)
	case partial.couldHideACircle():
		return nil, fmt.Errorf("no machine of %q was found waiting, but %w", user, partial)
	default:
		return nil, fmt.Errorf("no machine of %q is waiting: they run `lockbox rescue` on it, and leave that running", user)
	}
	m := &found[0]
	m.DeviceID = m.home.Device.String()
	for _, other := range waiting {
		if other.home != m.home && !other.Approved {
			m.Warnings = append(m.Warnings, fmt.Sprintf("Another machine, %s, is asking too. If it is not theirs, someone else has their owner phrase: have them run `lockbox phrase` afterwards.", other.Name))
		}
	}
	log := views[slices.IndexFunc(views, func(v *view) bool { return v.Log.ID() == m.home.Circle })].Log
	for _, d := range log.Members() {
		if d.ID != m.home.Device {
			m.Warnings = append(m.Warnings, log.Label(d.ID)+" is still a member. If it is lost, evict it.")
		}
	}
	return m, nil
}

// Approve signs an approval of a machine that Find returned, which lasts a day. One keeper's taking it is enough.
func (rs *Rescues) Approve(ctx context.Context, m *Machine) error {
	approval := &wire.ApproveRescue{Approval: share.Approve(rs.self.cert, rs.self.key, m.home, time.Now())}
	replies, failures := round(ctx, rs.pool.keepersOf(m.home.Circle), everyHub, 1, func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
		if hub.Before5() {
			return nil, wire.ErrNoRescue
		}
		return wire.Call[wire.Done](ctx, hub, approval)
	})
	if len(replies) > 0 {
		return nil
	}
	for _, err := range failures {
		if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
			return fmt.Errorf("nothing was approved: %s", refusal.Error()) // Not wrapped, since it is no word on this admin's key.
		}
	}
	return fmt.Errorf("%w, so the approval may not have been taken: %w", ErrNoHub, errors.Join(failures...))
}

func (p *hubPool) keepersOf(id circle.ID) (team []*hubLink) {
	list, links := p.roster()
	for _, place := range keepers.First(p.lists.placements.order(list, id)) {
		if links != nil {
			team = append(team, links[place])
		}
	}
	return team
}
