package folder

import (
	"slices"
	"strings"
)

// Programs delete some files to say that their work is done. Brought back beside newer data, a
// database's journal undoes its last commit, and git's lock or its note of a merge stops it. So
// these come back only when they are asked for by name.

// databaseOf returns the name of the SQLite database that a journal, a log or a log's index is for.
func databaseOf(name string) (string, bool) {
	for _, suffix := range [...]string{"-journal", "-wal", "-shm"} {
		if db, ok := strings.CutSuffix(name, suffix); ok {
			return db, true
		}
	}
	return "", false
}

// databaseEdits returns the saves, current and past, of the database that a name goes with.
func (t *naming) databaseEdits(at Link) []*Version {
	db, ok := databaseOf(at.Name)
	if !ok || t.dirs[at.Parent] == nil {
		return nil
	}
	g := t.group(t.dirs[at.Parent])
	edits := t.pastAt(g, db)
	for _, f := range t.slot(g, db).files {
		edits = append(edits, f.parts[0].bodies...)
	}
	return slices.DeleteFunc(edits, func(v *Version) bool { return v.Role != Edit || v.isPutBack() })
}

// isLeftover reports whether a deleted file had done its work by then. last is its last version.
func (t *naming) isLeftover(at Link, last *Version) bool {
	if edits := t.databaseEdits(at); len(edits) > 0 {
		return t.newest(append(edits, last)) != last
	}
	return t.inGitDir(at) && (strings.HasSuffix(at.Name, ".lock") || t.isGitsState(at))
}

// isGitsState reports whether a name is one by which git knows that an operation is under way.
func (t *naming) isGitsState(at Link) bool {
	switch at.Name {
	case "CHERRY_PICK_HEAD", "REVERT_HEAD", "REBASE_HEAD", "AUTO_MERGE", "SQUASH_MSG", "MERGE_HEAD", "MERGE_MODE", "MERGE_MSG", "MERGE_RR",
		"rebase-merge", "rebase-apply", "sequencer":
		return t.inGitDir(at)
	}
	return false
}

func (t *naming) inGitDir(at Link) bool {
	for d, depth := t.dirs[at.Parent], 0; d != nil && depth < MaxDepth; d, depth = d.parent, depth+1 {
		if strings.HasSuffix(d.name, ".git") {
			return true
		}
	}
	return false
}
