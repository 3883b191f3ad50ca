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

// upkeeper does the Upkeep job: it frees what nothing uses, and keeps up the reserve.
type upkeeper struct {
	r *Replica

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

// takeBulk reports whether there is room for a peer's bulk chunks.
func (s *upkeeper) takeBulk() bool {
	s.quietAt = s.r.cfg.Now().Add(quietTime)
	return s.r.space.Fits(0)
}

// finishBatch ends a batch of chunks, whose last Add returned err. It is called
// without the lock.
func (s *upkeeper) finishBatch(b *store.Batch, err error) error {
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

// noteGrowth is called after the segments or the log have grown.
func (s *upkeeper) noteGrowth() {
	if r := s.r; r.space.Outgrown(r.archive.shelf.Size() + r.log.Size()) {
		r.alarms[Upkeep].Soon()
	}
}

// used returns the bytes of the packs and segments.
func (s *upkeeper) used() int64 {
	return s.r.store.Chunks.Inventory().Size() + s.r.archive.shelf.Size()
}

// demandCollection has a collection begin soon. It is over once served reaches the result.
func (s *upkeeper) demandCollection() int {
	s.demanded++
	s.r.alarms[Upkeep].Soon()
	return s.demanded
}

func (s *upkeeper) work() time.Time {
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
	if r.space.Retry(len(r.wants.unfit) > 0, periodic) {
		r.wants.retryUnfit()
		r.peers.sayHello()
	}
	if r.wants.short() || store.IsFull(errors.Join(errs...)) || r.historian.spared && r.cfg.Retention.Age == folder.None && r.peers.anyFlow() {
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

func (s *upkeeper) collectionDue(periodic bool) bool {
	r := s.r
	unclaimed := s.garbage.Unclaimed(r.store.Chunks.Inventory().Size(), r.wants.short(), periodic)
	if unclaimed && r.cfg.Now().Before(s.quietAt) && !r.space.KnownFull() {
		r.alarms[Upkeep].At, unclaimed = clock.Earliest(r.alarms[Upkeep].At, s.quietAt), false
	}
	return unclaimed || s.garbage.Released > 0 && s.garbage.Due(r.wants.short() || !r.space.Fits(0), periodic) || periodic && r.store.Chunks.Crowded()
}

// refillReserve sizes the reserve, and ends a spell of being full. It lets go of the
// lock meanwhile.
func (s *upkeeper) refillReserve() error {
	r := s.r
	relieved, err := r.space.Refill(r.archive.shelf.Size(), r.log.Size())
	if relieved {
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

// noteFilled is called when the disk has become full.
func (s *upkeeper) noteFilled() {
	s.r.alarms[Upkeep].Soon()
	s.r.peers.sayHello()
	s.r.clock.Signal(Membership)
}
