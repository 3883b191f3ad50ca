package sim

import (
	"fmt"
	"slices"

	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// The ledger records what users did and were told. It knows nothing of how
// versions are stored or merged.
type ledger struct {
	clock int
	texts map[[16]byte]*text // by sum
	saves []*save
	// everywhere are synced saves that every device has had: see takeStock.
	everywhere []*save
	theft      bool
}

func newLedger() ledger { return ledger{texts: map[[16]byte]*text{}} }

func (l *ledger) tick() int { l.clock++; return l.clock }

// A text is a content, under whatever names it comes to have.
type text struct {
	data       []byte
	deleted    bool
	replacedBy []*text
	// beenOn has the devices that have had all of it, and lost is set if none has now.
	beenOn []*device
	lost   bool
	// droppedBy has the caches that have let go of it. secured is set if an honest one
	// did while it was current.
	droppedBy []*device
	secured   bool
}

// A save is one operation on one device.
type save struct {
	what, path string
	text       *text // what it left at the path; nil for a deletion
	// replaces are the files that it visibly took away. mayReplace is a base
	// that it named, which may have been gone already.
	replaces, mayReplace []folder.Entry
	// moved is the version that it renamed, which may go on standing for the file.
	moved causal.Dot
	// absent is set if that version's content was not on the device.
	absent bool
	// bare is set if that is so of any version that it wrote.
	bare bool

	by      *device
	proc    *process
	byID    circle.DeviceID
	at      int
	thiefs  bool
	receipt *replica.Receipt
	last    causal.Header // its last version
	// edit is the last version that gives its text. A change to another file may follow it.
	edit causal.Dot

	saved   bool
	holders []circle.DeviceID // once it has been called synced
}

func (s *save) String() string {
	return fmt.Sprintf("%v's %s of %s (%.6s)", s.by, s.what, s.path, s.last.ID)
}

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
	s.proc = p
	s.last = receipt.Versions[len(receipt.Versions)-1].Header
	for _, v := range receipt.Versions {
		if s.bare = s.bare || s.absent || !p.replica.Has(v); s.text != nil && l.texts[v.Content.Sum] == s.text {
			s.edit = v.Dot
		}
	}
	w.note(p.device, s.what, s.path, s.last.ID.String()[:6])
	if l.saves = append(l.saves, s); !s.thiefs {
		p.waiting = append(p.waiting, s)
	}
}

// owed reports whether a save has to have lasted, given who is left.
func (w *world) owed(s *save, survivors []*device) bool {
	survives := func(id circle.DeviceID) bool { return slices.Contains(survivors, w.holder(id, s)) }
	return !s.thiefs && (slices.ContainsFunc(s.holders, survives) || survives(s.byID) && (s.saved || s.by.killedAt < s.at))
}

// savedOver reports whether s's device, in the same run, went on to save over its
// path, and then crashed with some of the saves in between not yet on its disk.
func (w *world) savedOver(s *save, kept map[*text]bool) bool {
	torn := false
	for _, later := range w.ledger.saves {
		if later.at > s.at && later.proc == s.proc && later.path == s.path && later.text != nil {
			if torn && kept[later.text] {
				return true
			}
			torn = torn || !later.saved
		}
	}
	return false
}

// repeats reports whether v is a repair's copy of another version. A carrier is not: a
// device that joins again brings back whatever the members in reach have never had.
func repeats(v *folder.Version, id folder.VersionID) bool {
	return v.Extra != nil && v.Extra.Origin != nil && v.Extra.Origin.ID == id && v.Extra.Origin.Place.N == 0
}

// movedAgain reports whether another save has renamed the text that s did.
func (w *world) movedAgain(s *save) bool {
	return slices.ContainsFunc(w.ledger.saves, func(other *save) bool { return other != s && other.text == s.text && other.moved != causal.Dot{} })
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
			if !kept[t] && (t.deleted || slices.ContainsFunc(t.replacedBy, func(by *text) bool { return kept[by] || by.lost && len(by.beenOn) > 1 })) {
				kept[t], grew = true, true
			}
		}
	}
	// Repairs may bring back a replaced version only if a synced one has been lost, or
	// if another save over it has been given up.
	nothingLost := !w.ledger.theft && !slices.ContainsFunc(w.devices, func(d *device) bool { return d.rotten }) &&
		!slices.ContainsFunc(w.ledger.saves, func(s *save) bool { return s.holders != nil && !w.owed(s, survivors) })
	fallenBack := w.watch.twin.underGiveUps()
	if nothingLost {
		w.counts["schedule with nothing lost"]++
	}
	for _, s := range w.ledger.saves {
		if !w.owed(s, survivors) {
			continue
		}
		w.counts["save owed"]++
		// Content that was elsewhere is owed to whoever saved it, not to who renamed it.
		// Once a cache has dropped it, playCaches judges its loss.
		if s.text != nil && !kept[s.text] && !s.absent && (s.holders != nil || !w.savedOver(s, kept)) && (!s.text.lost || !s.text.secured) {
			return problemf(Kept, "%v is gone, though nothing that was kept replaced it", s)
		}
		for _, old := range s.replaces {
			if nothingLost && s.holders != nil && old.Dot != s.moved && !fallenBack.Has(old.Dot) &&
				slices.ContainsFunc(final, func(e folder.Entry) bool { return repeats(e.Version, old.ID) }) {
				return problemf(Same, "%v replaced %.6s, which has been written again", s, old.ID)
			}
			if i := slices.IndexFunc(final, func(e folder.Entry) bool { return e.Dot == old.Dot }); i >= 0 && old.Dot != s.moved {
				return problemf(Same, "%v replaced %.6s, which is back as %s", s, old.ID, final[i].Path)
			} else if i >= 0 && old.Path != s.path && final[i].Path == old.Path && !s.text.deleted && !w.movedAgain(s) {
				return problemf(Same, "%v is undone, and the file is back as %s", s, old.Path)
			}
		}
	}
	return nil
}
