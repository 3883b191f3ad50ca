package link

import (
	"net"
	"syscall"
	"time"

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

// askKernel looks at the socket under c.
func askKernel(c net.Conn) (s tcpState) {
	tcp, ok := Bare(c).(syscall.Conn)
	if !ok {
		return s
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return s
	}
	_ = socket.Control(func(fd uintptr) { // it fails only once c is closed
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		s.rtt, s.rate = time.Duration(info.Min_rtt)*time.Microsecond, int(info.Delivery_rate)
		s.acked, s.quiet = info.Bytes_acked, time.Duration(info.Last_ack_recv)*time.Millisecond
		s.packets, s.resending = info.Segs_in, info.Retransmits > 0
		s.over = info.State != unix.BPF_TCP_ESTABLISHED
		s.headless = info.Rcv_ooopack > 0 && info.Bytes_received == 0
		switch {
		case info.Unacked == 0 && info.Notsent_bytes == 0:
		case info.Retransmits >= 2: // timeouts in a row
			s.progress = stalled
		default:
			s.progress = moving
		}
	})
	return s
}
