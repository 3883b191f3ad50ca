package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"sync"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/order"
	"lockbox/internal/rules/sqlite"
)

// In the folder a SQLite database is one file. The mount and `put` fold its logs in before they save
// it. A log that is saved by itself is a plain file while it has no database. Beside one it is
// loose: whoever has brought the two together folds them, and no program is given the pair.

// IsLooseLog reports whether the file at a path is a log that SQLite would replay into a database beside it.
func (f *Folder) IsLooseLog(ctx context.Context, at string) (bool, error) {
	name, suffix := sqlite.SplitName(at)
	if name == "" {
		return false, nil
	}
	for _, each := range [...]string{name, at} {
		e, err := f.Stat(ctx, each)
		if err != nil && !HasNoPlace(err) {
			return false, err
		} else if e.Kind != folder.File || each == name && !sqlite.MayBeDatabase(e.Size()) {
			return false, nil
		}
	}
	look, unreadLog := f.LookAt(ctx, at, suffix)
	if look == sqlite.Other && unreadLog == nil {
		return false, nil
	}
	isDatabase, err := f.IsDatabase(ctx, name)
	if isDatabase {
		return unreadLog == nil, unreadLog
	} else if err != nil || look != sqlite.Begun {
		return false, err
	}
	return f.isPair(ctx, name, suffix)
}

func (f *Folder) isPair(ctx context.Context, at, suffix string) (bool, error) {
	db, err := f.Open(ctx, at)
	if err != nil {
		return false, err
	}
	defer db.Close()
	log, err := f.Open(ctx, at+suffix)
	if err != nil {
		return false, err
	}
	defer log.Close()
	return sqlite.IsPair(db, suffix, log)
}

// IsDatabase is sqlite.IsDatabase for the file at a path.
func (f *Folder) IsDatabase(ctx context.Context, at string) (bool, error) {
	file, err := f.Open(ctx, at)
	if err != nil {
		return false, err
	}
	defer file.Close()
	return sqlite.IsDatabase(file)
}

// LookAt is sqlite.LookAt for the file at a path.
func (f *Folder) LookAt(ctx context.Context, at, suffix string) (sqlite.Look, error) {
	file, err := f.Open(ctx, at)
	if err != nil {
		return sqlite.Other, err
	}
	defer file.Close()
	return sqlite.LookAt(suffix, file)
}

// UnmatchedName returns the name under which a log is kept that does not fit its database.
func UnmatchedName(name string, log content.Ref, isIgnored bool) string {
	tail := fmt.Sprintf("%s%x", sqlite.Unmatched, log.Sum[:4])
	name = clipName(name, folder.MaxName-len(tail)) + tail
	if isIgnored {
		return ignore.AsideName(name, fmt.Sprintf("%x", log.Sum))
	}
	return name
}

// folding returns the folder for work that follows a user's change, and is under none of its conditions.
func (f *Folder) folding() *Folder {
	free := f.ForPrograms().By(order.Mover)
	free.shared.condition = nil
	return free
}

// foldAround is called once a command has given a path a file, which may be a database or a log.
func (f *Folder) foldAround(ctx context.Context, at string, res *Result) error {
	if f.shared.forPrograms {
		return nil
	} else if name, _ := sqlite.SplitName(at); name != "" {
		return f.folding().foldIfLoose(ctx, at, res)
	} else if !sqlite.MayBeDatabase(res.Entry.Content.Size) {
		return nil
	}
	for _, suffix := range sqlite.Logs {
		if err := f.folding().foldIfLoose(ctx, at+suffix, res); err != nil {
			return err
		}
	}
	return nil
}

// foldingAfter runs a change to any number of files, and folds the logs that it has left loose.
func (f *Folder) foldingAfter(ctx context.Context, change func() (Result, error)) (Result, error) {
	var mu sync.Mutex
	logs := map[folder.Link]bool{}
	stop := f.Watch(func(dir folder.DirID, name string) {
		if db, _ := sqlite.SplitName(name); db != "" {
			mu.Lock()
			defer mu.Unlock()
			logs[folder.Link{Parent: dir, Name: name}] = true
		}
	})
	res, err := change()
	stop()
	for log := range logs {
		err = cmp.Or(err, f.folding().In(log.Parent).foldIfLoose(ctx, log.Name, &res))
	}
	return res, err
}

