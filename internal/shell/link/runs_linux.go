package link

import (
	"encoding/binary"
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// A runSocket has the kernel hand over a run of one sender's packets in one piece (UDP_GRO),
// and deals them out to QUIC. Only ReadBatch may read from it.
type runSocket struct {
	*net.UDPConn
	batch *ipv4.PacketConn
	runs  []ipv4.Message
	// unread has the runs that are yet to be dealt out, the first from offset.
	unread []ipv4.Message
	offset int
}

// inRuns returns socket itself if it cannot be read so.
func inRuns(socket net.PacketConn) net.PacketConn {
	udp, ok := socket.(*net.UDPConn)
	if !ok {
		return socket
	}
	raw, err := udp.SyscallConn()
	if err != nil {
		return socket
	}
	refused := error(unix.EBADF)
	_ = raw.Control(func(fd uintptr) { refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1) })
	if refused != nil {
		return socket
	}
	s := &runSocket{UDPConn: udp, batch: ipv4.NewPacketConn(udp), runs: make([]ipv4.Message, 4)}
	for i := range s.runs {
		s.runs[i] = ipv4.Message{Buffers: [][]byte{make([]byte, 64<<10)}, OOB: make([]byte, 128)}
	}
	return s
}

// ReadBatch is what QUIC reads with.
func (s *runSocket) ReadBatch(packets []ipv4.Message, flags int) (n int, err error) {
	if len(s.unread) == 0 {
		count, err := s.batch.ReadBatch(s.runs, flags)
		if err != nil {
			return 0, err
		}
		s.unread = s.runs[:count]
	}
	for ; n < len(packets) && len(s.unread) > 0; n++ {
		p, run := &packets[n], &s.unread[0]
		end := min(s.offset+packetSize(run), run.N)
		p.N, p.NN, p.Addr = copy(p.Buffers[0], run.Buffers[0][s.offset:end]), copy(p.OOB, run.OOB[:run.NN]), run.Addr
		if s.offset = end; end == run.N {
			s.unread, s.offset = s.unread[1:], 0
		}
	}
	return n, nil
}

// packetSize is that of all the packets of a run but its last.
func packetSize(run *ipv4.Message) int {
	for control := run.OOB[:run.NN]; len(control) > 0; {
		h, body, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		} else if h.Level == unix.IPPROTO_UDP && h.Type == unix.UDP_GRO {
			return int(binary.NativeEndian.Uint32(body))
		}
		control = rest
	}
	return run.N
}
