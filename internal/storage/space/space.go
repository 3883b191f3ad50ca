// Package space keeps track of the room on a device's disk: whether it is full, what fits,
// and when to try again what did not.
package space

import (
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/cache"
	"lockbox/internal/rules/upkeep"
	"lockbox/internal/storage/store"
)

// Config is all that a Gauge takes.
type Config struct {
	// Lock guards the Gauge and Cache.
	Lock  *lock.Mutex
	Disk  disk.FS
	Store *store.Store
	Now   func() time.Time
	// CacheSize is zero if the device keeps every file.
	CacheSize int64
	Cache     *cache.Ledger
	// Filled is called, with the lock, when the disk becomes full.
	Filled func()
}

// A Gauge's methods are called with the lock.
type Gauge struct {
	cfg      Config
	full     bool
	reserved int64 // the bytes that the reserve was made to rewrite
	// free and total are as measured at measuredAt, when the store had written so much.
	free, total, written int64
	measuredAt           time.Time
	// unfitFree is the least room at which the versions that did not fit are tried again.
	// So they are once there is room for unfitSize, which the smallest would take.
	unfitFree, unfitSize int64
	owed                 func() error // see Owe
}

// New returns a Gauge that has yet to measure anything.
func New(cfg Config) *Gauge { return &Gauge{cfg: cfg} }

// NoteFull is called when something has been refused for want of space. The disk counts as
// full until Refill finds room.
func (g *Gauge) NoteFull() {
	if g.cfg.Store.Reserve.MarkShort(); !g.full {
		g.full = true
		g.cfg.Filled()
	}
}

// Full reports whether the disk has no room but what was reserved.
func (g *Gauge) Full() bool {
	if g.cfg.Store.Reserve.Check() != nil {
		g.NoteFull()
	}
	return g.full
}

// KnownFull is Full as it was last found, and never calls Filled.
func (g *Gauge) KnownFull() bool { return g.full }

// Disk returns the room that there is now. It measures at most once for each second or megabyte.
func (g *Gauge) Disk() upkeep.Disk {
	now, written := g.cfg.Now(), g.cfg.Store.Chunks.Written()
	if written-g.written > 1<<20 || now.Sub(g.measuredAt).Abs() > time.Second {
		var err error
		if g.free, g.total, err = g.cfg.Disk.Space(); err != nil || g.total == 0 {
			g.free, g.total = 1<<50, 1<<50 // Writes will tell.
		}
		g.written, g.measuredAt = written, now
	}
	return upkeep.Disk{Free: g.free - (written - g.written), Total: g.total, CacheSize: g.cfg.CacheSize}
}

// Fits reports whether so many bytes can be fetched.
func (g *Gauge) Fits(size int64) bool { return g.Disk().Fits(size, g.cfg.Cache.Bytes()) }

// more returns an amount of room that is noticeably more than free.
func more(free int64) int64 { return free + max(free/16, 1) }

// NoteUnfit is called when a version's content has no room.
func (g *Gauge) NoteUnfit(size int64) {
	if size += size / 8; g.unfitSize == 0 || size < g.unfitSize {
		g.unfitSize = size
	}
	g.unfitFree = more(g.Disk().Free)
}

// Collected is called after a collection. futile says that it can have freed only the chunks of
// versions that do not fit, and dropped that a cache has made room for those.
func (g *Gauge) Collected(futile, dropped bool) {
	g.measuredAt = time.Time{}
	if free := g.Disk().Free; dropped {
		g.unfitFree = 0
	} else if futile {
		g.unfitFree = max(g.unfitFree, more(free))
	}
}

// Retry reports whether to try again the versions that did not fit, if there are any. With
// anyway, that needs no more room than there was.
func (g *Gauge) Retry(any, anyway bool) bool {
	free := g.Disk().Free
	due := any && (free >= g.unfitFree || g.unfitSize > 0 && g.Fits(g.unfitSize) || anyway) && !g.full
	if due {
		g.unfitFree, g.unfitSize = more(free), 0
	}
	return due
}

// Outgrown reports whether the reserve is too small to rewrite so many bytes.
func (g *Gauge) Outgrown(size int64) bool { return size > g.reserved }

// Owe has Refill keep the disk full until write, which found no room, has succeeded. It is
// called without the lock.
func (g *Gauge) Owe(write func() error) { g.owed = write }

// Refill sizes the reserve for segments and a log of the given sizes, and reports whether that
// has ended a spell of being full. It lets go of the lock meanwhile.
func (g *Gauge) Refill(segments, log int64) (relieved bool, err error) {
	if !g.full && g.reserved > 0 && !g.Outgrown(segments+log) { // An empty store needs room for its log too.
		return false, nil
	}
	grow := func(n int64) int64 { return n + n/4 + 16<<10 }
	reserve := &g.cfg.Store.Reserve
	var unpaid error
	if g.owed != nil {
		if unpaid = lock.Without(g.cfg.Lock, g.owed); unpaid == nil {
			g.owed = nil
		}
	}
	err = lock.Without(g.cfg.Lock, func() error { return reserve.Refill(grow(segments), grow(log)) })
	if unpaid != nil {
		reserve.MarkShort()
		err = unpaid
	}
	if g.reserved = grow(segments) + grow(log); err != nil || !g.full || reserve.Check() != nil {
		return false, err
	}
	g.full, g.measuredAt, g.unfitSize = false, time.Time{}, 0
	return true, nil
}
