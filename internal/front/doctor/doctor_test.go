package doctor

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"net/url"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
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

// A guardedOffice has a proxy that refuses every password, and no direct way out.
type guardedOffice struct{ link.Network }

func (guardedOffice) Proxy(string) (*url.URL, error) {
	return url.Parse("http://ada:secret@proxy:3128")
}

func (guardedOffice) Dial(_ context.Context, addr string) (net.Conn, error) {
	if addr != "proxy:3128" {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	near, far := net.Pipe()
	go io.Copy(io.Discard, far)                       //nolint:errcheck // The probe hangs up.
	go io.WriteString(far, "HTTP/1.1 407 No\r\n\r\n") //nolint:errcheck // Likewise.
	return near, nil
}

func TestAProxyThatRefusesIsNamed(t *testing.T) {
	r := Report{Running: true, State: "member"}
	r.Examine(t.Context(), guardedOffice{}, nil, &org.HubList{Hubs: []org.Hub{{Addr: "hub:443"}}})
	said := strings.Join(r.Problems, " ")
	if r.Hubs[0].Outcome != Proxy || !strings.Contains(said, "proxy:3128: it refuses the user and password") || strings.Contains(said+r.Hubs[0].Detail, "secret") {
		t.Errorf("%+v", r)
	}
}
