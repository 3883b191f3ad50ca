package replica

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/upkeep"
	"lockbox/internal/storage/store"
)

const (
	// History is thinned at least this often, and the store scrubbed a little.
	upkeepPeriod = time.Hour
	// quietTime is how long after the last bulk chunk a collection leaves alone those
	// that no version has claimed yet.
	quietTime = 10 * time.Second
)

// space keeps track of the disk's room, and frees what nothing uses.
type space struct {
	r *Replica

	full     bool  // something was refused for want of space
	reserved int64 // the bytes that the reserve was made to rewrite
	pulledAt time.Time

	// free and total are as measured at measuredAt, when the store had written so much.
	free, total, written int64
	measuredAt           time.Time
	// unfitFree is the least room at which the versions that did not fit are tried again.
	// So they are once there is room for unfitSize, which the smallest would take.
	unfitFree, unfitSize int64

	garbage upkeep.Garbage
	quietAt time.Time
	// demanded counts the calls of demandCollection, and served those that have been seen to.
	demanded, served  int
	collecting, urged bool
	// passing counts the bytes that readers have fetched since, of versions that are
	// not wanted here.
	passing int64

	// noticed is the last step of the store's growth that has been acted on.
	noticed atomic.Int64
	// abandoned is set when a writer has let go of its chunks on a full disk.
	abandoned atomic.Bool

	periodAt time.Time
	scrubbed int
}

func (s *space) noteFull() {
	r := s.r
	if r.store.Reserve.MarkShort(); !s.full {
		s.full = true
		r.alarms[Upkeep].Soon()
		r.peers.sayHello()
		r.clock.Signal(Membership)
	}
}

// isFull reports whether the disk has no room but what was reserved.
func (s *space) isFull() bool {
	if s.r.store.Reserve.Check() != nil {
		s.noteFull()
	}
	return s.full
}

// mayTryPull lets a full disk pull now and then, since it can still take deletions.
func (s *space) mayTryPull() bool {
	if !s.r.clock.Passed(s.pulledAt.Add(retryTime)) {
		return false
	}
	s.pulledAt = s.r.cfg.Now()
	return true
}

// room returns the free bytes of the disk, and its size.
func (s *space) room() (free, total int64) {
	r := s.r
	now, written := r.cfg.Now(), r.store.Chunks.Written()
	if written-s.written > 1<<20 || now.Sub(s.measuredAt).Abs() > time.Second {
		var err error
		if s.free, s.total, err = r.cfg.Disk.Space(); err != nil || s.total == 0 {
			s.free, s.total = 1<<50, 1<<50 // Writes will tell.
		}
		s.written, s.measuredAt = written, now
	}
	return s.free - (written - s.written), s.total
}

func (s *space) disk() upkeep.Disk {
	free, total := s.room()
	return upkeep.Disk{Free: free, Total: total, CacheSize: s.r.cfg.CacheSize}
}

// fits reports whether so many bytes can be fetched.
func (s *space) fits(size int64) bool { return s.disk().Fits(size, s.r.cache.ledger.Bytes()) }

func (s *space) fitsHistory(size int64) bool { return s.disk().FitsHistory(size) }

// spare returns the free bytes beyond the margin.
func (s *space) spare() int64 { return s.disk().Spare() }

func (s *space) readable() int64 { return s.disk().Readable() }

// takeBulk reports whether there is room for a peer's bulk chunks.
func (s *space) takeBulk() bool {
	s.quietAt = s.r.cfg.Now().Add(quietTime)
	return s.fits(0)
}

// noteUnfit is called when a version's content has no room.
func (s *space) noteUnfit(size int64) {
	if size += size / 8; s.unfitSize == 0 || size < s.unfitSize {
		s.unfitSize = size
	}
	free, _ := s.room()
	s.unfitFree = free + max(free/16, 1)
	s.r.alarms[Upkeep].Within(retryTime)
	s.r.peers.sayHello()
	s.r.clock.Signal(Membership)
}

// short reports whether current files are missing for want of space.
func (s *space) short() bool {
	return s.full || len(s.r.wants.unfit.Minus(s.r.archive.tree.Past)) > 0
}

// finishBatch ends a batch of chunks, whose last Add returned err. It is called
// without the lock.
func (s *space) finishBatch(b *store.Batch, err error) error {
	r := s.r
	if err = cmp.Or(err, b.Finish()); err != nil {
		r.mu.Do(func() { r.health.diskError(err) })
	}
	if written := r.store.Chunks.Written(); s.noticed.Swap(written/upkeep.MinGarbage) != written/upkeep.MinGarbage {
		r.mu.Do(func() {
			s.quietAt = r.cfg.Now().Add(quietTime)
			r.alarms[Upkeep].Within(quietTime)
			r.cache.soon()
		})
	}
	r.moved.Add(1)
	return err
}

