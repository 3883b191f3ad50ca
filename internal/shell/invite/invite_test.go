package invite

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
)

func newcomer(name string) Newcomer {
	k := must.Get(identity.Generate(rand.Reader, name))
	return Newcomer{Key: k.Sign, KEM: k.KEM.PublicKey().Bytes(), Name: name, Network: link.TCP{}, Keep: func(*circle.Draft, Terms) error { return nil }}
}

// listen serves invite connections with key until the test ends.
func listen(t *testing.T, key ed25519.PrivateKey, serve func(*tls.Conn, circle.DeviceID)) string {
	l := must.Get(link.TCP{}.Listen("127.0.0.1:0"))
	var wg sync.WaitGroup
	t.Cleanup(func() { _ = l.Close(); wg.Wait() })
	wg.Go(func() {
		for {
			raw, err := l.Accept()
			if err != nil {
				return
			}
			wg.Go(func() {
				if c, peer, err := link.Server(t.Context(), raw, key, link.ProtoInvite); err == nil {
					defer c.Close()
					serve(c, peer)
				}
			})
		}
	})
	return l.Addr().String()
}

type sponsor struct {
	Desk
	addr  string
	owner ed25519.PrivateKey
	log   atomic.Pointer[circle.Log]
	ahead atomic.Int64 // of the real clock
	// cut makes the connection break just after a join is recorded.
	cut atomic.Bool
}

func newSponsor(t *testing.T) *sponsor {
	s, self := &sponsor{owner: newcomer("owner").Key}, newcomer("sponsor")
	s.log.Store(must.Get(circle.New(self.Key, self.Name, self.KEM, s.owner, nil)))
	var current atomic.Pointer[tls.Conn]
	s.Key, s.Rand, s.Log = self.Key, rand.Reader, s.log.Load
	s.Now = func() time.Time { return time.Now().Add(time.Duration(s.ahead.Load())) }
	s.Welcome = func() Welcome { return Welcome{ChunkSecret: [32]byte{7}} }
	s.Merge = func(records [][]byte) error {
		log, err := s.Log().Merge(records)
		s.log.Store(log)
		if s.cut.Swap(false) {
			link.Reset(current.Load())
		}
		return err
	}
	s.addr = listen(t, s.Key, func(c *tls.Conn, peer circle.DeviceID) {
		current.Store(c)
		_ = s.Serve(t.Context(), c, peer)
	})
	t.Cleanup(s.Close)
	return s
}

func (s *sponsor) code() Code {
	code := must.Get(s.Open(org.KeyOf(s.owner), keySigner(bytes.Clone(s.owner))))
	code.Addrs = []string{s.addr}
	return code
}

func wantJoin(t *testing.T, n Newcomer, code Code, want error) {
	t.Helper()
	log, welcome, err := n.Join(t.Context(), code)
	if !errors.Is(err, want) {
		t.Fatalf("%s: Join = %v, want %v", n.Name, err, want)
	}
	if err == nil && (!log.Live(circle.IDOf(n.Key)) || welcome.ChunkSecret != [32]byte{7}) {
		t.Fatalf("%s was not admitted whole", n.Name)
	}
}

