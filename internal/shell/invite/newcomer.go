package invite

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/link"
)

const (
	// relayDelay gives the direct addresses a head start over the hubs.
	relayDelay   = 300 * time.Millisecond
	reachTimeout = 15 * time.Second
)

// A Newcomer is a device that asks to join.
type Newcomer struct {
	Key  ed25519.PrivateKey
	KEM  []byte
	Name string
	// Former is a key of this device's that may still be a member, or zero. If
	// the sponsor finds that it is, the join ends with ErrMember.
	Former circle.DeviceID
	// Known is the membership log that the home has, or nil.
	Known *circle.Log

	Network link.Network
	// Relay connects to the holder of a ticket through one of the hubs.
	Relay func(ctx context.Context, hubs []string, ticket [16]byte) (net.Conn, error)
	// Keep is called before the join is signed. It should make the keys durable, since
	// from then on they may be a member's whether or not Join hears so.
	Keep func(join *circle.Draft, terms Terms) error
}

// Join uses a code, and returns the sponsor's log with this device live in it.
// After an error, the same keys may try again with the same code or another.
func (n Newcomer) Join(ctx context.Context, code Code) (*circle.Log, Welcome, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, err := n.reach(ctx, code)
	if err != nil {
		return nil, Welcome{}, err
	}
	defer link.Reset(c)
	defer context.AfterFunc(ctx, func() { link.Reset(c) })()

	bound, err := binding(c)
	if err != nil {
		return nil, Welcome{}, err
	}
	var o offer
	if err := ask(c, hello{Proof: proof(code.secret, bound), Name: n.Name, KEM: n.KEM, Former: n.Former}, &o, &o.Refusal); err != nil {
		return nil, Welcome{}, err
	}
	signed, err := n.sign(o, code)
	if err != nil {
		return nil, Welcome{}, err
	}
	var a admission
	if err := ask(c, signed, &a, &a.Refusal); err != nil {
		return nil, Welcome{}, err
	}
	log, err := circle.Parse(a.Log)
	if err != nil {
		return nil, Welcome{}, fmt.Errorf("the inviting device's log: %w", err)
	}
	if self, _ := log.Device(circle.IDOf(n.Key)); !code.For(log.ID()) || self.State != circle.Member || !bytes.Equal(self.KEM, n.KEM) {
		return nil, Welcome{}, errors.New("the inviting device sent a log that does not admit this one")
	}
	a.Welcome.Ruled, a.Welcome.Adoption, a.Welcome.Arrivals = o.Ruled, o.Adoption, o.Arrivals
	return log, a.Welcome, nil
}

// ask is one round trip. refused points into reply.
func ask(c *tls.Conn, request, reply any, refused *refusal) error {
	err := send(c, request)
	if err == nil {
		err = receive(c, reply, maxReply)
	}
	if err != nil {
		return fmt.Errorf("the join was cut short, so run the same command again: %w", err)
	}
	return refused.err()
}

// sign agrees to the offered record only if it is this device's own join. Any
// other record that a returning key may sign, such as a leave, would be valid.
func (n Newcomer) sign(o offer, code Code) (consent, error) {
	if len(o.Draft) == 0 {
		return consent{}, nil
	}
	d, err := circle.ParseDraft(o.draft())
	if err != nil || d.Kind != circle.Join || d.ForStandby() || !code.For(d.Circle) || !code.from(d.Member) ||
		d.Subject != circle.IDOf(n.Key) || d.Name != n.Name || !bytes.Equal(d.KEM, n.KEM) {
		return consent{}, errors.New("the inviting device offered a record that is not this device's join")
	}
	if n.Known != nil && n.Known.ID() == d.Circle {
		if sponsor, ok := n.Known.Device(d.Member); ok && sponsor.State == circle.Evicted {
			return consent{}, errors.New("this home knows that the inviting device was evicted, and that makes its invite void: ask for one on another member; if there is none and you trust that device, `lockbox export` this home, join with another --home, and put the files there")
		}
	}
	o.Terms.Pass = o.Pass
	if err := errors.Join(n.Keep(d, o.Terms), d.Sign(n.Key)); err != nil {
		return consent{}, err
	}
	return consent{Draft: d.Marshal()}, nil
}

// reach tries every way to the sponsor at once, and keeps the first that ends
// at the key in the code. An address may by now belong to another machine.
func (n Newcomer) reach(ctx context.Context, code Code) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	type attempt struct {
		conn *tls.Conn
		err  error
	}
	attempts, ways := make(chan attempt), 0
	try := func(way string, greet func() (*tls.Conn, error)) {
		ways++
		go func() {
			c, err := greet()
			if err != nil {
				err = fmt.Errorf("%q: %w", way, err)
			}
			attempts <- attempt{c, err}
		}()
	}
	prove := func(ctx context.Context, raw net.Conn) (*tls.Conn, error) { return n.greet(ctx, code, raw) }
	for _, addr := range code.Addrs {
		try(addr, func() (*tls.Conn, error) {
			raw, err := n.Network.Dial(ctx, addr)
			if err != nil {
				return nil, err
			}
			return link.Prove(ctx, n.Network, addr, raw, prove)
		})
	}
	if len(code.Hubs) > 0 {
		try("the hubs", func() (*tls.Conn, error) {
			select {
			case <-time.After(relayDelay):
				raw, err := n.Relay(ctx, code.Hubs, code.Ticket())
				if err != nil {
					return nil, err
				}
				return prove(ctx, raw)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
	}
	var first *tls.Conn
	failures := []error{errors.New("cannot reach the inviting device: check that `lockbox up` is running there, and that this machine can connect to it")}
	for range ways {
		switch a := <-attempts; {
		case a.err != nil:
			failures = append(failures, a.err)
		case first == nil:
			first = a.conn
			cancel()
		default:
			link.Reset(a.conn)
		}
	}
	if first == nil {
		return nil, errors.Join(failures...)
	}
	return first, nil
}

func (n Newcomer) greet(ctx context.Context, code Code, raw net.Conn) (*tls.Conn, error) {
	c, peer, err := link.Client(ctx, raw, n.Key, link.ProtoInvite)
	if err != nil {
		return nil, err
	}
	if !code.from(peer) {
		link.Reset(c)
		return nil, errors.New("another device answered")
	}
	return c, nil
}
