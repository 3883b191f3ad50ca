package share

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

// opensOnlyAsSigned fails if data passes for a statement by key that is not signed.
func opensOnlyAsSigned[T Statement](t *testing.T, data []byte, key org.Key, signed []byte) {
	if s, err := Signed[T](data).Open(); err == nil && s.signer() == key && !bytes.Equal(data, signed) {
		t.Fatalf("%x passes for a %T", data, s)
	}
}

func FuzzStatements(f *testing.F) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key := org.KeyOf(private)
	home := HomeOf([32]byte{1}, [32]byte(key))
	ticket := Sign(Ticket{Home: home, Escrow: []byte{1}}, private)
	locked := Sign(Locked{Home: home}, private)
	account := Sign(Account{Hub: key, Home: home, Keepers: []org.Key{key}, Locked: locked}, private)
	restoration := Sign(Restoration{Root: key, Deposits: []Deposit{{Ticket: ticket}}}, private)
	for _, seed := range [][]byte{ticket, locked, account, restoration} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		opensOnlyAsSigned[Ticket](t, data, key, ticket)
		opensOnlyAsSigned[Locked](t, data, key, locked)
		opensOnlyAsSigned[Account](t, data, key, account)
		opensOnlyAsSigned[Restoration](t, data, key, restoration)
	})
}

// FuzzPiece has one hub of three answer with anything.
func FuzzPiece(f *testing.F) {
	list := &org.HubList{Hubs: []org.Hub{{Key: org.Key{1}}, {Key: org.Key{2}}, {Key: org.Key{3}}}}
	s := Derive([]byte("secret"))
	f.Add(bytes.Repeat([]byte{0xff}, 32), false)
	f.Add(make([]byte, 32), true)
	f.Fuzz(func(t *testing.T, value []byte, whole bool) {
		lie := Piece{Whole: whole}
		copy(lie.Value[:], value)
		pieces := map[org.Key]Piece{{1}: lie, {2}: s.Piece(list, org.Key{2}), {3}: s.Piece(list, org.Key{3})}
		if got, ok := Combine(pieces, func(got Share) bool { return got == s }); !ok || got != s {
			t.Fatal("two honest pieces did not give the share")
		}
	})
}

func FuzzRescueStatements(f *testing.F) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, home := org.KeyOf(private), HomeOf([32]byte{1}, [32]byte(org.KeyOf(private)))
	proof := Sign(Proof{Owner: key, Hub: org.Key{1}}, private)
	ticket := Sign(Ticket{Home: home, Asker: org.Nobody, Secret: []byte{1}}, private)
	approval := Approve(must.Get(org.CertifyAdmin(private, "desk", key)), private, home, time.Unix(1e9, 0))
	for _, seed := range [][]byte{proof, ticket, approval, Sign(Approval{}, private)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		opensOnlyAsSigned[Proof](t, data, key, proof)
		opensOnlyAsSigned[Ticket](t, data, key, ticket)
		opensOnlyAsSigned[Approval](t, data, key, approval)
		if a, by, err := OpenApproval(data); err == nil && (by.Key != a.signer() || a.Check(time.Unix(1e9, 0)) == nil && a.Check(time.Unix(1e9+90_000, 0)) == nil) {
			t.Fatalf("%+v of %+v is not its signer's, or lasts over a day", a, by)
		}
	})
}
