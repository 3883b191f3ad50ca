package hub_test

import (
	"errors"
	"testing"
	"time"

	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

// part leaves the home's first two keepers running, and cut off from each other.
func (g *guarded) part() []*hubtest.Hub {
	hubs := g.o.Ranked(g.Device)
	hubs[2].Stop()
	g.o.Cut(hubs[0].Host, hubs[1].Host)
	g.o.Pass(time.Minute)
	return hubs
}

// carry asks one keeper, and returns its piece or its word.
func (g *guarded) carry(to *hubtest.Hub, words ...share.Signed[share.Word]) (*share.Piece, share.Signed[share.Word]) {
	list := g.hubs.List()
	for _, listed := range list.Hubs {
		if listed.Addr != to.Addr {
			continue
		}
		hello := &wire.Unlock{Hubs: wire.ListDigest(list), Home: g.hubs.Home, Words: words}
		c, release, err := wire.Open[wire.Release](g.t.Context(), g.hubs.Network, g.request.Asker, listed, nil, hello, func([]byte) {})
		g.o.Check(err)
		defer c.Close()
		if release.Piece != nil {
			return release.Piece, nil
		}
		_, err = wire.Greet[wire.Done](g.t.Context(), c, &g.request.Plea, nil)
		if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
			return nil, refusal.Word
		}
	}
	return nil, nil
}

func TestTwoKeepersThatAreApartUnlockAMember(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		hubs := g.part()
		g.expectOpens(true)
		restart(o, hubs[:2]...) // Both may now be from a snapshot.
		o.Pass(time.Minute)
		g.expectOpens(false)
	})
}

func TestAKeeperThatMissedAnEvictionGetsNoWord(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
		hubs := o.Ranked(g.Device)
		o.Cut(hubs[0].Host, hubs[1].Host, hubs[2].Host, "admin")
		o.Pass(time.Minute)
		o.Evict("ann", "laptop")
		hubs[2].Stop()
		_, word := g.carry(hubs[0])
		if _, other := g.carry(hubs[1], word); word == nil || other != nil {
			t.Fatalf("the words are %x and %x", word, other)
		}
		g.expectOpens(false)
	})
}

func TestOnlyAnotherKeepersFreshWordCounts(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		hubs := g.part()
		_, first := g.carry(hubs[0])
		_, unasked := g.carry(hubs[1])
		_, own := g.carry(hubs[0], first)
		_, answer := g.carry(hubs[1], first)
		altered := append(share.Signed[share.Word](nil), answer...)
		altered[len(altered)-1]++
		if piece, _ := g.carry(hubs[0], unasked, own, altered); piece != nil {
			t.Fatal("the piece is given for words that prove nothing")
		} else if piece, _ = g.carry(hubs[0], answer); piece == nil {
			t.Fatal("the piece is refused")
		}
		o.Pass(time.Minute)
		if piece, _ := g.carry(hubs[0], answer); piece != nil {
			t.Fatal("the piece is given for an old word")
		}
	})
}
