package device

import (
	"context"
	"errors"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// A call changes between QUIC and TCP only when that gains it something. A busy machine at either end makes both slow,
// and another handshake would only add to its work. journal/changing-transports.md has the counts.

const (
	// A call on QUIC sounds its path at each soundEvery while it is in use, and tries TCP after soundTries in vain.
	soundEvery, soundTries = time.Second, 3
	// politeTries is how many of those tries a busy hub may turn away.
	politeTries = 3
	// A call on TCP tries QUIC again after firstUpgrade, and then ever less often. For its first idleUpgrade, a try
	// also waits for a frame of over firstFlight, which has cost TCP a round trip more.
	firstUpgrade, lastUpgrade, idleUpgrade = 4 * time.Second, time.Hour, 10 * time.Minute
	firstFlight                            = 12 << 10
)

var (
	errBrokenUDP = errors.New("the keeper is in reach only by TCP")
	errUpgraded  = errors.New("the keeper is in reach by QUIC")
)

// fallBack moves a call from QUIC to TCP if full packets no longer pass both ways, though some may still come.
func (c *depotCaller) fallBack(ctx context.Context, l *depotLink, keeper org.Hub) {
	for {
		select {
		case <-l.unsounded:
		case <-ctx.Done():
		}
		if !pace.Sleep(ctx, soundEvery) {
			return
		}
		pace.Drain(l.unsounded)
		for unechoed, tries := l.sound(ctx), 0; unechoed.Err() == nil; {
			moves := l.watchMoves()
			if !pace.Sleep(unechoed, soundTries*l.patience()) || moves() || c.gate.Try(pace.ToSpares) > 0 {
				continue
			}
			tries++
			if tries <= politeTries {
				c.tryTCP(wire.Optionally(unechoed), l, keeper, moves)
			} else {
				c.tryTCP(unechoed, l, keeper, moves)
			}
			pace.Sleep(unechoed, pace.Jitter(firstWordWait))
		}
	}
}

// watchMoves returns a function that reports whether data has passed since. A hub that hears nothing still sends a trickle.
func (l *depotLink) watchMoves() func() bool {
	reads, since := l.urgent.Reads(), time.Now()
	return func() bool {
		silence, _ := l.urgent.Unanswered()
		return l.urgent.Reads() != reads && silence < time.Since(since)-l.patience()
	}
}

// tryTCP hands a call over unless an echo ends ctx, or data passes. A slow line or a busy machine holds TCP's handshake
// up too, so the echo has twice as long again as that has taken.
func (c *depotCaller) tryTCP(ctx context.Context, l *depotLink, keeper org.Hub, moves func() bool) {
	began := time.Now()
	pipe, err := c.hub.DialDepotByTCP(ctx, keeper)
	if err != nil {
		return
	} else if !pace.Sleep(ctx, 2*time.Since(began)) || moves() {
		pipe.Reset()
		return
	}
	c.hub.NoteBrokenUDP()
	l.handOver(pipe, errBrokenUDP)
}

// sound goes on sounding the path until an echo has come, and then ends the context that it returns.
func (l *depotLink) sound(ctx context.Context) context.Context {
	ctx, echoed := context.WithCancel(ctx)
	lanes := l.urgent.Lanes()
	before := lanes.Echoes()
	l.running.Go(func() {
		defer echoed()
		for ctx.Err() == nil && lanes.Echoes() == before {
			lanes.Sound()
			pace.Sleep(ctx, l.patience())
		}
	})
	return ctx
}

// upgrade moves a call from TCP to QUIC, which may have lost only by a packet or to a busy moment at the hub.
func (c *depotCaller) upgrade(ctx context.Context, l *depotLink, keeper org.Hub) {
	if c.hub.MissedQUIC(keeper) && pace.Sleep(ctx, c.hub.UDPRest()) {
		c.tryQUIC(ctx, l, keeper)
	}
	idleAt := time.Now().Add(pace.Jitter(idleUpgrade/5) + idleUpgrade*4/5)
	for pause := firstUpgrade; pace.Sleep(ctx, c.hub.UDPRest()+pace.Jitter(pause)); pause = min(2*pause, lastUpgrade) {
		pace.Drain(l.slowed)
		select {
		case <-l.slowed:
		case <-time.After(time.Until(idleAt)):
		case <-ctx.Done():
		}
		c.tryQUIC(ctx, l, keeper)
	}
}

func (c *depotCaller) tryQUIC(ctx context.Context, l *depotLink, keeper org.Hub) {
	if !c.gate.Pass(ctx, pace.ToSpares) {
		return
	} else if pipe, err := c.hub.DialDepotByQUIC(ctx, keeper); err == nil {
		l.awaitLull(ctx, lane.Urgent)
		l.handOver(pipe, errUpgraded)
	}
}
