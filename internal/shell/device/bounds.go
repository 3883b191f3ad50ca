package device

import (
	"context"
	"fmt"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

// heed takes a hub's word on the fleet's bounds, and cuts the home's allowance to fit them.
func (l *Latch) heed(ctx context.Context, hubs unlock.Hubs, notice []byte) error {
	h, keys := l.d.home, l.d.keys.Load()
	n, _ := org.ParseBounds(notice, hubs.List()) // There may be none, or only an earlier root key's.
	if n == nil {
		return nil
	}
	l.bounded.Store(n)
	until := l.OfflineUntil()
	if keys.Sign == nil || until.Sub(h.Now()) <= n.FleetBounds().MaxOffline {
		return nil
	}
	// The limit may have been raised since that word, and a traveller would be locked out.
	n, err := hubs.Bounds(ctx, n)
	if err != nil {
		return fmt.Errorf("confirm the longest offline allowance: %w", err)
	}
	longest := n.FleetBounds().MaxOffline
	if cut, err := h.shorten(keys, until, longest); err != nil {
		return fmt.Errorf("shorten the offline allowance: %w", err)
	} else if cut {
		// Admins see the end that was asked for last. If this fails, the next unlock tells of it.
		_, _, _ = hubs.Fetch(ctx, unlock.Request{
			Asker: keys.Asker(), Version: h.Version, Spell: *l.spell.Load(), Offline: longest, Noted: longest == 0 && !l.copied,
			Plea: wire.Plea{Ticket: keys.Ticket}, Fits: func(s share.Share) bool { return s == keys.Share() },
		})
	}
	return nil
}

// shorten cuts the allowance that lasts until some time, unless another has taken its place.
func (h *home) shorten(keys *identity.Keys, until time.Time, longest time.Duration) (cut bool, err error) {
	lock := h.allowanceLock()
	if err := lock.Lock(); err != nil {
		return false, err
	}
	defer lock.Close()
	end := h.Now().Add(longest)
	switch allowance, err := unlock.Allowed(h.Disk, h.Now()); {
	case allowance == nil || allowance.Released || !allowance.Until.Equal(until) || !until.After(end):
		return false, err
	case longest == 0:
		return true, unlock.Disallow(h.Disk)
	}
	return true, unlock.Allow(h.Disk, keys.Asker(), keys.Share(), unlock.Allowance{Until: end})
}

// Outdated says, in a sentence, that the organisation requires a later version. It is empty if not.
func (l *Latch) Outdated() string {
	bounds := l.bounded.Load().FleetBounds()
	if !bounds.Outdates(l.d.home.Version) {
		return ""
	}
	sentence := "Your organisation " + bounds.VersionRule() + ", and this device runs " + text.Safe(l.d.home.Version) + ". Upgrade it"
	if l.NeedsHub() {
		return sentence + ", or the hubs will not unlock it again."
	}
	return sentence + "."
}
