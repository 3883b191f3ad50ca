package replica

import "lockbox/internal/protocol"

// incoming returns the versions that are on their way here.
func (r *Replica) incoming() (keys []protocol.Key) {
	for key := range r.fetcher.wants {
		keys = append(keys, key)
	}
	for _, t := range r.fetcher.fetches {
		keys = append(keys, t.entry.key())
	}
	for _, h := range r.order.held {
		keys = append(keys, h.entry.key())
	}
	for _, q := range r.queues {
		for _, e := range q.entries {
			keys = append(keys, e.key())
		}
	}
	return keys
}

// arrived crosses off the versions that are durable and shown, or that no
// online peer can supply. It reports whether none is left.
func (r *Replica) arrived(keys *[]protocol.Key) bool {
	for len(*keys) > 0 && !r.onItsWay((*keys)[0]) {
		pop(keys)
	}
	return len(*keys) == 0
}

func (r *Replica) onItsWay(key protocol.Key) bool {
	e := r.catalog.entries[key]
	if r.fetcher.wants[key] != nil || e == nil {
		return r.fetcher.wants[key] != nil
	}
	if t := r.fetcher.byEntry[e]; t != nil {
		return t.sources != 0 && !t.hopeless
	}
	return e.whole && e.loc.File != 0 && (!e.shown || !e.durable)
}
