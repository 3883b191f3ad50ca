//go:build linux || darwin

package mount

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
	"lockbox/internal/shell/files"
)

// A write-ahead log has commits, so it is synced like any file. But one device may change only
// the log while another changes only the database, and then no name is in conflict. Replaying
// the one into the other would corrupt it. So each version of a log says which database it is for.

// tie adds files.TieAttr to a save of n, if that is the log of an open database.
func (n *node) tie(attrs *folder.Attrs, log content.Ref) {
	if db := n.database(); strings.HasSuffix(n.name, walSuffix) && db != nil && db.held() && db.stored.exists() && db.log(indexSuffix) != nil {
		attrs.Xattrs = map[string][]byte{}
		maps.Copy(attrs.Xattrs, n.xattrs())
		attrs.Xattrs[files.TieAttr] = files.Tie(log, content.Ref{Sum: db.stored.sum})
	}
}

// setAsideIfAstray runs before a program lists or opens a name. If that is a log whose database another
// device has replaced, the two that belong together are saved under a new name, and it reports that the log is gone.
func (t *table) setAsideIfAstray(at spot) (gone bool, err error) {
	name, isLog := strings.CutSuffix(at.name, walSuffix)
	if !isLog || at.occupant() != nil && at.occupant().file != nil || t.overtaken(at.database()) {
		return false, nil
	}
	dir := at.parent.dir.view.By(order.Mover)
	log, err := dir.Open(t.ctx, at.name)
	if err != nil {
		return false, nil //nolint:nilerr // The caller meets it too.
	}
	defer closeSource(log)
	tied, ok := bytes.CutPrefix(log.Xattrs()[files.TieAttr], log.Content.Sum[:])
	db, _ := dir.Stat(t.ctx, name) // With no database, it can harm none.
	if !ok && db.Kind == folder.File && log.Author != db.Author {
		tied, ok = t.databaseWhenSaved(dir, name, log)
	}
	// A log's own device may have folded some of it in.
	if !ok || len(tied) != len(db.Content.Sum) || db.Kind != folder.File || bytes.Equal(tied, db.Content.Sum[:]) || log.Author == db.Author {
		return false, nil
	}
	aside := files.MarkedName(name, "rescued", time.Unix(0, log.MTime), log.Ignored)
	switch base, err := dir.OpenBytes(t.ctx, name, [16]byte(tied)); {
	case err == nil:
		defer closeSource(base)
		if err := t.copyTo(dir, aside, base); err != nil {
			return false, err
		}
	case !errors.Is(err, syscall.ENOENT):
		return false, err
	case db.Time < log.Time:
		return false, syscall.EAGAIN // Its database may have yet to arrive.
	}
	if err = t.copyTo(dir, aside+walSuffix, log); err == nil {
		_, err = t.made(dir.Remove(t.ctx, at.name, false))
	}
	if t.recheck(at); err == nil {
		t.log.Warn(`two devices have written one database: the commits that were in one's log are beside it, with "rescued" in the name`)
	}
	return err == nil, err
}

// databaseWhenSaved stands in for the tie of a log that has none, as one from 0.2.0. It returns
// the sum of the database's last version before the log.
func (t *table) databaseWhenSaved(dir *files.Folder, name string, log *files.File) (sum []byte, ok bool) {
	history, _ := dir.History().Of(t.ctx, name) // With none, nothing says that it is astray.
	i := slices.IndexFunc(history, func(r folder.Revision) bool { return r.Kind == folder.File && r.Time <= log.Time })
	if i < 0 || log.Content.Size == 0 {
		return nil, false
	}
	return history[i].Content.Sum[:], true
}

// copyTo fails for content that is not here, since nothing may wait under the table's lock.
func (t *table) copyTo(dir *files.Folder, name string, f *files.File) error {
	if !f.Local {
		return syscall.EAGAIN
	}
	opts := files.PutOptions{Attrs: folder.Attrs{Mode: &f.Mode, MTime: &f.MTime}, Base: &folder.Entry{}, From: f.Lease()}
	_, err := t.made(dir.Commit(t.ctx, name, f.Content, content.Key{}, opts))
	return err
}
