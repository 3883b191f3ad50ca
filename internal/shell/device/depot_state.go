package device

import (
	"errors"

	"lockbox/internal/replica"
	"lockbox/internal/shell/hub/dossier"
)

// The states of the depot, as a device that has hubs sees it.
const (
	DepotReady       = "ready"
	DepotUnreachable = "unreachable"
	DepotFull        = "full"
	DepotPaused      = "paused"
	DepotOff         = "off"
	DepotRefusing    = "refusing"
)

// DepotState is empty for a device that has no use for a depot.
func (s Status) DepotState() string {
	switch depot := s.Depot; {
	case !depot.Expected || len(s.Log.Members()) < 2:
		return ""
	case s.Paused:
		return DepotPaused
	case depot.Off || errors.Is(depot.Refusal, replica.ErrDepotOff):
		return DepotOff
	case errors.Is(depot.Refusal, replica.ErrDepotFull):
		return DepotFull
	case depot.Open == 0:
		return DepotUnreachable
	case depot.Refusal != nil:
		return DepotRefusing
	}
	return DepotReady
}

// risk describes the work that only this device has, or is nil if there is none.
func (d *Device) risk(s replica.Status) *dossier.Risk {
	waiting := s.Depot.Waiting
	if waiting.Since.IsZero() {
		return nil
	}
	return &dossier.Risk{Since: waiting.Since.Unix(), Bytes: waiting.Bytes - waiting.Done, Depot: Status{Status: s, Log: d.Log()}.DepotState()}
}
