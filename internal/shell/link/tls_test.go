package link

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"testing"
)

func testKey(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
}

func public(key ed25519.PrivateKey) [32]byte { return [32]byte(key.Public().(ed25519.PublicKey)) }

// socketPair returns the two ends of a loopback TCP connection.
func socketPair(t testing.TB) (dialled, accepted net.Conn) {
	t.Helper()
	l, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if dialled, err = (TCP{}).Dial(t.Context(), l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if accepted, err = l.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { Reset(dialled); Reset(accepted) })
	return dialled, accepted
}

func TestHandshakeProvesBothKeys(t *testing.T) {
	a, b := socketPair(t)
	client := make(chan [32]byte, 1)
	go func() {
		_, peer, _ := Server(t.Context(), b, testKey(2), ProtoSync, ProtoInvite)
		client <- peer
	}()
	c, server, err := Client(t.Context(), a, testKey(1), ProtoInvite)
	if err != nil {
		t.Fatal(err)
	}
	if server != public(testKey(2)) || <-client != public(testKey(1)) {
		t.Error("a side saw the wrong key")
	}
	if got := c.ConnectionState().NegotiatedProtocol; got != ProtoInvite {
		t.Errorf("negotiated %q", got)
	}
}

func TestNewerProtocolIsRefusedOnBothSides(t *testing.T) {
	a, b := socketPair(t)
	serverErr := make(chan error, 1)
	go func() {
		_, _, err := Server(t.Context(), b, testKey(2), ProtoSync)
		serverErr <- err
	}()
	if _, _, err := Client(t.Context(), a, testKey(1), "lockbox-sync/2"); !errors.Is(err, ErrProtocol) {
		t.Errorf("client: %v", err)
	}
	if err := <-serverErr; !errors.Is(err, ErrProtocol) {
		t.Errorf("server: %v", err)
	}
}

func TestFrameLimits(t *testing.T) {
	var wire bytes.Buffer
	frame := bytes.Repeat([]byte("lockbox"), 40_000)
	if err := WriteFrame(&wire, frame); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadFrame(bytes.NewReader(wire.Bytes()), nil, len(frame)); err != nil || !bytes.Equal(got, frame) {
		t.Errorf("round trip: %v", err)
	}
	if _, err := ReadFrame(bytes.NewReader(wire.Bytes()), nil, len(frame)-1); !errors.Is(err, ErrFrameTooLarge) {
		t.Errorf("over the limit: %v", err)
	}
	if _, err := ReadFrame(bytes.NewReader(wire.Bytes()[:headerLen]), nil, len(frame)); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("cut short: %v", err)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 'h', 'i'})
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, wire []byte) {
		frame, err := ReadFrame(bytes.NewReader(wire), nil, 1<<20)
		if err != nil {
			return
		}
		var again bytes.Buffer
		if err := WriteFrame(&again, frame); err != nil || !bytes.HasPrefix(wire, again.Bytes()) {
			t.Errorf("%x was read as %x", wire, frame)
		}
	})
}
