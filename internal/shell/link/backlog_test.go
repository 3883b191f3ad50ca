package link

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestABacklogLastsUntilTheReaderComesBackForMore(t *testing.T) {
	listener := must.Get(TCP{}.Listen("127.0.0.1:0"))
	defer listener.Close()
	c := must.Get(TCP{}.Dial(WithBacklog(t.Context()), listener.Addr().String())).(*backlogConn)
	defer c.Close()
	far := must.Get(listener.Accept())
	defer far.Close()
	must.Get(0, c.SetReadDeadline(time.Now().Add(5*time.Minute)))
	await := func(what string, done <-chan struct{}) {
		select {
		case <-done:
		case <-time.After(time.Minute):
			t.Fatal("the backlog outlasts", what)
		}
	}
	if c.backlog(time.Hour) != nil {
		t.Fatal("an empty connection has a backlog")
	}

	must.Get(far.Write([]byte{1}))
	must.Get(0, c.socket.Read(readable))
	cleared := c.backlog(time.Hour)
	must.Get(c.Read(make([]byte, 1)))
	if cleared == nil || c.backlog(time.Hour) != cleared {
		t.Fatal("a byte that is unread, or that the reader is busy with, is no backlog")
	}
	read := make(chan struct{})
	go func() { _, _ = c.Read(make([]byte, 1)); close(read) }()
	await("the next read", cleared)

	must.Get(far.Write([]byte{2}))
	await("the second byte", read)
	cleared = c.backlog(time.Hour)
	Reset(c)
	await("the connection", cleared)
}
