package replica

import (
	"sync/atomic"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/wanted"
	"lockbox/internal/storage/fetch"
)

// The most versions that are fetched at once, and how many of them may be large.
const (
	maxFetches = 2048
	maxLarge   = 4
)

// wants decides which content to fetch, and in what order. A version whose content
// is not here is being fetched, or is in one of its queues.
type wants struct {
	r       *Replica
	fetcher fetch.Fetcher
	wanted.Queues
	// damaged has the versions that were whole here, and are not.
	damaged causal.Set
	// watching has sets that also get each version that is found damaged.
	watching []*causal.Set
	sweepAt  time.Time
	// unheldAt is when to look for queued content that no member offers.
	unheldAt time.Time
	// strandedAt is when to look for stranded content, and unoffered what the last look found: see passing.go.
	strandedAt time.Time
	unoffered  causal.Set
	// flows counts those that have started.
	flows    int
	patience patience
	// demanded has the versions that readers have waited for, until they are here.
	demanded causal.Set
	// endedAt says when each member's last flow ended.
	endedAt map[circle.DeviceID]time.Time

	// chunkLost is set, without the lock, when a chunk has failed its check.
	chunkLost atomic.Bool
	// checkedDrops counts the dropped chunks that damaged takes account of.
	checkedDrops uint64
}

// consider is called with a version whose content is not known to be here. x is
// how it has arrived, or nil.
func (w *wants) consider(v *folder.Version, x *arrival) {
	r, tree := w.r, w.r.archive.tree
	if r.committer.has(v.Dot) || v.Kind == folder.Stub && !v.Strike {
		return
	}
	r.cache.forget(v.Dot)
	commit, found := w.fetcher.Try(v.Content)
	all, _ := w.fetcher.Active(fetch.Spare)
	switch {
	case found == fetch.Whole && (v.Strike || !tree.Stubs.Has(v.Dot)):
		w.arrived(v.Dot, commit)
	case tree.Stubs.Has(v.Dot):
	case x != nil && x.coming && !tree.Past.Has(v.Dot) && w.accepts(v):
		w.Current.Add(v.Dot)
		w.noteAge(v)
		w.expect(v.Dot, x.from)
	case all < 2*maxFetches && w.takesOffer(v, x):
		if w.start(v, x.from.source); x.lane == lane.Urgent && !x.notes.Synced || all < wanted.MaxFresh && w.fresh(v) {
			w.fetcher.Promote(v.Dot, fetch.Awaited)
		}
	case found == fetch.Unsure:
		w.start(v, nil) // It may be a long walk from whole.
	case tree.Past.Has(v.Dot) && !w.damaged.Has(v.Dot):
		w.History.Add(v.Dot)
		w.poke()
	default:
		w.Current.Add(v.Dot)
		w.noteAge(v)
		w.poke()
	}
	r.cache.soon()
	if tree.Waiting.Has(v.Dot) {
		r.catchUp.noteWaiting(v, x)
		for _, ref := range v.Replaces {
			if tree.Waiting.Has(ref.Dot) && !w.expectsSmall(ref.Dot) {
				w.demote(ref.Dot)
			}
		}
	}
}

// expectsSmall reports whether a version's content has been promised, and will come even if
// the version is replaced.
func (w *wants) expectsSmall(d causal.Dot) bool {
	if !w.Expected.Has(d) {
		return false
	}
	v := w.r.archive.tree.Get(d)
	return v != nil && v.Content.Size <= fetch.Small
}

// hasten is called with a save that someone may be waiting for. What it follows and is
// not on its way is fetched ahead of all else.
func (w *wants) hasten(save causal.Dot) {
	if all, _ := w.fetcher.Active(fetch.Spare); all+len(w.Current)+len(w.Large) == 0 {
		return
	}
	for _, d := range w.r.archive.firm.Awaited(save, maxFollowed) {
		if (w.Current.Has(d) || w.Large.Has(d)) && !w.Expected.Has(d) {
			if v := w.r.archive.tree.Get(d); v != nil && v.Content.Size <= fetch.Small && w.Unqueue(d) {
				w.start(v, nil)
			}
		}
		w.fetcher.Promote(d, fetch.Awaited)
	}
}

// takesOffer reports whether to fetch v at once from the peer that has sent it.
func (w *wants) takesOffer(v *folder.Version, x *arrival) bool {
	tree := w.r.archive.tree
	if x == nil || x.from == nil || !x.notes.Held || tree.Past.Has(v.Dot) || x.notes.Synced && w.r.cache.on() {
		return false
	}
	return x.notes.Pushed || tree.Waiting.Has(v.Dot)
}

func (w *wants) start(v *folder.Version, offered *fetch.Source) {
	w.fetcher.Start(v.Dot, v.Content, w.rank(v), offered)
	w.sweepSoon()
}

