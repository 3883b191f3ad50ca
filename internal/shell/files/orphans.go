package files

import (
	"cmp"
	"context"
	"strings"
	"sync"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
)

// A commit to a write-ahead log is an edit of its database, and an edit beats a deletion that knew
// nothing of it. Left alone, the log would be deleted by the next program to open the database's name.

// reviveDatabases looks at each log that changes, until ctx ends.
func (f *Folder) reviveDatabases(ctx context.Context) {
	var (
		mu      sync.Mutex
		changed = map[folder.Link]bool{}
		wake    = make(chan struct{}, 1)
	)
	defer f.shared.r.Watch(func(dir folder.DirID, name string) {
		if strings.HasSuffix(name, sqlite.WAL) {
			mu.Lock()
			defer mu.Unlock()
			changed[folder.Link{Parent: dir, Name: name}] = true
			pace.Poke(wake)
		}
	})()
	for {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
		mu.Lock()
		logs := changed
		changed = map[folder.Link]bool{}
		mu.Unlock()
		for log := range logs {
			if dir := f.In(log.Parent); cmp.Or(dir.reviveDatabase(ctx, log.Name), dir.rescueReturned(ctx, log.Name)) != nil { // It is tried again with the next.
				mu.Lock()
				changed[log] = true
				mu.Unlock()
			}
		}
	}
}

// reviveDatabase brings back the database of a log that has arrived since this device deleted or renamed that.
func (f *Folder) reviveDatabase(ctx context.Context, at string) error {
	log, err := f.Stat(ctx, at)
	if HasNoPlace(err) {
		return nil
	}
	tied, ok := f.tieOf(ctx, at, &log)
	if !ok || log.Size() == 0 || log.Ignored {
		return err
	}
	self := f.shared.r.Self()
	found, err := readInSteps(&f.shared, func(p *folder.Plan, emit func(Entry)) error {
		if v := p.TakenUnawares(at, tied, self); v != nil {
			emit(folder.NewEntry(v, v.Meta, v.Name))
		}
		return nil
	})
	if found == nil {
		return err
	}
	db, err := f.OpenEntry(ctx, &found[0])
	if err != nil {
		return err
	}
	defer db.Close()
	return f.copyTo(ctx, strings.TrimSuffix(at, sqlite.WAL), db, true, new(Result))
}

// rescueReturned saves each log that this device has brought back at a join, as a conflict copy, with
// its database. With history off, that version is gone after the next commit, which no listing need precede.
func (f *Folder) rescueReturned(ctx context.Context, name string) error {
	copies, err := f.shared.copiesOf(name)
	for i := range copies {
		if v := copies[i].Version; v != nil && v.Carries() && v.Author == f.shared.r.Self() {
			_, _, failed := f.SetAsideIfAstray(ctx, copies[i].Name, true)
			err = cmp.Or(err, failed)
		}
	}
	return err
}
