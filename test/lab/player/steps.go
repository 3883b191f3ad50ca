package player

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/device"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// setupJoinWait bounds a founder's attempt to join, on machines that are busy
// with thousands of others.
const setupJoinWait = time.Minute

// rejoin is a step that the device's later operations wait for.
type rejoin struct {
	at   time.Duration
	over chan struct{}
}

// takeSteps carries out the membership steps that fall to this device and that
// no earlier life finished.
func (l *life) takeSteps() {
	var left chan struct{} // closed once the last leave so far is over
	for i, step := range l.circle.Steps {
		doer := step.On
		if step.Do == plan.Evict {
			doer = step.By
		}
		mark := filepath.Join(l.dir, fmt.Sprint("step-", i))
		if _, err := os.Stat(mark); doer != l.slot || err == nil {
			continue
		}
		over := make(chan struct{})
		var after chan struct{}
		switch step.Do {
		case plan.Leave:
			left = over
		case plan.Rejoin:
			// A leave waits for its files to be handed over. A rejoin that overtook it
			// would find nothing to do, and the device would end outside the circle.
			l.rejoins, after = append(l.rejoins, rejoin{step.At, over}), left
		}
		l.work(func() {
			defer close(over)
			if after != nil {
				<-after
			}
			try := func(ctx context.Context) error { return l.take(ctx, step) }
			note := func(at time.Duration, refusal string) {
				l.record(record.Event{Kind: record.Stepped, At: at, Op: i, Err: refusal})
			}
			if stage.Attempt(l.ctx, l.clock, l.whenAwake(step), try, note) && !l.dead.Load() {
				l.check(os.WriteFile(mark, nil, 0o600))
			}
		})
	}
}

// whenAwake puts a step off until the devices that it needs are awake.
func (l *life) whenAwake(step plan.Step) plan.Step {
	if l.Workload.HasDays() {
		step.At = l.circle.Meet(l.slot, step.By, step.At)
	}
	return step
}

func (l *life) take(ctx context.Context, step plan.Step) error {
	if step.Do == plan.Join || step.Do == plan.Rejoin {
		if !l.circle.Reach(l.slot, step.By, l.clock.Now()) {
			return errors.New("the sponsor is out of reach")
		}
		return l.enter(ctx, step)
	}
	r, err := l.device(ctx)
	if err != nil {
		return err
	}
	target, known := named(r.Log(), l.circle.Name(step.On))
	switch {
	case !known:
		return errors.New("the device is not in the log")
	case target.State == circle.Evicted || target.State == circle.Left:
		return nil
	case step.Do == plan.Leave:
		_, err = r.Owner().Leave(ctx)
		return err
	}
	phrase, err := l.phrase()
	if err == nil {
		_, err = r.Owner().Evict(ctx, target.ID, phrase)
	}
	return err
}

// named finds a device, and prefers a member to the keys that it had before.
func named(log *circle.Log, name string) (circle.Device, bool) {
	all := slices.Concat(log.Members(), log.Devices())
	if i := slices.IndexFunc(all, func(d circle.Device) bool { return d.Name == name }); i >= 0 {
		return all[i], true
	}
	return circle.Device{}, false
}

// enter is a join or a rejoin. A device that rejoins is stopped first, and
// runs on as it was if it is refused.
func (l *life) enter(ctx context.Context, step plan.Step) error {
	invite, err := l.fetchInvite(ctx, step.By)
	if err != nil {
		return err
	}
	r := l.current()
	if r != nil && r.Log().Live(r.ID()) && slices.Contains(invite.Members, r.ID()) && l.circle.Role(l.slot, step.At-1) != plan.Thief {
		return nil // it is in effect already
	}
	if err := l.closeDevice(); err != nil {
		return err
	}
	l.host.Firewall(nil)
	if err = l.join(ctx, invite, step.By, r != nil); errors.Is(err, device.ErrKeyDestroyed) {
		err = l.join(ctx, invite, step.By, false)
	}
	if err != nil && r != nil {
		l.crashed(l.start())
	}
	return err
}

func (l *life) fetchInvite(ctx context.Context, sponsor int) (Invite, error) {
	invite, err := ask[Invite](ctx, l.actor, sponsor, "Invite")
	if err != nil {
		err = fmt.Errorf("get an invite: %w", err)
	}
	return invite, err
}

// join uses an invite, and starts the device.
func (l *life) join(ctx context.Context, invite Invite, sponsor int, keepKey bool) error {
	if _, err := device.Join(ctx, l.config(), invite.Code, l.circle.Name(l.slot), keepKey); err != nil {
		return err
	}
	if l.circle.Role(sponsor, l.clock.Now()) == plan.Thief {
		l.shun(faultnet.Device(l.circle.Index, sponsor))
	}
	return l.entered(invite.Phrase)
}

// Desk answers the calls of the run's other processes.
type Desk struct {
	actors map[faultnet.Party]*actor
}

// ask calls a method of the Desk, about another device of an actor's circle.
func ask[Reply any](ctx context.Context, a *actor, slot int, method string) (Reply, error) {
	party := faultnet.Device(a.circle.Index, slot)
	return stage.Call[Reply](ctx, a.network.Locate(party), method, party)
}

// Invite is what a user carries from a sponsor to a new device.
type Invite struct {
	Code, Phrase string
	Members      []circle.DeviceID // as the sponsor knows them
}

// Invite has a sponsor make an invite, once it is running.
func (d *Desk) Invite(sponsor faultnet.Party, invite *Invite) error {
	a, err := d.actor(sponsor)
	if err != nil {
		return err
	}
	l := a.life.Load()
	ctx, cancel := context.WithTimeout(l.ctx, setupJoinWait)
	defer cancel()
	r, err := l.device(ctx)
	if err != nil {
		return err
	}
	for _, member := range r.Log().Members() {
		invite.Members = append(invite.Members, member.ID)
	}
	if invite.Phrase, err = l.phrase(); err == nil {
		invite.Code, err = r.Owner().Invite(invite.Phrase)
	}
	return err
}
