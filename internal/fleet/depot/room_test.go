package depot_test

import (
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

func TestAKeeperWithNoRoomSaysThatOthersHaveMore(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		d := &tightDisk{Dir: h.Disk.(disk.Dir), under: "depot"}
		w.restart(h, func() { h.Disk = d })
		first := w.save(h, 1)
		w.Pass(time.Second)
		d.tight.Store(true)
		second, c := w.save(w.Hubs[1], 1), w.call(h, w.b)
		w.Pass(time.Second)
		if listed, err := c.Listed(); err != nil || len(listed) != 1 || !c.Partial.Load() || !c.Rooms.Load().Cramped {
			t.Fatalf("it lists %d parcels, as partial: %v, %v", len(listed), c.Partial.Load(), err)
		}
		d.tight.Store(false)
		w.Pass(time.Minute)
		if w.holds(h, first, second); c.Partial.Load() {
			t.Fatal("it is still partial")
		}
	})
}

// A smallDisk has room for so many bytes of the depot's.
type smallDisk struct {
	disk.Dir
	total int64
}

func (d smallDisk) Space() (free, total int64, err error) {
	free = d.total
	err = filepath.Walk(filepath.Join(string(d.Dir), "depot"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() { // A file may have just gone.
			free -= info.Size()
		}
		return nil
	})
	return free, d.total, err
}

func TestAFileThatTheDiskCannotHoldLeavesRoom(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		w.restart(h, func() { h.Disk = smallDisk{h.Disk.(disk.Dir), 2 * large * chunkSize} })
		if _, err := w.try(h, 3*large); !refused(err, parcel.Full) {
			t.Fatalf("it gets %v", err)
		}
		small := w.save(h, 1)
		w.Pass(6 * time.Minute)
		w.holds(h, small, w.save(h, large))
	})
}

func TestAShortDiskIsListedAsTheQuota(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h, total := w.Hubs[0], int64(2*large*chunkSize)
		w.restart(h, func() { h.Disk = smallDisk{h.Disk.(disk.Dir), total} })
		c, bulk := w.call(h, w.a), must.Get(w.dial(h, w.a, true))
		fill := func(marks parcel.Marks) error {
			must.Get(c.Listed())
			room := c.Rooms.Load().Of(marks, []circle.DeviceID{w.c.ID})
			if quota := c.Quota.Load(); quota > total*9/10 || room < total*2/3 {
				t.Fatalf("a disk of %d bytes has a quota of %d, and offers %d", total, quota, room)
			}
			return bulk.Deposit(c.NewMarkedSave(marks, int((room-2000)/chunkSize), chunkSize))
		}
		w.Check(fill(parcel.Marks{Has: []circle.DeviceID{w.b.ID}}))
		w.Pass(2 * time.Second)
		for tries := 0; fill(parcel.Marks{}) != nil; tries++ { // The copy's packs take some minutes to go.
			if tries == 1 {
				t.Fatal("a file with one copy does not get the room of one with two")
			}
			w.Pass(5 * time.Minute)
		}
		w.Check(c.Deposit(c.NewMarkedSave(parcel.Marks{Own: true}, 1, 1000)))
	})
}

func TestCollectingLeavesTheHubItsReserve(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		d := smallDisk{h.Disk.(disk.Dir), 300_000}
		w.restart(h, func() { h.Disk = d })
		c := w.call(h, w.a)
		var saves []parceltest.Save
		for s := c.NewSave(1, 10); c.Deposit(s) == nil; s = c.NewSave(1, 10) {
			saves = append(saves, s)
		}
		w.release(h, saves...)
		if free, total, _ := d.Space(); free < total/10 || len(saves) < 20 {
			t.Errorf("collecting %d parcels has left %d bytes of %d", len(saves), free, total)
		}
	})
}

func TestAnUploadThatHasStoppedGivesUpItsQuota(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		w.Check(w.Admin.Operator.SetDepotSize(t.Context(), (large+10)*chunkSize))
		w.Pass(5 * time.Second)
		c := must.Get(w.dial(h, w.c, true))
		for _, chunk := range c.NewSave(large, chunkSize).Content {
			c.Send(chunk)
		}
		w.Pass(time.Second)
		if _, err := w.try(h, large); !refused(err, parcel.Full) {
			t.Fatalf("beside an upload that goes on, another gets %v", err)
		}
		w.Pass(time.Minute)
		w.holds(h, w.save(h, large))
	})
}

func TestOneUserHasALargerQuotaUntilItIsTakenBack(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		const usual, larger = large / 2 * chunkSize, 2 * large * chunkSize
		h, other := w.Hubs[0], newWorld(t, w.Org, "bob")
		w.Check(w.Admin.Operator.SetDepotSize(t.Context(), usual))
		ada, bob := w.call(h, w.a), other.call(h, other.a)
		told := func(want, rest int64) {
			t.Helper()
			w.Pass(5 * time.Second)
			if got, others := ada.Quota.Load(), bob.Quota.Load(); got != want || others != rest {
				t.Fatalf("the quotas are %d and %d, want %d and %d", got, others, want, rest)
			}
		}
		must.Get(w.Admin.Staff.SetQuota(t.Context(), "ADA", larger))
		told(larger, usual)
		s := w.save(h, large)
		if _, err := other.try(h, large); !refused(err, parcel.Full) {
			t.Fatalf("another user gets %v", err)
		}
		w.Check(w.Admin.Operator.SetDepotSize(t.Context(), 0))
		told(0, 0)
		w.Check(w.Admin.Operator.SetDepotSize(t.Context(), usual))
		told(larger, usual)
		must.Get(w.Admin.Staff.SetQuota(t.Context(), "ada", 0))
		told(usual, usual)
		for _, h := range w.Hubs {
			w.holds(h, s)
		}
	})
}

func TestAFileLargerThanTheHomePassesToTheStore(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		w.restart(h, func() {
			h.Disk, h.Depot.Store = smallDisk{h.Disk.(disk.Dir), 2 * large * chunkSize}, blob.Dir(disk.Dir(t.TempDir()), "hub")
		})
		s, err := w.try(h, 5*large)
		for tries := 0; err != nil; tries++ {
			if !refused(err, parcel.Full) || tries == 5 {
				t.Fatalf("try %d gets %v", tries, err)
			}
			w.Pass(4 * time.Minute)
			c := must.Get(w.dial(h, w.a, true))
			err = c.Deposit(s)
			c.Close()
		}
		w.holds(h, s)
	})
}
