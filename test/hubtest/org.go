// Package hubtest runs an organisation in one process, for tests: real hubs,
// admins and hub clients, on a network and a clock that the test controls.
package hubtest

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/depot"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/storage/identity"
	"lockbox/test/bubble"
)

// An Org is an admin on the host "admin", and hubs on "hub1", "hub2" and so on.
type Org struct {
	*Network
	Admin  *admin.Admin
	Home   string // the admin's
	Hubs   []*Hub
	Limits hub.Limits // for hubs started from now on

	t *testing.T
}

// A Hub can be stopped and started again.
type Hub struct {
	Host, Addr string
	Disk       disk.FS
	Depot      depot.Options
	MayFail    bool // its disk is meant to
	Stop       func()
	// Lag is how long it waits for a processor, each time that it has used up a round of its budget.
	Lag atomic.Int64

	org  *Org
	file []byte
}

// Run runs a test on a fake clock, with hubs that are ready.
func Run(t *testing.T, hubs int, test func(*testing.T, *Org)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		o := &Org{Network: NewNetwork(t.Context()), t: t, Home: t.TempDir()}
		var addrs []string
		for i := range hubs {
			addrs = append(addrs, fmt.Sprintf("hub%d:7400", i+1))
		}
		o.Admin = o.Keep(admin.Init(o.Config(o.Home), "Example", addrs))
		for _, addr := range addrs {
			o.AddHub(addr)
		}
		o.Pass(time.Second)
		test(t, o)
	})
}

// Config returns the configuration of an admin's home.
func (o *Org) Config(home string) admin.Config {
	return admin.Config{Home: home, Secret: identity.RawKey([32]byte{}), Network: o.Host("admin")}
}

// Keep closes an admin when the test ends.
func (o *Org) Keep(a *admin.Admin, err error) *admin.Admin {
	o.t.Helper()
	o.Check(err)
	o.t.Cleanup(func() { _ = a.Close() })
	return a
}

// Check ends the test on an error.
func (o *Org) Check(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

// Pass moves the fake clock on, and lets everything that is due happen.
func (o *Org) Pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// AddHub starts a listed hub in a new home.
func (o *Org) AddHub(addr string) *Hub {
	h := &Hub{Addr: addr, org: o}
	h.Host, _, _ = net.SplitHostPort(addr)
	var err error
	h.file, err = o.Admin.Operator.HubConfig(addr)
	o.Check(err)
	h.Empty()
	h.Start()
	o.Hubs = append(o.Hubs, h)
	return h
}

// Empty gives a stopped hub a new disk.
func (h *Hub) Empty() { h.Disk = disk.Dir(h.org.t.TempDir()) }

// Start runs the hub, with metrics on port 9400.
func (h *Hub) Start() {
	t := h.org.t
	ctx, cancel := context.WithCancel(t.Context())
	cfg := hub.Config{File: h.file, Disk: h.Disk, Network: h.org.Host(h.Host), Limits: h.org.Limits, Depot: h.Depot, Metrics: ":9400"}
	cfg.Yield = func() { runtime.Gosched(); time.Sleep(time.Duration(h.Lag.Load())) }
	var running sync.WaitGroup
	running.Go(func() {
		if err := hub.Run(ctx, cfg); err != nil && !h.MayFail {
			t.Errorf("%s: %v", h.Host, err)
		}
	})
	h.Stop = func() { cancel(); running.Wait() }
	t.Cleanup(h.Stop)
}

// Ranked returns the hubs in the order in which a device prefers them.
func (o *Org) Ranked(d *Device) (hubs []*Hub) {
	for _, listed := range keepers.Rank(o.Admin.Hubs(), d.Log().ID()) {
		for _, h := range o.Hubs {
			if h.Addr == listed.Addr {
				hubs = append(hubs, h)
			}
		}
	}
	return hubs
}

// Circle enrols a user and starts their devices, each on the host of its name.
// The first sponsors the others.
func (o *Org) Circle(user string, names ...string) []*Device {
	o.t.Helper()
	enrolment, err := o.Admin.Staff.Enrol(user)
	o.Check(err)
	founder, err := Found(names[0], enrolment)
	o.Check(err)
	o.Start(founder)
	devices := []*Device{founder}
	for _, name := range names[1:] {
		devices = append(devices, o.Join(founder, name))
	}
	o.Pass(0)
	return devices
}

// Unlisted returns an enrolment that no notice announces, as the first release wrote them.
func (o *Org) Unlisted(user string) []byte {
	o.t.Helper()
	home := o.t.TempDir()
	o.Check(os.CopyFS(home, os.DirFS(o.Home)))
	file, err := o.Keep(admin.Open(o.Config(home))).Staff.Enrol(user)
	o.Check(err)
	return file
}

// Join starts a new member.
func (o *Org) Join(sponsor *Device, name string) *Device {
	o.t.Helper()
	d, err := sponsor.Admit(name)
	o.Check(err)
	o.Start(d)
	return d
}

// Start starts a device that is stopped.
func (o *Org) Start(d *Device) {
	d.Start(o.t.Context(), o.Host(d.Name))
	o.t.Cleanup(d.stop)
	o.Pass(0)
}

// Evict evicts as the admin, and lets the news spread as far as it can at once.
func (o *Org) Evict(user, device string) admin.Eviction {
	o.t.Helper()
	e, err := o.Admin.Evictor.Evict(o.t.Context(), user, device)
	o.Check(err)
	o.Pass(0)
	return e
}

// Eviction returns a user's only eviction.
func (o *Org) Eviction(user string) admin.Eviction {
	o.t.Helper()
	evictions, err := o.Admin.Evictor.Evictions(o.t.Context(), user)
	if _, err = admin.SplitPartial(err); err != nil || len(evictions) != 1 {
		o.t.Fatalf("the evictions of %s are %+v, %v", user, evictions, err)
	}
	return evictions[0]
}
