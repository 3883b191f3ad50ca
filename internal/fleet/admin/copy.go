package admin

// A ledger holds other people's evictions too, since whoever signed one may be away when the hubs need it back.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// copyBatch bounds the logs that are in memory.
const copyBatch = fetchBatch * fetchesAtOnce

// copyEvictions enters in the ledger those that it lacks, and returns a reply for each hub that has given all of its own.
func (lib *library) copyEvictions(ctx context.Context) ([]indexReply, error) {
	firstPages, err := each(ctx, lib.pool, everyHub, func(ctx context.Context, hub *wire.Caller) (*wire.Index, error) {
		page, err := findEvicted(ctx, hub, 0)
		if wire.Refused(err, wire.Denied) { // It has none, and cannot vouch for the other hubs.
			return &wire.Index{}, nil
		}
		return page, err
	})
	if err != nil {
		return nil, err
	}
	return lib.copyFrom(ctx, firstPages, lib.self.ledger.lacks)
}

// copyFrom is copyEvictions for the circles that are wanted, given the start of each hub's index.
func (lib *library) copyFrom(ctx context.Context, firstPages []indexReply, wanted func(wire.Entry) bool) (lasted []indexReply, err error) {
	c := copier{pool: lib.pool, wanted: wanted, page: findEvicted, done: map[dossier.Digest]bool{}}
	var failure error
	for _, r := range firstPages { // In turn, so that no log is fetched from three.
		if failure = c.readHub(ctx, r.caller, r.value); cmp.Or(c.unwritten, ctx.Err()) != nil {
			return nil, cmp.Or(c.unwritten, ctx.Err())
		} else if failure == nil {
			lasted = append(lasted, r)
		}
	}
	if lasted == nil {
		return nil, fmt.Errorf("%w: %w", ErrNoHub, failure)
	}
	return lasted, nil
}

func findEvicted(ctx context.Context, hub *wire.Caller, from uint16) (*wire.Index, error) {
	return wire.Call[wire.Index](ctx, hub, &wire.Find{From: from})
}

// A copier goes once through the hubs' evictions.
type copier struct {
	pool      *hubPool
	wanted    func(wire.Entry) bool
	done      map[dossier.Digest]bool
	page      func(ctx context.Context, hub *wire.Caller, from uint16) (*wire.Index, error)
	missed    bool  // a hub has listed one that it did not give
	unwritten error // why the ledger did not take one
}

func (c *copier) readHub(ctx context.Context, hub *wire.Caller, page *wire.Index) error {
	return eachPage(func(from uint16) (next uint16, err error) {
		if from > 0 {
			asking, cancel := context.WithTimeout(ctx, shelfWait)
			defer cancel()
			if page, err = c.page(asking, hub, from); err != nil {
				return 0, err
			}
		}
		for batch := range slices.Chunk(slices.DeleteFunc(page.Entries, c.passesOver), copyBatch) {
			if err := c.copy(ctx, hub, batch); err != nil {
				return 0, err
			}
		}
		return page.Next, nil
	})
}

func (c *copier) passesOver(e wire.Entry) bool {
	c.done[e.Digest] = c.done[e.Digest] || !c.wanted(e)
	return c.done[e.Digest]
}

func (c *copier) copy(ctx context.Context, hub *wire.Caller, entries []wire.Entry) error {
	lib := newLibrary(c.pool)
	var have []wire.Have
	for _, e := range entries {
		have = append(have, wire.HaveOf(lib.dossier(e.Circle)))
	}
	if err := lib.fetchAll(ctx, map[*wire.Caller][]wire.Have{hub: have})[hub]; err != nil {
		return err
	}
	for _, e := range entries {
		log := lib.dossier(e.Circle).Log
		if c.unwritten = lib.self.ledger.keep(log, lib.self.register.IsAdmin); c.unwritten != nil { // Fetching has only tried.
			return c.unwritten
		}
		// The hub may have handed the circle over since it listed it.
		c.done[e.Digest] = !slices.ContainsFunc(e.Evictions, func(id circle.RecordID) bool { return !log.Has(id) })
		c.missed = c.missed || !c.done[e.Digest]
	}
	return nil
}

// lacks reports whether the ledger might not bring back one of the evictions that a hub lists.
func (l ledger) lacks(e wire.Entry) bool {
	for rest := slices.Clone(e.Evictions); len(rest) > 0; {
		last := wire.Ref{Circle: e.Circle, Record: rest[len(rest)-1]}
		if len(rest) == 1 {
			return !l.has(last)
		}
		log, err := l.load(last)
		if err != nil || !log.Has(last.Record) {
			return true
		}
		beside := log.Revocations([]circle.RecordID{last.Record})
		rest = slices.DeleteFunc(rest, func(id circle.RecordID) bool {
			return log.Has(id) && !slices.ContainsFunc(beside, func(r *circle.Record) bool { return r.ID == id })
		})
	}
	return false
}
