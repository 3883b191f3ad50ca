package hub

import (
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// allowanceDrift is how far a home's clock and a hub's may come to differ over the end of an allowance.
const allowanceDrift = 5 * time.Minute

// These refusals have the whole story, since a device of 0.2.1 can only quote them.

func outdated(b org.Bounds) string {
	return "your organisation " + b.VersionRule() + ": upgrade it on this device, and try again"
}

// outOfBounds returns nil if the fleet policy allows an unlock.
func outOfBounds(b org.Bounds, m *wire.Unlock) *wire.Refusal {
	if b.Outdates(m.Version) {
		return wire.Refuse(wire.OutOfBounds, outdated(b))
	} else if time.Duration(m.Offline)*time.Second > b.MaxOffline {
		return wire.Refuse(wire.OutOfBounds, "your organisation "+b.OfflineRule())
	}
	return nil
}

// restates reports whether an unlock only tells of, shortens or ends an allowance that the home was given earlier.
// Refusing that would not end it: the home would unlock by itself, and the hub have no record.
func restates(m *wire.Unlock, a *share.Account) bool {
	return (!m.Noted || m.Offline == 0) && a.Offline > now() && time.Duration(m.Offline)*time.Second <= time.Until(a.Offline.Time())+allowanceDrift
}
