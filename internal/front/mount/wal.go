package mount

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// tie adds files.TieAttr to a save of n, if that is the log of an open database.
func (n *node) tie(attrs *folder.Attrs, log content.Ref) {
	if db := n.database(); strings.HasSuffix(n.name, sqlite.WAL) && db != nil && db.held() && db.stored.exists() && db.mayBeDatabase() {
		attrs.Xattrs = map[string][]byte{}
		maps.Copy(attrs.Xattrs, n.xattrs())
		attrs.Xattrs[files.TieAttr] = files.Tie(log, content.Ref{Sum: db.stored.sum})
	}
}

// followCopy is told of each save. A log that is copied in ahead of its database is tied to the one that is about
// to be replaced. So it is tied anew if the same program then copies a database there, or another does soon after.
// A log that has followed its database keeps its tie.
func (t *table) followCopy(n *node, by program) {
	if n.copier = 0; n.file.writer == nil || n.file.writer.mappable { // SQLite opens its files to read them too.
		return
	}
	if db := n.database(); strings.HasSuffix(n.name, sqlite.WAL) && db != nil && db.copier != 0 && db.copier.is(by[0]) {
		db.copier = 0 // The pair is complete.
		return
	}
	n.copier = by[0]
	at := spot{n.parent, n.name + sqlite.WAL}
	log := at.occupant()
	if log == nil || log.copier == 0 || log.dirty() || !log.copier.is(by[0]) && !t.isRecent(log) {
		return
	}
	n.copier = 0 // A log that comes next begins another pair.
	defer t.own(at)()
	view := at.parent.dir.view.By(by.writer())
	if _, err := t.made(view.Retie(t.ctx, at.name, content.Ref{Sum: log.stored.sum}, content.Ref{Sum: n.stored.sum})); err != nil {
		t.log.Warn("a log that was copied in still names the database that has been replaced", "error", withoutName(err))
	}
}

// setAsideIfAstray runs before a program opens a name. It reports whether that was a log which has
// gone, since another device has replaced its database.
func (t *table) setAsideIfAstray(at spot) (gone bool, err error) {
	if _, suffix := databaseName(at.name); !slices.Contains(sqlite.Changes[:], suffix) || at.isOpen() || t.overtaken(at.database()) {
		return false, nil
	}
	gone, err = t.setAside(at)
	if n := at.occupant(); n != nil && at.unsavedDatabase() == nil { // A journal may have been spent since it was looked up.
		view := at.parent.dir.view
		if e, missing := view.Stat(t.ctx, at.name); missing == nil && view.IsSpentJournal(t.noWait, at.name, &e) {
			t.supersede(n, at)
			return true, nil
		}
	}
	return gone, err
}

// setAsideListed is setAsideIfAstray for an entry of a listing. A log's conflict copy stays while a
// program here has the log open, since that may be the one which it is still writing.
func (t *table) setAsideListed(dir *node, e *folder.Entry) (gone bool, err error) {
	at, own := spot{dir, e.Name}, spot{dir, path.Base(cmp.Or(e.ConflictOf, e.Name))}
	if files.LogSuffix(e) == "" || at.isOpen() || own.isOpen() || t.overtaken(own.database()) {
		return false, nil
	}
	return t.setAside(at)
}

func (at spot) isOpen() bool { return at.occupant() != nil && at.occupant().file != nil }

func (t *table) setAside(at spot) (gone bool, err error) {
	aside, res, err := at.parent.dir.view.By(order.Mover).SetAsideIfAstray(t.ctx, at.name, false) // Nothing may wait under the table's lock.
	if _, err = t.made(res, err); aside != "" {
		t.recheck(at)
		t.log.Warn(`two devices have written one database: the commits that were in one's log are beside it, with "rescued" in the name`)
	}
	return aside != "", err
}
