package replica

import (
	"context"
	"iter"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
)

// Level is how safe a change is.
type Level uint8

// The levels. A version also has any level that one which replaced it has.
const (
	// Saved is durable on this disk.
	Saved Level = iota
	// Synced is durable on two members.
	Synced
	// All is durable on every online member, and on at least two.
	All
	levelCount
)

// Receipt stands for some versions on their way to being safe.
type Receipt struct {
	// Versions may be looked into only inside View.
	Versions []*folder.Version

	entries []*entry
	reached [levelCount]int // how many entries are known to have each level
	holders mask
	onDisk  bool
	barrier *barrier
}

// ReceiptFor returns a receipt for versions made earlier. Call it inside View.
func (r *Replica) ReceiptFor(versions ...*folder.Version) *Receipt {
	receipt := &Receipt{Versions: versions}
	for _, v := range versions {
		if e := r.catalog.of(v); e != nil {
			receipt.entries = append(receipt.entries, e)
		}
	}
	return receipt
}

// Wait blocks until all of a receipt has reached a level. It returns the
// members that hold its last version.
func (r *Replica) Wait(ctx context.Context, receipt *Receipt, level Level) (holders []circle.DeviceID, err error) {
	err = r.await(ctx, func() (ok bool, err error) {
		if holders, ok = r.reached(receipt, level); !ok {
			err = r.usable()
		}
		return ok, err
	})
	return holders, err
}

// Reached is Wait without the waiting.
func (r *Replica) Reached(receipt *Receipt, level Level) ([]circle.DeviceID, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reached(receipt, level)
}

func (r *Replica) reached(receipt *Receipt, level Level) ([]circle.DeviceID, bool) {
	r.endBurst()
	// A removed device's peers may be removed too, for all that it knows.
	if level > Saved && !r.log.Live(r.self) {
		return nil, false
	}
	if receipt.barrier != nil && level > Saved && !r.crossed(receipt.barrier) {
		return nil, false
	}
	online := r.peers.online()
	for i := &receipt.reached[level]; *i < len(receipt.entries); *i++ {
		holders, onDisk, ok := r.atLevel(receipt.entries[*i], level, online)
		if !ok {
			r.inquire(receipt.entries[*i])
			return nil, false
		}
		receipt.holders, receipt.onDisk = holders, onDisk
	}
	return r.holderIDs(receipt.holders, receipt.onDisk), true
}

// inquire asks the peers about a version that someone waits on, if its successors
// end in one that was replaced by way of a stub. Nothing else would make them
// say that they hold a replacement.
func (r *Replica) inquire(e *entry) {
	for e.next != nil && !e.Links() {
		e = e.next
	}
	if !e.durable || r.catalog.essential(e) {
		return
	}
	r.catalog.recount(e)
	for f := range r.peers.flows() {
		if e.holders&f.slot == 0 && !slices.Contains(f.inquired, e) {
			f.inquired = append(f.inquired, e)
			f.tell(e.have(true))
		}
	}
}

// atLevel reports whether e, or a successor, has the level, and where.
func (r *Replica) atLevel(e *entry, level Level, online mask) (holders mask, onDisk, ok bool) {
	// Past a link, only those count that have what stands in for it too.
	linked, linkOnDisk := ^mask(0), true
	for ; e != nil; e = e.next {
		holders, onDisk = e.holders&linked, e.durable && linkOnDisk
		switch {
		case level == Saved:
			if onDisk {
				return holders, onDisk, true
			}
		case countCopies(holders, onDisk) < 2:
		case level == Synced, onDisk && holders&online == online, e.next == nil && r.catalog.replaced(e):
			return holders, onDisk, true
		}
		if level > Saved && len(e.Replaces) > 0 {
			last := r.catalog.standIn(e)
			if last == nil {
				break // only its own header says what it replaced
			}
			linked, linkOnDisk = linked&last.holders, linkOnDisk && last.durable
		}
	}
	return 0, false, false
}

// barrier marks the point up to which a caller wants what the peers hold.
type barrier struct {
	ping uint64
	// awaited is what was on its way when the last peer answered the ping.
	awaited  []protocol.Key
	answered bool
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
	receipt := &Receipt{barrier: &barrier{ping: r.peers.pings}}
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

// Settled reports whether all that is here has reached a level.
func (r *Replica) Settled(level Level) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.lacking(level, r.journal.all())) == 0
}

func (r *Replica) crossed(b *barrier) bool {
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
