package client

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

// repeatFor is how long a query is sent again, which costs less than sealing another.
const repeatFor = 2 * time.Second

var (
	errRepeated   = errors.New("an earlier query has been sent again")
	errNoQuery    = errors.New("there is no such keeper, or no UDP")
	errShortOfCPU = errors.New("the reply would be read too late to count")
	errUnchecked  = errors.New("the hub could not ask the circle's keepers")
)

// A query is one that awaits its reply.
type query struct {
	hub      org.Hub
	exchange *wire.Exchange
	reply    chan *wire.Reply
	ctx      context.Context
	made     time.Time
	send     func()
}

// Query sends one datagram to the circle's nth nearest keeper, and merges the records that come
// back. It returns the heads of the hub's log after it had asked the other keepers. A
// datagram that is lost shows only as the end of ctx. If a recent call still awaits that
// keeper, its datagram is sent again instead, and this call fails.
func (c *Client) Query(ctx context.Context, nth int) ([]circle.RecordID, error) {
	hubs := c.Keepers()
	if c.cfg.SendDatagram == nil || nth >= len(hubs) {
		return nil, errNoQuery
	} else if c.cfg.Gate.Try(pace.ToHub) > 0 {
		return nil, errShortOfCPU
	}
	if q := c.lastQuery[nth].Load(); q != nil && q.hub.Is(hubs[nth]) && q.ctx.Err() == nil && time.Since(q.made) < repeatFor {
		q.send()
		return nil, errRepeated
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	places, err := resolve(ctx, hubs[nth].Addr)
	if err != nil {
		return nil, err
	}
	datagram, exchange, err := wire.SealQuery(c.cfg.Key, hubs[nth].Key, c.cfg.Circle, c.cfg.Log().Heads())
	if err != nil {
		return nil, err
	}
	id, q := wire.QueryIDOf(datagram), &query{hub: hubs[nth], exchange: exchange, reply: make(chan *wire.Reply, 1), ctx: ctx, made: time.Now()}
	q.send = func() {
		for _, place := range places {
			c.cfg.SendDatagram(place, datagram)
		}
	}
	c.queries.Store(id, q)
	defer c.queries.Delete(id)
	c.lastQuery[nth].Store(q)
	defer c.lastQuery[nth].CompareAndSwap(q, nil)
	q.send()
	select {
	case reply := <-q.reply:
		return reply.Heads, c.takeReply(reply)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *Client) takeReply(reply *wire.Reply) error {
	if len(reply.Records) > 0 {
		if err := c.cfg.Merge(reply.Records); err != nil {
			return err
		}
	}
	if !reply.Checked {
		return errUnchecked
	}
	if reply.Online != nil && c.cfg.Present != nil {
		c.cfg.Present(reply.Online)
	}
	return nil
}

// HearDatagram takes what may be the reply to a Query. It does not block.
func (c *Client) HearDatagram(datagram []byte) {
	if waiting, ok := c.queries.Load(wire.QueryIDOf(datagram)); ok {
		q := waiting.(*query)
		if reply := q.exchange.OpenReply(datagram); reply != nil {
			c.udp.noteHeard(true)
			select {
			case q.reply <- reply:
			default:
			}
		}
	}
}

// resolve returns a hub's addresses.
func resolve(ctx context.Context, addr string) (places []netip.AddrPort, err error) {
	host, service, _ := net.SplitHostPort(addr) // The port is then empty.
	port, err := strconv.ParseUint(service, 10, 16)
	if err != nil {
		return nil, err
	}
	ips, err := link.Lookup(ctx, host)
	for _, ip := range ips {
		places = append(places, netip.AddrPortFrom(ip, uint16(port)))
	}
	return places, err
}
