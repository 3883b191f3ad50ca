package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
)

const (
	// maxHorizon bounds what a reader has asked for and not yet read.
	maxHorizon = 8 << 20
	// reconnectTime is how long a read waits for a peer that has just been lost. Each
	// change of membership ends all flows.
	reconnectTime = 2 * time.Second
	// maxTries bounds how often a chunk is fetched and gone again before it is read.
	maxTries = 4
	// passingTime is how long a read that has begun waits for a cache to get the next chunk. It
	// asks again after each passingGap, since a cache reports only whole files.
	passingTime, passingGap = 3 * time.Second, 100 * time.Millisecond
)

// Until has the lease's waits for peers end with ctx, or at Interrupt. Call it before
// the lease is shared.
func (l *Lease) Until(ctx context.Context) *Lease {
	l.ctx, l.cancel = context.WithCancel(ctx)
	return l
}

// Interrupt ends all waits for peers, now and later.
func (l *Lease) Interrupt() { l.cancel() }

// Get implements content.Store. A chunk that is absent or damaged is fetched at
// once, ahead of all other work. The error is ErrNotHere, ErrDamaged or ErrCatchingUp
// if no peer in reach supplies it. It is called without the replica's lock.
func (l *Lease) Get(id content.ChunkID, buf []byte) (_ []byte, err error) {
	var first error
	for range maxTries {
		if buf, err = (local{l}).Get(id, buf); !errors.Is(err, ErrNotHere) && !errors.Is(err, ErrDamaged) {
			if l.begun.Store(true); l.unserved.CompareAndSwap(true, false) {
				l.noteServed()
			}
			if l.horizon.Load() > 0 {
				l.r.leases.NoteRead(&l.holder, id)
			}
			return buf, err
		}
		first = cmp.Or(first, err)
		if again, err := l.awaitPassing(id); err != nil {
			return buf, err
		} else if !again {
			break
		}
	}
	if buf, err = (local{l}).Get(id, buf); errors.Is(err, ErrNotHere) {
		err = l.explain(first)
	}
	return buf, err
}

// awaitPassing is await, but does not break off a read that may only have overtaken the cache
// which is passing the file on.
func (l *Lease) awaitPassing(id content.ChunkID) (again bool, err error) {
	r := l.r
	for waited := time.Duration(0); ; waited += passingGap {
		if again, err = l.await(id); again || err != nil || waited >= passingTime || !l.followsCache() {
			return again, err
		}
		next := r.cfg.Now().Add(passingGap)
		err = r.clock.Await(l.ctx, func() (bool, error) {
			due := !r.cfg.Now().Before(next) || r.health.usable() != nil
			if !due {
				r.clock.SignalAt(next)
			}
			return due, nil
		})
		if err != nil {
			return false, err
		}
	}
}

// followsCache reports whether the lease has read part of a file that a cache may be getting from
// a member out of reach.
func (l *Lease) followsCache() bool {
	r, d := l.r, l.r.leases.File(&l.holder).Dot
	r.mu.Lock()
	defer r.mu.Unlock()
	caches := func(s *Session) bool { return s.flow != nil && s.caches() }
	return l.begun.Load() && r.health.usable() == nil && slices.ContainsFunc(r.peers.sessions, caches) &&
		len(r.peers.inReach()) < len(r.book.Peers) && r.wants.lacking().Has(d)
}

// await demands a chunk, and reports whether it has come, or may on another try.
func (l *Lease) await(id content.ChunkID) (again bool, err error) {
	r := l.r
	if err := l.awaitRoom(); err != nil {
		return false, err
	}
	r.mu.Lock()
	d, flows, ended := l.demand(id, lane.Urgent), r.wants.flows, r.wants.patience.ended()
	r.mu.Unlock()
	select {
	case <-d.Done:
	case <-ended:
		return false, ErrLocking
	case <-l.ctx.Done():
		return false, context.Cause(l.ctx)
	}
	if !d.Refused {
		return true, nil
	}
	return r.awaitSupplier(l.ctx, flows)
}

// awaitSupplier waits for a member or a depot that is about to be in reach. It reports whether one has come since the count of flows was taken.
func (r *Replica) awaitSupplier(ctx context.Context, flows int) (again bool, err error) {
	err = r.clock.Await(ctx, func() (bool, error) {
		if r.wants.patience.enders > 0 {
			return true, ErrLocking
		}
		again = r.wants.flows > flows
		return again || !r.wants.reconnecting() && !r.peers.clearing() && (r.depot.open() != nil || !r.awaitsDepot(0)), nil
	})
	return again, err
}

// patience lets readers wait for content, while nobody has called EndWaits.
type patience struct {
	enders int
	end    chan struct{}
}

// ended returns a channel that is closed by the next EndWaits, or has been by one that is in force.
func (p *patience) ended() chan struct{} {
	if p.end == nil {
		p.end = make(chan struct{})
	}
	return p.end
}

// EndWaits is for a device that is about to lock. Until resume is called, whoever waits for content
// that is not here fails with ErrLocking, and so lets go of what it holds.
func (r *Replica) EndWaits() (resume func()) {
	p := &r.wants.patience
	r.mu.Lock()
	defer r.mu.Unlock()
	p.enders++
	if p.enders == 1 {
		close(p.ended())
	}
	r.clock.Signal(Progress)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		p.enders--
		if p.enders == 0 {
			p.end = nil
			r.clock.Signal(Progress)
		}
	}
}

