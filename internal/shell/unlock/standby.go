package unlock

import (
	"context"
	"crypto/ed25519"
	"errors"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// Rescuing returns the newest notice of that kind that the keepers know, or nil. It fails unless enough of them answer for a rescue.
func (h Hubs) Rescuing(ctx context.Context) (*org.Notice, error) {
	return h.newestRule(ctx, nil, func(m *wire.Policy) (*org.Notice, error) { return org.ParseRescuing(m.Rescuing, h.List()) })
}

// ReserveStandby gives the keepers their pieces of a standby's share, as a member that has yet to write its join. They hear
// the member's log first. It fails unless enough take theirs, and with wire.ErrNoRescue if any keeper is too old.
func (h Hubs) ReserveStandby(ctx context.Context, member ed25519.PrivateKey, log *circle.Log, policy *org.Notice, s share.Share, ticket share.Signed[share.Ticket]) error {
	list := h.List()
	kept := keepers.Of(list, h.Home.Circle)
	failed, err := h.tell(ctx, member, kept, func(hub org.Hub) wire.Message {
		return withLog(wire.Lodge{Hubs: list.Marshal(), Notice: policy.Marshal(), Ticket: ticket, Piece: new(s.Piece(list, hub.Key))}, log)
	})
	if len(kept)-len(failed) >= share.Needed(list) && !errors.Is(err, wire.ErrNoRescue) {
		return nil
	}
	return err
}

// withLog adds a log to a hello, if it fits. One that is too long is no new circle's, and the hubs have it from its members' sessions.
func withLog(bare wire.Lodge, log *circle.Log) *wire.Lodge {
	full := bare
	full.Records = log.Since(nil)
	if len(wire.Encode(0, &full)) > wire.MaxHello {
		return &bare
	}
	return &full
}
