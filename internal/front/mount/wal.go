//go:build linux || darwin

package mount

import (
	"maps"
	"strings"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
	"lockbox/internal/shell/files"
)

// tie adds files.TieAttr to a save of n, if that is the log of an open database.
func (n *node) tie(attrs *folder.Attrs, log content.Ref) {
	if db := n.database(); strings.HasSuffix(n.name, walSuffix) && db != nil && db.held() && db.stored.exists() && db.log(indexSuffix) != nil {
		attrs.Xattrs = map[string][]byte{}
		maps.Copy(attrs.Xattrs, n.xattrs())
		attrs.Xattrs[files.TieAttr] = files.Tie(log, content.Ref{Sum: db.stored.sum})
	}
}

// setAsideIfAstray runs before a program lists or opens a name. It reports whether that was a log
// which has gone, since another device has replaced its database.
func (t *table) setAsideIfAstray(at spot) (gone bool, err error) {
	if !strings.HasSuffix(at.name, walSuffix) || at.occupant() != nil && at.occupant().file != nil || t.overtaken(at.database()) {
		return false, nil
	}
	aside, res, err := at.parent.dir.view.By(order.Mover).SetAsideIfAstray(t.ctx, at.name, false) // Nothing may wait under the table's lock.
	if _, err = t.made(res, err); aside != "" {
		t.recheck(at)
		t.log.Warn(`two devices have written one database: the commits that were in one's log are beside it, with "rescued" in the name`)
	}
	return aside != "", err
}
