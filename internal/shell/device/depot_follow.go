package device

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// A call is at rest once it has paused for quietDepot. A better connection waits for handOverTime at most.
const quietDepot, handOverTime = time.Second, 5 * time.Second

// follow ends a call when the device has woken, lost contact, or moved to another keeper.
// A keeper that stands in for a late one is left too, if the device's hub proves not to have gone. Whatever
// else has led the device away from its own keeper, it tries that again later, once the call is at rest.
func (c *depotCaller) follow(ctx context.Context, l *depotLink, keeper org.Hub) {
	var again, back <-chan time.Time
	if c.astray {
		again = time.After(0)
	} else if c.standsIn {
		again = time.After(handOverTime)
	}
	if !c.isAttached(keeper) {
		back = time.After(c.detour.pause())
	}
	for ctx.Err() == nil {
		dialling := ctx
		select {
		case <-c.attached:
			c.astray, c.overtaken = !c.isAttached(keeper), true
		case <-again:
		case <-back:
			if wait := max(time.Until(time.Unix(0, l.usedAt.Load()).Add(quietDepot)), c.lagging.left(c.hub.Attached())); wait > 0 {
				back = time.After(wait)
				continue
			}
			c.detour.lengthen()
			back, dialling = time.After(c.detour.pause()), wire.Optionally(ctx)
		case <-c.moved:
			l.end(errNearerDepot)
		case <-c.watch.Lapsed():
			if l.stayUntil.Load() != 0 { // A dial goes on, or the round might never get past a dead keeper.
				l.end(errNearerDepot)
			}
		case <-ctx.Done():
		}
		if c.isAttached(keeper) {
			back = nil
			continue
		} else if back == nil {
			back = time.After(c.detour.pause())
		}
		keepers := c.hub.Keepers()
		own := slices.IndexFunc(keepers, c.isAttached)
		if own < 0 || c.lagging.left(keepers[own].Addr) > 0 {
			continue
		}
		switch wait := time.Until(time.Unix(0, l.stayUntil.Load())); {
		case l.heard.Load() > 0:
			l.running.Go(func() { c.moveTo(dialling, l, keepers[own]) })
		case wait > 0:
			again = time.After(wait)
		default:
			l.end(errNearerDepot)
		}
	}
}

// moveTo leaves a call once the device's own keeper has answered. If that fails, follow tries again later. A device that
// wakes far from home moves once or twice in its first seconds, and so first ends what it is collecting.
func (c *depotCaller) moveTo(ctx context.Context, l *depotLink, own org.Hub) {
	if !l.moving.TryLock() {
		return
	}
	defer l.moving.Unlock()
	pipe, err := c.hub.DialDepot(ctx, own)
	if err != nil {
		return
	}
	l.awaitLull(ctx, lane.Bulk)
	if c.isAttached(own) {
		l.handOver(pipe, errNearerDepot)
	} else {
		pipe.Reset()
	}
}

// A keeper has lagTime to get what the others hold, or lastLagTime if they have all been tried. One that has served
// the device for lateLagTime has that long: after a cut it lags for all its devices at once, and would lose them all.
const lagTime, lateLagTime, lastLagTime = time.Second, 8 * time.Second, 30 * time.Second

// A device keeps away from its own keeper for about firstShun, since that may only have been busy
// or catching up after a cut. Each time again it is for twice as long.
const firstShun, lastShun = 30 * time.Second, time.Hour

// A shunning is how long that is by now.
type shunning struct {
	times int
	last  time.Time
}

func (s *shunning) pause() time.Duration {
	if time.Since(s.last) > 2*lastShun {
		s.times = 0
	}
	return pace.Jitter(min(firstShun<<s.times, lastShun))
}

func (s *shunning) lengthen() { s.times, s.last = min(s.times+1, 8), time.Now() }

// A laggard is the keeper that was last left for lacking what the others hold. It comes last for a while.
type laggard struct {
	shunning
	addr  string
	until time.Time
}

func (l *laggard) note(addr string) {
	l.addr, l.until = addr, time.Now().Add(l.pause())
	l.lengthen()
}

// left returns for how much longer a keeper comes last.
func (l *laggard) left(addr string) time.Duration {
	if addr != l.addr {
		return 0
	}
	return max(0, time.Until(l.until))
}

// outgrow ends a call whose keeper goes on lacking what another in its reach holds, as when its disk is full.
func (l *depotLink) outgrow(ctx context.Context, untried bool) {
	for began := time.Now(); ; {
		select {
		case <-l.session.MayLag():
		case <-ctx.Done():
			return
		}
		patience := lagTime
		if !untried {
			patience = lastLagTime
		} else if time.Since(began) > lateLagTime {
			patience = lateLagTime
		}
		if pace.Sleep(ctx, patience) && l.session.Lags(patience) {
			l.end(errLagging)
		}
	}
}
