package hub_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

// restart stops some hubs, and then starts them all.
func restart(o *hubtest.Org, hubs ...*hubtest.Hub) {
	for _, h := range hubs {
		h.Stop()
	}
	for _, h := range hubs {
		h.Start()
	}
	o.Pass(3 * time.Second)
}

// missedEviction returns two stopped devices. The admin has evicted the second
// and gone, and neither knows.
func missedEviction(o *hubtest.Org) (stale, stolen *hubtest.Device) {
	d := o.Circle("ann", "stale", "stolen")
	d[0].Stop()
	d[1].Stop()
	o.Evict("ann", "stolen")
	o.Check(o.Admin.Close())
	return d[0], d[1]
}

// expectTruth watches a device for a while. It must get an answer, and never
// one that lacks the eviction.
func expectTruth(t *testing.T, o *hubtest.Org, stale, stolen *hubtest.Device) {
	t.Helper()
	for range 100 {
		if o.Pass(50 * time.Millisecond); stale.Answered.Load() && stale.Log().Live(stolen.ID) {
			t.Fatal("a hub told a stale device that it was up to date")
		}
	}
	if !stale.Answered.Load() {
		t.Fatalf("no hub answered: %v", stale.Status().Err)
	}
}

func TestAnEmptiedHubRefillsBeforeItAnswers(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		stale, stolen := missedEviction(o)
		for _, h := range o.Hubs {
			h.Stop()
		}
		o.Cut("stale", "hub2", "hub3")
		o.Hubs[0].Empty()
		o.Hubs[0].Start()
		o.Start(stale)
		time.AfterFunc(1200*time.Millisecond, o.Hubs[1].Start) // The third stays down.
		expectTruth(t, o, stale, stolen)
	})
}

func TestEmptiedHubsWaitForOneThatIsOnlyBusy(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		stale, stolen := missedEviction(o)
		for _, h := range o.Hubs {
			h.Stop()
		}
		busy, err := o.Host("hub3").Listen(":7400")
		o.Check(err)
		defer busy.Close()
		go func() { // It drops connections, as a hub does in a storm.
			for c, err := busy.Accept(); err == nil; c, err = busy.Accept() {
				_ = c.Close()
			}
		}()
		o.Hubs[0].Empty()
		o.Hubs[1].Empty()
		restart(o, o.Hubs[:2]...)
		o.Start(stale)
		time.AfterFunc(2*time.Second, o.Hubs[2].Start)
		expectTruth(t, o, stale, stolen)
	})
}

func TestALoneHubServesFromItsDisk(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		stale, stolen := missedEviction(o)
		o.Cut("hub2")
		o.Hubs[2].Stop()
		o.Hubs[0].Stop()
		o.Hubs[0].Start()
		o.Pass(time.Second)
		o.Start(stale)
		expectTruth(t, o, stale, stolen)
	})
}

func TestALoneHubDoesNotPassForTheWholeFleet(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "kept", "stolen")
		o.Hubs[1].Stop()
		o.Hubs[2].Stop()
		restart(o, o.Hubs[0])
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); err == nil {
			t.Errorf("it listed the fleet as %v", devices)
		}
		if _, err := o.Admin.Fleet.Devices(t.Context(), "bob"); err == nil || errors.Is(err, admin.ErrNoUser) {
			t.Errorf("of a user that it lacks, it said %v", err)
		}
		if devices, err := o.Admin.Fleet.Devices(t.Context(), "ann"); len(devices) != 2 {
			t.Errorf("of a user that it has, it said %v, %v", devices, err)
		}
		o.Hubs[1].Start()
		o.Pass(5 * time.Second)
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); err == nil {
			t.Errorf("with one hub still absent, two that restarted listed the fleet as %v", devices)
		}
		o.Hubs[2].Start()
		o.Pass(5 * time.Second)
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); len(devices) != 2 {
			t.Errorf("with every hub up, the fleet is %v, %v", devices, err)
		}
	})
}

func TestHubsThatStartedApartListTheFleetOnceTheyMeet(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "kept", "stolen")
		o.Cut("hub1", "hub2")
		restart(o, o.Hubs...)
		o.Pass(5 * time.Second)
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); err == nil {
			t.Errorf("apart, they listed the fleet as %v", devices)
		}
		o.Heal()
		o.Pass(10 * time.Second)
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); len(devices) != 2 {
			t.Errorf("after the heal, the fleet is %v, %v", devices, err)
		}
	})
}

