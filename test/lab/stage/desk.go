package stage

import (
	"context"
	"errors"
	"net/rpc"
	"sync"

	"lockbox/test/lab/faultnet"
)

// deskName is the name under which a process offers its calls.
const deskName = "Desk"

// ServeDesk answers calls to the methods of desk, which are as net/rpc wants
// them, until ctx ends. They stand in for what people carry between machines,
// such as an invite code, so no fault applies to them.
func ServeDesk(ctx context.Context, sw *faultnet.Switch, desk any) error {
	server := rpc.NewServer()
	if err := server.RegisterName(deskName, desk); err != nil {
		return err
	}
	l, err := sw.Host(faultnet.Desk).Listen("")
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go server.ServeConn(conn)
		}
	}()
	return nil
}

// Call makes one call to the desk at a real address.
func Call[Reply any](ctx context.Context, address, method string, args any) (Reply, error) {
	var reply Reply
	conn, err := faultnet.DialDesk(ctx, address)
	if err != nil {
		return reply, err
	}
	client := rpc.NewClient(conn)
	defer client.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	err = client.Call(deskName+"."+method, args, &reply)
	return reply, err
}

// A Poller keeps its connection to each desk, for the questions that are asked again and again. A call that
// fails ends the connection, and so may fail others. The zero Poller is ready.
type Poller struct {
	clients sync.Map // from a real address to its *rpc.Client
}

// Poll is Call over a Poller's connection.
func Poll[Reply any](ctx context.Context, p *Poller, address, method string, args any) (reply Reply, err error) {
	client, err := p.client(ctx, address)
	if err != nil {
		return reply, err
	}
	answer := new(Reply) // A late one must not be written where the caller reads.
	select {
	case call := <-client.Go(deskName+"."+method, args, answer, make(chan *rpc.Call, 1)).Done:
		reply, err = *answer, call.Error
	case <-ctx.Done():
		err = ctx.Err()
	}
	if _, refused := errors.AsType[rpc.ServerError](err); err != nil && !refused {
		p.clients.CompareAndDelete(address, client)
		_ = client.Close() // Another call may have closed it.
	}
	return reply, err
}

func (p *Poller) client(ctx context.Context, address string) (*rpc.Client, error) {
	if known, ok := p.clients.Load(address); ok {
		return known.(*rpc.Client), nil
	}
	conn, err := faultnet.DialDesk(ctx, address)
	if err != nil {
		return nil, err
	}
	fresh := rpc.NewClient(conn)
	client, raced := p.clients.LoadOrStore(address, fresh)
	if raced {
		_ = fresh.Close() // Nothing has been sent.
	}
	return client.(*rpc.Client), nil
}
