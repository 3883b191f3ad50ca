package wire

import (
	"context"
	"crypto/ed25519"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

// A Regular dials the connections that a device opens each time that it wakes. It resumes
// TLS, and keeps its place in a busy hub's line. It is safe for concurrent use.
type Regular struct {
	Network link.Network
	Key     ed25519.PrivateKey

	tickets link.Tickets
}

// Resumable reports whether a hello may follow a resumed handshake. Those of hubs
// and admins may not, and nor may any that concerns an unlock share.
func Resumable(hello Message) bool {
	switch hello.(type) {
	case *Attach, *Watch, *Depot:
		return true
	}
	return false
}

// Open is the function of that name, for an Attach or a Watch. It calls held whenever the hub says that the device is still in line.
func (r *Regular) Open(ctx context.Context, hub org.Hub, reached, held func(), hello Message, learn func([]byte)) (*Conn, *Log, error) {
	return open[Log](link.WithBacklog(ctx), dial{network: r.Network, key: r.Key, hub: hub, tickets: &r.tickets, reached: reached, held: held, learn: learn}, hello)
}

// DialPipe is the function of that name, with held as in Open.
func (r *Regular) DialPipe(ctx context.Context, hub org.Hub, held func(), hello *Depot) (*Pipe, error) {
	return dial{network: r.Network, key: r.Key, hub: hub, tickets: &r.tickets, held: held}.pipe(ctx, hello)
}
