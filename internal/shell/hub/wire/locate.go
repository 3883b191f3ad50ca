package wire

import (
	"strings"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
)

// MinPrefix is the fewest digits of an id that name a device.
const MinPrefix = 8

// MaxLocated users are enough to show that a serial number is shared.
const MaxLocated = 20

// Locate asks who has a device that has claimed a serial number or, with none, whose id starts so.
type Locate struct {
	_      struct{} `cbor:",toarray"`
	Serial string
	ID     string // in lower-case hex
}

// Located answers Locate, with up to MaxLocated users.
type Located struct {
	_     struct{} `cbor:",toarray"`
	Users []string
}

// Fits reports whether a circle's device is one of those asked for.
func (m *Locate) Fits(d *dossier.Dossier, device circle.DeviceID) bool {
	if m.Serial != "" {
		return d.Contact(device).Condition.HasClaimed(m.Serial)
	}
	return len(m.ID) >= MinPrefix && strings.HasPrefix(device.String(), m.ID)
}
