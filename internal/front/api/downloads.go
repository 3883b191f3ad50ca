package api

import (
	"errors"
	"sync"
)

// A client may stop reading at any moment, and what was read ahead for it then
// stays in memory. So only a few downloads read ahead, and the rest hold one chunk.
const (
	eagerDownloads = 8
	maxDownloads   = 512
	// smallDownload is the size of a file that is not worth counting.
	smallDownload = 64 << 10
)

var errBusy = errors.New("too many downloads are in progress: end those that have stalled, and try again")

type downloads struct {
	mu         sync.Mutex
	all, eager int
}

// start admits a download, which must call done.
func (d *downloads) start() (frugal bool, done func(), err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.all == maxDownloads {
		return false, nil, errBusy
	}
	eager := min(1, eagerDownloads-d.eager)
	d.all, d.eager = d.all+1, d.eager+eager
	return eager == 0, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.all, d.eager = d.all-1, d.eager-eager
	}, nil
}
