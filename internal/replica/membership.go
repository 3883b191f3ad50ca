package replica

import (
	"cmp"
	"context"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/sidecar"
)

// Log returns the log as this device has seen it.
func (r *Replica) Log() *circle.Log {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log
}

// Merge adds records that were made here or came from a hub. When it returns,
// the valid ones are seen: on disk, with nothing queued under the old epoch
// able to leave. It never waits for a peer.
func (r *Replica) Merge(records [][]byte) error {
	return extendLog(r, func(log *circle.Log) (*circle.Log, error) { return log.Merge(records) })
}

// AwaitLog returns once any change of the log that is being written has been seen, or ctx ends.
func (r *Replica) AwaitLog(ctx context.Context) {
	if written := r.logWritten.Load(); written != nil {
		select {
		case <-*written:
		case <-ctx.Done():
		}
	}
}

// writingLog reports whether a change of the log is waiting for the disk.
func (r *Replica) writingLog() bool {
	if written := r.logWritten.Load(); written != nil {
		select {
		case <-*written:
		default:
			return true
		}
	}
	return false
}

// Admit is Merge for a join that this device has just sponsored.
func (r *Replica) Admit(records [][]byte) error {
	var first bool
	r.mu.Do(func() {
		r.peers.admitting++
		first = r.catchUp.Lone.Open()
	})
	defer r.mu.Do(func() {
		r.peers.admitting--
		r.catchUp.do(r.catchUp.Lone.Close(r.holdings()))
	})
	if first {
		_ = r.saveRecord() // Without it, a start after a crash only withholds the marks.
	}
	return r.Merge(records)
}

// extendLog adds records to the log, makes them durable, and enters the new epoch.
// It first tries extend without holding r.gate. A stranger can offer seconds of
// checking that adds nothing, and an eviction must not queue behind that.
func extendLog(r *Replica, extend func(*circle.Log) (*circle.Log, error)) error {
	old := r.Log()
	log, refused := extend(old)
	if log == old {
		return cmp.Or(r.Err(), refused)
	}
	r.gate.Lock()
	defer r.gate.Unlock()
	if err := r.Err(); err != nil {
		return err
	}
	if now := r.Log(); now != old {
		old = now
		log, refused = extend(old)
	}
	if log == old {
		return refused
	}
	written := make(chan struct{})
	defer close(written)
	r.logWritten.Store(&written)
	err := sidecar.WriteLogs(r.cfg.Disk, r.cfg.Tenure, &r.store.Reserve, log)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		// Carrying on would mean sealing for a device known to be evicted.
		r.health.stop(err)
		return r.health.err
	}
	r.health.diskError(nil)
	enterEpoch(r, log)
	return refused
}

func (r *Replica) setLog(log *circle.Log) {
	self, _ := log.Device(r.self)
	r.log, r.health.state = log, self.State
}

// enterEpoch makes a log that is on the disk the current one. It ends every flow, and
// resets the links whose buffers may hold something that must no longer leave. An
// eviction has been seen once it returns.
func enterEpoch(r *Replica, log *circle.Log) {
	shrank := slices.ContainsFunc(r.log.Members(), func(d circle.Device) bool { return !log.Live(d.ID) })
	r.inventories.followStandbys(r.log, log)
	r.setLog(log)
	r.archive.shelf.EndEpoch()
	if shrank {
		r.author.endChains()
	}
	for _, s := range slices.Clone(r.peers.sessions) {
		s.endFlow()
		// A thief can confirm frames that are still in this machine's buffers.
		device, _ := log.Device(s.peer)
		if u := &s.unconfirmed; shrank && u.wraps() || !log.Live(s.peer) && (u.data() || u.ever() && device.State != circle.Left) {
			s.reset()
		}
	}
	r.depot.end()
	r.book.SetMembers(log.Members())
	r.depot.listing.Begin(r.self, log)
	r.noteMembers()
	r.catchUp.do(r.catchUp.CopiesGone(r.holdings(), nil) | r.catchUp.MembersChanged(r.holdings(), r.peers.admitting > 0))
	for _, s := range r.peers.sessions {
		s.logChanged()
	}
	r.health.tap(Event{Kind: EpochSeen, Log: log, Epoch: log.Epoch()})
	r.upkeeper.noteGrowth()
	r.index.touch()
	r.alarms[Reconcile].Later()
	r.cfg.Wake(Rewrap)
	r.cfg.Wake(Timers)
	r.clock.Signal(Membership)
}
