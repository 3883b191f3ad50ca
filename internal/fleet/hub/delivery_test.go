package hub_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

// ownerEvicts has a device sign an eviction.
func ownerEvicts(o *hubtest.Org, d, lost *hubtest.Device) {
	draft, err := d.Log().Evict(lost.ID, d.ID, org.KeyOf(d.Owner))
	o.Check(err)
	o.Check(d.Sign(draft, d.Key, d.Owner))
}

func TestAHungDiskKeepsNoEvictionFromAHubsDevices(t *testing.T) {
	for name, change := range map[string]func(context.Context, *hubtest.Org, *hubtest.Hub) error{
		"the hub is removed": func(ctx context.Context, o *hubtest.Org, h *hubtest.Hub) error {
			return o.Admin.Operator.Relist(ctx, admin.HubChange{Remove: []string{h.Addr}, Without: []string{h.Addr}})
		},
		"an admin is revoked": func(ctx context.Context, o *hubtest.Org, _ *hubtest.Hub) error {
			return o.Admin.Colleagues.Revoke(ctx, "sam")
		},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				o.Check(o.Admin.Colleagues.Add("sam", func([]byte) error { return nil }))
				d := o.Circle("ann", "desk", "lost")
				hung := o.Ranked(d[0])[0]
				gate := gateDisk(o, hung)
				if o.Pass(2 * time.Minute); d[0].Status().Hub != hung.Addr {
					t.Fatalf("the desk has %+v", d[0].Status())
				}
				o.Cut("admin", hung.Host) // So the news comes only by way of the other hubs.
				gate <- struct{}{}
				defer func() { <-gate }()
				o.Check(change(t.Context(), o, hung))
				o.Evict("ann", "lost")
				if o.Pass(10 * time.Second); d[0].Log().Live(d[1].ID) {
					t.Errorf("the desk has not heard, and has %+v", d[0].Status())
				}
			})
		})
	}
}

func TestAFullHubPassesEvictionsBothWays(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "lost", "stolen")
		for _, one := range d {
			one.Stop()
		}
		o.Limits = hub.Limits{Devices: 1}
		restart(o, o.Hubs...)
		o.Circle("bob", "pc")
		o.Start(d[0])
		o.Evict("ann", "lost")
		if o.Pass(5 * time.Second); d[0].Log().Live(d[1].ID) || d[0].Connected() {
			t.Fatalf("the desk has %d records, and %+v", d[0].Log().Len(), d[0].Status())
		}
		ownerEvicts(o, d[0], d[2])
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		o.Check(d[0].Flush(ctx))
		if evictions, err := o.Admin.Evictor.Evictions(t.Context(), "ann"); len(evictions) != 2 {
			t.Fatalf("the hub has %+v, %v", evictions, err)
		}
	})
}

func TestARemovedHubRecordsNothing(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "lost")
		hubs := o.Ranked(d[0])
		o.Cut("desk", hubs[1].Host, hubs[2].Host)
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{hubs[0].Addr}, nil))
		o.Pass(time.Second)
		ownerEvicts(o, d[0], d[1])
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		if err := d[0].Flush(ctx); err == nil || d[0].Connected() {
			t.Fatalf("the flush gives %v, and the desk has %+v", err, d[0].Status())
		}
	})
}

const firstSegment = "logs/0000000001"

func TestDamageToOtherEntriesLosesNoEviction(t *testing.T) {
	for name, damaged := range map[string]int{"another user's": 0, "the circle's first": 1} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				bob, d, h := o.Circle("bob", "pc"), o.Circle("ann", "desk", "stale", "stolen"), o.Hubs[0]
				d[1].Stop()
				d[2].Stop()
				ownerEvicts(o, d[0], d[2])
				o.Check(d[0].Flush(t.Context()))
				d[0].Stop()
				h.Stop()
				data := must.Get(disk.ReadFile(h.Disk, firstSegment))
				data[bytes.Index(data, []*hubtest.Device{bob[0], d[0]}[damaged].Log().Records()[0].Marshal())] ^= 1
				o.Check(disk.WriteFile(h.Disk, firstSegment, data))
				restart(o, h)
				restart(o, h) // It now has only its snapshot.
				o.Start(d[1])
				expectTruth(t, o, d[1], d[2])
			})
		})
	}
}

func TestWhatFollowsDamageIsNotTakenOnTrust(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d, h := o.Circle("ann", "desk", "laptop"), o.Hubs[0]
		unsigned := must.Get(d[0].Log().Evict(d[1].ID, d[0].ID, org.KeyOf(d[0].Owner))).Marshal()
		entry := wire.Encode(0, &wire.Push{Update: dossier.Update{Circle: d[0].Log().ID(), Records: [][]byte{unsigned}}})
		h.Stop()
		data := append(must.Get(disk.ReadFile(h.Disk, firstSegment)), "the start of a torn entry"...)
		data = binary.BigEndian.AppendUint32(data, uint32(len(entry)))
		data = binary.BigEndian.AppendUint32(data, crc32.Checksum(entry, crc32.MakeTable(crc32.Castagnoli)))
		o.Check(disk.WriteFile(h.Disk, firstSegment, slices.Concat(data, entry)))
		restart(o, h)
		if !d[1].Connected() {
			t.Fatal(d[1].Status().Err)
		}
	})
}

// failingDisk opens no file once failing is closed.
type failingDisk struct {
	disk.FS
	failing chan struct{}
}

func (d failingDisk) Open(name string) (disk.File, error) {
	select {
	case <-d.failing:
		return nil, syscall.EIO
	default:
		return d.FS.Open(name)
	}
}

func TestAHubsFailedDiskIsNoRefusal(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		failing := make(chan struct{})
		o.Hubs[0].Disk = failingDisk{o.Hubs[0].Disk, failing}
		restart(o, o.Hubs...)
		o.Circle("ann", "desk", "lost")
		close(failing)
		if e := o.Evict("ann", "lost"); e.State != admin.Pending {
			t.Fatalf("got %+v", e)
		}
	})
}

// fullDisk makes no file once full is closed.
type fullDisk struct {
	disk.FS
	full chan struct{}
}

func (d fullDisk) Create(name string) (disk.File, error) {
	select {
	case <-d.full:
		return nil, syscall.ENOSPC
	default:
		return d.FS.Create(name)
	}
}

func TestAnIdleHubExitsWhenItsDiskFills(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		h, full := o.Hubs[0], make(chan struct{})
		h.Stop()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		time.AfterFunc(time.Second, func() { close(full) })
		cfg := hub.Config{File: must.Get(o.Admin.Operator.HubConfig(h.Addr)), Disk: fullDisk{h.Disk, full}, Network: o.Host(h.Host)}
		if err := hub.Run(ctx, cfg); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("it ran on, and ended with %v", err)
		}
	})
}
