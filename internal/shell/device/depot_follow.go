package device

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
)

// A keeper is left for a nearer one once it has paused for quietDepot, or else after handOverTime.
const quietDepot, handOverTime = time.Second, 5 * time.Second

// follow ends a call when the device has woken, lost contact, or moved to another keeper. A device that wakes far
// from home moves once or twice in its first seconds, and would otherwise start collecting afresh each time.
// A keeper that stands in for a late one is left too, if the device's hub proves not to have gone.
func (c *depotCaller) follow(ctx context.Context, l *depotLink, keeper org.Hub) {
	var movedAt time.Time
	var again <-chan time.Time
	if c.astray {
		movedAt, again = time.Now(), time.After(0)
	} else if c.standsIn {
		again = time.After(handOverTime)
	} else if wait := c.lagging.shunsFor(c.hub.Attached()); wait > 0 {
		again = time.After(wait)
	}
	for ctx.Err() == nil {
		select {
		case <-c.attached:
			movedAt, c.astray = time.Now(), !c.isAttached(keeper)
		case <-again:
		case <-c.moved:
			l.end(errNearerDepot)
		case <-c.watch.Lapsed():
			if l.stayUntil.Load() != 0 { // A dial goes on, or the round might never get past a dead keeper.
				l.end(errNearerDepot)
			}
		case <-ctx.Done():
		}
		if c.isAttached(keeper) || !slices.ContainsFunc(c.hub.Keepers(), c.isAttached) {
			continue
		} else if wait := c.lagging.shunsFor(c.hub.Attached()); wait > 0 {
			again = time.After(wait)
			continue
		}
		wait := min(time.Until(time.Unix(0, l.stayUntil.Load())), handOverTime-time.Since(movedAt))
		if again = time.After(wait); wait <= 0 {
			l.end(errNearerDepot)
		}
	}
}

// A keeper has lagTime to get what the others hold, or lastLagTime if they have all been tried.
const lagTime, lastLagTime = time.Second, 30 * time.Second

// It then comes last for firstShun, since it may only be catching up after a cut, and each time again for twice as long.
const firstShun, lastShun = 30 * time.Second, time.Hour

// A laggard is the keeper that was last left for lacking what the others hold.
type laggard struct {
	addr  string
	pause time.Duration
	until time.Time
}

func (l *laggard) note(addr string) {
	if addr != l.addr || time.Since(l.until) > lastShun {
		l.addr, l.pause = addr, 0
	}
	l.pause = min(max(2*l.pause, firstShun), lastShun)
	l.until = time.Now().Add(pace.Jitter(l.pause))
}

// shunsFor returns for how much longer a keeper comes last.
func (l *laggard) shunsFor(addr string) time.Duration {
	if addr != l.addr {
		return 0
	}
	return max(0, time.Until(l.until))
}

// outgrow ends a call whose keeper goes on lacking what another in its reach holds, as when its disk is full.
func (l *depotLink) outgrow(ctx context.Context, untried bool) {
	patience := lastLagTime
	if untried {
		patience = lagTime
	}
	for {
		select {
		case <-l.session.MayLag():
		case <-ctx.Done():
			return
		}
		if pace.Sleep(ctx, patience) && l.session.Lags(patience) {
			l.end(errLagging)
		}
	}
}