// AwaitPatience returns once no EndWaits is in force.
func (r *Replica) AwaitPatience(ctx context.Context) error {
	return r.clock.Await(ctx, func() (bool, error) { return r.wants.patience.enders == 0, nil })
}

// awaitRoom keeps a reader of more than the disk holds from outrunning collection.
func (l *Lease) awaitRoom() error {
	r := l.r
	return r.clock.Await(l.ctx, func() (bool, error) {
		coming := int64(r.wants.fetcher.Demanded()) * content.MaxChunk
		if coming < r.space.Disk().Readable() || r.health.usable() != nil || r.cfg.Salvage {
			return true, nil
		} else if r.collector.Passing() {
			r.cache.shed()
		}
		return !r.collector.Busy() && coming < 1<<20, nil
	})
}

// Demand asks the peers for a chunk. The channel is closed once it is here, or none
// has supplied it.
func (l *Lease) Demand(id content.ChunkID) <-chan struct{} {
	l.r.mu.Lock()
	defer l.r.mu.Unlock()
	return l.demand(id, lane.Urgent).Done
}

func (l *Lease) demand(id content.ChunkID, on lane.Lane) *fetch.Demand {
	r, file := l.r, l.r.leases.NoteDemand(&l.holder, id)
	l.horizon.Store(max(1, min(maxHorizon, r.space.Disk().Spare()/4)))
	d, fresh := r.wants.fetcher.Demand(id, file.Dot, on)
	if fresh && (r.cache.parked.Has(file.Dot) || r.wants.Unfit.Has(file.Dot)) {
		r.cache.noteRead(file.Dot, file.Ref.Size)
		if r.collector.Pass(r.space.Disk().Readable()) {
			r.cache.shed()
		}
	}
	return d
}

// Horizon implements content.Remote.
func (l *Lease) Horizon() int64 {
	if l.ctx.Err() != nil {
		return 0
	}
	return l.horizon.Load()
}

// Expect implements content.Remote.
func (l *Lease) Expect(id content.ChunkID, soon bool) {
	on := lane.Bulk
	if soon {
		on = lane.Urgent
	}
	if _, here := l.r.store.Chunks.Has(id); !here && l.ctx.Err() == nil && l.awaitRoom() == nil {
		l.r.mu.Do(func() { l.demand(id, on) })
	}
}

// reconnecting reports whether a peer that was in reach may be about to be again.
func (w *wants) reconnecting() bool {
	r := w.r
	for _, p := range r.book.Peers {
		until := w.endedAt[p.ID].Add(reconnectTime)
		back := func(s *Session) bool { return s.peer == p.ID && (s.flow != nil || s.paused()) }
		if r.cfg.Now().Before(until) && !slices.ContainsFunc(r.peers.sessions, back) && r.health.usable() == nil && !r.contact.Paused {
			r.clock.SignalAt(until)
			return true
		}
	}
	return false
}

// clearing reports whether a member has connected, and one of the two is still asking whether it has missed an eviction.
func (p *peers) clearing() bool {
	for _, s := range p.sessions {
		if until := s.began.Add(heldTime); s.held() && !s.paused() && !s.r.contact.Paused && s.r.cfg.Now().Before(until) {
			s.r.clock.SignalAt(until)
			return true
		}
	}
	return false
}

// CutOffFrom reports whether a reader waits for a peer, and nothing has come for so long from any
// holder of some entries. Each link adds its own round trips, so one that is only slow does not count.
func (r *Replica) CutOffFrom(entries []folder.Entry, quiet time.Duration) (cut bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	holds := func(dots causal.Set) bool {
		return slices.ContainsFunc(entries, func(e folder.Entry) bool { return dots.Has(e.Dot) })
	}
	for f := range r.peers.flows() {
		if holds(f.report.Content) && f.session.link.Busy(quiet) {
			return false
		}
		cut = cut || f.source.Waiting() && !f.session.link.Busy(quiet)
	}
	return cut && !holds(r.peers.depot.offered())
}

// explain says why some content is not here.
func (l *Lease) explain(err error) error {
	r, d := l.r, l.r.leases.File(&l.holder).Dot
	r.mu.Lock()
	defer r.mu.Unlock()
	r.served.Remove(d)
	r.depot.noteMissed(d)
	if stopped := r.health.check(); stopped != nil {
		return stopped
	} else if r.committer.has(d) {
		r.wants.noteDamage()
		return ErrDamaged
	} else if r.catchUp.Refetching().Has(d) && !r.cfg.Salvage {
		return ErrCatchingUp
	} else if r.wants.damaged.Has(d) || errors.Is(err, ErrDamaged) {
		return ErrDamaged
	} else if full := r.store.Reserve.Check(); full != nil && r.peers.anyFlow() {
		return full
	}
	return r.wants.whoHas(d)
}

// whoHas returns ErrNotHere, with the names of a version's holders.
func (w *wants) whoHas(d causal.Dot) error {
	if w.r.contact.Paused {
		return fmt.Errorf("%w: %w", ErrNotHere, ErrPaused)
	}
	var names []string
	for _, id := range w.r.book.Holders(d) {
		if slices.Contains(w.r.peers.membersWith((*Session).paused), id) {
			return fmt.Errorf("%w: %q has it, and is paused", ErrNotHere, w.r.log.Label(id))
		}
		names = append(names, fmt.Sprintf("%q", w.r.log.Label(id)))
	}
	if names == nil {
		return ErrNotHere
	}
	return fmt.Errorf("%w: bring %s online", ErrNotHere, strings.Join(names, " or "))
}
