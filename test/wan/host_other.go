//go:build !linux

package wan

import (
	"errors"
	"net"
)

// SetCongestionControl chooses a connection's congestion control, which needs Linux.
func SetCongestionControl(*net.TCPConn, string) error { return errors.ErrUnsupported }

func (*Host) open() error { return errors.ErrUnsupported }

// Do runs f on the host, which needs Linux.
func (*Host) Do(func() error) error { return errors.ErrUnsupported }
