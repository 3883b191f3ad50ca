package device

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/base/text"
	"lockbox/internal/rules/adoption"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/client"
)

// claimWait bounds each wait for a hub that is being adopted or given up.
const claimWait = 20 * time.Second

// ErrHasOrganisation refuses a personal hub to an enrolled circle.
var ErrHasOrganisation = errors.New("this circle uses its organisation's hubs, and cannot choose its own")

// ErrLeftWork refuses to give up a hub that may have the only copy of a removed device's last work.
var ErrLeftWork = errors.New("`lockbox recover` reaches a hub only while it is the circle's")

// A HubChange is a choice of a personal hub that is durable on this device.
type HubChange struct {
	// Hub and Former are addresses, or empty for none.
	Hub, Former string
	// Forwarded says that the former hub has the choice, and tells the members that come to it.
	Forwarded bool
	// Uncollected says that its depot may hold changes which this device lacks.
	Uncollected bool
	// Absent are the members that were not online to be told.
	Absent []circle.DeviceID
}

// Adopt makes the hub that printed a code the circle's, in place of any other. With the zero
// Code the circle has none. The former hub need not answer, unless a removed device may have left
// work there. force gives that up.
func (o *Owner) Adopt(ctx context.Context, code adoption.Code, phrase string, force bool) (HubChange, error) {
	d := o.d
	by, err := o.signers.Authority(phrase, d.home.Rand)
	if err != nil {
		return HubChange{}, err
	}
	defer by.Close()
	o.gather(ctx)
	log, n := d.Log(), d.net.Load()
	member, _, err := o.authority(log, by)
	switch {
	case err != nil:
		return HubChange{}, err
	case log.Enrolment() != nil:
		return HubChange{}, ErrHasOrganisation
	case n == nil:
		return HubChange{}, errOffline
	}
	if !force {
		if err := d.checkFormerHub(ctx, code.Hub); err != nil {
			return HubChange{}, err
		}
	}
	if code.Hub != (org.Hub{}) {
		claiming, cancel := context.WithTimeout(ctx, claimWait)
		defer cancel()
		if err := client.Claim(claiming, d.home.Network, member, log.ID(), code); err != nil {
			return HubChange{}, fmt.Errorf("nothing has changed, since the hub did not take this circle: %w", err)
		} else if n.herald.hub == code.Hub && !n.hub.Connected() {
			n.hub.Redial() // A hub that was restored from before its claim has been refusing this device.
		}
	}
	former := d.adopter.current.Load()
	next, err := by.Adopt(former.Next(log, code.Hub, d.home.Now()))
	if err != nil {
		return HubChange{}, err
	}
	change, old := HubChange{Hub: code.Hub.Addr}, former.Chosen()
	replaces := old != code.Hub && old != org.Hub{}
	change.Uncollected = replaces && len(log.Members()) > 1 && !d.emptyDepot(ctx)
	if ctx.Err() != nil {
		return HubChange{}, ctx.Err()
	}
	for _, m := range log.Members() {
		if m.ID != d.id && !n.mesh.Online(m.ID) {
			change.Absent = append(change.Absent, m.ID)
		}
	}
	patience := spreadWait // The usual reason to give a hub up is that it is gone.
	if n.hub != nil && n.hub.Connected() {
		patience = claimWait
	}
	if err := d.adopter.take(next); err != nil {
		return HubChange{}, err
	} else if d.adopter.current.Load().Chosen() != code.Hub {
		return HubChange{}, errors.New("the circle's hub or phrase has just been changed elsewhere: run this again, and if that was not you, `lockbox phrase` first")
	}
	if replaces {
		forwarding, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		held, err := client.SwapAdoptions(forwarding, d.home.Network, member, old, next)
		change.Former, change.Forwarded = old.Addr, err == nil && bytes.Equal(held, next.Marshal())
	}
	return change, d.awaitHub(ctx, code.Hub)
}

// checkFormerHub fails unless the circle's hub, if another is to replace it, is known to have no removed device's work.
func (d *Device) checkFormerHub(ctx context.Context, next org.Hub) error {
	old, r := d.adopter.current.Load().Chosen(), d.replica
	if old == (org.Hub{}) || old.Key == next.Key || old.Addr == next.Addr { // It has moved, or another has taken its place.
		return nil
	}
	if r.MayLackLeftWork() {
		asking, cancel := context.WithTimeout(ctx, claimWait)
		defer cancel()
		_, _, _ = r.CollectAll(asking) // A failure leaves the doubt.
	}
	var left []string
	for _, work := range r.Status().Left {
		left = append(left, text.Safe(d.Log().Label(work.Device))+" left "+text.Count(work.Changes, "change"))
	}
	switch {
	case left != nil:
		return fmt.Errorf("%s with the present hub, and %w", strings.Join(left, " and "), ErrLeftWork)
	case !r.MayLackLeftWork():
		return nil
	case r.Paused():
		return fmt.Errorf("this device is paused, so it cannot ask the present hub for a removed device's last work, and %w", ErrLeftWork)
	}
	return fmt.Errorf("the present hub has not said whether it has a removed device's last work, and %w", ErrLeftWork)
}

// emptyDepot fetches what the depot holds for this device, for as long as that makes progress.
// It reports whether that was all.
func (d *Device) emptyDepot(ctx context.Context) bool {
	r := d.replica
	listing, cancel := context.WithTimeout(ctx, claimWait) // A hub must not be able to keep its circle.
	defer cancel()
	if asked, _ := r.Collect(listing); asked == nil {
		return false
	}
	gauge := r.Gauge()
	defer gauge.Close()
	for moved := time.Now(); time.Since(moved) < claimWait && pace.Sleep(ctx, 100*time.Millisecond); {
		if coming, drained := r.DrainDepot(); !coming {
			return drained
		} else if gauge.Moved() {
			moved = time.Now()
		}
	}
	return false
}

// awaitHub returns once the network is the one for a personal hub, and that hub has the log.
func (d *Device) awaitHub(ctx context.Context, hub org.Hub) (err error) {
	ctx, cancel := context.WithTimeout(ctx, claimWait)
	defer cancel()
	n := d.net.Load()
	for ; n != nil && n.herald.hub != hub && err == nil; n = d.net.Load() {
		select {
		case <-n.herald.succeeded:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if n != nil && n.hub != nil && err == nil {
		err = n.hub.Settle(ctx)
		_, _ = d.replica.Collect(ctx) // It goes on by itself.
	}
	if err != nil {
		return fmt.Errorf("the choice stands, but this device has yet to connect (`lockbox doctor` says why): %w", err)
	}
	return nil
}

// PersonalHub is what a device knows of the hub that its circle has adopted.
type PersonalHub struct {
	// Addr is empty if there is none.
	Addr string
	// Outdated says that the phrase which chose it has been replaced, so that no member takes the choice from this one.
	Outdated bool
	// Lost says that the file with the choice is damaged, and that no member has brought it back.
	Lost bool
}

// PersonalHub describes the circle's.
func (d *Device) PersonalHub() PersonalHub {
	current, log := d.adopter.current.Load(), d.Log()
	return PersonalHub{
		Addr: current.Chosen().Addr, Outdated: current.List() != nil && log.HasOwner() && !current.Stands(log),
		Lost: d.adopter.damaged && current == nil,
	}
}