// rewritable is what an eviction has to write anew: the segments and the log.
func (s *space) rewritable() int64 { return s.r.archive.shelf.Size() + s.r.log.Size() }

// noteGrowth is called after the segments or the log have grown.
func (s *space) noteGrowth() {
	if s.rewritable() > s.reserved {
		s.r.alarms[Upkeep].Soon()
	}
}

// used returns the bytes of the packs and segments.
func (s *space) used() int64 { return s.r.store.Chunks.Inventory().Size() + s.r.archive.shelf.Size() }

// demandCollection has a collection begin soon. It is over once served reaches the result.
func (s *space) demandCollection() int {
	s.demanded++
	s.r.alarms[Upkeep].Soon()
	return s.demanded
}

func (s *space) work() time.Time {
	r := s.r
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.cfg.Now()
	first, periodic := s.periodAt.IsZero(), !now.Before(s.periodAt)
	if !r.alarms[Upkeep].Rung(now) && !periodic && !r.wants.chunkLost.Load() && !s.abandoned.Load() {
		return clock.Earliest(r.alarms[Upkeep].At, s.periodAt)
	} else if periodic {
		s.periodAt = now.Add(upkeepPeriod)
	}
	if first {
		s.quietAt = now.Add(quietTime)
	}
	if s.abandoned.Swap(false) {
		s.garbage.Release(1)
	}
	var errs []error
	if r.wants.chunkLost.Swap(false) {
		errs = append(errs, r.wants.recheck())
	}
	turn, demanded := s.demanded, s.demanded > s.served
	s.collecting = demanded
	r.historian.work(periodic)
	if demanded || s.urged || s.collectionDue(periodic && !first) {
		errs = append(errs, s.collect())
	}
	if demanded {
		s.served = turn
		r.rewrapper.compact()
		r.checkpoints.Wanted = true
		r.alarms[Mend].Soon()
	}
	// The errors are noted first, or one from before the refill would mark the disk full again.
	for _, err := range errs {
		r.health.diskError(err)
	}
	r.health.diskError(s.refillReserve())
	if periodic && !first {
		r.health.diskError(s.scrub())
	}
	if free, _ := s.room(); len(r.wants.unfit) > 0 && (free >= s.unfitFree || s.unfitSize > 0 && s.fits(s.unfitSize) || periodic) && !s.full {
		s.unfitFree = free + max(free/16, 1)
		r.wants.retryUnfit()
		r.peers.sayHello()
	}
	if s.short() || store.IsFull(errors.Join(errs...)) || r.historian.spared && r.cfg.Retention.Age == folder.None && r.peers.anyFlow() {
		r.historian.backlog.Versions += btoi(r.historian.spared)
		r.alarms[Upkeep].By(now.Add(retryTime))
	}
	r.clock.Signal(Progress)
	return clock.Earliest(r.alarms[Upkeep].At, s.periodAt)
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (s *space) collectionDue(periodic bool) bool {
	r := s.r
	unclaimed := s.garbage.Unclaimed(r.store.Chunks.Inventory().Size(), s.short(), periodic)
	if unclaimed && r.cfg.Now().Before(s.quietAt) && !s.full {
		r.alarms[Upkeep].At, unclaimed = clock.Earliest(r.alarms[Upkeep].At, s.quietAt), false
	}
	return unclaimed || s.garbage.Released > 0 && s.garbage.Due(s.short() || !s.fits(0), periodic) || periodic && r.store.Chunks.Crowded()
}

// refillReserve sizes the reserve, and ends a spell of being full. It lets go of the
// lock meanwhile.
func (s *space) refillReserve() error {
	r := s.r
	size := s.rewritable()
	if !s.full && s.reserved > 0 && size <= s.reserved { // An empty store needs room for its log too.
		return nil
	}
	grow := func(n int64) int64 { return n + n/4 + 16<<10 }
	segments, log := grow(r.archive.shelf.Size()), grow(r.log.Size())
	err := unlocked(r, func() error { return r.store.Reserve.Refill(segments, log) })
	if s.reserved = segments + log; err == nil && s.full && r.store.Reserve.Check() == nil {
		s.full, s.measuredAt = false, time.Time{}
		r.wants.retryUnfit()
		r.committer.unblockSoon()
		r.puller.hasten()
		r.snapshots.touch()
		r.alarms[Mend].Soon()
		r.cfg.Wake(Rewrap)
		r.cfg.Wake(Snapshot)
		r.peers.sayHello()
		r.clock.Signal(Membership)
	}
	return err
}
