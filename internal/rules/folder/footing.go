package folder

import (
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// Footing returns a device's in the unit that a directory is or is in, or zero if there is none.
func (t *naming) Footing(in DirID, device circle.DeviceID) unit.Footing {
	if u, _ := t.locate(in, ""); u != nil {
		return u.tip.FootingOf(device)
	}
	return 0
}
