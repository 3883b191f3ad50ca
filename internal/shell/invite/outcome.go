package invite

import (
	"crypto/subtle"

	"lockbox/internal/rules/circle"
)

// Outcome says what has become of a code. It returns the device that used it, or
// else the error that a newcomer would get, or neither if the code still works.
func (d *Desk) Outcome(code Code) (usedBy *circle.DeviceID, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, v := range d.invites {
		switch {
		case subtle.ConstantTimeCompare(v.secret[:], code.secret[:]) != 1:
		case v.usedBy != nil:
			return v.usedBy, nil
		default:
			return nil, d.check(v, d.Log(), circle.DeviceID{})
		}
	}
	return nil, ErrUnknown
}
