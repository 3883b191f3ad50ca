package mount

import (
	"path/filepath"
	"strings"

	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// awaitCommit is for a database whose journal has begun, and has not been ended.
//
// A transaction over attached databases commits before that, when its super-journal is deleted, and SQLite heeds
// no later failure. So as each is synced it gets a draft, which counts after a kill only if that file has gone.
func (fo *folding) awaitCommit() error {
	if !fo.synced {
		return fo.withhold()
	}
	super, err := sqlite.SuperJournal(fo.log.contents())
	if err != nil {
		return err
	} else if super == "" {
		return fo.withhold()
	}
	// Only the next start looks outside the folder. That path might lead back here, to a call that is waiting.
	super, inFolder := strings.CutPrefix(filepath.ToSlash(super), filepath.ToSlash(fo.mountPoint())+"/")
	if inFolder {
		if _, err := fo.folder.Stat(fo.ctx, super); files.HasNoPlace(err) {
			return fo.foldAll(sqlite.Patch{})
		} else if err != nil {
			return err
		}
	}
	if fo.dirty && !fo.idle {
		fo.db.changes.unless = super
		if err := fo.drafter.writeDraft(fo.db); err != nil {
			return err
		}
	}
	return fo.withhold()
}
