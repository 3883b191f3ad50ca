package files

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/sqlite"
)

// Up to format 3 a database's logs were synced beside it, and could come to stand beside another
// version than their own. This file finds the right one.

// TieAttr is how format 3 says which database a write-ahead log is for. It holds the sum of the log's
// content, and then that of its database's.
const TieAttr = "user.lockbox.database"

// FoldOldLogs upgrades the folder's databases, and returns once that is on the disk. It does
// all that it can, and may be run again after a failure or a crash.
func (f *Folder) FoldOldLogs(ctx context.Context) error {
	f = f.folding()
	f.shared.upgrading = true
	var logs, copies []Entry
	var cuts []folder.Cut
	failed := f.Walk(ctx, "", true, func(e Entry, _ Presence) error {
		switch db, _ := sqlite.SplitName(cmp.Or(e.ConflictOf, e.Name)); {
		case e.Kind != folder.File:
		case db == "":
			cuts = append(cuts, f.In(e.Parent).outgrownLogs(ctx, &e)...)
		case e.ConflictOf != "":
			copies = append(copies, e)
		default:
			logs = append(logs, e)
		}
		return ctx.Err()
	})
	var res Result
	for _, e := range slices.Concat(copies, logs) { // A copy may need the version that its rival replaces.
		if err := f.foldOldLog(ctx, &e, &res); err != nil && !HasNoPlace(err) {
			failed = cmp.Or(failed, err)
		}
	}
	deleted, err := readInSteps(&f.shared, func(p *folder.Plan, emit func(folder.Cut)) error {
		for cut := range p.DeletedLogs() {
			emit(cut)
		}
		return nil
	})
	cuts, failed = append(cuts, deleted...), cmp.Or(failed, err)
	for part := range slices.Chunk(cuts, 256) {
		cut, err := f.shared.apply(lane.Bulk, "", func(p *folder.Plan) error {
			p.Cut(part)
			return nil
		})
		res.add(&cut)
		failed = cmp.Or(failed, err)
	}
	_, err = f.Wait(ctx, res, replica.Saved, 0)
	return cmp.Or(failed, err)
}

// foldOldLog leaves alone what is not SQLite's.
func (f *Folder) foldOldLog(ctx context.Context, e *Entry, res *Result) error {
	db, suffix := sqlite.SplitName(cmp.Or(e.ConflictOf, e.Path))
	look, err := f.LookAt(ctx, e.Path, suffix)
	isLog := look == sqlite.Begun
	if now, _ := f.Stat(ctx, db); look == sqlite.Blank && now.Kind == folder.File {
		isLog, err = f.IsDatabase(ctx, db)
	}
	if !isLog {
		return err
	}
	return f.foldStored(ctx, e.Path, true, res)
}

// outgrownLogs returns the places of the logs that a database has had before its present bytes.
// A device that is behind may still have one, and what it makes of that is no rival.
func (f *Folder) outgrownLogs(ctx context.Context, db *Entry) (cuts []folder.Cut) {
	if !sqlite.MayBeDatabase(db.Size()) || db.Ignored || db.ConflictOf != "" {
		return nil
	}
	history, _ := f.shared.history(db.Name + sqlite.WAL) // Without it, such a device makes a conflict copy.
	for _, log := range history {
		if log.Kind != folder.File || log.Current || log.MTime >= db.MTime || ctx.Err() != nil {
			continue
		}
		place, ok := folder.OutgrownLog(log.Version)
		covered := slices.ContainsFunc(cuts, func(c folder.Cut) bool { return c.Line == place.Line })
		if tied, _ := tiedTo(log.Version); ok && !covered && tied != db.Content.Sum {
			cuts = append(cuts, place)
		}
	}
	return cuts
}

// A Match says what becomes of a log that the folder has.
type Match struct {
	// Database is the version that the log is for, or nil if none is known to be.
	Database *Entry
	// Path is where the two go together, or else where the log is kept.
	Path string

	replaces Entry
}

// MatchLog is for a folder that cannot be upgraded, such as that of a removed device. It changes nothing.
// The Path is empty if the log at a path has nothing to fold.
func (f *Folder) MatchLog(ctx context.Context, at string) (Match, error) {
	log, err := f.openLog(ctx, at)
	if err != nil {
		return Match{}, err
	}
	defer log.Close()
	if log.patch.Empty() {
		return Match{}, nil
	}
	return f.match(ctx, log, true)
}

