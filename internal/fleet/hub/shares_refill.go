package hub

// A hub that starts asks for the pieces that it lacks, and does not wait to be offered them. Only
// so can it know when it has them all, and the next hub may be emptied.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// unfiled returns the members of this hub's circles for which it has no file. Some have no share at all.
func (s *shares) unfiled() []share.Home {
	homes := map[share.Home]bool{}
	for r := range s.store.all {
		if r.placement().keeps(nil) {
			for _, d := range r.dossier().Log.Members() {
				homes[share.HomeOf(r.id, d.ID)] = true
			}
		}
	}
	for home := range s.homes {
		delete(homes, home)
	}
	return slices.Collect(maps.Keys(homes))
}

// A holding is what a home's other keepers say of their pieces.
type holding struct {
	generation            share.Generation // the latest that is sound
	sound, absent, silent int              // A silent one is connected.
}

// holdings asks the other keepers about some homes, and leaves out those of which none may have a piece.
func (s *shares) holdings(ctx context.Context, homes []share.Home) map[share.Home]holding {
	ro, shared := s.peers.roster.Load(), map[*peerLink][]share.Home{}
	for _, home := range homes {
		if kept := keepers.Of(ro.list, home.Circle); len(ro.linksTo(kept)) < len(kept) {
			for _, l := range ro.linksTo(kept) {
				shared[l] = append(shared[l], home)
			}
		}
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	found := map[share.Home]holding{}
	for l, homes := range shared {
		calls.Go(func() {
			peer := l.out.Load()
			absent := peer == nil || peer.Before4() || peer.Overdue()
			var told []wire.Testimony
			if !absent {
				told = testimonies(ctx, peer, homes)
			}
			mu.Lock()
			defer mu.Unlock()
			for i, home := range homes {
				h := found[home]
				switch {
				case absent:
					h.absent++
				case i >= len(told):
					h.silent++
				case told[i].Sound:
					h.sound, h.generation = h.sound+1, max(h.generation, told[i].Generation)
				}
				found[home] = h
			}
		})
	}
	calls.Wait()
	guarded := s.register.Policy().NeedsHub()
	maps.DeleteFunc(found, func(_ share.Home, h holding) bool { return h.sound == 0 && (h.silent == 0 || !guarded) })
	return found
}

// testimonies returns another hub's word on some homes, as far as it answers.
func testimonies(ctx context.Context, peer *wire.Caller, homes []share.Home) (told []wire.Testimony) {
	for batch := range slices.Chunk(homes, wire.MaxCompared) {
		ctx, cancel := context.WithTimeout(ctx, wire.Silence)
		theirs, err := wire.Call[wire.Testimonies](ctx, peer, &wire.ComparePieces{Homes: batch})
		if cancel(); err != nil || len(theirs.Held) != len(batch) {
			break
		}
		told = append(told, theirs.Held...)
	}
	return told
}

// refill makes the pieces of some homes, and returns those that it lacks and may yet get.
// A share of which too few pieces are left is the root key's to restore.
func (s *shares) refill(ctx context.Context, homes []share.Home) (owed []share.Home) {
	var mu sync.Mutex
	var mends errgroup.Group
	mends.SetLimit(homesAtOnce)
	for home, h := range s.holdings(ctx, homes) {
		if h.sound+h.absent+h.silent < share.Needed(s.list.get()) {
			continue
		}
		mends.Go(func() error {
			if h.absent+h.silent == 0 {
				s.mend(ctx, &wire.Mend{Home: home, Generation: h.generation})
			}
			if e, _ := s.get(home); lacks(e, 0) && !s.knowsRemoved(home) { // A failing disk counts as a lost piece.
				mu.Lock()
				defer mu.Unlock()
				owed = append(owed, home)
			}
			return nil
		})
	}
	_ = mends.Wait()
	s.owed.Store(int64(len(owed)))
	return owed
}

// keepRefilling repeats refill until nothing is owed, or ctx ends.
func (s *shares) keepRefilling(ctx context.Context, owed []share.Home) {
	for pause := recheckPause; len(owed) > 0 && pace.Sleep(ctx, pause); pause = min(2*pause, 4*time.Second) {
		owed = s.refill(ctx, owed)
	}
}
