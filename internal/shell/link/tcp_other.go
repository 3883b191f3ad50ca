//go:build !linux

package link

import (
	"net"
	"syscall"
)

func limitSegments(syscall.RawConn, int) error { return nil }

func tcpProgress(net.Conn) progress { return delivered }
