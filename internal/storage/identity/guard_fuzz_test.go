package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/share"
)

func FuzzGuarded(f *testing.F) {
	k := must.Get(Generate(rand.Reader, "laptop"))
	k.Ticket = must.Get(k.NewTicket(share.EscrowKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), 1))
	f.Add(must.Get(k.guard(must.Get(k.marshal())))[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if g, ok := errors.AsType[*Guarded](parseGuarded(body)); ok {
			if g.Home(); g.Fits(share.Derive(nil)) {
				t.Fatal("another share fits")
			} else if opened, err := g.Open(k.Share()); err == nil && opened.ID != k.ID {
				t.Fatal("it opens to other keys")
			}
		}
	})
}
