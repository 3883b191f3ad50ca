package doctor

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/mesh"
	"lockbox/test/bubble"
)

// faults is a network whose addresses are named after what happens there.
type faults struct {
	link.Network
	key ed25519.PrivateKey
}

func (f faults) Dial(ctx context.Context, addr string) (net.Conn, error) {
	key, proto := f.key, link.ProtoSync
	switch Outcome(addr) {
	case Refused:
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	case NoRoute:
		return nil, &net.OpError{Op: "dial", Err: syscall.EHOSTUNREACH}
	case UnknownName:
		return nil, &net.OpError{Op: "dial", Err: &net.DNSError{IsNotFound: true}}
	case Silent:
		<-ctx.Done()
		return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
	case Failed:
		return nil, io.ErrNoProgress
	case OtherDevice:
		_, key, _ = ed25519.GenerateKey(nil)
	case OtherVersion:
		proto = "lockbox-sync/2"
	}
	near, far := net.Pipe()
	go func() {
		if Outcome(addr) == NotLockbox {
			go io.WriteString(far, "HTTP/1.1 400 Bad Request\r\n\r\n") //nolint:errcheck // The probe hangs up.
		} else if Outcome(addr) != Frozen {
			_, _, _ = link.Server(context.Background(), far, key, proto)
		}
		_, _ = io.Copy(io.Discard, far)
	}()
	return near, nil
}

func TestEachFaultIsToldApart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, key, _ := ed25519.GenerateKey(nil)
		id := circle.IDOf(key)
		book := mesh.Book{id: {string(Failed)}}
		for outcome := range details {
			book[id] = append(book[id], string(outcome))
		}
		r := Report{Running: true, State: "member", Peers: []Peer{{Key: id}, {}}}
		r.Examine(t.Context(), faults{key: key}, book, nil)
		for _, p := range r.Peers[0].Probes {
			if string(p.Outcome) != p.Address || p.Detail == "" {
				t.Errorf("%+v", p)
			}
		}
		if r.Healthy || !strings.HasPrefix(r.Peers[0].Verdict, "reachable but") || !strings.HasPrefix(r.Peers[1].Verdict, "no address") {
			t.Errorf("%+v", r)
		}
	})
}
