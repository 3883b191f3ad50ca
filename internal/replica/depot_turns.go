package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// Two removed devices may have worked by turns, so that the changes of each follow the other's. The user agrees to
// one device's at a time. What could not be admitted then is taken along with the next.

// An unfinished recovery has versions that the user has agreed to, and that follow headers which were not here.
type unfinished struct {
	of       circle.DeviceID
	before   time.Time
	versions map[folder.VersionID]bool
}

// remember replaces what the user has agreed to of this device's. A discard leaves nothing.
func (x *recovery) remember(stalled []*arrival) {
	d := &x.r.depot
	d.unfinished = slices.DeleteFunc(slices.Clone(d.unfinished), func(u unfinished) bool { return u.of == x.of })
	if x.unadmitted = len(stalled); len(stalled) == 0 || x.membersOnly {
		return
	}
	u := unfinished{x.of, x.before, map[folder.VersionID]bool{}}
	for _, v := range stalled {
		u.versions[v.Header.ID] = true
	}
	d.unfinished = append(d.unfinished, u)
}

// takeByTurns is take, and goes on with the unfinished recoveries for as long as any admits more.
func (x *recovery) takeByTurns(ctx context.Context) (partial bool, err error) {
	partial, err = x.take(ctx)
	for moved := true; moved && err == nil; {
		var others []unfinished
		x.r.mu.Do(func() { others = x.r.depot.unfinished })
		moved = false
		for _, u := range others {
			if u.of != x.of {
				other := &recovery{r: x.r, of: u.of, before: u.before, only: u.versions}
				_, _ = other.take(ctx) // What it cannot take stays left, and the status says so.
				moved = moved || other.legacy != nil && other.unadmitted < len(u.versions)
			}
		}
		if moved && x.stalled {
			partial, err = x.take(ctx)
		}
	}
	return partial, err
}

// namingOthers adds to the failure of a recovery the removed device whose work its stalled changes may follow.
func (x *recovery) namingOthers(err error) error {
	left := x.r.leftWork()
	i := slices.IndexFunc(left, func(w LeftWork) bool {
		return w.Device != x.of && !slices.ContainsFunc(x.r.depot.unfinished, func(u unfinished) bool { return u.of == w.Device })
	})
	if !x.stalled || i < 0 {
		return err
	}
	other, _ := x.r.log.Device(left[i].Device)
	return fmt.Errorf("%w, unless it is among what %s has left (recovering that takes these too)", err, text.Safe(other.Name))
}