// foldIfLoose adds only receipts to res.
func (f *Folder) foldIfLoose(ctx context.Context, at string, res *Result) error {
	if e, _ := f.Stat(ctx, at); e.Kind != folder.File || !f.WroteHere(&e) {
		return nil
	}
	loose, err := f.IsLooseLog(ctx, at)
	if loose {
		err = f.foldStored(ctx, at, false, res)
	}
	if HasNoPlace(err) {
		if _, gone := f.Stat(ctx, at); HasNoPlace(gone) { // An upgrade folds logs too, and may have been first.
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("%s is saved, but cannot be folded into its database: %w", at, err)
	}
	return nil
}

// A storedLog is a log that the folder has, under its own name or as a conflict copy.
type storedLog struct {
	*File
	at, database, suffix string
	patch                sqlite.Patch
}

func (f *Folder) openLog(ctx context.Context, at string) (*storedLog, error) {
	file, err := f.Open(ctx, at)
	if err != nil {
		return nil, err
	}
	log := &storedLog{File: file, at: at}
	log.database, log.suffix = sqlite.SplitName(path.Join(path.Dir(at), path.Base(cmp.Or(file.ConflictOf, at))))
	if log.patch, err = sqlite.Read(log.suffix, file); err != nil {
		_ = file.Close() // It only releases.
		return nil, err
	}
	return log, nil
}

// foldStored folds a log into its database, or else keeps it as unmatched, and then removes it.
func (f *Folder) foldStored(ctx context.Context, at string, upgrade bool, res *Result) error {
	log, err := f.openLog(ctx, at)
	if err != nil {
		return err
	}
	defer log.Close()
	if !log.patch.Empty() {
		to, err := f.match(ctx, log, upgrade)
		if err != nil || to.Path == at {
			return err
		}
		kept, err := f.saveFolded(ctx, log, to, upgrade)
		if err == nil { // The two may be on different sides.
			_, err = f.Wait(ctx, kept, replica.Saved, 0)
		}
		if res.Receipts = append(res.Receipts, kept.Receipts...); err == nil && to.Database != nil {
			err = f.removeCopy(ctx, log.database, to.Database, res)
		}
		if err != nil {
			return err
		}
	}
	return f.removeUnchanged(ctx, at, log.Content, res)
}

// removeCopy removes the conflict copy of a database that has db's bytes, if there is one. It was never whole.
func (f *Folder) removeCopy(ctx context.Context, at string, db *Entry, res *Result) error {
	history, _ := f.History().Of(ctx, at) // With none, it has no copy.
	for _, r := range history {
		if r.Current && r.ConflictOf != "" && r.Content.Sum == db.Content.Sum {
			return f.removeUnchanged(ctx, path.Join(path.Dir(at), r.Name), db.Content, res)
		}
	}
	return nil
}

func (f *Folder) removeUnchanged(ctx context.Context, at string, was content.Ref, res *Result) error {
	gone, err := f.If(at, func(still *Entry) error {
		if still == nil || still.Content.Sum != was.Sum {
			return errChanged
		}
		return nil
	}).Remove(ctx, at, false)
	res.Receipts = append(res.Receipts, gone.Receipts...)
	return err
}

var errChanged = errors.New("it has changed meanwhile")

func (f *Folder) saveFolded(ctx context.Context, log *storedLog, to Match, upgrade bool) (Result, error) {
	there, _ := f.Stat(ctx, to.Path) // With none, nothing is replaced.
	if to.Database == nil {
		attrs := Attrs{Mode: &log.Mode, MTime: &log.MTime}
		opts := PutOptions{Attrs: attrs, Base: &Entry{}, UnlessSame: true, From: log.lease}
		return f.Commit(ctx, to.Path, log.Content, content.Key{}, opts)
	}
	db, err := f.OpenEntry(ctx, to.Database)
	if err != nil {
		return Result{}, err
	}
	defer db.Close()
	lease := f.LeaseFor(to.Path, db).Until(ctx)
	defer lease.Release()
	w := folder.Write{Attrs: Attrs{MTime: new(max(db.MTime, log.MTime))}, Base: &to.replaces}
	if w.Content, w.Key, err = f.storeFolded(ctx, lease, db, log); err != nil {
		return Result{}, err
	}
	now, _ := f.Stat(ctx, log.database) // as above
	if w.Content.Sum == there.Content.Sum || w.Content.Sum == now.Content.Sum {
		return Result{}, nil
	} else if to.Path != log.database {
		w.Mode = &db.Mode
	}
	// A carrier can be cut, which must not take with it a database that is newer than the log.
	carries := upgrade && !log.Ignored && !db.Ignored && (to.replaces.Version == nil || to.replaces.MTime <= log.MTime)
	return f.commit(ctx, to.Path, f.intent(w.Base), lease, w, func(_ *layer, p *folder.Plan, w folder.Write) error {
		if carries {
			return p.PutFolded(to.Path, w, log.Version)
		}
		return p.Put(to.Path, w)
	})
}

func (f *Folder) storeFolded(ctx context.Context, lease *replica.Lease, db *File, log *storedLog) (content.Ref, content.Key, error) {
	if err := db.Keep()(ctx); err != nil {
		return content.Ref{}, content.Key{}, err
	}
	editor := f.NewEditor(lease, db.Content)
	defer editor.Close()
	if err := log.patch.Apply(editor); err != nil {
		return content.Ref{}, content.Key{}, err
	}
	return editor.Commit()
}
