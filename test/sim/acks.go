package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// checkReceipts notes each save at the instant that it could be acknowledged.
func (p *process) checkReceipts() {
	w := p.w
	var deposited []*save
	defer func() { p.checkDeposited(deposited) }()
	p.waiting = slices.DeleteFunc(p.waiting, func(s *save) bool {
		if p.stolen != nil {
			return true
		}
		if _, ok := p.replica.Reached(s.receipt, replica.Saved); ok && !s.saved {
			if s.saved = true; w.oneIn(16) {
				w.checkOnDisk(s, p.device)
			}
		}
		p.checkInEffect(s)
		if p.noteDeposited(s) {
			deposited = append(deposited, s)
		}
		holders, ok := p.replica.Reached(s.receipt, replica.Synced)
		if lost := s.receipt.Err() != nil; lost && !p.mayHaveLost(s) {
			w.fail(Durable, "%v was called lost on a sound disk", s)
		} else if !ok {
			return lost
		}
		w.note(p.device, "synced", s.last.ID.String()[:6])
		if s.holders = holders; len(holders) < 2 || holders[0] == holders[1] || slices.ContainsFunc(holders, func(id circle.DeviceID) bool { return !p.seen.Live(id) }) {
			w.fail(Durable, "%v was called synced without two members holding it", s)
		} else if s.edit != s.last.Dot && s.edit != (causal.Dot{}) {
			w.findHolders(p, s)
		} else if d := w.holder(pick(w, holders), s); d != nil && w.oneIn(4) {
			w.checkOnDisk(s, d)
		}
		return true
	})
}

// checkInEffect holds a change that borrowed content, and is said to be in effect, to showing.
func (p *process) checkInEffect(s *save) {
	if s.borrowed == nil {
		return
	} else if _, ok := p.replica.Reached(s.receipt, replica.InEffect); !ok {
		return
	}
	_ = p.replica.View(func(t *folder.Tree) { // a removed device shows nothing
		for v := range t.Each(s.versions.Intersect(t.Waiting)) {
			if v.Content.Stored() && !v.Incidental() {
				p.w.fail(Honest, "%v was called saved, and does not show", s)
			}
		}
	})
}

// findHolders looks on the disks for a save of several versions. A receipt names the holders
// of the last, and the one with the bytes may be on two others.
func (w *world) findHolders(p *process, s *save) {
	s.holders = []circle.DeviceID{}
	excused := 0
	for _, d := range w.devices {
		if !p.seen.Live(d.id()) {
			continue
		} else if w.holder(d.id(), s) == nil {
			excused++ // It may have had the save until it was lost, or may have lied.
		} else if w.onDisk(s, d) == nil {
			s.holders = append(s.holders, d.id())
		}
	}
	if len(s.holders)+excused < 2 {
		w.fail(Durable, "%v was called synced without two members holding it", s)
	}
}

// A barrier is a call of `lockbox sync` that has not returned.
type barrier struct {
	receipt *replica.Receipt
	level   replica.Level
	at      int
	// listed has the files that were listed as it began.
	listed causal.Set
}

func (w *world) sync() {
	w.onWriter(func(p *process) { p.sync(pick(w, []replica.Level{replica.Synced, replica.All})) })
}

func (p *process) sync(level replica.Level) {
	p.w.note(p.device, "sync")
	b := barrier{receipt: p.replica.Barrier(level), level: level, at: p.w.ledger.tick()}
	_ = p.replica.View(func(t *folder.Tree) { b.listed = slices.Clone(t.Files) }) // a removed device lists none
	p.barriers = append(p.barriers, b)
}

// checkListed reads, from the devices' stores, each file that a sync which has passed began with and still lists.
// It can do so only while all are running, and none has lost anything of which the others may not know.
func (p *process) checkListed(b barrier) {
	unfit := func(d *device) bool { return d.proc == nil || !d.honest() || d.lostAt > 0 || d.damagedAt > 0 }
	if slices.ContainsFunc(p.w.devices, unfit) || len(p.inReach()) < len(p.w.devices) {
		return
	}
	var files []*folder.Version
	_ = p.replica.View(func(t *folder.Tree) { files = slices.Collect(t.Each(t.Files.Intersect(b.listed))) })
	for _, v := range files {
		p.w.counts["read after a sync"]++
		if !slices.ContainsFunc(p.w.devices, func(d *device) bool { return !d.proc.lacks(v.Content) }) {
			p.w.fail(Honest, "%v's sync passed, and no device has the listed file %s", p.device, v.Name)
		}
	}
}

