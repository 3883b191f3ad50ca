package unlock

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// ticketsFile has the tickets of the circle's live standbys. Only the root key opens one, and without the phrase that gives nothing.
const ticketsFile = "standby-tickets"

type tickets map[circle.DeviceID]share.Signed[share.Ticket]

// KeepTickets saves in a member's home the tickets that a hub has told of, and gives back any
// that keepers have lost. The root key can remake a share from its ticket, and nobody else can.
func (h Hubs) KeepTickets(ctx context.Context, home disk.FS, member ed25519.PrivateKey, log *circle.Log, told *wire.Standbys) error {
	data, _ := disk.ReadFile(home, ticketsFile) // The keepers and the other members have copies.
	var saved tickets
	if cbor.Unmarshal(data, &saved) != nil {
		saved = nil
	}
	live := tickets{}
	for _, d := range log.Standbys() {
		standby := share.HomeOf(log.ID(), d.ID)
		for _, signed := range []share.Signed[share.Ticket]{saved[d.ID], told.Of(standby).Ticket} {
			if t, err := signed.Open(); err == nil && t.Home == standby {
				live[d.ID] = signed
				break
			}
		}
	}
	if !maps.EqualFunc(live, saved, slices.Equal) {
		if err := disk.WriteFile(home, ticketsFile, must.Get(cbor.Marshal(live))); err != nil {
			return err
		}
	}
	for id, ticket := range live {
		list, held := h.List(), told.Of(share.HomeOf(log.ID(), id))
		if len(held.Holders) >= share.Needed(list) { // The others make their pieces from those.
			continue
		}
		lacking := slices.DeleteFunc(keepers.Of(list, log.ID()), func(hub org.Hub) bool { return !slices.Contains(held.Lacking, hub.Key) })
		hello := withLog(wire.Lodge{Hubs: wire.ListDigest(list), Ticket: ticket}, log)
		if _, err := h.tell(ctx, member, lacking, func(org.Hub) wire.Message { return hello }); err != nil {
			return err
		}
	}
	return nil
}
