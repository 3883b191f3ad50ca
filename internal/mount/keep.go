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

// keep puts changes to files that stay open out of a crash's reach, and repeats
// the saves that have failed. It sleeps while no file is held.
func (fs *fileSystem) keep(ctx context.Context, recovered bool) {
	for tick := 0; ; tick++ {
		fs.mu.Lock()
		fs.keeping = len(fs.held) > 0
		idle := !fs.keeping && recovered
		fs.mu.Unlock()
		if idle {
			select {
			case <-ctx.Done():
			case <-fs.wakeKeeper:
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(keepTick):
		}
		if !recovered {
			recovered = fs.recoverDrafts()
		}
		if tick%2 == 0 {
			fs.collectMapped()
		}
		fs.keepAll(keepAfter)
	}
}

// collectMapped has the kernel hand over what was written through mappings.
func (fs *fileSystem) collectMapped() {
	fs.mu.Lock()
	mapped := slices.ContainsFunc(fs.heldFiles(), func(f *openFile) bool { return f.mappers > 0 })
	fs.mu.Unlock()
	if mapped {
		fs.echo.writeBack()
	}
}

// keepAll protects the changes that have reached an age.
func (fs *fileSystem) keepAll(age time.Duration) {
	fs.mu.Lock()
	held := fs.heldFiles()
	fs.mu.Unlock()
	for _, f := range held {
		fs.keepFile(f, age)
	}
}

func (fs *fileSystem) keepFile(f *openFile, age time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return
	}
	fs.mu.Lock()
	dirty, abandoned, due := f.dirty, f.writers == 0, time.Since(f.dirtySince) >= age
	fs.mu.Unlock()
	switch {
	case !dirty:
	case abandoned, due && f.changes.onlyAppends():
		_ = fs.saveLocked(f) // The file keeps the failure, for status.
	case due || f.changes.mapped:
		err := fs.writeDraft(f)
		fs.mu.Lock()
		f.failure = err
		fs.mu.Unlock()
	}
	fs.letGo(f)
}