// checkBarriers holds a sync that returns to the files saved before it. It
// covers only current versions, so a replaced one may still be waiting. A save's
// own receipt may lag as well, and then the disks decide.
func (p *process) checkBarriers() {
	p.barriers = slices.DeleteFunc(p.barriers, func(b barrier) bool {
		_, ok := p.replica.Reached(b.receipt, b.level)
		if err := b.receipt.Err(); errors.Is(err, replica.ErrLost) && !slices.ContainsFunc(p.w.ledger.saves, p.mayHaveLost) && !p.lostALastCopy() {
			p.w.fail(Durable, "%v's sync said that a change was lost, on a sound disk", p.device)
		} else if errors.Is(err, replica.ErrUnheld) && !p.listsAnUnheldFile() {
			p.w.fail(Honest, "%v's sync said that a file has no copy, and each has one in reach", p.device)
		} else if !ok {
			return err != nil
		}
		p.checkListed(b)
		var covered []*save
		_ = p.replica.View(func(t *folder.Tree) { // a removed device reaches no level
			covered = slices.DeleteFunc(slices.Clone(p.waiting), func(s *save) bool { return s.at > b.at || t.Replaced(s.last.Dot) })
		})
		for _, s := range covered {
			holders := slices.DeleteFunc(slices.Clone(p.w.devices), func(d *device) bool { return !p.seen.Live(d.id()) || p.w.onDisk(s, d) != nil })
			if p.w.counts["sync ahead of a receipt"]++; len(holders) < 2 {
				p.w.fail(Durable, "sync returned while %v was on the disks of %v alone", s, holders)
			}
		}
		return true
	})
}

// mayHaveLost reports whether s is a save of this device's that reused content which
// was not here, that an earlier run never got to the disk, or that the disk has lost since.
func (p *process) mayHaveLost(s *save) bool {
	return s.by == p.device && (s.holders == nil && (s.borrowed != nil || s.proc != p && !s.saved) || s.at < max(p.lostAt, p.damagedAt))
}

// listsAnUnheldFile reports whether the folder has a file that is whole on no member in reach.
func (p *process) listsAnUnheldFile() bool {
	var files []*folder.Version
	_ = p.replica.View(func(t *folder.Tree) { files = slices.Collect(t.Each(t.Files)) }) // a removed device lists none
	inReach := p.inReach()
	return slices.ContainsFunc(files, func(v *folder.Version) bool {
		return !slices.ContainsFunc(inReach, func(d *device) bool { return !d.proc.lacks(v.Content) })
	})
}

// inReach returns this device and the members that it is connected to, unless either has paused.
func (p *process) inReach() []*device {
	return slices.DeleteFunc(slices.Clone(p.w.devices), func(d *device) bool {
		return d != p.device && (d.proc == nil || d.paused || p.paused || !slices.ContainsFunc(p.replica.Status().Peers, func(s replica.PeerStatus) bool { return s.ID == d.id() }))
	})
}

// lostALastCopy reports whether the disk has lost another device's save, which no member in reach has.
func (p *process) lostALastCopy() bool {
	inReach, headers := p.inReach(), p.w.watch.twin
	var abandoned causal.Set
	_ = p.replica.View(func(t *folder.Tree) { // A removed device waits for none.
		abandoned = folder.WrittenBy(t, t.Waiting, func(id circle.DeviceID) bool { return !p.seen.Live(id) })
	})
	return slices.ContainsFunc(p.w.ledger.saves, func(s *save) bool {
		return s.text != nil && s.text.lostBy(p.device, headers.givenUpWith(s.text, abandoned)) && !s.text.heldByAny(inReach)
	})
}

// givenUpWith returns the versions of a text that are waived, or abandoned since their authors are no longer
// there to waive them. A device that joins again writes its own of it.
func (t twin) givenUpWith(text *text, abandoned causal.Set) causal.Set {
	return causal.SetOf(slices.DeleteFunc(slices.Collect(t.waived().Union(abandoned).All()), func(d causal.Dot) bool { return t[d].content.Sum != text.ref.Sum })...)
}

