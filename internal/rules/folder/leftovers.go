package folder

import (
	"slices"
	"strings"
	"time"

	"lockbox/internal/rules/git"
	"lockbox/internal/rules/sqlite"
)

// Programs delete some files to say that their work is done. Brought back beside newer data, a
// database's journal undoes its last commit, and git's lock or its note of a merge stops it. So
// these come back only when they are asked for by name, and are reported as LeftOut.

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

// isLeftover reports whether a deleted file had done its work by then. last is its last version.
func (t *naming) isLeftover(at Link, last *Version) bool {
	edits := t.databaseEdits(at)
	if len(edits) == 0 {
		return strings.HasSuffix(at.Name, ".lock") && t.inGitDir(at) || t.isGitsState(at)
	}
	// It is live if it fits the database's latest bytes, which a restore may have saved again.
	edits = t.byAge(edits)
	for _, db := range slices.Backward(edits) {
		if db.Content.Sum != edits[len(edits)-1].Content.Sum {
			break
		} else if t.newest([]*Version{db, last}) == last || wentWith(last, db) {
			return false
		}
	}
	return true
}

// wentWith reports whether a log was deleted along with its database. rm -r on a mount may take the
// log first. That is nearer to the database's deletion than to its save, which is when a program drops a log.
func wentWith(log, db *Version) bool {
	_, _, saved := db.Byline()
	ahead := time.Duration(db.by.Time - log.by.Time)
	return db.by.Deleted && slices.Equal(db.by.Authors, log.by.Authors) &&
		(ahead <= 0 || ahead < min(scratchTime, time.Duration(log.by.Time-saved)))
}

// outgrown reports whether others have given a database new bytes since its log was lost, at the
// admission numbered order. The old log would corrupt those.
func (u *undo) outgrown(log Link, order uint64) bool {
	var before, after []*Version
	for _, v := range slices.DeleteFunc(u.t.databaseEdits(log), u.wrote) {
		if v.Order > order {
			after = append(after, v)
		} else {
			before = append(before, v)
		}
	}
	return after != nil && (before == nil || u.t.newest(before).Content.Sum != u.t.newest(after).Content.Sum)
}

// leaveOut reports a name that does not come back.
func (p *Plan) leaveOut(at Link) {
	if p.missed != nil {
		p.missed(Undone{p.t.linkPath(at), LeftOut})
	}
}

// isGitsState reports whether a name is one by which git knows that an operation is under way.
func (t *naming) isGitsState(at Link) bool {
	return slices.Contains(git.States[:], at.Name) && t.inGitDir(at)
}

// inGitDir reports whether a name is among a repository's own files. A bare one may have work trees in it.
func (t *naming) inGitDir(at Link) bool {
	gits := true
	for d, depth := t.dirs[at.Parent], 0; d != nil && depth < MaxDepth; d, depth = d.parent, depth+1 {
		if d.name == ".git" || gits && strings.HasSuffix(d.name, ".git") && len(t.editsAt(d, "HEAD")) > 0 {
			return true
		}
		gits = slices.Contains([]string{"refs", "reftable", "objects", "logs", "info", "worktrees", "modules"}, d.name)
	}
	return false
}
