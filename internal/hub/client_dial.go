package hub

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
)

const (
	// The next hub is tried beside one that has not accepted the connection,
	// or has and is slow to answer.
	unreachedStagger = 300 * time.Millisecond
	reachedStagger   = 2500 * time.Millisecond
	// After every hub has had an attempt, further rounds take about retryRound.
	// They slow down once the device has clearly been put away.
	retryRound   = 1500 * time.Millisecond
	eagerFor     = 5 * time.Minute
	patientRound = 15 * time.Second
)

// retryPace returns the time between attempts for a device that has been
// trying since start.
func retryPace(start time.Time, hubs int) time.Duration {
	round := retryRound
	if time.Since(start) > eagerFor {
		round = patientRound
	}
	return jitter(round / time.Duration(min(max(hubs, 2), 5)))
}

// Rank returns the hubs in the order that a circle's devices try them. It is
// rendezvous hashing: a change in the list moves only the circles that it must.
func Rank(list *org.HubList, id circle.ID) []org.Hub {
	scores := make(map[org.Key][sha256.Size]byte, len(list.Hubs))
	for _, hub := range list.Hubs {
		scores[hub.Key] = sha256.Sum256(slices.Concat(id[:], []byte(hub.Addr)))
	}
	return slices.SortedFunc(slices.Values(list.Hubs), func(a, b org.Hub) int {
		x, y := scores[a.Key], scores[b.Key]
		return bytes.Compare(y[:], x[:])
	})
}

// An outcome is news of one attempt: that it has reached the hub, or its end.
type outcome struct {
	attempt    int
	attachment *attachment
	err        error
}

// attach returns the first hub to answer. Attempts start one after another and
// may overlap, so a silent hub costs little. If persistent, it goes round the
// hubs until ctx ends.
func (c *Client) attach(ctx context.Context, hubs func() []org.Hub, persistent bool) (*attachment, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	redial := c.redial
	if !persistent {
		redial = nil
	}
	outcomes := make(chan outcome)
	start, next := time.Now(), time.NewTimer(0)
	defer next.Stop()
	for started, running, round := 0, 0, len(hubs()); ; {
		select {
		case <-next.C:
			list := hubs()
			if len(list) == 0 || started >= round && !persistent {
				continue
			}
			hub, attempt := list[started%len(list)], started
			c.tasks.Go(func() { c.attempt(ctx, hub, attempt, outcomes) })
			if started, running = started+1, running+1; started < round {
				next.Reset(unreachedStagger)
			} else {
				next.Reset(retryPace(start, round))
			}
		case o := <-outcomes:
			latest := o.attempt == started-1
			switch {
			case o.attachment != nil:
				return o.attachment, nil
			case o.err == nil && latest:
				next.Reset(reachedStagger)
			case o.err != nil:
				c.update(func() { c.err = o.err })
				if running--; running == 0 && started >= round && !persistent {
					return nil, o.err
				}
				if latest && started < round {
					next.Reset(0)
				} else if latest {
					next.Reset(retryPace(start, round))
				}
			}
		case <-redial:
			start, started, round = time.Now(), 0, len(hubs())
			next.Reset(0)
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), ErrNoHub)
		}
	}
}

func (c *Client) attempt(ctx context.Context, hub org.Hub, number int, outcomes chan<- outcome) {
	send := func(o outcome) {
		o.attempt = number
		select {
		case outcomes <- o:
		case <-ctx.Done():
			o.attachment.close()
		}
	}
	a := &attachment{hub: hub, list: c.Hubs(), addrs: slices.Clone(c.cfg.Addrs())}
	heads := c.cfg.Log().Heads()
	hello := &wire.Attach{Hubs: a.list.Marshal(), Circle: c.cfg.Circle, Heads: heads[:min(len(heads), circle.MaxParents)], Addrs: a.addrs}
	var err error
	if a.conn, a.first, err = wire.Open[wire.Log](ctx, c.cfg.Network, c.cfg.Key, hub, func() { send(outcome{}) }, hello, c.Learn); err != nil {
		a = nil
	}
	send(outcome{attachment: a, err: err})
}
