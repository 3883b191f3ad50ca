//go:build linux || darwin

package mount

import (
	"context"
	"slices"
	"time"
)

const (
	// keepAfter is how long a change waits for its program to close the file.
	// With the two ticks that a mapped page can take, a write is on the disk
	// within five seconds.
	keepAfter = 2 * time.Second
	keepTick  = time.Second
)

// A keeper looks after the files that programs hold.
type keeper struct {
	*table
	saver  *saver
	drafts *drafts
}

// keep puts changes to files that stay open out of a crash's reach, and repeats
// the saves that have failed. It sleeps while no file is held.
func (k *keeper) keep(ctx context.Context, recovered bool) {
	for tick := 0; ; tick++ {
		k.mu.Lock()
		k.keeping = len(k.held) > 0
		idle := !k.keeping && recovered
		k.mu.Unlock()
		if idle {
			select {
			case <-ctx.Done():
			case <-k.wakeKeeper:
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(keepTick):
		}
		if !recovered {
			recovered = k.drafts.recoverDrafts()
		}
		if tick%2 == 0 {
			k.collectMapped()
		}
		k.keepAll(keepAfter)
	}
}

// collectMapped has the kernel hand over what was written through mappings.
func (k *keeper) collectMapped() {
	k.mu.Lock()
	mapped := slices.ContainsFunc(k.heldFiles(), func(f *openFile) bool { return f.mappers > 0 })
	k.mu.Unlock()
	if mapped {
		k.inotify.writeBack()
	}
}

// keepAll protects the changes that have reached an age.
func (k *keeper) keepAll(age time.Duration) {
	k.mu.Lock()
	held := k.heldFiles()
	k.mu.Unlock()
	for _, f := range held {
		_ = k.budget.makeRoom() // A full disk fails the save or the draft too.
		k.keepFile(f, age)
	}
}

func (k *keeper) keepFile(f *openFile, age time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return
	}
	k.mu.Lock()
	dirty, abandoned, due := f.dirty, f.writers == 0, time.Since(f.dirtySince) >= age
	k.mu.Unlock()
	switch {
	case !dirty:
	case abandoned, due && f.changes.onlyAppends():
		_ = k.saver.saveLocked(f) // The file keeps the failure, for status.
	case due || f.changes.mapped:
		err := k.drafts.writeDraft(f)
		k.mu.Lock()
		f.failure = err
		k.mu.Unlock()
	}
	k.saver.letGo(f)
	k.budget.count(f) // Writing a draft reads the file.
}
