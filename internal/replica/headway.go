package replica

import (
	"errors"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/progress"
)

// Headway is how far the content that is on its way has come.
type Headway struct {
	// Sending is of the work that is neither synced nor deposited, and Fetching of what is coming here.
	Sending, Fetching progress.Reading
}

// headways follow the transfers from one Status to the next.
type headways struct {
	sending, fetching progress.Meter
	coming            deposit.Tally
}

// sending is given the backlog, and its versions.
func (r *Replica) sending(waiting deposit.Backlog, dots causal.Set) progress.Reading {
	look := progress.Look{Now: r.cfg.Now(), Bytes: waiting.Bytes, Done: waiting.Done}
	if r.peers.anyFlow() { // A peer asks for chunks, and does not say for which file.
		look.Traffic = r.sent.Load()
	}
	p, listing := r.headways.sending.Read(look), &r.depot.listing
	tooLarge, _ := errors.AsType[*TooLarge](r.depot.refusal)
	unsent := r.unsentRests(dots)
	switch left := max(0, p.Bytes-p.Done-unsent); {
	case r.peers.anyFlow() || p.Bytes == 0, tooLarge != nil && !tooLarge.InParts: // Turns do not help the last.
	case left == 0 && (len(listing.Parts()) > 0 || unsent > 0): // The last parts, or differences, wait to be collected.
		p.Sittings = 1
	case left > listing.Quota || left > 0 && errors.Is(r.depot.refusal, ErrDepotFull):
		p.Sittings = progress.Sittings(left, listing.Used, listing.Quota)
	}
	return p
}

// unsentRests returns the size of those of some edits that the depot brings by their differences alone.
func (r *Replica) unsentRests(among causal.Set) (bytes int64) {
	s := r.depot.session
	if s == nil {
		return 0
	}
	rests := among.Intersect(s.stock.Differences).Intersect(s.deferred.Union(s.short.Content))
	for v := range r.archive.tree.Each(causal.SetOf(rests.Take(step)...)) {
		bytes += v.Content.Size
	}
	return bytes
}

// fetching is given the versions that peers are bringing. With only the depot in reach, it also counts what has yet to be deposited.
func (r *Replica) fetching(incoming causal.Set) progress.Reading {
	lacking := r.affordable(r.wants.lacking())
	moving := incoming.Union(lacking.Intersect(r.depot.offered().Union(r.depot.partsComing())))
	s, all := r.depot.open(), moving
	if s != nil && !r.peers.anyFlow() {
		unheld, _ := r.book.Count(lacking)
		awaited := folder.WrittenBy(r.archive.tree, unheld.Minus(r.archive.firm.Waived()), func(id circle.DeviceID) bool { return id != r.self && r.log.Live(id) })
		all = moving.Union(lacking.Minus(unheld)).Union(awaited)
	}
	if waiting := all.Intersect(r.archive.tree.Waiting); waiting.Len() <= step { // An edit shares most of its bytes with what it replaces.
		all = all.Minus(r.archive.tree.NearAncestors(waiting, 4*step))
	}
	tally := r.headways.coming.Look(r.archive.tree, all)
	look := progress.Look{Now: r.cfg.Now(), Bytes: tally.Bytes, Done: tally.Done}
	if len(moving) > 0 {
		look.Traffic = r.received.Load()
	}
	if s != nil {
		for _, u := range s.ownRanges() {
			if all.Has(u.Dot) {
				look.Done = min(look.Bytes, look.Done+u.Ranges.Size())
			}
		}
	}
	p := r.headways.fetching.Read(look)
	if left := p.Bytes - p.Done; len(moving) == 0 && (left <= r.depot.listing.Quota || r.depot.listing.Ranks() && r.takesParts()) {
		p.Sittings = progress.Sittings(left, 0, r.depot.listing.Quota)
	}
	return p
}
