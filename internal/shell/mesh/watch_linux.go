package mesh

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// watchAddresses calls changed once, and then whenever the machine's addresses
// may have changed, until ctx ends.
func watchAddresses(ctx context.Context, changed func()) error {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	notices := os.NewFile(uintptr(fd), "netlink")
	defer notices.Close()
	if err := unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR}); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = notices.Close() })()
	for {
		changed()
		// Only the arrival matters, so a notice may be cut short, or lost in an overflow.
		if _, err := notices.Read(make([]byte, 16)); ctx.Err() != nil {
			return nil
		} else if err != nil && !errors.Is(err, unix.ENOBUFS) {
			return err
		}
	}
}