// arrived is called when a version's content is all here.
func (w *wants) arrived(d causal.Dot, commit lane.Lane) {
	r := w.r
	w.Unqueue(d)
	w.demanded.Remove(d)
	r.noteFetched()
	if v := r.archive.tree.Get(d); v != nil && (v.Kind != folder.Stub || v.Strike) {
		r.committer.hold(v, commit)
		w.recheckMoves(v)
		r.archive.firm.Here(d)
		r.archive.advance()
	}
	w.recheckUnheldLater()
	w.sweepSoon()
	w.poke()
}

// cameAgain is called when a version that lacks its content has arrived once more, perhaps with
// its chunks. A fetch would go on waiting for whoever it has asked.
func (w *wants) cameAgain(v *folder.Version) {
	if _, found := w.fetcher.Try(v.Content); found == fetch.Whole {
		w.fetcher.Stop(v.Dot)
	}
	w.requeue(causal.SetOf(v.Dot))
}

// recheckMoves looks again at the provisional moves of a version that has come, since they
// have its bytes, and no peer need offer them.
func (w *wants) recheckMoves(of *folder.Version) {
	a := &w.r.archive
	for _, d := range a.firm.Followers(of.Dot) {
		if !w.Current.Has(d) && !w.Large.Has(d) && !w.fetcher.Has(d) {
			continue
		} else if v := a.tree.Get(d); v != nil && v.Provisional {
			if v.Content == of.Content && w.fetcher.Stop(d) { // Its requests may wait behind a backlog.
				w.Current.Add(d)
			}
			if !w.fetcher.Has(d) {
				w.Unchecked.Add(d)
			}
		}
	}
}

// recheckUnheldLater is called when content has come, or a holder may have gone. The bytes of
// a version that no member offers can come with any other, and no fetch would find them.
// The longer the queues, the later.
func (w *wants) recheckUnheldLater() {
	if !w.unheldAt.IsZero() {
		return
	}
	if queued := w.Current.Len() + w.Large.Len() + w.putOffUnoffered().Len(); queued > 0 {
		w.unheldAt = w.r.cfg.Now().Add(lossDelay + time.Duration(queued)*time.Millisecond)
		w.r.clock.WakeAt(w.unheldAt)
	}
}

// putOffUnoffered returns the waiting versions that were put off for a successor, and that no peer in reach has.
// That successor may be lost, and they then show as soon as their bytes are here.
func (w *wants) putOffUnoffered() causal.Set {
	waiting := w.History.Intersect(w.r.archive.firm.Waiting())
	return waiting.Minus(w.r.peers.offered(waiting))
}

// retired is called when v has become history.
func (w *wants) retired(v *folder.Version) {
	if w.demote(v.Dot); w.damaged.Has(v.Dot) {
		w.r.alarms[Reconcile].Later()
	}
}

// demote puts off a version that has been replaced. A small one that is on its way
// may as well come, or a file that is saved often would never show. So may one that a reader waits for.
func (w *wants) demote(d causal.Dot) {
	if w.fetcher.Finishing(d) || w.demanded.Has(d) && w.fetcher.Has(d) {
		return
	}
	unchecked := w.Unchecked.Has(d)
	if stopped := w.fetcher.Stop(d); w.Unqueue(d) || stopped {
		if w.History.Add(d); stopped || unchecked {
			w.Unchecked.Add(d)
		}
		w.sweepSoon()
	}
}

// forget is called when a version's content is no longer wanted.
func (w *wants) forget(d causal.Dot) {
	w.fetcher.Stop(d)
	w.Unqueue(d)
	w.damaged.Remove(d)
	w.demanded.Remove(d)
	w.r.cache.forget(d)
}

// poke has the flows look through the queues again.
func (w *wants) poke() {
	w.reviewStrandedSoon()
	if all, _ := w.fetcher.Active(fetch.Spare); all+len(w.Current)+len(w.Large)+len(w.History) == 0 {
		return
	}
	for f := range w.r.peers.flows() {
		f.mayOffer = true
		f.wake(lane.Urgent)
	}
	if s := w.r.depot.open(); s != nil && len(s.report.Content)+len(w.r.depot.listing.Parts()) > 0 {
		s.mayOffer = true
		s.link.Wake(lane.Bulk)
	}
}

// lacking returns the current versions whose content is not here, and would fit.
func (w *wants) lacking() causal.Set {
	return w.Current.Union(w.Large).Union(w.fetcher.Dots()).Minus(w.r.archive.tree.Past)
}

// coming returns those of them that a peer in reach can supply.
func (w *wants) coming() causal.Set {
	lacking := w.r.affordable(w.lacking())
	return w.r.peers.offered(lacking).Union(lacking.Intersect(w.fetcher.Dots())).Union(w.r.depot.partsComing())
}