func TestCodeAdmitsOneOfManyAndForgetsTheOwnerKey(t *testing.T) {
	s := newSponsor(t)
	owner := bytes.Clone(s.owner)
	code := must.Get(s.Open(org.KeyOf(owner), keySigner(owner)))
	code.Addrs = []string{s.addr}
	var wg sync.WaitGroup
	var admitted atomic.Int32
	for range 8 {
		wg.Go(func() {
			if _, _, err := newcomer("racer").Join(t.Context(), code); err == nil {
				admitted.Add(1)
			} else if !errors.Is(err, ErrUsed) {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	if admitted.Load() != 1 || len(s.Log().Members()) != 2 {
		t.Errorf("%d admitted, %d members", admitted.Load(), len(s.Log().Members()))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !bytes.Equal(owner, make([]byte, len(owner))) {
		t.Error("the owner key is still in memory")
	}
}

func TestRefusalsLeaveTheLogAlone(t *testing.T) {
	s := newSponsor(t)
	old := s.code()
	s.ahead.Store(int64(Lifetime))
	wantJoin(t, newcomer("late"), old, ErrExpired)
	s.ahead.Store(0)
	wantJoin(t, newcomer("after the clock went back"), old, ErrExpired)

	code := s.code()
	guess := code
	guess.secret[0] ^= 1
	wantJoin(t, newcomer("guesser"), guess, ErrUnknown)
	member := newcomer("member")
	member.Former = circle.IDOf(s.Key)
	wantJoin(t, member, code, ErrMember)
	full := newcomer("full disk")
	full.Keep = func(*circle.Draft, Terms) error { return io.ErrShortWrite }
	wantJoin(t, full, code, io.ErrShortWrite)
	if s.Log().Len() != 1 {
		t.Fatalf("the log has %d records", s.Log().Len())
	}
	wantJoin(t, newcomer("rightful"), code, nil)
}

func TestNewPhraseVoidsOpenInvites(t *testing.T) {
	s := newSponsor(t)
	code, next := s.code(), newcomer("next owner").Key
	draft := must.Get(s.Log().Phrase(org.KeyOf(next), circle.IDOf(s.Key), org.KeyOf(s.owner)))
	s.log.Store(must.Get(s.Log().Add(draft, next, s.Key, s.owner)))
	wantJoin(t, newcomer("n"), code, ErrVoid)
}

func TestLostAdmissionIsRepeatedWithoutASecondRecord(t *testing.T) {
	s, n := newSponsor(t), newcomer("n")
	code := s.code()
	s.cut.Store(true)
	if _, _, err := n.Join(t.Context(), code); err == nil {
		t.Fatal("joined over a broken connection")
	}
	wantJoin(t, n, code, nil)
	wantJoin(t, n, s.code(), nil)
	if s.Log().Len() != 2 {
		t.Errorf("the log has %d records", s.Log().Len())
	}

	// A spent code does not bring its user back after an eviction.
	draft := must.Get(s.Log().Evict(circle.IDOf(n.Key), circle.IDOf(s.Key), org.KeyOf(s.owner)))
	s.log.Store(must.Get(s.Log().Add(draft, s.Key, s.owner)))
	wantJoin(t, n, code, ErrUsed)
}

func TestRelayIsUsedWhenAnotherDeviceHasTheAddress(t *testing.T) {
	s, n := newSponsor(t), newcomer("n")
	code := s.code()
	code.Hubs = []string{"hub"}
	code.Addrs = []string{listen(t, newcomer("stranger").Key, func(c *tls.Conn, _ circle.DeviceID) {
		if heard, _ := io.ReadAll(c); len(heard) > 0 {
			t.Error("the newcomer spoke to a stranger")
		}
	})}
	n.Relay = func(ctx context.Context, _ []string, _ [16]byte) (net.Conn, error) {
		return link.TCP{}.Dial(ctx, s.addr)
	}
	wantJoin(t, n, code, nil)
}

func TestProofIsWorthlessOnAnotherConnection(t *testing.T) {
	s, n := newSponsor(t), newcomer("n")
	code := s.code()
	first, second := must.Get(n.reach(t.Context(), code)), must.Get(n.reach(t.Context(), code))
	defer link.Reset(first)
	defer link.Reset(second)
	h := hello{Proof: proof(code.secret, must.Get(binding(first))), Name: n.Name, KEM: n.KEM}
	var o offer
	if err := ask(second, h, &o, &o.Refusal); !errors.Is(err, ErrUnknown) {
		t.Errorf("on another connection: %v", err)
	}
	if err := ask(first, h, &o, &o.Refusal); err != nil {
		t.Fatalf("on its own connection: %v", err)
	}

	// Nor does the owner key sign anything but the record that was offered.
	draft := must.Get(circle.ParseDraft(o.Draft))
	draft.Name = "changed"
	var a admission
	if err := errors.Join(draft.Sign(n.Key), ask(first, consent{Draft: draft.Marshal()}, &a, &a.Refusal)); err == nil || s.Log().Len() != 1 {
		t.Errorf("a changed record gave %v and %d records", err, s.Log().Len())
	}
}

func TestNewcomerSignsOnlyItsOwnJoin(t *testing.T) {
	s, n := newSponsor(t), newcomer("n")
	code := s.code()
	wantJoin(t, n, code, nil)
	leave := must.Get(s.Log().Leave(circle.IDOf(n.Key)))
	if _, err := n.sign(offer{Draft: leave.Marshal()}, code); err == nil {
		t.Error("signed its own leave")
	}
}

type keySigner ed25519.PrivateKey

func (k keySigner) Sign(d *circle.Draft) error { return d.Sign(ed25519.PrivateKey(k)) }
func (k keySigner) Close()                     { clear(k) }
