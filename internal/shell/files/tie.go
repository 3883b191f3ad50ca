package files

import (
	"slices"

	"lockbox/internal/rules/content"
)

// TieAttr says which database a write-ahead log is for. It holds the sum of the log's content, and then that
// of its database's. The first shows whether the log has since been written by something that knows of no ties.
const TieAttr = "user.lockbox.database"

// Tie returns the value of TieAttr.
func Tie(log, db content.Ref) []byte { return slices.Concat(log.Sum[:], db.Sum[:]) }
