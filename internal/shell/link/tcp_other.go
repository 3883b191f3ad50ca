//go:build !linux

package link

import (
	"net"
	"syscall"
)

func limitSegments(syscall.RawConn, int) error { return nil }

func askKernel(net.Conn) tcpState { return tcpState{} }