func TestTheLedgerAndTheDevicesRefillEmptiedHubs(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		bob := o.Circle("bob", "b1", "b2")
		o.Evict("bob", "b2")
		o.Circle("cat", "c1")
		stale, stolen := missedEviction(o)
		for _, h := range o.Hubs {
			h.Stop()
			h.Empty()
		}
		restart(o, o.Hubs...)
		o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
		if users, err := o.Admin.Fleet.Search(t.Context(), "", 10); len(users) != 3 {
			t.Fatalf("the hubs know %v, %v", users, err)
		}
		if o.Pass(0); o.Eviction("bob").State != admin.Complete || !bob[0].Connected() {
			t.Fatalf("bob's device did not confirm again: %+v", o.Eviction("bob"))
		}
		o.Start(stale)
		expectTruth(t, o, stale, stolen)
	})
}

// slowDisk holds up every sync until released.
type slowDisk struct {
	disk.FS
	gate chan struct{}
}

func (d slowDisk) Sync(files ...disk.File) error {
	d.gate <- struct{}{}
	<-d.gate
	return d.FS.Sync(files...)
}

// gateDisk restarts a hub on a disk whose syncs wait while the gate holds a token.
func gateDisk(o *hubtest.Org, h *hubtest.Hub) (gate chan struct{}) {
	gate = make(chan struct{}, 1)
	h.Disk = slowDisk{h.Disk, gate}
	restart(o, h)
	return gate
}

func TestAcceptedWaitsForTwoDisksButDevicesDoNot(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		gate := gateDisk(o, o.Hubs[1])
		d := o.Circle("ann", "a", "b")
		gate <- struct{}{}
		result := make(chan admin.Eviction, 1)
		go func() {
			e, _ := o.Admin.Evictor.Evict(t.Context(), "ann", "b")
			result <- e
		}()
		if o.Pass(2 * time.Second); len(result) > 0 || d[0].Log().Live(d[1].ID) {
			t.Errorf("with one disk stuck: %d answers, and a has %d records", len(result), d[0].Log().Len())
		}
		<-gate
		if e := <-result; e.State != admin.Accepted {
			t.Fatalf("got %+v", e)
		}
	})
}

func TestRefillWaitsForTheDisk(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		missedEviction(o)
		o.Hubs[0].Stop()
		o.Hubs[0].Empty()
		gate := gateDisk(o, o.Hubs[0])
		gate <- struct{}{}
		a := o.Keep(admin.Open(o.Config(o.Home)))
		result := make(chan error, 1)
		go func() {
			_, err := a.Operator.Refill(t.Context())
			result <- err
		}()
		if o.Pass(5 * time.Second); len(result) > 0 {
			t.Error("the refill ended while the disk was stuck")
		}
		<-gate
		o.Check(<-result)
	})
}

func TestAStuckDiskOnOneHubOfTwoLeavesAnEvictionPending(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		gate := gateDisk(o, o.Hubs[1])
		d := o.Circle("ann", "a", "b")
		gate <- struct{}{}
		defer func() { <-gate }()
		o.Circle("bob", "c") // The stuck disk now has something to write.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		e, err := o.Admin.Evictor.Evict(ctx, "ann", "b")
		if o.Pass(0); err != nil || ctx.Err() != nil || e.State != admin.Pending || d[0].Log().Live(d[1].ID) {
			t.Errorf("it is %q, with %v and %v, and a has %d records", e.State, err, ctx.Err(), d[0].Log().Len())
		}
	})
}

func TestNoAuditFromAnEmptiedHubBesideOneThatIsStuck(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		gate := gateDisk(o, o.Hubs[1])
		d := o.Circle("ann", "a", "b")
		o.Evict("ann", "b")
		o.Check(o.Admin.Close())
		gate <- struct{}{}
		defer func() { <-gate }()
		o.Circle("bob", "c") // The stuck disk now has something to write.
		d[0].Stop()
		o.Cut("hub1", "hub2")
		o.Hubs[0].Stop()
		o.Hubs[0].Empty()
		restart(o, o.Hubs[0])
		o.Pass(5 * time.Second)
		if _, err := o.Keep(admin.Open(o.Config(o.Home))).Fleet.Audit(t.Context()); err == nil {
			t.Error("a report was signed on the emptied hub's word")
		}
	})
}
