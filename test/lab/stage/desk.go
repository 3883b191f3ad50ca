package stage

import (
	"context"
	"net/rpc"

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
