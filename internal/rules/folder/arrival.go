package folder

import "cmp"

// Arrived returns when e's version took effect on this device, by this device's clock.
func (e *Entry) Arrived() int64 {
	if e.Version == nil {
		return e.Time
	}
	return cmp.Or(e.Version.came, e.Time)
}
