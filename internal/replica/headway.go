package replica

import (
	"errors"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/progress"
)

// Headway is how far the content that is on its way has come.
type Headway struct {
	// Sending is of the work that is neither synced nor deposited, and Fetching of what is coming here.
	Sending, Fetching progress.Reading
	// Sittings, unless zero, is how often another device has to be on before it has all that is being sent.
	Sittings int
}

// headways follow the transfers from one Status to the next.
type headways struct {
	sending, fetching progress.Meter
	coming            deposit.Tally
}

// headway is given what waits to be sent, and the versions that peers are bringing.
func (r *Replica) headway(waiting deposit.Backlog, incoming causal.Set) (p Headway) {
	m, now := &r.headways, r.cfg.Now()
	out := progress.Look{Now: now, Bytes: waiting.Bytes, Done: waiting.Done}
	if r.peers.anyFlow() { // A peer asks for chunks, and does not say for which file.
		out.Traffic = r.sent.Load()
	}
	p.Sending = m.sending.Read(out)
	coming := incoming.Union(r.affordable(r.wants.lacking()).Intersect(r.depot.offered()))
	in := m.coming.Look(r.archive.tree, coming)
	p.Fetching = m.fetching.Read(progress.Look{Now: now, Bytes: in.Bytes, Done: in.Done, Traffic: r.received.Load()})
	listing, left := &r.depot.listing, waiting.Bytes-waiting.Done
	if !r.peers.anyFlow() && left > 0 && (left > listing.Quota || errors.Is(r.depot.refusal, ErrDepotFull)) {
		p.Sittings = progress.Sittings(left, listing.Used, listing.Quota)
	}
	return p
}
