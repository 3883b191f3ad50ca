package admin

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"lockbox/internal/shell/hub/wire"
)

const (
	checkBatch  = 10_000
	refillBatch = 128
)

// A part is the entries of the ledger that one hub should hold.
type part struct {
	scope wire.Bookmark // its Roster and Absent settle what has does
	has   func(wire.Ref) bool
	// stillHas is has for the hubs that are in reach by now.
	stillHas func(wire.Ref) bool
}

// refill gives a hub the entries of its part that it lacks. Unless it is thorough, it looks only at those
// after the hub's bookmark. A damaged entry is noted, and does not hold up the others.
func (l ledger) refill(ctx context.Context, hub *wire.Caller, p part, thorough bool) error {
	var from place
	leave := func(place) {}
	if mark, err := wire.Call[wire.Bookmark](ctx, hub, &p.scope); err == nil { // It may have another list.
		from, p.scope.Term = mark.Place, mark.Term
		leave = func(at place) { p.scope.Place = at; hub.Tell(&p.scope) }
	}
	if thorough {
		from = place{}
	}
	var missing []wire.Ref
	var end place
	err := l.index.after(from, func(refs []wire.Ref, at place) error {
		if refs = slices.DeleteFunc(refs, func(ref wire.Ref) bool { return !p.has(ref) }); len(refs) > 0 {
			answer, err := wire.Call[wire.Missing](ctx, hub, &wire.Check{Records: refs})
			if err != nil {
				return err
			}
			missing = append(missing, answer.Records...)
		}
		if end = at; len(missing) == 0 {
			leave(at)
		}
		return ctx.Err()
	})
	if err != nil || len(missing) == 0 {
		return err
	}
	sent := 0
	var waiting error
	for batch := range slices.Chunk(l.newestFirst(missing), refillBatch) {
		submit := &wire.Submit{}
		var records [][]byte
		for _, ref := range batch {
			if !p.stillHas(ref) {
				continue
			}
			if u, err := l.read(ref); err == nil {
				submit.Updates, records = append(submit.Updates, u), append(records, u.Records...)
				if l.receipted { // The root key's home is never put off.
					l.undelivered.Store(ref, true)
				}
			} else if !errors.Is(err, fs.ErrNotExist) {
				l.damaged.Store(ref, err)
			}
		}
		if err := l.showReceipts(ctx, hub, records); err != nil {
			return err
		}
		_, err := wire.Call[wire.Done](ctx, hub, submit)
		if wire.Refused(err, wire.Refilling) {
			waiting = err // A new eviction must not hold up those that were accepted.
			continue
		}
		for _, ref := range batch {
			l.undelivered.Delete(ref)
		}
		if err != nil {
			return err
		}
		sent += len(submit.Updates)
	}
	if sent == len(missing) {
		leave(end)
	}
	return waiting
}
