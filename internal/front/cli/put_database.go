package cli

import (
	"lockbox/internal/front/transfer"
	"lockbox/internal/rules/sqlite"
)

// orDatabase returns what a put of a local path saves, and where. A log is no use alone, so to
// name one is to name its database.
func orDatabase(local, target string) (string, string) {
	db, suffix := sqlite.SplitName(local)
	to, targetSuffix := sqlite.SplitName(target)
	if db == "" || suffix != targetSuffix || isStream(local) || isStream(db) || !transfer.HasLog(db, suffix) {
		return local, target
	}
	return db, to
}
