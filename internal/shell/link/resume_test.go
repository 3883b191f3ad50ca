package link

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
)

type accepter func(net.Conn) (*tls.Conn, [32]byte, error)

func resumer(t *testing.T, key byte) accepter {
	return func(raw net.Conn) (*tls.Conn, [32]byte, error) {
		return NewResumer(testKey(key), ProtoHub).Server(t.Context(), raw)
	}
}

// visit has key 1 dial a server that should have key 2, and read what that sends.
func visit(t *testing.T, tickets *Tickets, accept accepter) (resumed bool, err error) {
	a, b := socketPair(t)
	seen := make(chan [32]byte, 1)
	go func() {
		c, peer, err := accept(b)
		if seen <- peer; err == nil {
			_ = c.Close()
		}
	}()
	c, _, err := tickets.Client(t.Context(), a, testKey(1), "hub", public(testKey(2)), func() {}, ProtoHub)
	if peer := <-seen; err != nil {
		return false, err
	} else if peer != public(testKey(1)) {
		t.Error("the server saw the wrong key")
	}
	_, err = io.ReadAll(c)
	return c.ConnectionState().DidResume, err
}

func TestATicketOutlastsItsServerAndIsUsedOnce(t *testing.T) {
	var tickets Tickets
	expect := func(want bool) {
		t.Helper()
		if resumed, err := visit(t, &tickets, resumer(t, 2)); err != nil || resumed != want {
			t.Fatalf("resumed: %v, %v", resumed, err)
		}
	}
	expect(false)
	expect(true)
	expect(true)
	_, _ = visit(t, &tickets, func(raw net.Conn) (*tls.Conn, [32]byte, error) {
		return nil, [32]byte{}, errors.Join(io.EOF, raw.Close())
	})
	expect(false)
}

// classical is a server that knows no ticket, and settles for any key exchange.
func classical(t *testing.T) accepter {
	return func(raw net.Conn) (*tls.Conn, [32]byte, error) {
		cfg := config(testKey(2), ProtoHub)
		cfg.CurvePreferences, cfg.VerifyConnection = nil, nil
		return handshake(t.Context(), tls.Server(raw, cfg))
	}
}

func TestOnlyTheServerThatGaveATicketResumes(t *testing.T) {
	for name, other := range map[string]accepter{
		"another key": resumer(t, 3),
		"classical":   classical(t),
		"an older release": func(raw net.Conn) (*tls.Conn, [32]byte, error) {
			return Server(t.Context(), raw, testKey(2), ProtoHub)
		},
	} {
		var tickets Tickets
		if _, err := visit(t, &tickets, resumer(t, 2)); err != nil {
			t.Fatal(err)
		}
		if _, err := visit(t, &tickets, other); !errors.Is(err, ErrStaleTicket) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAFirstHandshakeMustBeHybrid(t *testing.T) {
	a, b := socketPair(t)
	cfg := config(testKey(1), ProtoHub)
	cfg.CurvePreferences, cfg.VerifyConnection = []tls.CurveID{tls.CurveP256}, nil
	go func() { _, _, _ = handshake(t.Context(), tls.Client(a, cfg)) }()
	if _, _, err := resumer(t, 2)(b); !errors.Is(err, errClassical) {
		t.Fatalf("got %v", err)
	}
}

func TestAClientOutlastsTheMostHolds(t *testing.T) {
	_, err := visit(t, new(Tickets), func(raw net.Conn) (*tls.Conn, [32]byte, error) {
		for range MaxHolds {
			_, _ = raw.Write(holdRecord)
		}
		return resumer(t, 2)(raw)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAResumedHelloFillsASegment(t *testing.T) {
	var tickets Tickets
	_, _ = visit(t, &tickets, resumer(t, 2))
	var size int
	_, _ = visit(t, &tickets, func(raw net.Conn) (*tls.Conn, [32]byte, error) {
		var header [5]byte
		_, err := io.ReadFull(raw, header[:])
		size = int(header[3])<<8 | int(header[4])
		return nil, [32]byte{}, errors.Join(io.EOF, err, raw.Close())
	})
	if size < usualSegment {
		t.Errorf("a hello of %d bytes passes a path that the connection's data would not", size)
	}
}
