package replica

import (
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/folder"
)

// CatchingUp is the State of a member that may not have everything yet.
const CatchingUp = "catching-up"

// Status is a summary of the replica at one instant.
type Status struct {
	// State is CatchingUp, or what the log says of this device.
	State string
	Epoch circle.Epoch
	Files int
	// Unsynced counts files with fewer than two copies. UnsyncedChanges counts
	// deletions and directories too.
	Unsynced, UnsyncedChanges int
	// Incoming counts versions that online peers have and that are not here yet.
	Incoming       int
	StaleEnvelopes int
	Conflicts      int
	// Returning is set while the keys of an earlier tenure are still needed.
	Returning bool
	DiskFull  bool
	// LastHeard is when a member last sent a frame in this run.
	LastHeard                time.Time
	BytesSent, BytesReceived int64
	// Refused counts pushes turned away for naming another epoch.
	Refused int64
	// Peers has the members that are connected.
	Peers []PeerStatus
}

// PeerStatus is what a connected member has said of itself.
type PeerStatus struct {
	ID circle.DeviceID
	// Epoch equals ours if the peer's disk has every record of our log.
	Epoch circle.Epoch
	// Rewrapped says that the peer keeps no wrap from before that epoch.
	Rewrapped bool
	// Agreed says that the peer's log is ours, with no record more.
	Agreed   bool
	DiskFull bool
	// Heard is when it last sent a frame.
	Heard time.Time
}

// Status costs in step with what is unsynced or on its way, not with the folder.
func (r *Replica) Status() Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := Status{
		State: CatchingUp, Epoch: r.log.Epoch(),
		Files: r.catalog.tree.Files(), Conflicts: r.catalog.tree.Conflicts(),
		Incoming: len(r.fetcher.wants), StaleEnvelopes: r.staleEnvelopes(),
		Returning: len(r.upkeep.attic) > 0, DiskFull: r.upkeep.full,
		LastHeard: r.peers.lastHeard, Refused: r.peers.refused,
		BytesSent: r.sent.Load(), BytesReceived: r.received.Load(),
	}
	if device, ok := r.log.Device(r.self); ok && (device.State != circle.Member || !r.catchUp.behind() && !s.Returning) {
		s.State = device.State.String()
	}
	for _, e := range r.catalog.thinEntries() {
		if r.catalog.essential(e) {
			s.UnsyncedChanges++
		}
		if (e.Kind == folder.File || e.Kind == folder.Symlink) && !r.catalog.replaced(e) {
			s.Unsynced++
		}
	}
	for _, t := range r.fetcher.fetches {
		if !t.done && !t.hopeless && t.sources != 0 {
			s.Incoming++
		}
	}
	for _, session := range r.peers.sessions {
		if session.slot == 0 {
			continue
		}
		peer := PeerStatus{ID: session.peer, Heard: session.heard}
		if h := session.theirs; h != nil {
			peer.Agreed, peer.DiskFull = h.Epoch == s.Epoch, h.Full
			if peer.Epoch, peer.Rewrapped = h.Epoch, h.Rewrapped; h.Ack == s.Epoch {
				peer.Epoch = s.Epoch
			}
		}
		s.Peers = append(s.Peers, peer)
	}
	return s
}

// Holders returns the members with a durable copy of v. Call it inside View.
func (r *Replica) Holders(v *folder.Version) []circle.DeviceID {
	if e := r.catalog.of(v); e != nil {
		return r.holderIDs(e.holders, e.durable)
	}
	return nil
}

// OnlyWith counts the current files whose copies elsewhere are all on the given
// members. Each counts for the first of them that holds it.
func (r *Replica) OnlyWith(ids []circle.DeviceID) map[circle.DeviceID]int {
	if len(ids) == 0 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var all mask
	for _, id := range ids {
		all |= r.peers.slot(id)
	}
	byHolders, steps := map[mask]int{}, 0
	for _, e := range r.catalog.entries {
		if e.holders != 0 && e.holders&^all == 0 && (e.Kind == folder.File || e.Kind == folder.Symlink) && !r.catalog.replaced(e) {
			byHolders[e.holders]++
		}
		if steps++; steps%4096 == 0 {
			r.yield()
		}
	}
	counts := map[circle.DeviceID]int{}
	for _, id := range ids {
		for holders, n := range byHolders {
			if holders&r.peers.slot(id) != 0 {
				counts[id] += n
				delete(byHolders, holders)
			}
		}
	}
	return counts
}

// OnlyOn counts the versions that, as far as this device knows, no member but
// the given one holds.
func (r *Replica) OnlyOn(id circle.DeviceID) (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	slot := r.peers.slot(id)
	for _, e := range r.catalog.entries {
		if e.holders == slot && e.whole == (id == r.self) && (slot != 0 || id == r.self) && e.Kind != folder.Stub && !r.catalog.replaced(e) {
			n++
		}
	}
	for _, w := range r.fetcher.wants {
		if w.holders == slot {
			n++
		}
	}
	return n
}