// lostBy reports whether d has had t and lost its disk since, and some version of t has been given up.
func (t *text) lostBy(d *device, givenUp causal.Set) bool {
	held, was := t.beenOn[d]
	return was && held.at < max(d.lostAt, d.damagedAt) && len(givenUp) > 0
}

// holder returns the device with an id, unless it has been lost since a save.
func (w *world) holder(id circle.DeviceID, s *save) *device {
	for _, d := range w.devices {
		if d.id() == id && d.indexedAt() < s.at && d.stolen == nil {
			return d
		}
	}
	return nil
}

// whyWaitsAtHome returns the excuse, if there is one, for a save not showing on its own device after a power cut.
func (s *save) whyWaitsAtHome(here func(*text) bool) excuse {
	if s.what == undoes && slices.ContainsFunc(s.borrowed, func(t *text) bool { return !here(t) }) {
		return waitsAtHome
	}
	return ""
}

// whyUnlisted returns the excuse, if there is one, for a waiting move or touch not showing on its own device.
func whyUnlisted(t *folder.Tree, d causal.Dot, here func(*folder.Version) bool, member func(circle.DeviceID) bool) excuse {
	move := t.Get(d)
	for edit := range t.Each(causal.SetOf(move.Needs...).Intersect(t.Waiting)) {
		if move.Role != folder.Edit && edit.File == move.File && edit.Role == folder.Edit && len(edit.Replaces) == 0 && !here(edit) && !member(edit.Author) {
			return unlistedWithItsFile
		}
	}
	return ""
}

func (w *world) checkOnDisk(s *save, d *device) {
	if err := w.onDisk(s, d); err != nil {
		w.fail(Durable, "%v was acknowledged, but would not survive a power cut on %v: %v", s, d, err)
	}
}

// onDisk opens a replica on just what d has synced, as if its power were cut
// this instant, and looks there for the save or one that replaced it.
func (w *world) onDisk(s *save, d *device) error {
	w.counts["check of a disk"]++
	cfg := w.config(d, d.disk.Synced().Mount())
	r, err := replica.Open(cfg)
	if err == nil && errors.Is(r.View(func(*folder.Tree) {}), replica.ErrRemoved) {
		// Others count its copy until they have heard of that.
		cfg.Disk, cfg.Salvage = d.disk.Synced().Mount(), true
		r, err = replica.Open(cfg)
	}
	if err != nil {
		return fmt.Errorf("it would not start: %w", err)
	}
	var edit *folder.Version
	there, log := true, r.Log()
	atHome := s.whyWaitsAtHome(func(t *text) bool { return w.checkContent(r.Lease(lane.Urgent).Local(), t.ref) == nil })
	err = r.View(func(t *folder.Tree) {
		for _, dot := range [...]causal.Dot{s.last.Dot, s.edit} {
			var why excuse
			if t.Waiting.Has(dot) && d == s.by {
				why = cmp.Or(atHome, whyUnlisted(t, dot, r.Has, log.Live))
			}
			waits := why != ""
			if waits {
				w.excuse(why)
			}
			there = there && (dot == causal.Dot{} || t.Shown.Has(dot) || waits || t.Replaced(dot) || len(t.Expected(causal.SetOf(dot))) > 0)
		}
		if len(t.Expected(causal.SetOf(s.edit))) == 0 && (t.Shown.Has(s.edit) || t.Waiting.Has(s.edit)) {
			edit = t.Get(s.edit)
		}
		for later := range t.Each(t.Waiting) { // So too with a version that has replaced it.
			if (later.Strike || r.Has(later)) && w.watch.twin.under(later.Dot).Has(s.edit) {
				edit = nil
			}
		}
	})
	switch {
	case err != nil:
		return err
	case !there:
		return errors.New("it is not there")
	case edit != nil && !slices.Contains(s.borrowed, s.text) && !slices.Contains(s.text.droppedBy, d):
		return w.checkContent(r.Lease(lane.Urgent).Local(), edit.Content)
	}
	return nil
}
