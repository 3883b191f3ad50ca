package link

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitSegments caps the segments of a connection that is about to be made, in both
// directions. Linux, unlike other systems, by default never tries smaller ones when
// large ones vanish.
func limitSegments(socket syscall.RawConn, size int) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, size) // the connection is worth having without
	})
}

// tcpProgress asks the kernel about the socket under c.
func tcpProgress(c net.Conn) (p progress) {
	for {
		wrapper, ok := c.(interface{ NetConn() net.Conn })
		if !ok {
			break
		}
		c = wrapper.NetConn()
	}
	tcp, ok := c.(syscall.Conn)
	if !ok {
		return delivered
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return delivered
	}
	_ = socket.Control(func(fd uintptr) { // it fails only once c is closed
		switch info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); {
		case err != nil || info.Unacked == 0 && info.Notsent_bytes == 0:
		case info.Retransmits >= 2: // timeouts in a row
			p = stalled
		default:
			p = moving
		}
	})
	return p
}
