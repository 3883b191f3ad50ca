package hub

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/shell/hub/wire"
)

const (
	// consultTime is just under the wait after which a device tries another hub.
	consultTime = 2 * time.Second
	// stragglerTime is how long the rest are waited for, once enough have answered.
	stragglerTime = 300 * time.Millisecond
	// recheckPause is the least time between rounds for devices that lack Checked.
	recheckPause   = 250 * time.Millisecond
	rechecksAtOnce = 64
)

// A verdict says how far a room can be trusted to be current.
type verdict uint8

const (
	unsure  verdict = iota // too few keepers have answered
	sure                   // any accepted eviction is on one of those that have
	tooSoon                // unsure, but the hub has just started and a keeper is only busy
)

// A tally counts the keepers of one circle that have answered.
type tally struct{ keepers, answered, whole int }

func (t *tally) add(whole bool) {
	if t.answered++; whole {
		t.whole++
	}
}

// sure holds if the keepers that have answered cannot all have missed an
// eviction that is on two of them. One that is not whole may have lost it.
func (t tally) sure() bool {
	return t.answered == t.keepers || t.answered == t.keepers-1 && t.whole > 0
}

// certain holds if the last keeper is not worth waiting for.
func (t tally) certain() bool { return t.whole >= min(2, t.keepers) }

// sources returns the hubs to ask about a circle: the keepers, and those that
// may have stood in for them. A keeper hears from the latter without asking,
// once it has caught up with them.
func (p *peers) sources(pl *placement) (links []*peerLink, busy bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	keeper, wanted := pl.keeps(nil), keepers.Count
	if keeper {
		wanted *= 2
	}
	for rank, place := range pl.order {
		switch l := pl.links[place]; {
		case l == nil:
		case !l.answers() && !p.awaited(l):
			busy = busy || rank < keepers.Count && p.busy(l)
			continue
		case l.overdue():
			continue
		case rank < keepers.Count || !keeper || !l.caughtUp:
			links = append(links, l)
		}
		if wanted--; wanted == 0 {
			break
		}
	}
	return links, busy
}

// check is consult for a device that waits to talk. A keeper asks nobody if it has another's
// promise, and has caught up with every hub that may have stood in.
func (p *peers) check(ctx context.Context, r *room) verdict {
	if pl := r.placement(); pl.list.HasSites() && pl.keeps(nil) && p.whole.Load() && r.dossier().Log.Len() > 0 {
		links, _ := p.sources(pl)
		promises := func(l *peerLink) bool { return l.promises(pl.roster, r.id) }
		if slices.ContainsFunc(links, promises) && !slices.ContainsFunc(links, func(l *peerLink) bool { return !pl.keeps(l) }) {
			return sure
		}
	}
	return p.consult(ctx, r)
}

// consult brings an open room up to date from the other hubs.
func (p *peers) consult(ctx context.Context, r *room) verdict {
	if p.personal.givenUp() {
		return unsure
	}
	ctx, cancel := context.WithTimeout(ctx, consultTime)
	defer cancel()
	pl := r.placement()
	t := tally{keepers: len(keepers.First(pl.order))}
	if pl.keeps(nil) {
		t.add(p.whole.Load())
	}
	type answer struct {
		link     *peerLink
		findings *wire.Findings
	}
	links, busy := p.sources(pl)
	answers := make(chan answer, len(links))
	standIns := 0
	var straggling *time.Timer
	for _, l := range links {
		if !pl.keeps(l) {
			standIns++
		}
		go func() { answers <- answer{l, p.inquire(ctx, l, r.id)} }()
	}
	for waiting := len(links); waiting > 0 && (standIns > 0 || !t.certain()); waiting-- {
		if t.sure() && straggling == nil {
			straggling = time.AfterFunc(stragglerTime, cancel)
			defer straggling.Stop()
		}
		a := <-answers
		if !pl.keeps(a.link) {
			standIns--
		} else if a.findings != nil {
			t.add(a.findings.Whole)
		}
	}
	switch {
	case t.sure():
		return sure
	case busy:
		return tooSoon
	}
	return unsure
}

// recheck consults again for the devices that were taken without an answer,
// whenever that may go better, until ctx ends.
func (p *peers) recheck(ctx context.Context) {
	for pause := recheckPause; ; {
		changed := p.watch()
		var again <-chan time.Time
		if p.recheckAll(ctx) {
			pause = recheckPause
		} else {
			again, pause = time.After(pause), min(2*pause, busyGrace)
		}
		pace.Sleep(ctx, recheckPause)
		select {
		case <-changed:
		case <-p.doubts:
		case <-again:
		case <-ctx.Done():
			return
		}
	}
}

// recheckAll reports whether every room that was worth trying is now sure.
func (p *peers) recheckAll(ctx context.Context) bool {
	var rooms errgroup.Group
	rooms.SetLimit(rechecksAtOnce)
	for r := range p.store.all {
		seats := r.seats.Load()
		if seats == nil || !slices.ContainsFunc(*seats, func(s *session) bool { return s.unsure.Load() }) || !p.mayBeSure(r.placement()) {
			continue
		}
		rooms.Go(func() error {
			r := p.store.open(r.id)
			defer p.store.release(r)
			if p.consult(ctx, r) != sure {
				return errUnsure
			}
			r.mu.Lock() // Whoever is adding to the log has told the sessions by then.
			defer r.mu.Unlock()
			for _, s := range *seats {
				if s.unsure.Swap(false) {
					s.conn.Send(&wire.Checked{})
				}
			}
			return nil
		})
	}
	return rooms.Wait() == nil
}

// mayBeSure reports whether enough keepers are connected for a consultation to succeed.
func (p *peers) mayBeSure(pl *placement) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := tally{keepers: len(keepers.First(pl.order))}
	for _, place := range keepers.First(pl.order) {
		if l := pl.links[place]; l == nil {
			t.add(p.whole.Load())
		} else if l.answers() {
			t.add(true)
		}
	}
	return t.sure()
}
