package wire

import "lockbox/internal/rules/circle"

// Intend names the devices of a circle that an admin is about to evict, in place of any that
// they named before. The hub answers with an Intend that has those of the other admins.
type Intend struct {
	_       struct{} `cbor:",toarray"`
	Circle  circle.ID
	Devices []circle.DeviceID
}
