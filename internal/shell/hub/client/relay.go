package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

const (
	// A newcomer knocks again for a while, as its sponsor may be changing hubs.
	knockPause = 500 * time.Millisecond
	knocks     = 4
)

// DialRelay opens a stream to a member through the hub. It fails at once, with
// no traffic, unless the hub has said that the member is online. It gives up if
// the device leaves that hub.
func (c *Client) DialRelay(ctx context.Context, peer circle.DeviceID) (net.Conn, error) {
	c.mu.Lock()
	a := c.current
	c.mu.Unlock()
	if a == nil {
		return nil, ErrNoHub
	}
	if !c.Online(peer) {
		return nil, wire.ErrAbsent
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(a.serving, cancel)()
	return openStream(ctx, c.cfg.Network, c.cfg.Key, a.hub, &wire.Dial{Circle: c.cfg.Circle, Peer: peer})
}

// DialStandby is DialRelay through the nearest keeper in another site, whose address it returns too.
func (c *Client) DialStandby(ctx context.Context, peer circle.DeviceID) (net.Conn, string, error) {
	var hub *org.Hub
	c.mu.Lock()
	if c.current != nil {
		hub = c.current.standby.Load()
	}
	c.mu.Unlock()
	if hub == nil || !c.Online(peer) {
		return nil, "", wire.ErrAbsent
	}
	stream, err := openStream(wire.Optionally(ctx), c.cfg.Network, c.cfg.Key, *hub, &wire.Dial{Circle: c.cfg.Circle, Peer: peer})
	return stream, hub.Addr, err
}

func openStream(ctx context.Context, network link.Network, key ed25519.PrivateKey, hub org.Hub, hello wire.Message) (net.Conn, error) {
	conn, _, err := wire.Open[wire.Done](ctx, network, key, hub, nil, hello, nil)
	if err != nil {
		return nil, err
	}
	return conn.Stream(), nil
}

// answer picks up a stream, at a listed hub only.
func (c *Client) answer(ctx context.Context, ring *wire.Ring) {
	for _, hub := range c.Hubs().Hubs {
		if hub.Addr != ring.Hub {
			continue
		}
		stream, err := openStream(ctx, c.cfg.Network, c.cfg.Key, hub, &wire.Answer{Token: ring.Token})
		if err != nil {
			c.cfg.Logger.Debug("cannot pick up a relayed stream", "err", err)
			return
		}
		c.cfg.Relayed(stream)
	}
}

// Invite lets whoever knows a token reach this device with DialInvite.
func (c *Client) Invite(token [16]byte, until time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := ticket{token, until}
	c.invites = slices.DeleteFunc(append(c.invites, t), func(t ticket) bool { return time.Now().After(t.until) })
	if c.current != nil {
		c.current.offer(t)
	}
}

func (a *attachment) offer(t ticket) {
	if left := math.Ceil(time.Until(t.until).Seconds()); left > 0 {
		a.conn.Send(&wire.Invite{Ticket: t.token, Seconds: uint16(min(left, math.MaxUint16))})
	}
}

// DialInvite opens a stream to the device that has left token with one of the
// hubs. It trusts none of them: the caller must check who answers.
func DialInvite(ctx context.Context, network link.Network, hubAddrs []string, token [16]byte) (net.Conn, error) {
	key := org.NewKey()
	for round := 1; ; round++ {
		errs, again := []error{errors.New("cannot reach the inviting device through a hub")}, false
		for _, addr := range hubAddrs {
			stream, err := openStream(ctx, network, key, org.Hub{Addr: addr}, &wire.Knock{Ticket: token})
			if err == nil {
				return stream, nil
			}
			errs, again = append(errs, err), again || wire.Refused(err, wire.Unreachable)
		}
		if !again || round == knocks || !pace.Sleep(ctx, knockPause) {
			return nil, errors.Join(errs...)
		}
	}
}

// Probe returns nil if the listed hub at addr answers with its key and is ready.
func Probe(ctx context.Context, network link.Network, hubs *org.HubList, addr string) error {
	i := slices.IndexFunc(hubs.Hubs, func(h org.Hub) bool { return h.Addr == addr })
	if i < 0 {
		return fmt.Errorf("%s is not in the hub list", addr)
	}
	conn, health, err := wire.Open[wire.Health](ctx, network, org.NewKey(), hubs.Hubs[i], nil, &wire.Probe{}, nil)
	if err != nil {
		return err
	}
	conn.Close()
	if !health.Ready {
		return fmt.Errorf("hub %s is refilling, or has been removed from the list", addr)
	}
	return nil
}
