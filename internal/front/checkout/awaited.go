package checkout

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
)

const (
	// maxAwaited bounds the memory of a device that is long alone. An older put stays noted as not synced.
	maxAwaited = 64
	lookAgain  = 5 * time.Second
)

// awaited has the puts that ended before they were synced. They are looked at now and then, since
// a standing wait would keep the replica from batching saves.
type awaited struct {
	mu    sync.Mutex
	puts  []awaitedPut
	timer *time.Timer
}

type awaitedPut struct {
	folder *files.Folder
	result files.Result
	seen   []sighting
}

func (l *Ledger) await(put awaitedPut) {
	a := &l.awaited
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.puts = append(a.puts, put); len(a.puts) > maxAwaited {
		a.puts = slices.Delete(a.puts, 0, 1)
	}
	if a.timer == nil {
		a.timer = time.AfterFunc(lookAgain, l.NoteSynced)
	}
}

// NoteSynced notes which of the earlier puts have reached a second device by now.
func (l *Ledger) NoteSynced() {
	atOnce, cancel := context.WithCancel(context.Background())
	cancel()
	a := &l.awaited
	a.mu.Lock()
	defer a.mu.Unlock()
	a.puts = slices.DeleteFunc(a.puts, func(put awaitedPut) bool {
		_, err := put.folder.Wait(atOnce, put.result, replica.Synced, 0)
		if err == nil {
			_ = l.confirm(put.seen) // What it cannot write goes with the next note.
		}
		return !errors.Is(err, context.Canceled)
	})
	if len(a.puts) > 0 {
		a.timer.Reset(lookAgain)
	} else if a.timer != nil {
		a.timer.Stop()
		a.timer = nil
	}
}
