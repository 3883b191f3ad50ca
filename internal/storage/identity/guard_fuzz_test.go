package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

func FuzzGuarded(f *testing.F) {
	k := must.Get(Generate(rand.Reader, "laptop"))
	policy := &org.Notice{Statement: org.Statement{Time: 1, Escrow: share.EscrowKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))}}
	if err := k.Guard(rand.Reader, share.First, policy); err != nil {
		f.Fatal(err)
	}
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
