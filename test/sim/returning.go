package sim

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/test/sim/simdisk"
)

// Joining again loses nothing. A device is owed each text that it showed whole just before, or a
// successor of it that can be read, for as long as its disk is sound.

// A belonging is such a text.
type belonging struct {
	folder.Entry
	at int
}

// indexedAt returns the ledger's clock when the device last began an index.
func (d *device) indexedAt() int { return max(d.lostAt, d.joinedAt) }

// noteBelongings is called with a stopped device that is about to join again. A power cut may
// still take what it had not synced, so a text counts if it shows either way.
func (w *world) noteBelongings(d *device) {
	d.joinedAt = w.ledger.tick()
	cached := w.shownWhole(d, d.disk.Cached())
	for _, e := range w.shownWhole(d, d.disk.Synced()) {
		if slices.ContainsFunc(cached, func(other folder.Entry) bool { return other.Content == e.Content }) {
			d.belongings = append(d.belongings, belonging{e, d.joinedAt})
		}
	}
}

func (w *world) shownWhole(d *device, on *simdisk.Disk) (shown []folder.Entry) {
	cfg := w.config(d, on.Mount())
	cfg.Salvage = true
	r := must.Get(replica.Open(cfg))
	must.Get(0, r.View(func(t *folder.Tree) { shown = files(list(t, "")) }))
	return slices.DeleteFunc(shown, func(e folder.Entry) bool { return w.checkContent(r.Lease(lane.Urgent).Local(), e.Content) != nil })
}

// checkBelongings requires each to be in the folder, or to have been rightly taken from it.
func (w *world) checkBelongings(e *ending, survivors []*device) *problem {
	accounted := e.accounted()
	for _, d := range survivors {
		for _, b := range d.belongings {
			t := e.textOf(b.Entry)
			if b.at < max(d.lostAt, d.damagedAt) || t == nil {
				continue
			}
			w.counts["file owed to a returning device"]++
			if !accounted[t] {
				return problemf(Kept, "%v had %s (%.6s) whole when it joined again, and that is gone", d, b.Path, b.ID)
			}
		}
	}
	return nil
}
