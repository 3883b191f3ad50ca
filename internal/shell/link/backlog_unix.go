//go:build unix

package link

import (
	"errors"

	"golang.org/x/sys/unix"
)

// readable reports whether a read of the socket would return at once.
func readable(fd uintptr) bool {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
			return n != 0
		}
	}
}
