package link

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// narrowPace is how often a handshake is checked for packets that do not get through.
const narrowPace = time.Second

// A Prover runs a handshake. It returns when its context ends, and closes its connection if it fails.
type Prover func(context.Context, net.Conn) (*tls.Conn, error)

// Prove runs prove on raw, which was dialled at addr. A path may pass the small packets
// that make a connection, and silently drop the full ones of a handshake. If the kernel
// sees that, a connection with the smallest packets is tried beside raw, and the first to be
// proved wins. A server that is only slow is not dialled twice, since its kernel answers.
func Prove(ctx context.Context, network Network, addr string, raw net.Conn, prove Prover) (*tls.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	narrow := make(chan *tls.Conn)
	go func() {
		var conn *tls.Conn
		if awaitBlockage(watching, raw) {
			if raw, err := dialBriefly(WithLeastPackets(ctx), network, addr); err == nil {
				if conn, err = prove(ctx, raw); err == nil {
					cancel()
				}
			}
		}
		narrow <- conn
	}()
	conn, err := prove(ctx, raw)
	if stopWatching(); err == nil {
		cancel()
	}
	if other := <-narrow; other != nil && err != nil {
		return other, nil
	} else if other != nil {
		Reset(other)
	}
	return conn, err
}

// awaitBlockage reports false if ctx ends first.
func awaitBlockage(ctx context.Context, raw net.Conn) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(narrowPace):
		}
		if kernel := askKernel(raw); kernel.progress == stalled || kernel.headless {
			return true
		}
	}
}
