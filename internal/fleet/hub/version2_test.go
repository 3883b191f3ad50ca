package hub_test

import (
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
)

// Release 0.2.0 takes the first piece that a hub gives, and pleads only if there is none.
func TestAHomeOfVersion2IsGivenItsDisplacedPiece(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		home := g.request
		g.renew(0) // by a copy
		for range 2 {
			raw := must.Get(o.Host("laptop").Dial(t.Context(), o.Hubs[0].Addr))
			secure, _, err := link.ClientOf(t.Context(), raw, home.Asker, "", link.ProtoHub2)
			o.Check(err)
			c := wire.NewConn(secure, wire.MaxFrame)
			release := must.Get(wire.Greet[wire.Release](t.Context(), c, &wire.Unlock{Hubs: wire.ListDigest(o.Admin.Hubs()), Home: g.hubs.Home}, nil))
			if release.Piece != nil {
				if c.Close(); !home.Fits(release.Piece.Value) {
					t.Error("it is given the copy's piece")
				}
				return
			}
			_, _ = wire.Greet[wire.Done](t.Context(), c, &home.Plea, nil)
		}
		t.Error("it is given no piece")
	})
}
