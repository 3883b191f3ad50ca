package replica

import (
	"iter"
	"slices"

	"lockbox/internal/lane"
	"lockbox/internal/protocol"
)

// barrier marks the point up to which a caller wants what the peers hold.
type barrier struct {
	ping uint64
	// awaited is what was on its way when the last peer answered the ping.
	awaited  []protocol.Key
	answered bool
	// returning is set while files of an earlier tenure have yet to be counted.
	returning bool
}

// Barrier returns a receipt for all that is here now, to be waited on at the
// given level. Above Saved, it also waits until all that online members hold
// now is here.
func (r *Replica) Barrier(level Level) *Receipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.peers.pings++
	for f := range r.peers.flows() {
		f.pingDue = true
		f.wake(lane.Urgent)
	}
	receipt := &Receipt{barrier: &barrier{ping: r.peers.pings, returning: len(r.upkeep.attic) > 0}}
	if level == Synced {
		// The usual wait, and the only one that a save through the mount has,
		// must not cost a walk of the whole folder.
		receipt.entries = r.lacking(level, slices.Values(r.catalog.thinEntries()))
	} else {
		receipt.entries = r.lacking(level, r.journal.all())
	}
	return receipt
}

// lacking returns the essential versions among those given that lack a level.
func (r *Replica) lacking(level Level, among iter.Seq[*entry]) (entries []*entry) {
	online := r.peers.online()
	for e := range among {
		if !e.whole && !e.durable && !e.shown || e.next != nil && !e.Links() {
			continue
		}
		if _, _, ok := r.atLevel(e, level, online); !ok && r.catalog.essential(e) {
			entries = append(entries, e)
		}
	}
	return entries
}

// settled reports whether all that is here has reached a level.
func (r *Replica) settled(level Level) bool {
	return len(r.upkeep.attic) == 0 && len(r.lacking(level, r.journal.all())) == 0
}

func (r *Replica) crossed(receipt *Receipt, level Level) bool {
	b := receipt.barrier
	if b.returning {
		if len(r.upkeep.attic) > 0 {
			return false
		}
		b.returning, receipt.entries = false, append(receipt.entries, r.lacking(level, r.journal.all())...)
	}
	if !b.answered {
		if r.catchUp.behind() {
			return false
		}
		for _, s := range r.peers.sessions {
			if s.slot != 0 && (s.flow == nil || !s.flow.gotOffers || s.flow.pong < b.ping) {
				return false
			}
		}
		b.answered, b.awaited = true, r.incoming()
	}
	return r.arrived(&b.awaited)
}