// mayBeHere reports whether a version's content may be whole, though that has yet to be seen.
func (w *wants) mayBeHere(d causal.Dot) bool { return w.Unchecked.Has(d) || w.fetcher.Finishing(d) }

// checking reports whether some content may be here that the report lacks.
func (w *wants) checking() bool { return len(w.Unchecked) > 0 || w.fetcher.Walking() }

// requests returns what to ask of a source. If a reader has brought all that a fetch lacked, it may be
// left in the middle of its walk, and no answer will come to start the rest.
func (w *wants) requests(s *fetch.Source, last fetch.Rank, now time.Time) []content.ChunkID {
	ids := w.fetcher.Requests(s, last, now)
	if len(ids) == 0 && !s.Waiting() && w.fetcher.Walkable() {
		w.sweepSoon()
	}
	return ids
}

// sweepSoon has the fetches looked over soon. The more there are, the later, or a
// large refill would do little else.
func (w *wants) sweepSoon() {
	all, _ := w.fetcher.Active(fetch.Spare)
	w.sweepWithin(time.Duration(all/256) * time.Millisecond)
}

func (w *wants) sweepWithin(delay time.Duration) {
	if at := w.r.cfg.Now().Add(delay); w.sweepAt.IsZero() || at.Before(w.sweepAt) {
		w.sweepAt = at
		w.r.clock.WakeAt(at)
	}
}

func (w *wants) tick() {
	r := w.r
	demanded := w.fetcher.Demanded()
	w.fetcher.Tick(r.cfg.Now(), r.clock.Passed)
	w.reviewExpected()
	w.reviewStranded()
	if !w.unheldAt.IsZero() && r.clock.Passed(w.unheldAt) {
		w.unheldAt = time.Time{}
		queued := w.Current.Union(w.Large).Minus(w.Expected)
		unheld, _ := r.book.Count(queued)
		waiting := queued.Intersect(r.archive.firm.Waiting()) // Its holder may never be in reach again.
		w.requeue(unheld.Union(waiting.Minus(r.peers.offered(waiting))))
		if putOff := w.putOffUnoffered(); len(putOff) > 0 {
			w.Unchecked.AddAll(putOff)
			w.sweepSoon()
		}
	}
	if read := r.leases.TakeRead().Minus(r.book.Content).Minus(w.fetcher.Dots()); len(read) > 0 {
		w.Unchecked.AddAll(read) // They may be whole now.
		w.sweepSoon()
	}
	if w.fetcher.Demanded() < demanded {
		r.clock.Signal(Progress)
	}
	if w.sweepAt.IsZero() || !r.clock.Passed(w.sweepAt) {
		return
	}
	w.sweepAt = time.Time{}
	unserved, unfit := w.fetcher.Sweep()
	for _, d := range unserved {
		if r.archive.live(d) {
			w.Current.Add(d)
		} else {
			w.History.Add(d)
		}
		if r.archive.firm.Waiting().Has(d) {
			r.alarms[Reconcile].Later() // It may be lost, which nobody asks while it is being fetched.
		}
	}
	for _, d := range unfit {
		w.noteUnfit(d)
	}
	for _, d := range w.Unchecked.Take(step) {
		v := r.archive.tree.Get(d)
		if w.Unchecked.Remove(d); v == nil || r.committer.has(d) {
			w.Unqueue(d)
		} else if _, found := w.fetcher.Try(v.Content); found != fetch.Lacking || v.Kind == folder.Stub {
			w.Unqueue(d)
			w.consider(v, nil)
		} else if w.Current.Has(d) || w.Large.Has(d) {
			w.noteAge(v)
		}
	}
	if len(w.Unchecked) > 0 || w.fetcher.Walkable() {
		w.sweepSoon()
	} else if w.checking() {
		w.sweepWithin(50 * time.Millisecond) // it waits for a peer
	}
	if len(unserved)+len(unfit) > 0 {
		w.poke()
	}
	for f := range r.peers.flows() {
		f.answerPing()
	}
	r.clock.Signal(Progress)
}

// noteUnfit is called with a version that is in no queue, and that the disk has no room for.
func (w *wants) noteUnfit(d causal.Dot) {
	r := w.r
	if v := r.archive.tree.Get(d); v != nil {
		w.Unfit.Add(d)
		r.space.NoteUnfit(v.Content.Size)
		r.alarms[Upkeep].Within(retryTime)
		r.peers.sayHello()
		r.clock.Signal(Membership)
	}
	r.cache.stuck = false
	r.depot.stir()
	r.cache.soon()
}

