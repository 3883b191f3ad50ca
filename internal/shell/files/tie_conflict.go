package files

import (
	"context"
	"slices"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
)

// The sides of a conflict all show the attributes of one, and the side that stays keeps them when the others
// are deleted or rescued. So a log may show another's tie, whether it is a conflict copy or has the name.

// tieOf returns the sum of the database that the log at a path is for, by the last version of its bytes that says.
func (f *Folder) tieOf(ctx context.Context, at string, log *Entry) (db [16]byte, ok bool) {
	db, ok = tiedTo(log)
	if ok || log.Size() <= sqlite.WALHeader || log.ConflictOf == "" && log.Xattrs()[TieAttr] == nil {
		return db, ok
	}
	// History lists no change of attributes that is still current, as one by Retie may be.
	heads, _ := inTree(&f.shared, func(t *folder.Tree) ([]*folder.Version, error) { return slices.Clone(t.Siblings(&log.Meta)), nil })
	var touches uint32
	for _, v := range heads {
		if v.Role == folder.Edit || v.Content.Sum != log.Content.Sum || v.Touches < touches {
			continue
		} else if tied, says := tiedTo(&Entry{Meta: v.Meta}); says {
			db, ok, touches = tied, true, v.Touches
		}
	}
	if ok {
		return db, true
	}
	return f.firstTie(ctx, at, log)
}

// firstTie returns the last tie that history has for a log's bytes.
func (f *Folder) firstTie(ctx context.Context, at string, log *Entry) (db [16]byte, ok bool) {
	history, _ := f.History().Of(ctx, at) // With none, the log stays where it is.
	for i := 0; i < len(history) && !ok; i++ {
		if e := &history[i].Entry; e.Kind == folder.File && e.Content.Sum == log.Content.Sum {
			db, ok = tiedTo(e)
		}
	}
	return db, ok
}
