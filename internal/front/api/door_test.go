package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"lockbox/test/bubble"
)

// pipes is a listener whose connections are made in memory.
type pipes struct {
	net.Listener
	ctx   context.Context
	calls chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.calls:
		return c, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (pipes) Close() error { return nil }

func (p pipes) send(request string) net.Conn {
	ours, theirs := net.Pipe()
	p.calls <- theirs
	go func() { _, _ = io.WriteString(ours, request) }()
	return ours
}

func TestOnlyACallAtWorkKeepsItsPlaceFromAClientThatWaits(t *testing.T) {
	const whole = "GET / HTTP/1.1\r\nHost: x\r\n\r\n"
	for request, keeps := range map[string]bool{
		"GET / HTTP/1.1\r\nHo": false,
		"PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\nhalf": false,
		whole:                                   false, // Its answer is never read.
		"GET /slow HTTP/1.1\r\nHost: x\r\n\r\n": true,
	} {
		bubble.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			l := pipes{ctx: ctx, calls: make(chan net.Conn)}
			d := newDoor(ctx, l)
			d.places = make(chan struct{}, 1)
			server := &http.Server{ConnState: d.track, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if _, _ = io.Copy(io.Discard, r.Body); r.URL.Path == "/slow" {
					<-r.Context().Done()
				}
			})}
			go func() { _ = server.Serve(d) }()
			first, second := l.send(request), l.send(whole)
			_ = second.SetReadDeadline(time.Now().Add(time.Minute))
			if _, err := second.Read(make([]byte, 100)); (err != nil) != keeps {
				t.Errorf("behind %q, a client gets %v", request, err)
			}
			stop()
			_, _, _ = first.Close(), second.Close(), server.Close()
			d.open.Wait()
		})
	}
}
