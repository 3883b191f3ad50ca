//go:build !linux

package link

import "net"

func inRuns(socket net.PacketConn) net.PacketConn { return socket }
