package drafts

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// isVoid reports whether the draft is of a transaction that never committed: see State.Unless.
func (d *leftover) isVoid(ctx context.Context) (bool, error) {
	err := d.load()
	if err != nil || d.state.Unless == "" {
		return false, err
	}
	if filepath.IsAbs(d.state.Unless) {
		_, err = os.Lstat(d.state.Unless)
	} else {
		_, err = d.folder.Stat(ctx, d.state.Unless)
	}
	if errors.Is(err, os.ErrNotExist) || files.HasNoPlace(err) {
		return false, nil
	}
	return err == nil, err
}

// Up to format 3 a database and its log each had a draft. The upgrade saves those, and then folds them.
// SQLite replays a log into whatever file has its database's name. So if the draft of either goes
// beside its file, both do, under names that belong together. The folder keeps the pair that it had.

// HaveLogs reports whether a draft that has yet to be saved may be of a database's log.
func (l *Left) HaveLogs() bool {
	paths, _ := l.Unsaved()
	return slices.ContainsFunc(paths, func(path string) bool {
		db, _ := sqlite.SplitName(path)
		return db != ""
	})
}

// pair finds the mates, and puts databases ahead of their logs.
func (l *Left) pair() {
	for _, log := range l.drafts {
		for _, db := range l.drafts {
			suffix, ok := strings.CutPrefix(log.state.Name, db.state.Name)
			if ok && (suffix == sqlite.WAL || suffix == sqlite.Journal) && db.state.Dir == log.state.Dir && db.mate == nil && log.mate == nil {
				db.mate, log.mate = log, db
			}
		}
	}
	slices.SortStableFunc(l.drafts, firstIf(func(d *leftover) bool { return d.suffix() == "" }))
}

func firstIf(is func(*leftover) bool) func(a, b *leftover) int {
	rank := map[bool]int{true: 0, false: 1}
	return func(a, b *leftover) int { return rank[is(a)] - rank[is(b)] }
}

// suffix returns what a log with a mate adds to its database's name.
func (d *leftover) suffix() string {
	if d.mate == nil || len(d.state.Name) < len(d.mate.state.Name) {
		return ""
	}
	return d.state.Name[len(d.mate.state.Name):]
}

// database returns the name and the present version of the database whose write-ahead log r is, and the sum
// of the version that it was written for. A draft of 0.2.0 does not say, and is taken to be for the present one.
func (d *leftover) database(ctx context.Context, r *Recovered) (db site, sum [16]byte, ok bool) {
	db.dir = r.at.dir
	if db.name, ok = strings.CutSuffix(r.at.name, sqlite.WAL); !ok || db.name == "" {
		return db, sum, false
	}
	db.now, _ = db.dir.Stat(ctx, db.name) // It may be gone.
	if tie := d.state.Xattrs[files.TieAttr]; len(tie) == 2*len(sum) {
		return db, [16]byte(tie[len(sum):]), true
	}
	return db, db.now.Content.Sum, db.now.Kind == folder.File
}

// harmsDatabase reports whether r could corrupt a database if it took its name. Damage leaves one of
// a pair at an earlier state than the other, and another device may have replaced a log's database.
// A log that may replace nothing, as after a join, changes its database even if its own name is free.
func (d *leftover) harmsDatabase(ctx context.Context, r *Recovered) bool {
	db, sum, isLog := d.database(ctx, r)
	reader := content.NewReader(r.Lease, r.Content)
	defer reader.Close()
	look, _ := sqlite.LookAt(sqlite.WAL, reader) // What cannot be read cannot be saved either.
	isDatabase, _ := sqlite.IsDatabase(io.NewSectionReader(reader, 0, r.Content.Size))
	if isLog && d.mate == nil && db.now.Kind == folder.File && !d.folder.WroteHere(&db.now) &&
		(db.now.Content.Sum != sum || d.state.Rewrite && look == sqlite.Begun) {
		return true
	}
	if !isLog && !isDatabase {
		return false
	}
	unreadable := func(other *leftover) bool { return other.ends == 0 } // It may be the mate.
	return d.loss() != nil || d.mate == nil && slices.ContainsFunc(d.drafts, unreadable)
}

// place names r, if that goes beside its file. For a log whose database has no draft, it returns a copy of the database.
func (d *leftover) place(ctx context.Context, r *Recovered) (db *Recovered, err error) {
	isLog := d.suffix() != ""
	if d.mate != nil && (isLog || !r.beside) { // The database leads if it can.
		other, err := d.mate.build(ctx)
		if err != nil {
			return nil, err
		}
		defer other.Close()
		if other.beside {
			name := d.mate.besideName(other, strings.TrimSuffix(other.at.name, d.mate.suffix()))
			d.follows, r.beside = !r.beside, true
			r.at.dir, r.at.name = other.at.dir, name+d.suffix()
			return nil, nil
		}
	}
	if !r.beside {
		return nil, nil
	} else if at, sum, ok := d.database(ctx, r); ok && d.mate == nil && !d.pastDamage {
		as := d.besideName(r, at.name)
		r.at.name = as + sqlite.WAL
		return d.copyOf(ctx, at, sum, as)
	}
	if half, ok := d.halfOf(ctx, r.at); ok && r.whole && d.mate == nil && !r.Ignored {
		r.at, r.overHalf = half, true
		return nil, nil
	}
	r.at.name = d.besideName(r, strings.TrimSuffix(r.at.name, d.suffix())) + d.suffix()
	return nil, nil
}

// copyOf returns a version of a file under another name, or nil if that is taken or the version is gone.
func (d *leftover) copyOf(ctx context.Context, at site, sum [16]byte, as string) (*Recovered, error) {
	if there, _ := at.dir.Stat(ctx, as); there.Kind == folder.File { // An earlier start has saved it.
		return nil, nil
	}
	source, err := at.dir.OpenBytes(ctx, at.name, sum)
	if files.HasNoPlace(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer source.Close()
	r := &Recovered{
		Lease: d.folder.LeaseFor(at.name, source).Until(ctx), Content: source.Content,
		Attrs: files.Attrs{Mode: &source.Mode, MTime: &source.MTime}, at: site{dir: at.dir, name: as}, beside: true,
	}
	if err = r.Lease.Fetch(&source.Entry); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}
