package device

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// A call may be replaced by a better connection, which is made while the call goes on. So a try that fails costs nothing.

const (
	// firstWordWait is how long a keeper has to answer, if another is left to try. One that is cut off from the rest may be slow to refuse.
	firstWordWait = 2500 * time.Millisecond
	// A keeper is late once it has acknowledged no packet for lateTrips round trips and lateSlack. That leaves time to send a
	// lost one again. A hub that is only overloaded must not send its devices to the next, which would then be so too.
	lateTrips, lateSlack = 2, 200 * time.Millisecond
)

var (
	errMute = fmt.Errorf("the keeper has said nothing, and another is in reach: %w", os.ErrDeadlineExceeded)
	errLate = fmt.Errorf("the keeper has stopped answering, and another is in reach: %w", os.ErrDeadlineExceeded)
)

// handOver ends the call, and leaves a connection for the next.
func (l *depotLink) handOver(next *wire.Pipe, why error) {
	if !l.successor.CompareAndSwap(nil, next) {
		next.Reset()
	}
	l.end(why)
}

// awaitLull lets a call that is to be handed over finish what is under way on a lane, or a quicker one, while the keeper goes on answering.
func (l *depotLink) awaitLull(ctx context.Context, slowest lane.Lane) {
	ctx, cancel := context.WithTimeout(ctx, handOverTime)
	defer cancel()
	for waits := true; waits && ctx.Err() == nil; {
		heard, signs := l.heard.Load(), l.urgent.Signs()
		some, cancel := context.WithTimeout(ctx, l.patience())
		waits = !l.session.AwaitLull(some, slowest) && (l.heard.Load() > heard || l.urgent.BusySince(signs))
		cancel()
	}
}

// connect returns the connection that the last call has left, if that is to this keeper, and otherwise dials.
func (c *depotCaller) connect(ctx context.Context, keeper org.Hub) (*wire.Pipe, error) {
	if next := c.successor; next != nil && next.Hub.Is(keeper) {
		c.successor = nil
		return next, nil
	}
	c.dropSuccessor()
	return c.hub.DialDepot(ctx, keeper)
}

func (c *depotCaller) dropSuccessor() {
	if c.successor != nil {
		c.successor.Reset()
		c.successor = nil
	}
}

// isSuccessor reports whether the last call has left a connection to a keeper.
func (c *depotCaller) isSuccessor(keeper org.Hub) bool {
	return c.successor != nil && c.successor.Hub.Is(keeper)
}

// promote moves the first keeper that is wanted to the front.
func promote(keepers []org.Hub, wanted func(org.Hub) bool) {
	if i := slices.IndexFunc(keepers, wanted); i > 0 {
		copy(keepers, slices.Concat(keepers[i:i+1], keepers[:i]))
	}
}

// hedge dials the next keeper beside one whose handshake is overdue. That costs nothing if the next is busy too.
func (c *depotCaller) hedge(dialling context.Context, l *depotLink, rivals []org.Hub) {
	if len(rivals) > 0 && c.hub.AwaitOverdue(dialling) && c.gate.Idle() {
		c.challenge(wire.Optionally(dialling), l, rivals, errMute, func() bool { return dialling.Err() == nil })
	}
}

// overtakeMute gives up a keeper that is slow to say anything, but only once another is in reach and has time.
func (c *depotCaller) overtakeMute(ctx context.Context, l *depotLink, rivals []org.Hub) {
	for len(rivals) > 0 && pace.Sleep(ctx, firstWordWait) && l.heard.Load() == 0 {
		if !l.held.Load() {
			c.challenge(wire.Optionally(ctx), l, rivals, errMute, func() bool { return l.heard.Load() == 0 })
		}
	}
}

// overtakeLate does so with one whose machine has stopped answering, or is cut off.
func (c *depotCaller) overtakeLate(ctx context.Context, l *depotLink, keeper org.Hub) {
	for c.awaitLate(ctx, l) {
		signs, rivals := l.urgent.Signs(), slices.DeleteFunc(c.hub.Keepers(), keeper.Is)
		silent := func() bool { return l.urgent.Signs() == signs }
		switch busy := c.isOnlyBusy(ctx, l, keeper); {
		case !silent():
		case !busy:
			c.challenge(ctx, l, rivals, errLate, silent)
		case !c.isAttached(keeper): // The program may have gone, and left its socket with a supervisor.
			c.challenge(wire.Optionally(ctx), l, rivals, errLate, silent)
		}
		pace.Sleep(ctx, pace.Jitter(firstWordWait))
		pace.Poke(l.used) // It may be late still.
	}
}

// isOnlyBusy reports whether a late keeper's machine is there. On TCP its kernel would have acknowledged
// the packets. On QUIC that is the hub's own work, so the kernel is asked for a connection.
func (c *depotCaller) isOnlyBusy(ctx context.Context, l *depotLink, keeper org.Hub) bool {
	lanes := l.urgent.Lanes()
	if lanes == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, lanes.RTT()+lateSlack/2)
	defer cancel()
	return c.hub.Accepts(ctx, keeper)
}

// challenge dials the rivals, and hands over to the first that answers if the call is still worth leaving.
func (c *depotCaller) challenge(ctx context.Context, l *depotLink, rivals []org.Hub, why error, worthLeaving func() bool) {
	if c.gate.Try(pace.ToSpares) > 0 { // It may be this process that is slow.
		return
	}
	if pipe, err := c.hub.DialAnyDepot(ctx, rivals); err == nil && worthLeaving() {
		l.handOver(pipe, why)
	} else if err == nil {
		pipe.Reset()
	}
}

// awaitLate returns true once the keeper is late, or false when ctx ends. It has a timer only while the call is in use.
func (c *depotCaller) awaitLate(ctx context.Context, l *depotLink) bool {
	for ctx.Err() == nil {
		select {
		case <-l.used:
		case <-c.doubted:
			l.urgent.Ping()
		case <-ctx.Done():
		}
		// A device that is only receiving has nothing to be acknowledged, so each spell of use ends with a ping.
		for pinged, silence := false, time.Duration(0); ; {
			patience, signs := l.patience(), l.urgent.Signs()
			if !pace.Sleep(ctx, max(patience-silence, lateSlack/2)) {
				return false
			}
			silence, _ = l.urgent.Unanswered()
			if silence >= patience && l.urgent.Signs() == signs { // Its acknowledgements may only be waiting behind its data.
				return true
			} else if silence == 0 && pinged {
				break
			} else if silence == 0 {
				l.urgent.Ping()
				pinged = true
			}
		}
	}
	return false
}

// patience is how long an answer from the keeper's machine may take.
func (l *depotLink) patience() time.Duration { return lateTrips*l.RoundTrip() + lateSlack }
