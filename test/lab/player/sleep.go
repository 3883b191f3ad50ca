package player

import (
	"context"
	"errors"
	"os"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// runNotices tells the device of each sleep that is coming, and that it has woken.
func (l *life) runNotices() {
	born := l.born()
	for _, n := range l.circle.Notices(l.slot) {
		if !l.clock.Until(l.ctx, n.At) {
			return
		}
		switch r := l.current(); {
		case r == nil || max(n.At, n.Sleep) <= born:
		case n.Woke:
			r.Woke()
		case n.Sleep == 0:
			r.Moved()
		default:
			l.tasks.Go(func() {
				ctx, cancel := context.WithDeadline(l.ctx, l.clock.Zero().Add(n.Sleep))
				defer cancel()
				_ = r.Flush(ctx) // The lid closes whatever the answer.
			})
		}
	}
}

const (
	// turnsAtOnce is how many of a process's devices are set up together in a workload with
	// days, and how many dormant ones return together.
	turnsAtOnce = plan.MaxDevices
	// longestTurn is how long a circle that does not settle holds up the next, unless a tenth of
	// the time to settle is longer. Were a busy machine's turns to run out, all would run at once.
	longestTurn = 15 * time.Second
)

// turns is a queue. Every process has its devices in the order of their circles, so the
// first circle that is not done always has all of its turns.
type turns struct {
	last    chan struct{} // closed once the last in the queue has begun
	running chan struct{}
}

type turn struct{ before, begun, running chan struct{} }

func newTurns(atOnce int) *turns {
	q := &turns{make(chan struct{}), make(chan struct{}, atOnce)}
	close(q.last)
	return q
}

func (q *turns) next() *turn {
	t := &turn{q.last, make(chan struct{}), q.running}
	q.last = t.begun
	return t
}

// await reports whether the turn came before ctx ended.
func (t *turn) await(ctx context.Context) bool {
	select {
	case <-t.before:
	case <-ctx.Done():
		return false
	}
	select {
	case t.running <- struct{}{}:
		close(t.begun)
		return true
	case <-ctx.Done():
		return false
	}
}

func (t *turn) end() { <-t.running }

// hibernate keeps a dormant device shut down, from when its circle is set up until its turn
// comes after the load. It then runs until the circle has settled.
func (a *actor) hibernate(ctx context.Context, back *turn) error {
	l := a.life.Load()
	if !a.clock.Until(ctx, 0) {
		return nil
	}
	<-l.shelved
	l.stop()
	a.record(record.Event{Kind: record.Down, Disk: plan.Kept})
	if !a.clock.Until(ctx, a.afterReturn()) || !back.await(ctx) {
		return nil
	}
	overdue := time.AfterFunc(max(longestTurn, a.Workload.Settle.Time()/10), back.end)
	if err := a.Start(); err != nil {
		return err
	}
	for began := time.Now(); pace.Sleep(ctx, min(2*poll+time.Since(began)/2, 16*poll)); {
		if own := a.standing(); a.settled(ctx, own) {
			a.rested.Store(&own)
			a.end(a.ctx)
			if a.Tidy {
				a.check(os.RemoveAll(a.dir))
			}
			break
		}
	}
	if overdue.Stop() {
		back.end()
	}
	return nil
}

// shelve shuts a dormant device down, once no other founder needs it for its own setup.
func (l *life) shelve() error {
	defer close(l.shelved)
	for slot := 0; slot < l.circle.Founders && l.clock.Now() == plan.Setup; {
		ctx, cancel := context.WithTimeout(l.ctx, 4*poll)
		ready, _ := askAgain[bool](ctx, l.actor, slot, "Ready") // One that does not answer is asked again.
		if cancel(); ready {
			slot++
		} else if !pace.Sleep(l.ctx, poll) {
			return l.ctx.Err()
		}
	}
	l.dead.Store(true)
	return l.closeDevice()
}

// settled reports whether no device of the circle has work left, and all members are as this one.
func (a *actor) settled(ctx context.Context, own stage.Standing) bool {
	for slot := 0; slot < a.circle.Devices && own.Busy == ""; slot++ {
		call, cancel := context.WithTimeout(ctx, longestTurn)
		s, err := askAgain[stage.Standing](call, a, slot, "Standing")
		if cancel(); err != nil || s.Busy != "" || !s.AsPlanned || s.Digest != 0 && s.Digest != own.Digest {
			return false
		}
	}
	return own.Busy == ""
}

// askAgain is ask for a question that is repeated until it is answered.
func askAgain[Reply any](ctx context.Context, a *actor, slot int, method string) (Reply, error) {
	party := faultnet.Device(a.circle.Index, slot)
	return stage.Poll[Reply](ctx, &a.poller, a.network.Locate(party), method, party)
}

var errNotHere = errors.New("that device is not running here")

func (d *Desk) actor(device faultnet.Party) (*actor, error) {
	if a := d.actors[device]; a != nil && a.life.Load() != nil {
		return a, nil
	}
	return nil, errNotHere
}

// Ready returns whether a device's setup is over.
func (d *Desk) Ready(device faultnet.Party, ready *bool) error {
	a, err := d.actor(device)
	*ready = err == nil && a.life.Load().waiting.Load() == nil
	return err
}

// Standing returns how a device's end state looks so far.
func (d *Desk) Standing(device faultnet.Party, standing *stage.Standing) error {
	a, err := d.actor(device)
	if err == nil {
		*standing = a.standing()
	}
	return err
}