// flowEnded is called when a peer is lost, or the epoch has changed. Some copies may
// no longer count.
func (w *wants) flowEnded(f *flow) {
	w.fetcher.RemoveSource(f.source)
	w.giveUp(f.promises)
	if w.endedAt == nil {
		w.endedAt = map[circle.DeviceID]time.Time{}
	}
	w.endedAt[f.session.peer] = w.r.cfg.Now()
	w.sweepSoon()
	w.reviewStrandedSoon()
	w.r.cache.soon()
}

// recount is called when some versions may have lost a copy.
func (w *wants) recount() {
	for d := range w.r.book.Thin(w.fetcher.Dots().Minus(w.r.archive.tree.Past)).All() {
		w.fetcher.Promote(d, fetch.Needed)
	}
	if all, _ := w.fetcher.Active(fetch.Spare); all > 0 { // One may have lost its last source.
		w.sweepSoon()
	}
	w.recheckUnheldLater()
	w.reviewStrandedSoon()
	w.r.cache.soon()
}

// short reports whether current files are missing for want of space.
func (w *wants) short() bool {
	return w.r.space.KnownFull() || len(w.Unfit.Minus(w.r.archive.tree.Past)) > 0
}

// retryUnfit is called when the disk has more room than it had.
func (w *wants) retryUnfit() {
	w.Current, w.Unfit = w.Current.Union(w.Unfit), nil
	w.poke()
}

// mends reports whether a current version is damaged, and has room for so many bytes of repair.
func (w *wants) mends(d causal.Dot, size int64) bool {
	r := w.r
	return w.damaged.Has(d) && r.archive.live(d) && !r.catchUp.Refetching().Has(d) && r.space.Disk().FitsRepair(size)
}

// noteDamage is called, with or without the lock, when a chunk has been dropped.
func (w *wants) noteDamage() {
	w.chunkLost.Store(true)
	w.r.cfg.Wake(Upkeep)
}

// recheck stops vouching for the versions that have lost a chunk. It lets go of the
// lock meanwhile.
func (w *wants) recheck() (err error) {
	r, drops := w.r, w.r.store.Chunks.Drops()
	if r.store.Chunks.TakeRestored() {
		w.requeue(w.damaged.Union(r.catchUp.lost()).Intersect(r.archive.bodies()).Minus(r.book.Content))
	}
	defer func() {
		if err == nil {
			w.checkedDrops = max(w.checkedDrops, drops)
		}
	}()
	for checked := causal.Set(nil); ; {
		// A version that has become whole meanwhile may be built on the damage too.
		held := r.book.Content.Union(r.committer.undurable()).Minus(checked)
		if checked = checked.Union(held); len(held) == 0 {
			return nil
		}
		last, walker := held.Len() <= step, r.stock.Walker(nil)
		broken := lock.Without(&r.mu, func() causal.Set { return walker.Broken(r.archive.tree.Each(held)) })
		if walker.Err != nil {
			return walker.Err
		}
		// Before anyone hears of it, see that the next run would find the damage too.
		if len(broken.Intersect(r.archive.bodies())) > 0 && !r.archive.replaying {
			r.health.diskError(lock.Without(&r.mu, r.store.Chunks.Distrust))
		}
		w.lose(broken.Intersect(r.archive.bodies()))
		if last {
			return nil
		}
	}
}

// writeOff ends the store's doubts about its packs, once nothing that they have lost is missed.
func (w *wants) writeOff() {
	if len(w.damaged)+len(w.r.catchUp.lost()) == 0 && w.r.catchUp.Filled {
		w.r.store.Chunks.WriteOff(w.checkedDrops)
	}
}

// lose queues versions whose content was here.
func (w *wants) lose(dots causal.Set) {
	w.r.committer.disown(dots)
	w.noteDamaged(dots)
	w.requeue(dots)
	if a := &w.r.archive; len(dots) > 0 { // No check looks at a hidden save that has left the report.
		a.loseContent(dots.Union(a.firm.Pending().Intersect(a.tree.Past).Minus(w.r.book.Content).Minus(w.r.committer.undurable())))
	}
}

func (w *wants) noteDamaged(dots causal.Set) {
	if w.damaged.AddAll(dots); len(dots) > 0 {
		w.r.index.soon()
	}
	w.r.catchUp.FoundDamaged(dots)
	w.r.alarms[Reconcile].Later()
	w.r.clock.Signal(Membership)
	for _, s := range w.watching {
		s.AddAll(dots)
	}
}

// requeue queues versions whose content may or may not be here. A copy that is about to be
// dropped must not be vouched for again.
func (w *wants) requeue(dots causal.Set) {
	if dots = dots.Minus(w.fetcher.Dots()).Minus(w.r.fence.Leaving()); len(dots) == 0 {
		return
	}
	w.Reset(dots)
	w.sweepSoon()
	w.poke()
}
