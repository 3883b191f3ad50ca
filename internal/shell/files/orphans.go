package files

import (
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
			if f.In(log.Parent).reviveDatabase(ctx, log.Name) != nil { // It is tried again with the next.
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
	tied, ok := tiedTo(&log)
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
