package hub

// A hub that starts asks for the pieces that it lacks, and does not wait to be offered them. Only
// so can it know when it has them all, and the next hub may be emptied.

import (
	"context"
	"errors"
	"fmt"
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

// A mend is two or three round trips between sites. More are begun at once only while they end promptly,
// since their answers share a link with evictions, and on a slow one would come too late to be used.
const (
	mendsAtOnce  = 512
	promptMend   = time.Second
	writesAtOnce = 16
)

// lacking says why the hub may not have all its pieces yet, or returns nil.
func (s *shares) lacking() error {
	if !s.memory.Filled() {
		return errors.New("its disk is new, and too few of the other hubs have answered for it to know what it lacks")
	} else if n := s.owed.Load(); n > 0 {
		return fmt.Errorf("it lacks pieces of unlock shares, which it gets once all their other keepers answer (devices to go: %d)", n)
	}
	return nil
}

// pieceless returns the members and standbys of this hub's circles of whose shares it has no piece. Some have no share at all.
// On a new disk it adds those whose earlier pieces it may lack.
func (s *shares) pieceless() []share.Home {
	homes := map[share.Home]bool{}
	for r := range s.store.all {
		if r.placement().keeps(nil) {
			for _, d := range slices.Concat(r.dossier().Log.Members(), r.dossier().Log.Standbys()) {
				homes[share.HomeOf(r.id, d.ID)] = true
			}
		}
	}
	var mu sync.Mutex
	var reads errgroup.Group
	var bare []share.Home // A plea or a new key leaves a file without a piece.
	reads.SetLimit(homesAtOnce)
	for home := range s.homes {
		if !homes[home] {
			continue
		}
		delete(homes, home)
		reads.Go(func() error {
			if e, err := s.get(home); err != nil || lacks(e, 0) || mayLackEarlier(e) && !s.memory.Filled() { // The sweep reports a failing disk.
				mu.Lock()
				defer mu.Unlock()
				bare = append(bare, home)
			}
			return nil
		})
	}
	_ = reads.Wait()
	return slices.AppendSeq(bare, maps.Keys(homes))
}

// A holding is what a home's other keepers say of their pieces.
type holding struct {
	generation            share.Generation // the latest that is sound
	sound, absent, silent int              // A silent one is connected.
}

// holdings asks the other keepers about some homes, and leaves out those of which none is known to have a piece.
// It reports whether enough of them were connected to be sure of that.
func (s *shares) holdings(ctx context.Context, homes []share.Home) (_ map[share.Home]holding, sure bool) {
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
			absent := peer == nil || peer.Overdue()
			var told map[share.Home]wire.Testimony
			if !absent {
				told = testimonies(ctx, peer, homes)
			}
			mu.Lock()
			defer mu.Unlock()
			for _, home := range homes {
				h := found[home]
				switch word, answered := told[home]; {
				case absent:
					h.absent++
				case !answered:
					h.silent++
				case word.Sound:
					h.sound, h.generation = h.sound+1, max(h.generation, word.Generation)
				}
				found[home] = h
			}
		})
	}
	calls.Wait()
	guarded := s.register.Policy().NeedsHub()
	sure = true
	maps.DeleteFunc(found, func(home share.Home, h holding) bool {
		likely := guarded || s.isStandby(home)
		sure = sure && (!likely || h.absent < share.Needed(ro.list))
		return h.sound == 0 && (h.silent == 0 || !likely)
	})
	return found, sure
}

// testimonies returns another hub's word on some homes, as far as it answers. One that cannot read a piece
// refuses its whole batch, so that is asked again by halves.
func testimonies(ctx context.Context, peer *wire.Caller, homes []share.Home) map[share.Home]wire.Testimony {
	told := map[share.Home]wire.Testimony{}
	for todo := slices.Collect(slices.Chunk(homes, wire.MaxCompared)); len(todo) > 0; todo = todo[1:] {
		batch := todo[0]
		ctx, cancel := context.WithTimeout(ctx, wire.Silence)
		theirs, err := wire.Call[wire.Testimonies](ctx, peer, &wire.ComparePieces{Homes: batch})
		cancel()
		switch {
		case wire.Refused(err, errDisk.Code):
			if half := len(batch) / 2; half > 0 {
				todo = append(todo, batch[:half], batch[half:])
			}
		case err != nil || len(theirs.Held) != len(batch):
			return told
		default:
			for i, home := range batch {
				told[home] = theirs.Held[i]
			}
		}
	}
	return told
}

// refill makes the pieces of some homes, and returns those that it lacks and may yet get.
// A share of which too few pieces are left is the root key's to restore. sure is that of holdings.
func (s *shares) refill(ctx context.Context, homes []share.Home) (owed []share.Home, sure bool) {
	holdings, sure := s.holdings(ctx, homes)
	var mu sync.Mutex
	mends := pace.Window{Least: homesAtOnce, Most: mendsAtOnce, Prompt: promptMend}
	for home, h := range holdings {
		if h.sound+h.absent+h.silent < share.Needed(s.list.get()) {
			continue
		}
		mends.Go(func() {
			unfinished := true
			if h.absent+h.silent == 0 {
				unfinished = s.mend(ctx, &wire.Mend{Home: home, Generation: h.generation})
			}
			if e, _ := s.get(home); (lacks(e, 0) || unfinished && mayLackEarlier(e)) && !s.knowsRemoved(home) { // A failing disk counts as a lost piece.
				mu.Lock()
				defer mu.Unlock()
				owed = append(owed, home)
			}
		})
	}
	mends.Wait()
	return owed, sure
}

// refillAll is refill for every home that lacks its piece. Only a hub that has its whole share of the logs knows which those are.
func (s *shares) refillAll(ctx context.Context) (owed []share.Home) {
	whole := s.peers.whole.Load()
	owed, sure := s.refill(ctx, s.pieceless())
	s.owed.Store(int64(len(owed)))
	if whole && sure && !s.memory.Filled() && s.store.wal.Wait(ctx) == nil {
		s.memory.Fill()
	}
	return owed
}

// keepRefilling repeats refill until ctx ends, or nothing is owed and every other hub has been pulled from.
// So many had been when it last looked. Each further one may bring circles of which it knew nothing.
func (s *shares) keepRefilling(ctx context.Context, owed []share.Home, reached int) {
	for pause := recheckPause; pace.Sleep(ctx, pause); {
		switch pulled, others := s.peers.pulledFrom(); {
		case pulled != reached || !s.memory.Filled() && s.peers.whole.Load():
			owed, reached, pause = s.refillAll(ctx), pulled, recheckPause
		case len(owed) > 0:
			if left, sure := s.refill(ctx, owed); sure {
				owed = left
			}
			s.owed.Store(int64(len(owed)))
			pause = min(2*pause, 4*time.Second)
		case pulled == others && s.memory.Filled():
			return
		}
	}
}

// pulledFrom counts the other hubs, and those of them whose logs this one has taken since it started.
func (p *peers) pulledFrom() (pulled, others int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for l := range p.roster.Load().others {
		if others++; l.pulled != nil {
			pulled++
		}
	}
	return pulled, others
}
