package replica

import (
	"context"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/folder"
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
	if receipt.barrier != nil && level > Saved && !r.crossed(receipt, level) {
		return nil, false
	}
	online := r.peers.online()
	for i := &receipt.reached[level]; *i < len(receipt.entries); *i++ {
		e := receipt.entries[*i]
		holders, onDisk, ok := r.atLevel(e, level, online)
		if !ok && receipt.barrier != nil && !e.shown && !r.catalog.holds(e) {
			continue // a peer's version that was replaced and dropped before it showed
		} else if !ok {
			r.inquire(e)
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
