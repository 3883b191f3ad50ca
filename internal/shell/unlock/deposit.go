package unlock

import (
	"context"
	"crypto/ed25519"
	"slices"

	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/keepers"
	"lockbox/internal/shell/hub/wire"
)

// Deposit gives their pieces to the keepers that want selects. It reports whether
// enough of them now have one for an unlock, and fails unless all do.
func (h Hubs) Deposit(ctx context.Context, key ed25519.PrivateKey, spell share.Spell, s share.Share, ticket share.Signed[share.Ticket], want func(org.Key) bool) (enough bool, err error) {
	list := h.List()
	kept := keepers.Of(list, h.Home.Circle)
	wanted := slices.DeleteFunc(slices.Clone(kept), func(hub org.Hub) bool { return !want(hub.Key) })
	failed, err := h.tell(ctx, key, wanted, func(hub org.Hub) wire.Message {
		return &wire.Entrust{Hubs: list.Marshal(), Home: h.Home, Spell: spell, Deposit: new(s.Deposit(list, ticket, h.Home, hub.Key))}
	})
	return len(kept)-len(failed) >= share.Needed(list), err
}

// Withdraw has the keepers erase their pieces.
func (h Hubs) Withdraw(ctx context.Context, key ed25519.PrivateKey, spell share.Spell) error {
	list := h.List()
	_, err := h.tell(ctx, key, keepers.Of(list, h.Home.Circle), func(org.Hub) wire.Message {
		return &wire.Entrust{Hubs: wire.ListDigest(list), Home: h.Home, Spell: spell}
	})
	return err
}

// Report tells the keepers that the home has locked. One that has it is enough.
func (h Hubs) Report(ctx context.Context, locked share.Signed[share.Locked]) error {
	kept := keepers.Of(h.List(), h.Home.Circle)
	failed, err := h.tell(ctx, org.NewKey(), kept, func(org.Hub) wire.Message { return &wire.Latched{Locked: locked} })
	if len(failed) < len(kept) {
		return nil
	}
	return err
}
