package sim

import (
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/replica"
)

// The ledger records what users did and were told. It knows nothing of how
// versions are stored or merged.
type ledger struct {
	clock int
	texts map[[16]byte]*text // by sum
	saves []*save
}

func newLedger() ledger { return ledger{texts: map[[16]byte]*text{}} }

func (l *ledger) tick() int { l.clock++; return l.clock }

// A text is a content, under whatever names it comes to have.
type text struct {
	data       []byte
	deleted    bool
	replacedBy []*text
}

// A save is one operation on one device.
type save struct {
	what, path string
	text       *text // what it left at the path; nil for a deletion
	// replaces are the files that it visibly took away. mayReplace is a base
	// that it named, which may have been gone already.
	replaces, mayReplace []folder.Entry

	by      *device
	byID    circle.DeviceID
	at      int
	thiefs  bool
	receipt *replica.Receipt
	last    folder.Header // its last version

	saved   bool
	holders []circle.DeviceID // once it has been called synced
}

func (s *save) String() string {
	return fmt.Sprintf("%v's %s of %s (%.6s)", s.by, s.what, s.path, s.last.ID)
}

func (l *ledger) saved(s *save) { s.saved = true }

// enter records a save. It has no receipt if its device crashed meanwhile.
func (w *world) enter(p *process, s *save, receipt *replica.Receipt) {
	l := &w.ledger
	for _, e := range slices.Concat(s.replaces, s.mayReplace) {
		if old := l.texts[e.Content.Sum]; s.text == nil {
			old.deleted = true
		} else if old != s.text {
			old.replacedBy = append(old.replacedBy, s.text)
		}
	}
	if !p.alive() {
		return
	}
	s.by, s.byID, s.at, s.thiefs, s.receipt = p.device, p.id(), l.tick(), p.stolen != nil, receipt
	s.last = receipt.Versions[len(receipt.Versions)-1].Header
	w.note(p.device, s.what, s.path, s.last.ID.String()[:6])
	if l.saves = append(l.saves, s); !s.thiefs {
		p.waiting = append(p.waiting, s)
	}
}

// checkReceipts notes each save at the instant that it could be acknowledged.
func (p *process) checkReceipts() {
	w := p.w
	p.waiting = slices.DeleteFunc(p.waiting, func(s *save) bool {
		if p.stolen != nil {
			return true
		}
		if _, ok := p.replica.Reached(s.receipt, replica.Saved); ok && !s.saved {
			if w.ledger.saved(s); w.oneIn(16) {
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
		replaced = t.Replaced(s.last.Place)
		for v := range t.Heads() {
			if v.ID == s.last.ID {
				found = v
			}
		}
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

// owed reports whether a save has to have lasted, given who is left.
func (w *world) owed(s *save, survivors []*device) bool {
	survives := func(id circle.DeviceID) bool { return slices.Contains(survivors, w.holder(id, s)) }
	return !s.thiefs && (slices.ContainsFunc(s.holders, survives) || survives(s.byID) && (s.saved || s.by.killedAt < s.at))
}

// checkLedger holds the final folder to what users did.
func (w *world) checkLedger(final []folder.Entry, survivors []*device) *problem {
	kept := map[*text]bool{}
	for _, e := range final {
		kept[w.ledger.texts[e.Content.Sum]] = true
	}
	for grew := true; grew; {
		grew = false
		for _, t := range w.ledger.texts {
			if !kept[t] && (t.deleted || slices.ContainsFunc(t.replacedBy, func(by *text) bool { return kept[by] })) {
				kept[t], grew = true, true
			}
		}
	}
	for _, s := range w.ledger.saves {
		if !w.owed(s, survivors) {
			continue
		}
		w.counts["save owed"]++
		if s.text != nil && !kept[s.text] {
			return problemf(Kept, "%v is gone, though nothing that was kept replaced it", s)
		}
		for _, old := range s.replaces {
			if i := slices.IndexFunc(final, func(e folder.Entry) bool { return e.ID == old.ID }); i >= 0 {
				return problemf(Same, "%v replaced %.6s, which is back as %s", s, old.ID, final[i].Path)
			}
		}
	}
	return nil
}
