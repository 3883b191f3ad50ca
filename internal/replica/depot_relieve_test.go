package replica

import (
	"context"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/parcel"
)

func TestADeviceThatFetchesNoHistoryEmptiesTheDepot(t *testing.T) {
	for name, limit := range map[string]func(*node){
		"a cache":          func(n *node) { n.cfg.CacheSize = 1 << 30 },
		"a tiny cache":     func(n *node) { n.cfg.CacheSize = 1 << 10 },
		"a half-full disk": func(n *node) { n.cfg.Disk = halfFull{n.cfg.Disk} },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "a", "b")
			a, b := n[0], n[1]
			w.depot.SetQuota(100 << 10)
			b.reboot(func() { limit(b) })
			save := func() { a.put("f", random(26<<10)) }
			w.visit(a, save, save, save)
			w.visit(b, func() { w.run(time.Minute) })
			w.wantParcels(0)
			b.wantFile("f", must.Get(a.read("f")))
		})
	}
}

type halfFull struct{ disk.FS }

func (halfFull) Space() (free, total int64, err error) { return 4 << 30, 10 << 30, nil }

func TestAParcelThatFollowsLeftWorkStays(t *testing.T) {
	w, n := newTown(t, "laptop", "tablet", "desk")
	laptop, tablet, desk := n[0], n[1], n[2]
	w.visit(laptop, func() { laptop.write("f0") })
	w.visit(tablet, func() { tablet.write("f1") })
	w.remove(desk, laptop)
	w.now = w.now.Add(orphanTime + time.Hour)
	w.visit(desk, func() { w.run(time.Minute) }, func() {
		must.Get(0, desk.during(func(ctx context.Context) error { _, err := desk.TakeLeft(ctx, laptop.self, time.Time{}); return err }))
	})
	desk.wantFile("f", []byte("f1"))
}

func TestAnOldParcelThatHasJustBeenMissedStays(t *testing.T) {
	w, n := newTown(t, "a", "b")
	w.visit(n[0], func() { n[0].put("f", random(20<<10)) })
	w.now = w.now.Add(orphanTime + time.Hour)
	w.depot.Lose(func(data []byte) bool { _, err := parcel.Parse(data); return err != nil })
	w.visit(n[1], func() { w.run(time.Minute) })
	w.wantParcels(1)
}

func TestAMeteredDeviceDrainsTheDepotOfEdits(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b := n[0], n[1]
	w.visit(a, func() { a.write("f0") })
	w.visit(b)
	b.SetMetered(true)
	w.visit(a, func() { a.put("f", random(100<<10)) })
	expect := func(wantComing, wantDrained bool) func() {
		return func() {
			if coming, drained := b.DrainDepot(); coming != wantComing || drained != wantDrained {
				t.Errorf("coming: %v, drained: %v", coming, drained)
			}
		}
	}
	w.visit(b, expect(true, false), expect(false, true))
	b.wantFile("f", must.Get(a.read("f")))
}

// A thief may have replaced it, and a hub that has been given up hands nothing out.
func TestADepotWithTheOnlySpareOfAReplacedSaveIsNotDrained(t *testing.T) {
	for name, size := range map[string]int64{"it is fetched": 1 << 30, "it is left": 1 << 10} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "a", "b")
			a, b := n[0], n[1]
			b.reboot(func() { b.cfg.CacheSize = size })
			w.visit(a, func() { a.put("f", random(2<<20)) }, func() { a.write("f0") })
			w.visit(b, func() { b.DrainDepot() }, func() { w.run(time.Minute) }, func() {
				if coming, drained := b.DrainDepot(); coming || drained != (size > 2<<20) {
					t.Errorf("coming: %v, drained: %v, with %d bytes", coming, drained, b.Status().Stored)
				}
			})
		})
	}
}
