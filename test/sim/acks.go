package sim

import (
	"errors"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/replica"
)

// checkReceipts notes each save at the instant that it could be acknowledged.
func (p *process) checkReceipts() {
	w := p.w
	p.waiting = slices.DeleteFunc(p.waiting, func(s *save) bool {
		if p.stolen != nil {
			return true
		}
		if _, ok := p.replica.Reached(s.receipt, replica.Saved); ok && !s.saved {
			if s.saved = true; w.oneIn(16) {
				w.checkOnDisk(s, p.device)
			}
		}
		holders, ok := p.replica.Reached(s.receipt, replica.Synced)
		if !ok {
			return false
		}
		w.note(p.device, "synced", s.last.ID.String()[:6])
		if s.holders = holders; len(holders) < 2 || holders[0] == holders[1] || slices.ContainsFunc(holders, func(id circle.DeviceID) bool { return !p.seen.Live(id) }) {
			w.fail(Durable, "%v was called synced without two members holding it", s)
		} else if d := w.holder(pick(w, holders), s); d != nil && w.oneIn(4) {
			w.checkOnDisk(s, d)
		}
		return true
	})
}

// A barrier is a call of `lockbox sync` that has not returned.
type barrier struct {
	receipt *replica.Receipt
	level   replica.Level
	at      int
}

func (w *world) sync() {
	w.onWriter(func(p *process) {
		w.note(p.device, "sync")
		level := pick(w, []replica.Level{replica.Synced, replica.All})
		p.barriers = append(p.barriers, barrier{p.replica.Barrier(level), level, w.ledger.tick()})
	})
}

// checkBarriers holds a sync that returns to the files saved before it. It
// covers only current versions, so a replaced one may still be waiting.
func (p *process) checkBarriers() {
	p.barriers = slices.DeleteFunc(p.barriers, func(b barrier) bool {
		_, ok := p.replica.Reached(b.receipt, b.level)
		if ok {
			_ = p.replica.View(func(t *folder.Tree) { // a removed device reaches no level
				for _, s := range p.waiting {
					if s.at < b.at && !t.Replaced(s.last.Place) {
						p.w.fail(Durable, "sync returned before %v was synced", s)
					}
				}
			})
		}
		return ok
	})
}

// holder returns the device with an id, unless it has been lost since a save.
func (w *world) holder(id circle.DeviceID, s *save) *device {
	for _, d := range w.devices {
		if d.id() == id && d.lostAt < s.at && d.stolen == nil {
			return d
		}
	}
	return nil
}

// checkOnDisk opens a replica on just what d has synced, as if its power were
// cut this instant, and looks for the save there.
func (w *world) checkOnDisk(s *save, d *device) {
	w.counts["check of a disk"]++
	r, err := replica.Open(w.config(d, d.disk.Synced().Mount()))
	if err != nil {
		w.fail(Durable, "%v would not start after a power cut: %v", d, err)
		return
	}
	var found *folder.Version
	replaced := false
	err = r.View(func(t *folder.Tree) {
		replaced, found = t.Replaced(s.last.Place), head(t, s.last.ID)
	})
	switch {
	case replaced || errors.Is(err, replica.ErrRemoved):
		return
	case err == nil && found == nil:
		err = errors.New("it is not there")
	case err == nil && found.Kind == folder.File:
		err = w.checkContent(r.Lease(lane.Urgent), found.Content)
	}
	if err != nil {
		w.fail(Durable, "%v was acknowledged, but would not survive a power cut on %v: %v", s, d, err)
	}
}
