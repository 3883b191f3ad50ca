package unlock

import (
	"crypto/ed25519"
	"crypto/hpke"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// Whatever the file held, it ends with the live standby's own ticket.
func FuzzTickets(f *testing.F) {
	member, owner, standby := org.NewKey(), org.NewKey(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	kem := must.Get(hpke.MLKEM768X25519().GenerateKey()).PublicKey().Bytes()
	log := must.Get(circle.New(member, "laptop", kem, owner, nil))
	log = must.Get(log.Add(must.Get(log.JoinStandby(circle.IDOf(standby), kem, circle.IDOf(member), org.KeyOf(owner))), standby, member, owner))
	id := share.HomeOf(log.ID(), circle.IDOf(standby))
	ticket := share.Sign(share.Ticket{Home: id, Asker: org.Nobody}, standby)
	anothers := share.Sign(share.Ticket{Home: share.HomeOf(log.ID(), circle.IDOf(member))}, member)
	f.Add(must.Get(cbor.Marshal(tickets{id.Device: ticket})))
	f.Add(must.Get(cbor.Marshal(tickets{id.Device: anothers, circle.IDOf(member): anothers})))
	home, hubs := disk.Dir(f.TempDir()), Hubs{List: func() *org.HubList { return &org.HubList{} }}
	f.Fuzz(func(t *testing.T, data []byte) {
		must.Get(0, disk.WriteFile(home, ticketsFile, data))
		for _, told := range []share.Signed[share.Ticket]{ticket, anothers, nil} {
			must.Get(0, hubs.KeepTickets(t.Context(), home, member, log, &wire.Standbys{Held: []wire.Standby{{Home: id, Ticket: told}}}))
		}
		var saved tickets
		if err := cbor.Unmarshal(must.Get(disk.ReadFile(home, ticketsFile)), &saved); err != nil || len(saved) != 1 || !slices.Equal(saved[id.Device], ticket) {
			t.Fatal(saved, err)
		}
	})
}
