package player

import (
	"context"
	"errors"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/storage/identity"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// recoverWork has a member take what the removed devices saved as members, once the load is over.
func (l *life) recoverWork() {
	c := l.circle
	for slot := range c.Devices {
		removed := c.Removed(slot)
		if removed == plan.Never || !c.Certain(l.slot, c.End) {
			continue
		}
		var last error
		try := func(ctx context.Context) error {
			last = l.recover(ctx, slot, l.clock.Zero().Add(removed))
			return last
		}
		note := func(at time.Duration, refusal string) {
			l.record(record.Event{Kind: record.Recovered, Op: slot, Since: at, Err: refusal, Miss: unanswered(last)})
		}
		if l.clock.Until(l.ctx, c.End+recoverAfter) {
			stage.Attempt(l.ctx, l.clock, plan.Step{}, try, note)
		}
	}
}

// recoverAfter gives the members that wake as the load ends some time to take that work unasked.
const recoverAfter = 2 * raidPeriod

var errUnseen = errors.New("its removal has not been seen here")

// unanswered reports whether a recovery has failed before any depot could say what it holds.
func unanswered(err error) bool {
	return errors.Is(err, errUnseen) || errors.Is(err, replica.ErrNoDepot)
}

func (l *life) recover(ctx context.Context, slot int, before time.Time) error {
	r, err := l.device(ctx)
	if err != nil {
		return err
	}
	d, known := named(r.Log(), l.circle.Name(slot))
	if !known || r.Log().Live(d.ID) {
		return errUnseen
	}
	_, err = r.Replica().TakeLeft(ctx, d.ID, before)
	return err
}

// tryDepots has an evicted device call at each of its depots: in its own epoch, and in each that
// the other devices are in.
func (l *life) tryDepots() error {
	r := l.current()
	if r == nil || r.Hub() == nil {
		return nil
	}
	keys, err := identity.Load(disk.Dir(stage.Home(l.dir)), identity.KeysFile, secret)
	if err != nil || keys.Sign == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(l.ctx, longestTurn)
	defer cancel()
	epochs := map[circle.Epoch]bool{}
	for slot := range l.circle.Devices {
		if epoch, err := ask[circle.Epoch](ctx, l.actor, slot, "Epoch"); err == nil {
			epochs[epoch] = true
		}
	}
	host := l.network.Host(l.party)
	defer host.Kill()
	var calls sync.WaitGroup
	for _, keeper := range r.Hub().Keepers() {
		for epoch := range epochs {
			calls.Go(func() { l.tryDepot(ctx, host, keys, keeper, epoch) })
		}
	}
	calls.Wait()
	return nil
}

func (l *life) tryDepot(ctx context.Context, host *faultnet.Host, keys *identity.Keys, keeper org.Hub, epoch circle.Epoch) {
	hub, _ := faultnet.ParseAddr(keeper.Addr) // the lab gave it that address
	e := record.Event{Kind: record.Tried, Hub: int(hub.Slot), Since: l.clock.Now()}
	pipe, err := wire.DialPipe(ctx, host, keys.Sign, keeper, &wire.Depot{Circle: keys.Circle})
	if err == nil {
		defer context.AfterFunc(ctx, pipe.Reset)()
		defer pipe.Reset()
		err = greet(pipe, epoch)
	}
	if err != nil {
		_, e.Miss = errors.AsType[*parcel.Refusal](err)
		e.Err = err.Error()
	}
	l.record(e)
}

// greet returns nil if a depot answers a hello with any of its frames but a refusal.
func greet(pipe *wire.Pipe, epoch circle.Epoch) error {
	var codec parcel.Codec
	if err := pipe.Send(codec.Append(nil, &parcel.Hello{Epoch: epoch})); err != nil {
		return err
	}
	data, err := pipe.Receive(nil)
	if err != nil {
		return err
	}
	frame, err := codec.Parse(data)
	if refusal, refused := frame.(*parcel.Refusal); refused {
		return refusal
	}
	return err
}

// Epoch returns the epoch that a running device is in.
func (d *Desk) Epoch(device faultnet.Party, epoch *circle.Epoch) error {
	a, err := d.actor(device)
	if err != nil {
		return err
	}
	r := a.life.Load().current()
	if r == nil {
		return errNotHere
	}
	*epoch = r.Log().Epoch()
	return nil
}
