package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/upkeep"
	"lockbox/internal/storage/store"
)

// History is thinned at least this often, and the store scrubbed a little.
const upkeepPeriod = time.Hour

// unwantedTime is how often the members' reports are looked at while a deletion has yet to free its room.
const unwantedTime = time.Second

// upkeeper does the Upkeep job: it frees what nothing uses, and keeps up the reserve.
type upkeeper struct {
	r *Replica

	// noticed is the last step of the store's growth that has been acted on.
	noticed atomic.Int64
	// abandoned counts the bytes that leases have let go of, and that the collector has yet to hear of.
	abandoned atomic.Int64

	periodAt time.Time
	scrubbed int
}

// noteWrite is told how a write of chunks has ended. It is called without the lock.
func (s *upkeeper) noteWrite(err error) {
	r := s.r
	if err != nil {
		r.mu.Do(func() { r.health.diskError(err) })
	}
	if written := r.store.Chunks.Written(); s.noticed.Swap(written/upkeep.MinGarbage) != written/upkeep.MinGarbage {
		r.mu.Do(func() {
			r.collector.NoteArrival(r.cfg.Now())
			r.alarms[Upkeep].Within(upkeep.QuietTime)
			r.cache.soon()
		})
	}
}

// abandon notes chunks that only a lease has kept. It is called with or without the lock.
func (s *upkeeper) abandon(size int64) {
	if size > 0 {
		s.abandoned.Add(size)
		s.r.cfg.Wake(Upkeep)
	}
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

func (s *upkeeper) work() time.Time {
	r := s.r
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.cfg.Now()
	first, periodic := s.periodAt.IsZero(), !now.Before(s.periodAt)
	if !r.alarms[Upkeep].Rung(now) && !periodic && !r.wants.chunkLost.Load() && s.abandoned.Load() == 0 {
		return clock.Earliest(r.alarms[Upkeep].At, s.periodAt)
	} else if !first && !r.depot.collected() && r.awaitsDepot(0) { // A parcel may build on what would be freed.
		r.alarms[Upkeep].By(now.Add(tendDelay))
		return r.alarms[Upkeep].At
	} else if periodic {
		s.periodAt = now.Add(upkeepPeriod)
		r.depot.stir() // Time alone can end this device's need of a parcel.
	}
	if first {
		r.collector.NoteArrival(now)
	}
	r.collector.Release(s.abandoned.Swap(0))
	var errs []error
	if r.wants.chunkLost.Swap(false) {
		errs = append(errs, r.wants.recheck())
	}
	turn := r.collector.TakeTurn()
	r.historian.work(periodic)
	if r.collector.Again(now) || turn > 0 || r.collector.Urged() || s.collectionDue(periodic && !first) {
		errs = append(errs, s.collect())
	}
	if turn > 0 {
		r.collector.Serve(turn)
		r.rewrapper.compact()
		r.checkpoints.Wanted = true
		r.alarms[Reconcile].Soon()
	}
	// The errors are noted first, or one from before the refill would mark the disk full again.
	for _, err := range errs {
		r.health.diskError(err)
	}
	r.health.diskError(s.refillReserve())
	if periodic && !first {
		r.health.diskError(s.scrub())
	}
	if r.space.Retry(len(r.wants.Unfit) > 0, periodic) {
		r.wants.retryUnfit()
		r.peers.sayHello()
	}
	if r.wants.short() || store.IsFull(errors.Join(errs...)) || r.historian.spared && r.cfg.Retention.Age == folder.None && r.peers.anyFlow() {
		r.historian.backlog.Versions += btoi(r.historian.spared)
		r.alarms[Upkeep].By(now.Add(retryTime))
	}
	if len(r.historian.unwanted) > 0 && r.peers.anyFlow() {
		r.alarms[Upkeep].By(now.Add(unwantedTime))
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
	return r.collector.Abandoned(r.store.Chunks.Inventory().Size(), r.wants.short(), r.space.KnownFull(), periodic, r.cfg.Now()) ||
		r.collector.Released > 0 && r.collector.Due(r.wants.short() || !r.space.Fits(0), periodic) || periodic && r.store.Chunks.Crowded()
}

// refillReserve sizes the reserve, and ends a spell of being full. It lets go of the
// lock meanwhile.
func (s *upkeeper) refillReserve() error {
	r := s.r
	r.store.Reserve.Measured(r.archive.shelf.Size(), r.log.Size())
	relieved, err := r.space.Refill(r.archive.shelf.Size(), r.log.Size())
	if relieved {
		r.wants.retryUnfit()
		r.committer.unblockSoon()
		r.puller.hasten()
		r.depot.stir()
		r.index.touch()
		r.alarms[Reconcile].Soon()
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
