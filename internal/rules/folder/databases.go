package folder

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/sqlite"
)

// Up to format 3 a database's log was synced beside it, and the upgrade folds the two into one
// version. Devices that upgrade apart each do so, at any time. So that version is a carrier of the
// log's: theirs are twins, and whoever replaces one replaces them all.

// foldedPlace returns the place of the carrier that has a version of a log folded in, and has replaced
// the database or stands beside it. One run's saves of one log are a line.
func foldedPlace(log *Version, replaces bool) Cut {
	line, n := slices.Concat(log.Chain[:], log.File[:]), log.Seq
	if o := log.carried(); o != nil { // Its dot differs from one device to the next.
		line, n = o.Place.Line[:], o.Place.N
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "folded %t %x", replaces, line))
	return Cut{[16]byte(sum[:]), n}
}

// OutgrownLog returns the cut of what any device folds from a past version of a log. There is one
// only if the log's own run has replaced it, as no upgrade can have.
func OutgrownLog(log *Version) (_ Cut, ok bool) {
	return foldedPlace(log, true), log.carried() == nil && log.by.Dot.Chain == log.Chain
}

// DeletedLogs yields the cuts of what any device folds from a log that was deleted, along with its database, before
// format 4. It pauses for a Job.
func (w View) DeletedLogs() iter.Seq[Cut] {
	t := w.t
	wasDeleted := func(v *Version) bool {
		return v.Kind == File && v.carried() == nil && v.by.Deleted && v.by.Dot != causal.Dot{} && v.by.intent == causal.Intent{} && len(t.headsOf(v.File)) == 0
	}
	return func(yield func(Cut) bool) {
		for log := range t.Each(slices.Clone(t.Past)) {
			if name, _ := sqlite.SplitName(log.at.Name); name != "" && t.dirs[log.at.Parent] != nil && wasDeleted(log) {
				g := t.group(t.dirs[log.at.Parent])
				withIt := func(db *Version) bool {
					return wasDeleted(db) && db.by.Dot.Chain == log.by.Dot.Chain && db.Time <= log.by.Time
				}
				if t.slot(g, name).files == nil && slices.ContainsFunc(t.lastDeleted(g, name), withIt) && !yield(foldedPlace(log, true)) {
					return
				}
			}
			w.pause()
		}
	}
}

// PutFolded is Put for the upgrade, of a database with a log folded in. It takes the name from
// no rival, and replaces what a device that is behind makes of an earlier version of that log.
func (p *Plan) PutFolded(path string, w Write, log *Version) error {
	old, _ := p.Lookup(path) // Put reports a bad path.
	if err := p.Put(path, w); err != nil {
		return err
	}
	place := foldedPlace(log, old.Kind == File)
	d := &p.Drafts[p.Subject]
	if u, _ := p.t.locate(d.Parent, ""); u != nil && u.stamped() { // The unit's state says what it comes after.
		return nil
	} else if p.t.isCut(place) { // A carrier would go straight to history.
		return nil
	}
	id, author, time := log.Byline()
	d.SetOrigin(&Origin{ID: sha256.Sum256(id[:]), Author: author, Time: time, Place: place})
	if old.Kind != File {
		return nil
	}
	d.Rank = old.Rank
	if place.N--; place.N > 0 {
		p.Cut([]Cut{place})
	}
	return nil
}

// EditsWith yields the saves, current and past, whose content has a sum. It pauses for a Job.
func (w View) EditsWith(sum [16]byte) iter.Seq[*Version] {
	return func(yield func(*Version) bool) {
		for v := range w.t.Each(slices.Clone(w.t.Shown.Union(w.t.Past))) {
			if v.Kind == File && v.Role == Edit && v.Content.Sum == sum && !yield(v) {
				return
			}
			w.pause()
		}
	}
}

// Cut publishes those of some cuts that say something new.
func (p *Plan) Cut(cuts []Cut) {
	p.Drafts = append(p.Drafts, CutDrafts(p.t.Uncut(slices.Clone(cuts)))...)
}
