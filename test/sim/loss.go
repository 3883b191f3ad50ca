package sim

import (
	"path"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/test/sim/simdisk"
)

func (w *world) backUp() {
	d := pick(w, w.devices)
	d.backup = d.disk.Synced()
}

// loseDisks has one device or several lose their data at the same instant. A
// crash or a partition often follows, while they refill.
func (w *world) loseDisks() {
	var losers []*device
	for range pick(w, []int{1, 1, 2, maxDevices}) {
		if d := w.any(func(d *device) bool { return d != w.anchor && d.stolen == nil && !slices.Contains(losers, d) }); d != nil {
			losers = append(losers, d)
		}
	}
	if len(losers) > 1 {
		w.note(nil, "several disks lost")
	}
	w.lose(w.anyLoss, losers...)
	for _, d := range losers {
		if w.oneIn(3) && !w.settling {
			d.fuse.crashIn = 8 + w.rng.IntN(24) // opening the store takes about ten
		}
	}
	if w.oneIn(3) {
		w.after(w.upTo(w.climate.downtime+time.Second), func() {
			if !w.settling {
				w.partition()
			}
		})
	}
}

// lose gives each device a loss of the kind that draw returns.
func (w *world) lose(draw func() loss, losers ...*device) {
	for _, d := range losers {
		if d.proc != nil {
			d.proc.end(true)
		}
	}
	w.takeStock()
	for _, d := range losers {
		w.loseDisk(d, draw())
	}
}

// A loss is what a device finds on its disk when it starts again.
type loss int

const (
	erasedContent loss = iota
	oldDisk
	emptyDisk
)

func (w *world) anyLoss() loss {
	return pick(w, []loss{erasedContent, erasedContent, oldDisk, emptyDisk, emptyDisk})
}

func (w *world) loseDisk(d *device, kind loss) {
	d.lostAt = w.ledger.tick()
	switch {
	case kind == erasedContent:
		w.note(d, "erased content")
		d.damagedAt = d.lostAt
		d.disk = d.disk.Synced()
		fsys := d.disk.Mount()
		for name := range d.disk.Files() {
			if strings.HasSuffix(path.Dir(name), "chunks") {
				must.Get(0, disk.Remove(fsys, name))
			}
		}
	case kind == oldDisk && d.backup != nil:
		w.note(d, "old disk")
		d.disk, d.seen, d.indexed = d.backup.Synced(), nil, nil
		// An old disk that reaches nobody looks like a sound one, to itself and
		// to those that refill from it.
		w.ledger.everywhere = nil
	default:
		w.note(d, "empty disk")
		d.disk, d.seen, d.indexed = simdisk.New(w.rng), nil, nil
	}
}

// playRestoredHomes has files renamed and synced, and then two homes put back from older backups. Those work
// on, often with each other and out of the third's reach.
func playRestoredHomes(s stage) {
	w, restored := s.w, s.w.devices[1:]
	w.climate.gap = 300 * time.Millisecond
	w.chores(pick(w, w.devices), 6)
	for range 1 + w.rng.IntN(2) {
		for _, d := range restored {
			w.run(w.upTo(2 * time.Second))
			d.backup = d.disk.Synced()
			for range 1 + w.rng.IntN(3) {
				w.rename()
				w.run(w.upTo(time.Second))
			}
		}
		if s.rest(); w.oneIn(3) {
			s.sleep()
			s.rest()
		}
		if !w.oneIn(3) {
			s.cut(0, 1)
			s.cut(0, 2)
		}
		w.lose(func() loss { return oldDisk }, restored...)
		w.run(w.upTo(20 * time.Second))
		for range w.rng.IntN(3) {
			w.chores(pick(w, w.devices), 3)
		}
		s.heal()
		w.run(w.upTo(20 * time.Second))
	}
}
