package hub

// Nearly every piece is as it should be on all its keepers. So a hub that has met another asks it
// about their common pieces a batch at a time, and attends only to those on which the two differ.

import (
	"context"
	"iter"
	"slices"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// An occasion is why pieces are looked at: some hubs have connected or, if met is nil, anything may have changed.
type occasion struct {
	met []*peerLink
	// If since is not nil, nothing has changed but that hubs have been added or given sites after it.
	since *roster
}

// spares reports whether nothing has changed for a circle's keepers.
func (o occasion) spares(pl *placement) bool { return o.since != nil && !pl.movedSince(o.since) }

func (o occasion) names(l *peerLink) bool {
	return l != nil && (o.met == nil || slices.Contains(o.met, l))
}

// touches reports whether the occasion names a hub that may hold a circle's log or pieces.
func (o occasion) touches(pl *placement, home share.Home) bool {
	return o.met == nil || slices.ContainsFunc(o.met, pl.keeps) || slices.ContainsFunc(pl.team((*peerLink).answers), o.names) ||
		slices.ContainsFunc(pl.linksTo(keepers.PassedOver(pl.list, home.Circle)), o.names)
}

// sift calls attend, once, for each of some homes that may need something done after an occasion.
func (s *shares) sift(ctx context.Context, o occasion, homes iter.Seq[share.Home], attend func(share.Home)) {
	batches, differing := map[*peerLink]*comparison{}, map[share.Home]bool{}
	flush := func(l *peerLink) {
		for _, home := range batches[l].differences(ctx, l) {
			if !differing[home] {
				differing[home] = true
				attend(home)
			}
		}
		delete(batches, l)
	}
	for home := range homes {
		if ctx.Err() != nil {
			return
		}
		held, with, settled := s.standing(o, home)
		if !settled {
			attend(home)
		}
		for _, l := range with {
			if batches[l] == nil {
				batches[l] = &comparison{}
			}
			b := batches[l]
			if b.homes, b.held = append(b.homes, home), append(b.held, held); len(b.homes) == wire.MaxCompared {
				flush(l)
			}
		}
	}
	for l := range batches {
		flush(l)
	}
}

// standing reports whether a home needs nothing, so long as some other keepers hold what this hub does.
// It reads no file that the occasion does not concern.
func (s *shares) standing(o occasion, home share.Home) (held wire.Testimony, with []*peerLink, settled bool) {
	r := s.store.open(home.Circle)
	defer s.store.release(r)
	pl := r.placement()
	if _, unmended := s.unmended.Load(home); unmended || !pl.keeps(nil) {
		return held, nil, !o.touches(pl, home)
	} else if o.spares(pl) {
		return held, nil, true
	}
	for _, place := range keepers.First(pl.order) {
		if l := pl.links[place]; o.names(l) {
			with = append(with, l)
		}
	}
	if with == nil && o.met != nil {
		return held, nil, true
	}
	e, _ := s.get(home) // Whoever attends to it meets the error again.
	if !flawless(e) || !entitles(r.dossier().Log, e) {
		return held, nil, false
	}
	return testimony(e), with, true
}

// flawless reports whether an entry, which may be nil, is as a member's deposit leaves it.
func flawless(e *vault.Entry) bool {
	t := testimony(e)
	return t.Sound && !t.Whole && !t.Unheard && !t.Unchecked && e.Reserved == 0
}

// A comparison is some homes, and what this hub holds for each.
type comparison struct {
	homes []share.Home
	held  []wire.Testimony
}

// differences returns the homes for which another hub holds something else, or all if it does not say.
// There are none for a hub that is away, since its return is an occasion.
func (c *comparison) differences(ctx context.Context, l *peerLink) (homes []share.Home) {
	peer := l.out.Load()
	if peer == nil {
		return nil
	} else if peer.Overdue() {
		return c.homes
	}
	ctx, cancel := context.WithTimeout(ctx, wire.Silence)
	defer cancel()
	theirs, err := wire.Call[wire.Testimonies](ctx, peer, &wire.ComparePieces{Homes: c.homes, Digest: (&wire.Testimonies{Held: c.held}).Digest()})
	if err != nil || len(theirs.Held) != 0 && len(theirs.Held) != len(c.held) {
		return c.homes
	}
	for i, held := range theirs.Held {
		if held != c.held[i] {
			homes = append(homes, c.homes[i])
		}
	}
	return homes
}

// compare answers another hub.
func (s *shares) compare(c *wire.Conn, m *wire.ComparePieces) (*wire.Testimonies, error) {
	if len(m.Homes) > wire.MaxCompared {
		return nil, wire.ErrUnexpected
	}
	own := &wire.Testimonies{}
	for _, home := range m.Homes {
		e, err := s.shown(home, c)
		if err != nil { // To say that it has none would have a hub that is refilling give the share up. The sweep reports it.
			return nil, errDisk
		}
		own.Held = append(own.Held, testimony(e))
	}
	if own.Digest() == m.Digest {
		own.Held = nil
	}
	return own, nil
}
