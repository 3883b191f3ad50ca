package device

import (
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/unlock"
)

// heed takes a hub's word on the fleet's bounds, and cuts the home's allowance to fit them.
func (l *Latch) heed(notice []byte, list *org.HubList) {
	if n, err := org.ParseBounds(notice, list); err == nil {
		l.bounded.Store(n)
		if err := l.shorten(n.FleetBounds().MaxOffline); err != nil {
			l.d.home.Logger.Error("cannot shorten the offline allowance", "error", err)
		}
	}
}

func (l *Latch) shorten(longest time.Duration) error {
	h, keys := l.d.home, l.d.keys.Load()
	if keys.Sign == nil || !l.OfflineUntil().After(h.Now().Add(longest)) {
		return nil
	}
	lock := h.allowanceLock()
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	end := h.Now().Add(longest)
	switch allowance, err := unlock.Allowed(h.Disk, h.Now()); {
	case allowance == nil || allowance.Released || !allowance.Until.After(end):
		return err
	case longest == 0:
		return unlock.Disallow(h.Disk)
	}
	return unlock.Allow(h.Disk, keys.Asker(), keys.Share(), unlock.Allowance{Until: end})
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
