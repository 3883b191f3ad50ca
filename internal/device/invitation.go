package device

import (
	"lockbox/internal/circle"
	"lockbox/internal/invite"
)

// InviteOutcome is invite.Desk.Outcome, for a code that Invite made.
func (d *Device) InviteOutcome(code invite.Code) (usedBy *circle.DeviceID, err error) {
	n := d.net.Load()
	if n == nil {
		return nil, errOffline
	}
	return n.desk.Outcome(code)
}
