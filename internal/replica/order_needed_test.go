package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
)

// halfFullDisk has ample room for files, and none for history.
type halfFullDisk struct{ disk.FS }

func (halfFullDisk) Space() (free, total int64, err error) { return 4 << 30, 10 << 30, nil }

func TestADepositedSaveIsFetchedThoughItsSuccessorNeverComes(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, draft := n[0], n[1], random(3<<20)
	w.together(laptop, desktop, func() { laptop.put("thesis", []byte("outline")) })
	line := w.dial(laptop)
	laptop.put("thesis", draft)
	w.run(5 * time.Second)
	line.frozen[lane.Bulk] = true
	laptop.put("thesis", random(5<<20))
	w.run(3 * time.Second)
	line.hangUp()
	desktop.reboot(func() { desktop.cfg.Disk = halfFullDisk{desktop.cfg.Disk} })
	w.visit(desktop, func() { w.run(5 * time.Second) })
	desktop.wantFile("thesis", draft)
}

func TestRecoveryFetchesReplacedSavesWhereHistoryIsPutOff(t *testing.T) {
	for name, metered := range map[string]bool{"a metered link": true, "a half-full disk": false} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "laptop", "desktop")
			laptop, desktop, last := n[0], n[1], random(100<<10)
			w.together(laptop, desktop, func() { laptop.put("notes", []byte("old")) })
			w.visit(laptop, func() { laptop.put("notes", random(100<<10)) }, func() { laptop.put("notes", last) })
			if !metered {
				desktop.reboot(func() { desktop.cfg.Disk = halfFullDisk{desktop.cfg.Disk} })
			}
			desktop.SetMetered(metered)
			w.remove(desktop, laptop)
			w.visit(desktop, func() {
				if err := desktop.recover(laptop); err != nil {
					t.Error(err)
				}
			})
			desktop.wantFile("notes", last)
		})
	}
}
