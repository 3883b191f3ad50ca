package device

// An eviction voids each join by its target that it does not cite, and takes a name for whoever had it in that log.
// So it is made on the hubs' log if that can be had in a moment, and otherwise says what may follow.

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/client"
	"lockbox/internal/shell/hub/dossier"
)

const (
	// newestWait bounds the wait for a hub's log, which must never hold up an eviction for long.
	newestWait = 4 * time.Second
	newestPoll = 20 * time.Millisecond
)

const unconfirmedLog = "This device's list of members may be out of date, since nobody in reach has confirmed it. A newer device may have the same name, " +
	"and any that this one has admitted, and that is not named here, will be held until you invite it again."

// awaitChecked reports whether a hub has given all that the circle's keepers hold. It waits only while one may yet do so.
func awaitChecked(ctx context.Context, hub *client.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, newestWait)
	defer cancel()
	hub.Hurry()
	for hub.CheckedAt().IsZero() {
		if hub.Status().Err != nil || !pace.Sleep(ctx, newestPoll) {
			return false
		}
	}
	return true
}

// FetchLog gives a device from OpenOffline the hubs' log, if they are in reach. It meets no member, so no file leaves.
func (d *Device) FetchLog(ctx context.Context) {
	keys := d.keys.Load()
	hubs, err := Hubs(d.home.Disk)
	if err != nil || checkHubs(hubs, d.Log()) != nil { // The next start says what is wrong.
		return
	}
	hubs = cmp.Or(hubs, d.adopter.current.Load().List())
	if hubs == nil || keys.Sign == nil {
		return
	}
	cfg := client.Config{
		Key: keys.Sign, Circle: keys.Circle, Hubs: hubs, Network: d.home.Network, Logger: d.home.Logger, Near: d.home.sites(),
		Log: d.replica.Log, Merge: d.replica.Merge, Rewrapped: func(circle.Epoch) bool { return false },
		Answered: func(bool) {}, SaveHubs: func(*org.HubList) {}, Addrs: func() []string { return nil },
		Introduce: func(circle.DeviceID, []string, bool) {}, Relayed: func(c net.Conn) { _ = c.Close() },
	}
	// Admins take a device that connects and gives no version for the first release. But a stopped
	// one does not know what the depot holds, so it leaves an earlier report of its unsynced files alone.
	if condition := d.condition(); condition.Unsynced == 0 || !d.contacts.metHub() {
		cfg.Condition = func() dossier.Condition { return condition }
	}
	hub := client.New(cfg)
	ctx, cancel := context.WithTimeout(ctx, newestWait+gatherWait)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { hub.Run(ctx) })
	d.owner.fetched.Store(awaitChecked(ctx, hub))
	hub.ReportLast(ctx)
	d.contacts.include(hub.Arrivals(ctx))
}

// logIsConfirmed reports whether a hub has confirmed the log or, in a circle with none, a member has.
func (o *Owner) logIsConfirmed(ctx context.Context) bool {
	if hub := o.d.Hub(); hub != nil {
		return awaitChecked(ctx, hub)
	}
	return o.fetched.Load() || len(o.d.connected()) > 0
}
