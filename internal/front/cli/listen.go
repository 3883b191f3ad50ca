package cli

import (
	"net"

	"lockbox/internal/front/api"
	"lockbox/internal/shell/device"
)

// listen is api.Listen, with room from the reserve if need be: a full XFS makes no socket.
// The device is nil if the home is not open.
func listen(home string, d *device.Device) (l net.Listener, err error) {
	err = device.WithReserve(home, d, func() (err error) {
		l, err = api.Listen(home)
		return err
	})
	return l, err
}
