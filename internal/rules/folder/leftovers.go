package folder

import (
	"slices"
	"time"

	"lockbox/internal/rules/sqlite"
)

// editsAt returns the saves, current and past, of whatever has had a name.
func (t *naming) editsAt(d *dir, name string) []*Version {
	g := t.group(d)
	edits := t.pastAt(g, name)
	for _, f := range t.slot(g, name).files {
		edits = append(edits, f.parts[0].bodies...)
	}
	return slices.DeleteFunc(edits, func(v *Version) bool { return v.Role != Edit })
}

// databaseEdits returns the saves of the database that a name goes with.
func (t *naming) databaseEdits(at Link) []*Version {
	db, ok := sqlite.DatabaseOf(at.Name)
	if !ok || t.dirs[at.Parent] == nil {
		return nil
	}
	return slices.DeleteFunc(t.editsAt(t.dirs[at.Parent], db), func(v *Version) bool {
		return v.isPutBack() || v.Content.Size == 0 || v.Content.Size%sqlite.MinPage != 0
	})
}

// wentWith reports whether a log was deleted along with its database. rm -r on a mount may take the
// log first. That is nearer to the database's deletion than to its save, which is when a program drops a log.
func wentWith(log, db *Version) bool {
	_, _, saved := db.Byline()
	ahead := time.Duration(db.by.Time - log.by.Time)
	return db.by.Deleted && slices.Equal(db.by.Authors, log.by.Authors) &&
		(ahead <= 0 || ahead < min(scratchTime, time.Duration(log.by.Time-saved)))
}

// leaveOut reports a name that does not come back.
func (p *Plan) leaveOut(at Link) { p.tell(Undone{Path: p.t.linkPath(at), Action: LeftOut}) }
