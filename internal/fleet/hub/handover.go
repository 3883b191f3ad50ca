package hub

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	handoverEvery = 30 * time.Second
	handoverBatch = 256
)

// handOver forgets the circles that this hub neither keeps nor serves, once all
// their keepers have them on disk. It runs until ctx ends.
func (p *peers) handOver(ctx context.Context) {
	for dropped := 0; pace.Sleep(ctx, pace.Jitter(handoverEvery)); {
		// Until a snapshot, each start would load them again.
		if dropped += p.handOverOnce(ctx); dropped > int(p.store.circles.Load())/4 {
			p.store.wal.Compact()
			dropped = 0
		}
	}
}

func (p *peers) handOverOnce(ctx context.Context) (dropped int) {
	ctx, cancel := context.WithTimeout(ctx, handoverEvery)
	defer cancel()
	ro := p.roster.Load()
	spare := map[*room]*dossier.Dossier{}
	offers := map[*peerLink][]*dossier.Dossier{}
	for r := range p.store.all {
		d, pl := r.dossier(), r.placement()
		if seats := r.seats.Load(); d.Log.Len() == 0 || pl.roster != ro || pl.keeps(nil) || seats != nil && len(*seats) > 0 {
			continue
		}
		if team := pl.team((*peerLink).answers); len(team) == len(keepers.First(pl.order)) && pl.keeps(team[len(team)-1]) {
			spare[r] = d
			for _, l := range team {
				offers[l] = append(offers[l], d)
			}
		}
	}
	copies := offerAll(ctx, ro, offers)
	for r, d := range spare {
		// Under a newer list this hub may itself have promised to keep the circle.
		unchanged := func() bool { return r.dossier() == d && p.roster.Load() == ro }
		if len(copies[r.id]) == len(keepers.First(ro.links)) && !p.depot.Holds(r.id) && p.store.drop(r, unchanged) {
			dropped++
		}
	}
	return dropped
}

// holders answers an admin who means to remove this hub. It asks the others now, since a link that looks well may be cut.
func (p *peers) holders(ctx context.Context) *wire.Holders {
	ro, offers := p.follow(), map[*peerLink][]*dossier.Dossier{}
	var held []circle.ID
	for r := range p.store.all {
		if d := r.dossier(); d.Log.Len() > 0 {
			held = append(held, r.id)
			for _, l := range r.placement().team((*peerLink).answers) {
				offers[l] = append(offers[l], d)
			}
		}
	}
	copies, groups := offerAll(ctx, ro, offers), map[[keepers.Count]org.Key][]org.Key{}
	for _, id := range held {
		var group [keepers.Count]org.Key
		slices.SortFunc(copies[id], func(a, b org.Key) int { return bytes.Compare(a[:], b[:]) })
		copy(group[:], copies[id])
		groups[group] = copies[id]
	}
	return &wire.Holders{Groups: slices.Collect(maps.Values(groups))}
}

// inReach returns the other hubs that answer now.
func (p *peers) inReach() (hubs []org.Key) {
	for l := range p.roster.Load().others {
		if l.answers() && l.heard() {
			hubs = append(hubs, l.hub.Key)
		}
	}
	return hubs
}

// offerAll returns the hubs that have each circle in full.
func offerAll(ctx context.Context, ro *roster, offers map[*peerLink][]*dossier.Dossier) map[circle.ID][]org.Key {
	var mu sync.Mutex
	var calls sync.WaitGroup
	copies := map[circle.ID][]org.Key{}
	for l, dossiers := range offers {
		calls.Go(func() {
			kept := offer(ctx, l, ro, dossiers)
			mu.Lock()
			defer mu.Unlock()
			for id := range kept {
				copies[id] = append(copies[id], l.hub.Key)
			}
		})
	}
	calls.Wait()
	return copies
}

// offer returns the circles that a keeper has in full, as far as it answers.
func offer(ctx context.Context, l *peerLink, ro *roster, dossiers []*dossier.Dossier) map[circle.ID]bool {
	kept, peer := map[circle.ID]bool{}, l.out.Load()
	if peer == nil {
		return nil
	}
	for batch := range slices.Chunk(dossiers, handoverBatch) {
		m := &wire.Handover{Roster: ro.digest}
		for _, d := range batch {
			m.Circles = append(m.Circles, wire.News{Update: d.Since(d.Log.Heads()), Have: wire.HaveOf(d)})
		}
		ctx, cancel := context.WithTimeout(ctx, leaseTime)
		answer, err := wire.Call[wire.Kept](ctx, peer, m)
		if cancel(); err != nil {
			break
		}
		for _, id := range answer.Circles {
			kept[id] = true
		}
	}
	return kept
}

// takeOver answers Handover. What it lacks comes with its share.
func (p *peers) takeOver(ctx context.Context, l *peerLink, m *wire.Handover) wire.Message {
	if p.follow().digest != m.Roster {
		return errOtherList
	}
	kept := &wire.Kept{}
	for _, news := range m.Circles {
		news.Update.Records = nil // They are fetched from the hub's address, so a copy of its key brings in none.
		if p.store.take(l, &news) {
			r := p.store.open(news.Have.Circle)
			if news.Have.Within(r.queued()) {
				kept.Circles = append(kept.Circles, r.id)
			}
			p.store.release(r)
		} else {
			pace.Poke(l.relist)
		}
	}
	return answer(kept, p.store.wal.Wait(ctx))
}
