package wire

import (
	"context"
	"errors"
)

var errPromoted = errors.New("the watch has become an attachment")

// Promote is Open over a watch's connection, and so needs no handshake. The hub sends Done,
// which ends the watch's Caller, and then answers the hello. On an error the connection is closed.
func Promote(ctx context.Context, watch *Caller, hello *Attach, learn func([]byte)) (*Conn, *Log, error) {
	stop := context.AfterFunc(ctx, watch.Close)
	watch.promoting.Store(true)
	watch.Send(hello)
	<-watch.Done()
	var first *Log
	err := watch.Err()
	if errors.Is(err, errPromoted) {
		first, err = awaitLog(watch.Conn, learn)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		watch.Close()
		return nil, nil, err
	}
	return watch.Conn, first, nil
}

func awaitLog(c *Conn, learn func([]byte)) (*Log, error) {
	for {
		_, m, err := c.Read()
		switch m := m.(type) {
		case *Hubs:
			learn(m.List)
		case *Beat, *Lease, *Outdated, *Requests: // They are the watch's, and come again after the welcome.
		default:
			return As[Log](m, err)
		}
	}
}
