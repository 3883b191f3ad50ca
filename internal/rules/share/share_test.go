package share

import (
	"fmt"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

func listOf(n int) *org.HubList {
	list := &org.HubList{}
	for i := range n {
		list.Hubs = append(list.Hubs, org.Hub{Addr: fmt.Sprint("hub", i), Key: org.Key{byte(i + 1)}})
	}
	return list
}

func TestAnyTwoPiecesAndNoOne(t *testing.T) {
	s, list := Derive([]byte("secret")), listOf(5)
	fits := func(other Share) bool { return other == s }
	for _, a := range list.Hubs {
		pieces := map[org.Key]Piece{a.Key: s.Piece(list, a.Key)}
		if _, ok := Combine(pieces, fits); ok || pieces[a.Key].Value == s {
			t.Fatal("one piece is enough")
		}
		for _, b := range list.Hubs {
			// Two lying hubs are among them.
			pieces := map[org.Key]Piece{a.Key: pieces[a.Key], b.Key: s.Piece(list, b.Key), {98}: {Value: [32]byte{31: 0xff}}, {99}: {Whole: true}}
			if _, ok := Combine(pieces, fits); ok != (a != b) {
				t.Fatalf("the pieces of %s and %s give %v", a.Addr, b.Addr, ok)
			}
		}
	}
	if _, ok := Combine(map[org.Key]Piece{{1}: s.Piece(listOf(2), org.Key{1})}, fits); !ok {
		t.Error("one of two hubs is not enough")
	}
}

func TestEscrowOpensForItsRootAndHomeAlone(t *testing.T) {
	s, root, home := Derive([]byte("secret")), org.NewKey(), HomeOf(circle.ID{1}, circle.DeviceID{2})
	escrow, err := s.Escrow(home, EscrowKey(root))
	if got, openErr := Recoverer(root)(Ticket{Home: home, Escrow: escrow}); err != nil || openErr != nil || got != s {
		t.Fatal(err, openErr)
	}
	if _, err := Recoverer(org.NewKey())(Ticket{Home: home, Escrow: escrow}); err == nil {
		t.Error("another root key opens it")
	}
	if _, err := Recoverer(root)(Ticket{Home: HomeOf(circle.ID{1}, circle.DeviceID{3}), Escrow: escrow}); err == nil {
		t.Error("a member's ticket can carry an evicted device's escrow")
	}
}

func TestEveryByteOfAStatementIsSigned(t *testing.T) {
	key := org.NewKey()
	signed := Sign(Locked{Home: HomeOf(circle.ID{1}, circle.IDOf(key)), Offline: 7}, key)
	if l, err := signed.Open(); err != nil || l.Offline != 7 {
		t.Fatal(l, err)
	}
	for i := range signed {
		signed[i] ^= 1
		if _, err := signed.Open(); err == nil {
			t.Errorf("byte %d can change", i)
		}
		signed[i] ^= 1
		if _, err := signed[:i].Open(); err == nil {
			t.Errorf("it can be cut at %d", i)
		}
	}
}

func TestJudge(t *testing.T) {
	key, list := org.NewKey(), listOf(3)
	home, spell := HomeOf(circle.ID{}, circle.IDOf(key)), NewSpell().Name()
	locked := func(l Locked) Signed[Locked] { l.Home = home; return Sign(l, key) }
	// It was released at 20, locked at 30 and lost at 40.
	for name, c := range map[string]struct {
		want   string
		absent org.Key
		change func(a []Account) []Account
	}{
		"whole":         {No, org.Key{}, func(a []Account) []Account { return a }},
		"one emptied":   {No, org.Key{}, func(a []Account) []Account { return a[1:] }},
		"two emptied":   {Unknown, org.Key{}, func(a []Account) []Account { return a[1:2] }},
		"two restored":  {Unknown, org.Key{}, func(a []Account) []Account { a[0].Since, a[2].Since = 50, 50; return a }},
		"one absent":    {Unknown, org.Key{1}, func(a []Account) []Account { return a[1:] }},
		"no records":    {Unknown, org.Key{}, func([]Account) []Account { return nil }},
		"released":      {Yes, org.Key{}, func(a []Account) []Account { a[2].Released = Opening{Time: 45}; return a }},
		"running":       {Yes, org.Key{}, func(a []Account) []Account { a[2].Running = Opening{Time: 45}; return a }},
		"a later spell": {Unknown, org.Key{}, func(a []Account) []Account { a[2].Released = Opening{Time: 35}; return a }},
		"heard late":    {Unknown, org.Key{}, func(a []Account) []Account { a[1].Heard = 45; return a }},
		"an allowance":  {Unknown, org.Key{}, func(a []Account) []Account { a[1].Locked = locked(Locked{Spell: spell, Offline: 35}); return a }},
		"a broken seal": {Unknown, org.Key{}, func(a []Account) []Account { a[2].Seal.Broken = First; return a }},
		"forged": {Unknown, org.Key{}, func(a []Account) []Account {
			a[1].Locked = Sign(Locked{Home: home, Spell: spell}, org.NewKey())
			return a
		}},
		"two former keepers": {Unknown, org.Key{}, func(a []Account) []Account { a[0].Keepers = []org.Key{{1}, {8}, {9}}; return a }},
		"a whole share":      {Unknown, org.Key{}, func(a []Account) []Account { a[0].Keepers, a[2].Since = []org.Key{{1}}, 50; return a }},
	} {
		var accounts []Account
		for _, hub := range list.Hubs {
			accounts = append(accounts, Account{Hub: hub.Key, Home: home, Since: 10, Keepers: []org.Key{{1}, {2}, {3}}, Released: Opening{Spell: spell, Time: 20}, Seal: Seal{Closed: First}})
		}
		accounts[1].Locked, accounts[1].Heard = locked(Locked{Spell: spell}), 30
		f := Judge(list, home.Circle, func(hub org.Key) bool { return hub != c.absent }, c.change(accounts))
		if got := f.UnlockedSince(40); got != c.want {
			t.Errorf("%s: the answer is %s, from %+v", name, got, f)
		}
	}
}

func TestAHubsListShowsOnlyThatADeviceWasLatelyUnlocked(t *testing.T) {
	const now = 3_600_000
	for _, f := range []Finding{{Opened: 1, Covered: 1}, {Opened: 1, Covered: 1, Locked: 2, Seal: Seal{Closed: First}}} {
		for lost, want := range map[Time]string{now - contactLag: Yes, now - contactLag + 1: Unknown, now: Unknown} {
			if got := f.WithPresence(now).UnlockedSince(lost); got != want {
				t.Errorf("%+v, %d ms ago: got %s", f, now-lost, got)
			}
		}
	}
}

func TestAContactShowsThatADeviceWasUnlocked(t *testing.T) {
	const minute = 60_000
	locked := Finding{Opened: 1, Covered: 1, Locked: 10 * minute, Seal: Seal{Closed: First}}
	for _, c := range []struct {
		contact, lost Time
		want          string
	}{
		{10 * minute, 5 * minute, Yes},
		{2 * minute, 5 * minute, Unknown},
		{5*minute + frameLag - 1, 5 * minute, Unknown}, // It may have been killed just before.
		{5*minute + frameLag, 5 * minute, Yes},
		{10*minute + 9000, 10*minute + 1000, No}, // The hub took a while to miss it.
		{20 * minute, 15 * minute, Yes},          // Somebody has its signing key.
		{20 * minute, 25 * minute, Unknown},
	} {
		if got := locked.WithContact(c.contact).UnlockedSince(c.lost); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
