package admin

// The ledger has a place in each hub's feed of evictions, so that keeping up costs only what is new.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	// feedsFile is among the entries, so that it is lost or restored with them.
	feedsFile = ledgerDir + "/.feeds"
	copyEvery = time.Minute
)

// keepCopying enters the hubs' evictions in the ledger until ctx ends.
func (lib *library) keepCopying(ctx context.Context) {
	for {
		select {
		case <-lib.copyDue:
		case <-time.After(copyEvery):
		case <-ctx.Done():
			return
		}
		lib.followFeeds(ctx, nil)
	}
}

// copyNews is followFeeds, for which a console's page does not wait.
func (lib *library) copyNews(ctx context.Context, partial *Partial) {
	if pace.Poke(lib.copyDue); !lib.copying.Load() {
		lib.followFeeds(ctx, partial)
	}
}

// followFeeds copies what is new at the hubs that have just answered. The next call makes up for a failure.
func (lib *library) followFeeds(ctx context.Context, partial *Partial) {
	ledger, marks := lib.self.ledger, map[string]wire.FeedMark{}
	if ledger.ownOnly {
		return
	}
	before := ledger.feedMarks()
	maps.Copy(marks, before)
	sent := slices.Collect(maps.Values(before)) // Each hub knows its own.
	page := func(ctx context.Context, hub *wire.Caller, from uint16) (*wire.Fed, error) {
		return wire.Call[wire.Fed](ctx, hub, &wire.Feed{After: sent, From: from})
	}
	firstPages, _ := round(ctx, lib.pool.present(partial), everyHub, 1, func(ctx context.Context, hub *wire.Caller) (*wire.Fed, error) { return page(ctx, hub, 0) })
	c := copier{pool: lib.pool, wanted: ledger.lacks, done: map[dossier.Digest]bool{}}
	c.page = func(ctx context.Context, hub *wire.Caller, from uint16) (*wire.Index, error) {
		fed, err := page(ctx, hub, from)
		if err != nil {
			return nil, err
		}
		return &fed.Index, nil
	}
	for _, r := range firstPages {
		if c.missed = false; c.readHub(ctx, r.caller, &r.value.Index) == nil && !c.missed {
			marks[r.addr] = r.value.Mark
		}
	}
	if !maps.Equal(marks, before) {
		_ = ledger.write(feedsFile, must.Get(cbor.Marshal(marks))) // A full disk must not keep an admin from looking.
	}
}

// feedMarks returns them by the hubs' addresses. Without them the feeds are read from the start.
func (l ledger) feedMarks() (marks map[string]wire.FeedMark) {
	if data, err := disk.ReadFile(l.fsys, feedsFile); err != nil || cbor.Unmarshal(data, &marks) != nil {
		return nil
	}
	return marks
}
