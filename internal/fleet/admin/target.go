package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const minPrefix = wire.MinPrefix

// A target is a device in the circle that knows it.
type target struct {
	*view
	device circle.Device
}

// A choice is the target of a clue.
type choice struct {
	target
	// claimed says that it was found by its name or serial number, which a device unknown to the hubs may share.
	claimed bool
	// company has it and the other devices whose evictions settle its name, if that took any. They are counted, or held, as one.
	company []org.Enrollee
}

// find takes a clue with a user and a device. If it has a serial number too, the device is the id that this led to.
// It does not wait for a slow hub if the others know a member of that name, unless so many are slow that they may know another.
func (lib *library) find(ctx context.Context, c Clue) (t choice, partial *Partial, err error) {
	if c.User == "" {
		return choice{}, nil, ErrNoUser
	}
	for _, n := range []need{quickHubs, everyHub} {
		var views []*view
		if views, partial, err = lib.gather(ctx, c.User, n); err == nil {
			t, err = lib.pick(ctx, c, views, partial)
		}
		if partial == nil || !c.Patient && err == nil && t.device.State == circle.Member && (!t.claimed || !partial.couldHideACircle()) {
			break
		}
	}
	if u, ok := errors.AsType[*unsettled](err); ok && c.Ordered && lib.lobby.meet(ctx, u) {
		return u.choice, partial, nil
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
			if d.Standby && d.ID.String() != want { // Only a request, or a refusal, has its whole id.
				continue
			} else if d.ID.String() == want {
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

// pick is choose, but takes no name or serial number that a device may also have in a circle, or in the
// end of a log, which the hubs have lost with their disks. The error may be an *unsettled.
func (lib *library) pick(ctx context.Context, c Clue, views []*view, partial *Partial) (choice, error) {
	t, err := choose(c.User, c.Device, matches(views, c.Device), partial)
	if err != nil || t.hasID(c.Device) && c.Serial == "" {
		return choice{target: t}, err
	}
	claim, spare := fmt.Sprintf("called %q", c.Device), lib.spareEnrolments(c.User, views)
	if c.Serial != "" {
		claim = fmt.Sprintf("with the serial number %q", c.Serial)
	}
	// A lost device will never connect, so the target's own silence is left to a warning.
	lostCircle := len(spare) > 0 && t.memory().postdates(spare)
	if !lostCircle && (t.device.State != circle.Member || !lib.mayLackEndOf(t.view, t.device.ID)) {
		return choice{target: t, claimed: true}, ctx.Err()
	}
	err = fmt.Errorf("%q may have another device %s, since the hubs have lost their records of before %s, or first started then; if you mean %s, give its id",
		c.User, claim, spell(when(t.memory().since())), ids([]target{t}))
	silent := t.silentSince(t.memory().since())
	if lostCircle || len(silent) == len(t.Log.Members()) {
		return choice{}, err
	}
	silent = slices.DeleteFunc(silent, func(id circle.DeviceID) bool { return id == t.device.ID })
	return choice{}, &unsettled{fmt.Errorf("%w, or evict it along with %s, from one list, if that is lost too", err, strings.Join(t.labels(silent), " and ")), choice{target: t, claimed: true}, silent}
}

func (v *view) labels(devices []circle.DeviceID) (labels []string) {
	for _, id := range devices {
		labels = append(labels, v.Log.Label(id))
	}
	return labels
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
func (lib *library) doubtful(ctx context.Context, t choice, partial *Partial) bool {
	switch {
	case t.device.State == circle.Member:
		return false
	case partial != nil && (t.claimed && !lib.allInTouch(t.target, partial) || 2*len(partial.Absent) >= partial.Hubs):
		return true
	case !t.claimed || t.heardSince(math.MaxInt64):
		return false
	}
	m, err := t.memory(), ctx.Err()
	if len(m.told) == 0 { // Either the hubs are too old to say, or none answers.
		m, err = lib.pool.recall(ctx)
	}
	lost := m.since() > removedAt(t.Log, t.device.ID) || t.LastContact(t.device.ID) == 0
	return err != nil || lost && !t.heardSince(max(m.since(), 1))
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
	return len(members) > 0 && !slices.ContainsFunc(t.Log.Machines(), silent) && len(lib.spareEnrolments(t.User(), []*view{t.view})) == 0 && !partial.couldHideACircle()
}
