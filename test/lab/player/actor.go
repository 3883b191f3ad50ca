package player

import (
	"context"
	"fmt"
	"sync/atomic"

	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// actor is one device of the plan, through all its kills. It implements
// stage.Victim for a device that shares its process.
type actor struct {
	*player
	ctx       context.Context
	party     faultnet.Party
	circle    *plan.Circle
	slot      int
	dir       string
	life      atomic.Pointer[life]
	thaw      func() // while paused
	setupTurn *turn  // or nil
	// rested is set once a dormant device has given its final state.
	rested atomic.Pointer[stage.Standing]
}

func newActor(ctx context.Context, p *player, party faultnet.Party) *actor {
	c, slot := p.plan.Circles[party.Circle], int(party.Slot)
	return &actor{player: p, ctx: ctx, party: party, circle: c, slot: slot, dir: p.Dir.Device(c.Index, slot)}
}

func (a *actor) String() string {
	return fmt.Sprintf("%s of circle %d", a.circle.Name(a.slot), a.circle.Index)
}

func (a *actor) record(e record.Event) {
	e.Circle, e.Slot = a.circle.Index, a.slot
	a.emit(e)
}

func (a *actor) Start() error {
	a.record(record.Event{Kind: record.Up})
	l := newLife(a)
	if l.founding() {
		l.await("is starting")
	}
	l.busy.Add(1)
	defer l.busy.Add(-1)
	a.life.Store(l)
	l.begin()
	return nil
}

func (a *actor) Kill(disk plan.Disk) error {
	l := a.life.Load()
	l.dead.Store(true)
	l.disk.Kill()
	l.host.Kill()
	a.record(record.Event{Kind: record.Down, Disk: disk})
	a.unfreeze()
	l.stop()
	return stage.SwapDisk(a.dir, disk)
}

func (a *actor) Pause() error {
	l := a.life.Load()
	l.host.Freeze()
	a.thaw = l.disk.Freeze()
	a.record(record.Event{Kind: record.Down})
	return nil
}

func (a *actor) Resume() error {
	a.record(record.Event{Kind: record.Up})
	a.unfreeze()
	return nil
}

func (a *actor) standing() stage.Standing {
	if last := a.rested.Load(); last != nil {
		return *last
	}
	return a.life.Load().standing()
}

func (a *actor) unfreeze() {
	if a.thaw != nil {
		a.thaw()
		a.thaw = nil
	}
	a.life.Load().host.Thaw()
}

// end stops the device, and records its final state unless ctx has ended.
func (a *actor) end(ctx context.Context) {
	l := a.life.Load()
	if ctx.Err() == nil && !l.dead.Load() {
		_ = a.takeTurn(ctx, func() error { // only the end of ctx can fail it
			a.record(record.Event{Kind: record.Ended, Final: l.final(ctx)})
			return nil
		})
	}
	l.dead.Store(true)
	a.unfreeze()
	l.stop()
}
