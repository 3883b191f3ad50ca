package api

import (
	"context"
	"errors"
	"fmt"

	"lockbox/internal/base/text"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/device"
)

// The states of the depot, as a device that has hubs sees it.
const (
	DepotReady       = device.DepotReady
	DepotUnreachable = device.DepotUnreachable
	DepotFull        = device.DepotFull
	DepotPaused      = device.DepotPaused
	DepotOff         = device.DepotOff
	DepotRefusing    = device.DepotRefusing
)

// LeftWork counts the changes that a removed device deposited, and that nobody has taken.
type LeftWork struct {
	Device  string `json:"device"`
	Name    string `json:"name"`
	Changes int    `json:"changes"`
}

// OnlyHere counts the files that no other member has, nor a depot.
func (s Status) OnlyHere() int { return s.Unsynced - s.Deposited - s.Arriving }

func (s Status) changesOnlyHere() int {
	return s.UnsyncedChanges - s.DepositedChanges - s.arrivingChanges
}

// LeftBy counts the changes that a removed device has left.
func (s Status) LeftBy(id string) int {
	for _, left := range s.Left {
		if left.Device == id {
			return left.Changes
		}
	}
	return 0
}

func (s *Status) addDepot(known device.Status) {
	s.Deposited, s.DepositedChanges, s.Depot = known.Deposited, known.DepositedChanges, known.DepotState()
	for _, left := range known.Left {
		s.Left = append(s.Left, LeftWork{left.Device.String(), nameOf(left.Device, known.Log), left.Changes})
	}
}

// depotObstacles says why a depot that is in reach takes no more.
func (s *Status) depotObstacles(known device.Safety) []string {
	if e, ok := errors.AsType[*replica.TooLarge](known.Depot.Refusal); ok && s.Depot == DepotFull {
		if len(known.TooLarge) == 0 { // It has been deleted, or has reached a member.
			return nil
		} else if e.InParts {
			return []string{"The depot holds " + text.Bytes(e.Quota) + ", so " + text.Files(1, known.TooLarge) +
				" crosses in parts. Switch another device on and then this one again, or have both on at the same time."}
		}
		return []string{"The depot holds " + text.Bytes(e.Quota) + ", which is too little for " + text.Files(1, known.TooLarge) +
			". Have another device on at the same time as this one, or ask for a larger depot."}
	}
	switch s.Depot {
	case DepotFull:
		return []string{"The depot is full, so new changes wait here until another device is on. Switch the others on, which also empties it."}
	case DepotRefusing:
		return []string{"The depot refuses this device's changes, so they wait here until another device is on: " + text.Safe(known.Depot.Refusal.Error()) + "."}
	}
	return nil
}

// differencesOnly says where the edits stand of which the depot has only a part.
func differencesOnly(d replica.Differences) []string {
	if d.Count == 0 {
		return nil
	}
	advice := "`lockbox sync --wait deposited` sends the rest."
	if d.Unfit {
		advice = "The depot is too small for the rest, so switch that device on."
	}
	return []string{"The depot has only what has changed in " + text.Files(d.Count, d.Paths) + ", which another device completes if it still has the earlier version. " + advice}
}

// NotHereYet words a count of changes that a device knows of only by way of the depot.
func NotHereYet(changes int) string {
	return "Not here yet: " + text.Count(changes, "change") + ", which the depot cannot supply until another device has been on."
}

func leftWork(known device.Safety) (problems []string) {
	for _, left := range known.Left {
		problems = append(problems, label(known, left.Device)+" left "+text.Count(left.Changes, "change")+" in the depot, which no member had taken when it was removed. "+
			"`lockbox recover "+text.ShortID(left.Device.String())+"` lists what it left, and asks.")
	}
	return problems
}

// leftByLeaver fails a sync while the depot has changes of a device that has left. That called them deposited, and
// then handed them to a member which is out of reach, so its user expects them here.
func leftByLeaver(r *replica.Replica) error {
	for _, left := range r.LeftToShow() {
		if d, _ := r.Log().Device(left.Device); d.State == circle.Left {
			message := fmt.Sprintf("%q has left the circle, and this device lacks %s that it deposited: switch another member on, or run `lockbox recover %s`",
				text.Safe(d.Name), text.Count(left.Changes, "change"), text.ShortID(d.ID.String()))
			return &Error{Code: CodeIncomplete, Saved: &Change{}, Message: message}
		}
	}
	return nil
}

// askKeepers gives them a moment to say what they hold now. One that takes longer counts as silent.
func askKeepers(ctx context.Context, d *device.Device) {
	ctx, cancel := context.WithTimeout(ctx, dialGrace)
	defer cancel()
	if d.Replica().Depot().Open > 0 {
		_, _, _ = d.Replica().CollectAll(ctx) // The status tells of a failure.
	}
}

// uncollected warns, before an act that rests on knowing all that the members have saved, if no depot has answered in full.
func uncollected(d *device.Device, consequence string) []string {
	s := d.Status()
	if unheard := s.PeersOnline < len(s.Log.Members())-1 || d.Replica().MayLackLeftWork(); unheard && (s.Depot.Partial || s.Depot.Short) {
		return []string{"The depot cannot give all that the others may have left there just now, so this device may lack some. " + consequence}
	} else if s.DepotState() == DepotPaused {
		return []string{"This device is paused, so it may lack what the others have left in the depot. " + consequence}
	} else if s.DepotState() != DepotUnreachable {
		return []string{}
	}
	return []string{"No depot answers, so this device may lack what the others have left there. " + consequence}
}
