package sim

import (
	"fmt"
	"slices"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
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
}

func newLedger() ledger { return ledger{texts: map[[16]byte]*text{}} }

func (l *ledger) tick() int { l.clock++; return l.clock }

func (l *ledger) textOf(e folder.Entry) *text { return l.texts[e.Content.Sum] }

// boasts returns the texts that a thief has claimed so far.
func (l *ledger) boasts() map[*text]bool {
	claimed := map[*text]bool{}
	for _, t := range l.texts {
		claimed[t] = t.boasted
	}
	return claimed
}

// A text is a content, under whatever names it comes to have.
type text struct {
	data []byte
	ref  content.Ref
	// origin is the text of which it is a descendant by edits, and so may share chunks with.
	origin *text
	// from is the text that it was made from, if any.
	from *text
	// removals are the saves that took it from a name, whether or not they lasted.
	removals []removal
	// beenOn has the devices that have had all of it, each with when it last came to.
	beenOn map[*device]holding
	// alone is set if the only member of a circle has held it, and boasted if a thief
	// has claimed to. Either can pass for a second copy.
	alone, boasted bool
	// lost is set if it is listed at the end, and no survivor has it. expired is too, if no fault
	// took it: a sound holder let it go as history.
	lost, expired bool
	// droppedBy has the caches that have let go of it. secured is set if an honest one
	// did while it was current.
	droppedBy []*device
	secured   bool
	// leftToThieves has those of its versions whose last honest holder dropped them on the word of thieves alone.
	leftToThieves causal.Set
	// countedOn has the devices on whose disks a drop has found it, each with when.
	countedOn map[*device]int
}

// A holding is when a device came to have all of a text, by both of the world's clocks.
type holding struct {
	at    int
	since time.Duration
}

// addText takes the text that it was made from, or nil.
func (l *ledger) addText(data []byte, ref content.Ref, from *text) {
	t := &text{data: data, ref: ref, from: from, beenOn: map[*device]holding{}, countedOn: map[*device]int{}}
	if l.texts[ref.Sum], t.origin = t, t; from != nil {
		t.origin = from.origin
	}
}

// maySeemSynced reports whether a device could have grounds to call t synced.
func (t *text) maySeemSynced() bool { return len(t.beenOn) > 1 || t.alone || t.boasted }

// A removal is a save that replaced or deleted what an entry showed.
type removal struct {
	by  *save
	old folder.Entry
}

// A save is one operation on one device.
type save struct {
	what, path string
	text       *text // what it left at the path; nil for a deletion
	// replaces are the files that it visibly took away. mayReplace is a base
	// that it named, which may have been gone already.
	replaces, mayReplace []folder.Entry
	// source is the file that it renamed or touched, whose version may go on standing.
	source *folder.Entry
	// dirs are the directories that it deleted, or the one that it moved, and moved the files that were then in that.
	dirs  []folder.DirID
	moved []folder.Entry
	// knew has the changes that were in effect on the device as it deleted or moved those directories.
	knew causal.Set
	// returned are the files of which it has saved an earlier state again, if only a name.
	returned []folder.FileID
	// follows is the change before it by the same program, if a program made it.
	follows *save
	// slow is set if a program made a change while this one was large, and waited for a depot that was short of room.
	slow bool
	// brings are the texts that a restore or an undo has saved again.
	brings []*text
	// borrowed are the texts that its versions name, and that were not on the device.
	borrowed []*text

	by       *device
	proc     *process
	byID     circle.DeviceID
	at       int
	thiefs   bool
	receipt  *replica.Receipt // nil if its device crashed meanwhile
	versions causal.Set
	last     causal.Header // its last version
	// edit is the last version that gives its text. A change to another file may follow it.
	edit causal.Dot

	saved   bool
	holders []circle.DeviceID // once it has been called synced
	deposit *promise          // once it has been called deposited
}

func (s *save) String() string {
	return fmt.Sprintf("%v's %s of %s (%.6s)", s.by, s.what, s.path, s.last.ID)
}

func (s *save) mayReturn(file folder.FileID) bool { return slices.Contains(s.returned, file) }

// keeps reports whether the save may leave an entry's version standing, under another name.
func (s *save) keeps(old folder.Entry) bool {
	return s.source != nil && s.source.Dot == old.Dot
}

// enter records a save. It has no receipt if its device crashed meanwhile.
func (w *world) enter(p *process, s *save, receipt *replica.Receipt) {
	l := &w.ledger
	s.by, s.byID, s.proc, s.at, s.thiefs = p.device, p.id(), p, l.tick(), p.stolen != nil
	for _, e := range slices.Concat(s.replaces, s.mayReplace) {
		if old := l.textOf(e); old != s.text {
			old.removals = append(old.removals, removal{s, e})
		}
	}
	l.saves = append(l.saves, s)
	if !p.alive() {
		return
	}
	s.receipt, s.last = receipt, receipt.Versions[len(receipt.Versions)-1].Header
	for _, v := range receipt.Versions {
		s.versions.Add(v.Dot)
		t := l.texts[v.Content.Sum]
		if t != nil && t == s.text {
			s.edit = v.Dot
		}
		if t != nil && (p.lacks(v.Content) || v.Role != folder.Edit && t.beenOn[p.device].at == 0) {
			s.borrowed = append(s.borrowed, t)
		}
	}
	if w.note(p.device, s.what, s.path, s.last.ID.String()[:6]); s.borrowed != nil {
		w.counts["change to an absent file"]++
	}
	if !s.thiefs {
		p.waiting = append(p.waiting, s)
	}
}

// owed reports whether a save has to have lasted, given who is left.
func (w *world) owed(s *save, survivors []*device, excused func(excuse)) bool {
	survives := func(id circle.DeviceID) bool { return slices.Contains(survivors, w.holder(id, s)) }
	return s.receipt != nil && !s.thiefs &&
		(slices.ContainsFunc(s.holders, survives) || survives(s.byID) && (s.saved || s.by.killedAt < s.at) || w.depositStands(s, survivors, excused))
}
