package folder

import (
	"iter"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/sqlite"
)

// A SQLite database's last commits may be in a log beside it, which corrupts any other version of it.

// A Log is a file with a database's name and a suffix. It is there and SQLite would replay it, or
// else it is Other: it has been deleted, and was not SQLite's.
type Log struct {
	Suffix string
	Other  bool
}

// restoreLogs is called before a file at path gets e's bytes. The logs that went with those come back
// with them. Of the logs that are there, which the caller names, none stays beside other bytes.
func (p *Plan) restoreLogs(path string, e *Entry, logs []Log) error {
	n, err := p.resolve(path, enterEver)
	if err != nil || n.in == nil || n.sub != nil {
		return nil //nolint:nilerr // The write meets it too.
	}
	history := p.t.history(&n)
	last := slices.IndexFunc(history, func(r Revision) bool { return r.Kind != Deleted })
	same := last >= 0 && history[last].Content.Sum == e.Content.Sum // Its deletion may have left its logs behind.
	if same && n.isFile() {
		return nil
	}
	for _, suffix := range sqlite.Changes {
		if slices.Contains(logs, Log{Suffix: suffix, Other: true}) {
			continue
		}
		log := p.t.child(n.in, n.name+suffix)
		stale, own := !same && log.isFile() && slices.Contains(logs, Log{Suffix: suffix}), p.t.logThatWentWith(&log, e)
		if stale && (own == nil || own.Content.Sum != log.file.parts[0].bodies[0].Content.Sum) {
			p.leaveOut(log.link())
		}
		switch {
		case own != nil && (stale || !log.found()) && !p.passesOver([]*Version{own}, log.link()):
			err = p.putBack(path+suffix, new(NewEntry(own, own.Meta, path+suffix)))
		case stale:
			err = p.Remove(path+suffix, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// logThatWentWith returns the last version of a log that was deleted as its database lost e's bytes, or nil.
func (t *naming) logThatWentWith(log *node, e *Entry) *Version {
	edits := slices.DeleteFunc(t.databaseEdits(log.link()), func(db *Version) bool { return db.Content.Sum != e.Content.Sum })
	if len(edits) == 0 {
		return nil
	}
	went := slices.DeleteFunc(t.pastAt(log.in, log.name), func(v *Version) bool {
		_, _, saved := v.Byline()
		return v.Role != Edit || v.Kind != File || !v.by.Deleted || !slices.ContainsFunc(edits, func(db *Version) bool {
			return t.inOneRestore(v, db) || saved <= db.by.Time && wentWith(v, db)
		})
	})
	if len(went) == 0 {
		return nil
	}
	return t.newest(went)
}

// inOneRestore reports whether a log was deleted just before its database got bytes that had been
// written earlier. A program's next commit is written after.
func (t *naming) inOneRestore(log, db *Version) bool {
	first, then := log.by.Dot, db.by.Dot
	if first.Chain != then.Chain || then.Seq <= first.Seq || then.Seq-first.Seq > uint32(len(sqlite.Changes)) {
		return false
	}
	next := t.Get(then)
	return next != nil && next.Kind == File && next.MTime < log.by.Time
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

// TakenUnawares returns the database, whose content has a sum, that the log at path was written for, if
// self has deleted or renamed it before the log's last commit had arrived. Otherwise it returns nil. Only
// that device can tell this from a wish to be rid of both. It pauses for a Job.
func (w View) TakenUnawares(path string, sum [16]byte, self circle.DeviceID) *Version {
	n, err := w.resolve(path, w.t.enterDir)
	if err != nil || !n.isFile() {
		return nil
	}
	log := n.file.parts[0].bodies[0]
	name, _ := sqlite.DatabaseOf(n.name)
	if db := w.t.child(n.in, name); log.Author == self || db.found() {
		return nil
	}
	edits := w.t.databaseEdits(n.link())
	if edits = slices.DeleteFunc(edits, func(v *Version) bool { return v.Content.Sum != sum }); len(edits) == 0 {
		edits = slices.Collect(w.EditsWith(sum)) // A name's history forgets a file that has moved on.
	}
	for _, db := range edits {
		all := slices.Concat(w.t.headsOf(db.File), w.t.pastOf(db.object()))
		var last Removal // its last deletion or change of name
		for _, v := range all {
			for _, change := range [...]Removal{v.by, {Dot: v.Dot, Authors: []circle.DeviceID{v.Author}, order: v.Order, Deleted: v.Moves > db.Moves}} {
				if change.Deleted && change.order > last.order {
					last = change
				}
			}
		}
		if byCheckpoint := last.Dot == (causal.Dot{}); !byCheckpoint && slices.Contains(last.Authors, self) && last.order < log.Order {
			return db
		}
	}
	return nil
}