// match finds a log's database. One that has just been saved, and so is not old, is meant for the present one.
func (f *Folder) match(ctx context.Context, log *storedLog, old bool) (Match, error) {
	now, _ := f.Stat(ctx, log.database) // It may be gone.
	tied, isTied := f.tieOf(ctx, log)
	var db *Entry
	var err error
	if isTied {
		db, err = f.versionWith(&now, tied)
	}
	known := db != nil
	if !known && err == nil {
		db, err = f.firstFit(ctx, log, f.suspects(ctx, log, &now, old || isTied))
	}
	dir, private := path.Dir(log.at), log.Ignored || now.Ignored
	switch {
	case err != nil:
		return Match{}, err
	case db == nil && (now.Kind != folder.File || log.ConflictOf != ""): // It harms nothing where it is.
		return Match{Path: log.at}, nil
	case db == nil:
		return Match{Path: path.Join(dir, UnmatchedName(path.Base(log.at), log.Content, private))}, nil
	}
	// What a device brings back when it joins again replaces nothing.
	inPlace := now.Kind == folder.File && log.ConflictOf == "" && (!log.Version.Carries() || now.Version.Carries()) &&
		(known || !isTied || log.Dot.Chain == now.Dot.Chain)
	if inPlace && db.Content.Sum != now.Content.Sum {
		inPlace, err = f.isCheckpoint(ctx, log, db, &now)
	}
	if inPlace || err != nil {
		return Match{Database: db, Path: log.database, replaces: now}, err
	}
	mark := fmt.Sprintf("recovered %x", log.Content.Sum[:2])
	name := MarkedName(path.Base(log.database), mark, time.Unix(0, log.MTime), false)
	if private {
		name = ignore.AsideName(name, fmt.Sprintf("%x", log.Content.Sum))
	}
	return Match{Database: db, Path: path.Join(dir, name)}, nil
}

func tiedTo(log *folder.Version) (db [16]byte, ok bool) {
	tied, ok := bytes.CutPrefix(log.Xattrs()[TieAttr], log.Content.Sum[:])
	if !ok || len(tied) != len(db) {
		return db, false
	}
	return [16]byte(tied), true
}

// tieOf returns the sum of a log's database, by the last version of the log's bytes that says. The
// sides of a conflict all show the attributes of one.
func (f *Folder) tieOf(ctx context.Context, log *storedLog) (db [16]byte, ok bool) {
	versions, _ := inTree(&f.shared, func(t *folder.Tree) ([]*folder.Version, error) { // With none, it has no tie.
		return slices.Clone(t.Siblings(&log.Meta)), nil
	})
	slices.SortStableFunc(versions, func(a, b *folder.Version) int { return cmp.Compare(b.Touches, a.Touches) })
	history, _ := f.History().Of(ctx, log.at) // as above
	for _, r := range history {
		versions = append(versions, r.Version)
	}
	for _, v := range versions {
		if v != nil && v.Content.Sum == log.Content.Sum && !ok {
			db, ok = tiedTo(v)
		}
	}
	return db, ok
}

// versionWith returns a version of any file whose content has a sum, or nil.
// Unless that is likely, it reads the whole index.
func (f *Folder) versionWith(likely *Entry, sum [16]byte) (*Entry, error) {
	if likely.Kind == folder.File && likely.Content.Sum == sum {
		return likely, nil
	}
	found, err := readInSteps(&f.shared, func(p *folder.Plan, emit func(Entry)) error {
		for v := range p.EditsWith(sum) {
			emit(folder.NewEntry(v, v.Meta, v.Name))
			break
		}
		return nil
	})
	if found == nil {
		return nil, err
	}
	return &found[0], nil
}

// suspects returns the versions that a log may be for, the likeliest first.
func (f *Folder) suspects(ctx context.Context, log *storedLog, now *Entry, old bool) (all []*Entry) {
	const most = 8
	if !old {
		return []*Entry{now}
	}
	var before, after []*Entry
	history, _ := f.History().Of(ctx, log.database) // With none, the log is kept as it is.
	for i := range history {
		switch e := &history[i].Entry; {
		case e.Kind != folder.File || e.Ignored && !log.Ignored:
		case history[i].Current && e.Dot.Chain == log.Dot.Chain:
			all = append(all, e)
		case e.Time <= log.Time:
			before = append(before, e)
		default:
			after = append(after, e)
		}
	}
	slices.Reverse(after)
	if log.suffix == sqlite.Journal { // It was saved just ahead of its database.
		before, after = after, before
	}
	return slices.Concat(all, before[:min(len(before), most)], after[:min(len(after), most)])
}

func (f *Folder) firstFit(ctx context.Context, log *storedLog, suspects []*Entry) (*Entry, error) {
	for _, e := range suspects {
		db, err := f.OpenEntry(ctx, e)
		if err != nil {
			return nil, err
		}
		fits, err := log.patch.Fits(db)
		if err = cmp.Or(err, db.Close()); fits || err != nil {
			return e, err
		}
	}
	return nil, nil
}

// isCheckpoint is sqlite.Checkpointed.
func (f *Folder) isCheckpoint(ctx context.Context, log *storedLog, base, later *Entry) (bool, error) {
	from, err := f.OpenEntry(ctx, base)
	if err != nil {
		return false, err
	}
	defer from.Close()
	to, err := f.OpenEntry(ctx, later)
	if err != nil {
		return false, err
	}
	defer to.Close()
	return sqlite.Checkpointed(log, from, to)
}
