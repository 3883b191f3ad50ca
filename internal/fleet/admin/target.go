package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const minPrefix = wire.MinPrefix

// A target is a device in the circle that knows it.
type target struct {
	*view
	device circle.Device
}

// find does not wait for a slow hub if the others know a member of that name, unless
// so many are slow that they may know another.
func (lib *library) find(ctx context.Context, user, nameOrID string) (t target, partial *Partial, err error) {
	if user == "" {
		return target{}, nil, ErrNoUser
	}
	for _, n := range []need{quickHubs, everyHub} {
		var views []*view
		if views, partial, err = lib.gather(ctx, user, n); err == nil {
			t, err = lib.pick(ctx, user, nameOrID, views, partial)
		}
		if partial == nil || err == nil && t.device.State == circle.Member && (t.hasID(nameOrID) || !partial.couldHideACircle()) {
			break
		}
	}
	return t, partial, err
}

// hasID reports whether some text is the target's id, or enough of its start.
func (t target) hasID(text string) bool {
	return len(text) >= minPrefix && strings.HasPrefix(t.device.ID.String(), dossier.Fold(text))
}

// matches returns the devices that a name, an id or the start of an id could mean.
func matches(views []*view, nameOrID string) (found []target) {
	want := dossier.Fold(nameOrID)
	for _, v := range views {
		for _, d := range v.Log.Devices() {
			if d.ID.String() == want {
				found = slices.DeleteFunc(found, func(t target) bool { return t.device.ID != d.ID })
			} else if dossier.Fold(d.Name) != want && !(target{v, d}).hasID(want) ||
				len(found) > 0 && found[0].device.ID.String() == want {
				continue // A thief could name a device after another's id.
			}
			found = append(found, target{v, d})
		}
	}
	return found
}

// choose returns the only match. It never guesses between two devices, even if
// one is out already: a replacement often takes a lost laptop's name, and a
// command that is repeated would hit it.
func choose(user, nameOrID string, found []target, partial *Partial) (target, error) {
	switch {
	case len(found) == 0 && partial != nil:
		return target{}, fmt.Errorf("no device %q of %q was found, but %w", nameOrID, user, partial)
	case len(found) == 0:
		return target{}, notFound{fmt.Errorf("%q has no device %q: `lockbox admin devices` lists them", user, nameOrID)}
	case slices.ContainsFunc(found, func(t target) bool { return t.device.ID != found[0].device.ID }):
		return target{}, &Ambiguous{fmt.Errorf("%q fits %d devices of %q: give one's id, %s", nameOrID, len(found), user, ids(found)), describeAll(found)}
	case found[0].siblings && !found[0].hasID(nameOrID):
		return target{}, fmt.Errorf("%q may have another device called %q, since %w; if you mean %s, give its id", user, nameOrID, partial, ids(found[:1]))
	}
	// One key can be in several circles. Where it is a member comes first.
	return found[max(0, slices.IndexFunc(found, func(t target) bool { return t.device.State == circle.Member }))], nil
}

// pick is choose, but takes no name that a device may also have in a circle, or in the end of a log,
// which the hubs have lost with their disks.
func (lib *library) pick(ctx context.Context, user, nameOrID string, views []*view, partial *Partial) (target, error) {
	t, err := choose(user, nameOrID, matches(views, nameOrID), partial)
	spare := lib.spareEnrolments(user, views)
	if err != nil || t.hasID(nameOrID) || len(spare) == 0 && len(t.online) > 0 {
		return t, err
	}
	if m := t.memory(); m.postdates(spare) || t.device.State == circle.Member && lib.mayLackEndOf(t.view, m) {
		return target{}, fmt.Errorf("%q may have another device called %q, since the hubs have lost their records of before %s, or first started then; if you mean %s, give its id",
			user, nameOrID, spell(when(m.since())), ids([]target{t}))
	}
	return t, ctx.Err()
}

func ids(targets []target) string {
	var list []string
	for _, t := range targets {
		about := t.device.State.String()
		if joined := t.Log.Joined(t.device.ID); !joined.IsZero() {
			about += ", joined " + joined.Local().Format("2 Jan 2006 15:04 MST")
		}
		list = append(list, fmt.Sprintf("%.16s (%s)", t.device.ID, about))
	}
	return strings.Join(list, " or ")
}

// doubtful reports whether a device that someone wants out seems to be out already,
// while a replacement may have taken its name, or it may have joined again. An absent
// hub could know that, and so could hubs that have since lost their disks.
func (lib *library) doubtful(ctx context.Context, t target, nameOrID string, partial *Partial) bool {
	byName := !t.hasID(nameOrID)
	switch {
	case t.device.State == circle.Member:
		return false
	case partial != nil:
		return byName && !lib.allInTouch(t, partial) || 2*len(partial.Absent) >= partial.Hubs
	case !byName || len(t.online) > 0:
		return false
	}
	m, err := t.memory(), ctx.Err()
	if len(m.told) == 0 { // Either the hubs are too old to say, or none answers.
		m, err = lib.pool.recall(ctx)
	}
	lost := m.since() > removedAt(t.Log, t.device.ID) || t.LastContact(t.device.ID) == 0
	return err != nil || lost && !slices.ContainsFunc(t.Log.Members(), func(d circle.Device) bool { return t.LastContact(d.ID) >= max(m.since(), 1) })
}

// allInTouch reports whether every device that could have admitted another of the target's user is connected to a hub that has answered.
func (lib *library) allInTouch(t target, partial *Partial) bool {
	out, members := removedAt(t.Log, t.device.ID), t.Log.Members()
	silent := func(d circle.Device) bool {
		if d.State == circle.Member {
			return !slices.Contains(t.online, d.ID)
		}
		return d.ID != t.device.ID && removedAt(t.Log, d.ID) >= out
	}
	return len(members) > 0 && !slices.ContainsFunc(t.Log.Devices(), silent) && len(lib.spareEnrolments(t.User(), []*view{t.view})) == 0 && !partial.couldHideACircle()
}
