package hub

import (
	"context"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	// pullsAtOnce hides the round trips. With few at once, a circle that two hubs
	// offer is seldom fetched from both.
	pullsAtOnce = 16
	pullBatch   = 32
	// A link has several batches at once only while each takes no longer than promptPull.
	promptPull = 400 * time.Millisecond
	// relistEvery is how often a share is compared again, though nothing should
	// have been missed.
	relistEvery = 5 * time.Minute
	// disagreePause follows a refusal from a hub that has another list.
	disagreePause = 250 * time.Millisecond
)

// keepShare takes what another hub holds of this one's share, and again
// whenever the share changes.
func (p *peers) keepShare(ctx context.Context, l *peerLink, peer *wire.Caller) error {
	for {
		select {
		case <-l.relist:
		default:
		}
		ro, pause := p.roster.Load(), pace.Jitter(relistEvery)
		switch whole, err := p.pullShare(ctx, l, peer, ro); {
		case wire.Refused(err, wire.Refilling):
			pause = disagreePause
		case err != nil:
			return err
		default:
			p.change(func() { l.vouched, l.pulled, l.caughtUp = whole || l.vouched && l.pulled == ro, ro, true })
		}
		select {
		case <-time.After(pause):
		case <-l.relist:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// pullShare fetches the circles with open evictions first. It reports whether
// the other hub was whole.
func (p *peers) pullShare(ctx context.Context, l *peerLink, peer *wire.Caller, ro *roster) (whole bool, err error) {
	var open, rest []wire.Have
	whole = true
	for from := uint16(0); ; {
		page, err := wire.Call[wire.Holdings](ctx, peer, &wire.Share{Roster: ro.digest, From: from})
		if err != nil {
			return false, err
		}
		open, rest, whole = append(open, page.Open...), append(rest, page.Rest...), whole && page.Whole
		if page.Next <= from {
			break
		}
		from = page.Next
	}
	if err := p.pull(ctx, l, peer, open); err != nil {
		return false, err
	}
	if err := p.pullInTurn(ctx, l, peer, rest); err != nil {
		return false, err
	}
	return whole, p.askDepot(ctx, l, peer, ro)
}

// askDepot tells the depot, once under each list, what it is to expect from another hub.
func (p *peers) askDepot(ctx context.Context, l *peerLink, peer *wire.Caller, ro *roster) error {
	last := l.depotAsked.Load()
	if last == ro {
		return nil
	}
	laden, err := wire.Call[wire.Laden](ctx, peer, &wire.Laden{})
	if err != nil {
		return err
	} else if !laden.Off {
		p.depot.Expect(l.hub.Key, laden.Circles, p.ready.Load() || last != nil)
		l.depotAsked.Store(ro)
	}
	l.depotHeard.Store(ro)
	p.depot.Reconsider()
	if last != nil {
		return nil
	}
	if since, ok := p.noteLogs(l, ro, laden.Logs); ok && p.store.wal.Wait(ctx) == nil {
		_ = p.memory.ExtendLogs(since) // The next Save reports a failure.
	}
	return nil
}

// noteLogs takes the age of the logs that have just been pulled from a hub. After the last hub, it says if this one's now go
// further back: to before any three were lost. Otherwise disks that are replaced in turn would pass for the loss of all.
func (p *peers) noteLogs(from *peerLink, ro *roster, logs int64) (since int64, earlier bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	from.logs, from.logsUnder = logs, ro
	_, own := p.memory.Since()
	times := []int64{own}
	for l := range ro.others {
		if l.logsUnder != ro {
			return 0, false
		}
		times = append(times, l.logs)
	}
	slices.Sort(times)
	since = times[max(0, len(times)-keepers.Count)]
	return since, since < own
}

// pullInTurn is pull for circles that can wait.
func (p *peers) pullInTurn(ctx context.Context, l *peerLink, peer *wire.Caller, offered []wire.Have) error {
	offered = slices.DeleteFunc(offered, p.store.matches)
	// Another hub may be offering the same circles, in the same order.
	rand.Shuffle(len(offered), func(i, j int) { offered[i], offered[j] = offered[j], offered[i] })
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	batches := pace.Window{Least: 1, Most: pullsAtOnce / 2, Prompt: promptPull}
	for batch := range slices.Chunk(offered, pullBatch) {
		batches.Go(func() {
			select {
			case p.pulls <- struct{}{}:
				defer func() { <-p.pulls }()
			case <-ctx.Done():
				return
			}
			if err := p.pull(ctx, l, peer, batch); err != nil {
				fail(err)
			}
		})
	}
	batches.Wait()
	return context.Cause(ctx)
}

// pull fetches and verifies the dossiers that differ from those offered.
func (p *peers) pull(ctx context.Context, l *peerLink, peer *wire.Caller, offered []wire.Have) error {
	var have []wire.Have
	for _, h := range offered {
		if !p.store.matches(h) {
			have = append(have, wire.HaveOf(p.store.dossier(h.Circle)))
		}
	}
	return wire.FetchAll(ctx, peer, have, func(updates []dossier.Update) {
		p.metrics.pulled.Add(int64(len(updates)))
		var merges errgroup.Group
		merges.SetLimit(runtime.GOMAXPROCS(0))
		for _, u := range updates {
			merges.Go(func() error { p.store.mergeFrom(l, u); return nil })
		}
		_ = merges.Wait()
	})
}

// wants is the circles of which another hub has records that this one lacks.
type wants struct {
	added chan struct{}

	mu      sync.Mutex
	offered map[circle.ID]wire.Have
	pulling map[circle.ID]wire.Have
}

func newWants() *wants {
	return &wants{added: make(chan struct{}, 1), offered: map[circle.ID]wire.Have{}}
}

func (w *wants) add(h wire.Have) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.offered[h.Circle] = h
	pace.Poke(w.added)
}

// has reports whether a circle has been added, and has yet to be pulled.
func (w *wants) has(id circle.ID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, offered := w.offered[id]
	_, pulling := w.pulling[id]
	return offered || pulling
}

// serve passes on what is added, until that fails or ctx ends.
func (w *wants) serve(ctx context.Context, pull func([]wire.Have) error) error {
	for {
		select {
		case <-w.added:
		case <-ctx.Done():
			return ctx.Err()
		}
		w.mu.Lock()
		offered := w.offered
		w.offered, w.pulling = map[circle.ID]wire.Have{}, offered
		w.mu.Unlock()
		if err := pull(slices.Collect(maps.Values(offered))); err != nil {
			return err
		}
		w.mu.Lock()
		w.pulling = nil
		w.mu.Unlock()
	}
}
