package device

import (
	"lockbox/internal/base/disk"
	"lockbox/internal/storage/store"
)

// WithReserve runs a small write that a device cannot do without, and on a full disk lends it
// room from the home's reserve. The device is nil if the home is not open.
func WithReserve(home string, d *Device, write func() error) error {
	if d != nil {
		return d.replica.WithReserve(write)
	}
	reserve, _ := store.OpenReserve(disk.Dir(home)) // It then has nothing to lend.
	return reserve.ForEviction(write)
}
