package device

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/client"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

const (
	// reportWait is how long a device that is locking spends on telling its keepers.
	reportWait = 700 * time.Millisecond
	firstRetry = 500 * time.Millisecond
	// lastRetry is also how soon an allowance is erased after its end.
	lastRetry = 10 * time.Minute
)

// A Reason says why a device locks.
type Reason string

// The reasons to lock.
const (
	Asked   Reason = "asked"
	Sleep   Reason = "sleep"
	Evicted Reason = "evicted"
)

// A Latch is a running device's part in locking. It follows the organisation's
// policy, and says when the device should lock. Whoever runs the device must then
// close it and end the process, since nothing else clears a Go program's memory.
type Latch struct {
	d       *Device
	spell   atomic.Pointer[share.Spell]
	advice  atomic.Pointer[wire.Policy] // the newest, until it has been acted on
	advised chan struct{}
	wanted  chan Reason
	guarded chan struct{}
	guard   func() // closes guarded
	evicted sync.Once
	// unsent is the signed word of the lock, until Close has delivered it.
	unsent atomic.Pointer[share.Signed[share.Locked]]
}

func newLatch(d *Device) *Latch {
	l := &Latch{d: d, advised: make(chan struct{}, 1), wanted: make(chan Reason, 1), guarded: make(chan struct{})}
	l.guard = sync.OnceFunc(func() { close(l.guarded) })
	if l.spell.Store(new(share.NewSpell())); d.home.Key != nil {
		l.Continue(d.home.Key)
	}
	if l.NeedsHub() {
		l.guard()
	}
	return l
}

// Latch returns the device's latch.
func (d *Device) Latch() *Latch { return d.latch }

// Home names the device and its circle.
func (l *Latch) Home() share.Home { return share.HomeOf(l.d.keys.Load().Circle, l.d.id) }

// NeedsHub reports whether the keys on the disk need the hubs' share.
func (l *Latch) NeedsHub() bool { return l.d.keys.Load().Ticket != nil }

// Guarded is closed when NeedsHub is first true.
func (l *Latch) Guarded() <-chan struct{} { return l.guarded }

// OfflineUntil returns the end of the home's allowance, or zero.
func (l *Latch) OfflineUntil() time.Time {
	if !l.NeedsHub() {
		return time.Time{}
	}
	return l.d.home.offlineUntil()
}

// Continue takes on the spell of a key that was fetched while the device ran.
func (l *Latch) Continue(key *Key) { l.spell.Store(&key.Spell) }

// Want asks for the device to be locked. It does not block.
func (l *Latch) Want(why Reason) {
	if allowance, _ := unlock.Allowed(l.d.home.Disk, l.d.home.Now()); why == Evicted || allowance != nil && allowance.Released {
		if err := unlock.Disallow(l.d.home.Disk); err != nil {
			l.d.home.Logger.Error("cannot erase the offline allowance", "error", err)
		}
	}
	select {
	case l.wanted <- why:
	default:
	}
}

// Wanted yields the first reason to lock.
func (l *Latch) Wanted() <-chan Reason { return l.wanted }

// Unsent returns the word of the lock, if no hub has it yet. Call it only as the
// process ends, since it signs the word if Close has not got so far.
func (l *Latch) Unsent() share.Signed[share.Locked] {
	if word := l.unsent.Load(); word != nil {
		return *word
	}
	keys := l.d.keys.Load()
	if keys.Ticket == nil || keys.Sign == nil || !l.d.home.sealed() {
		return nil
	}
	return share.Sign(share.Locked{Home: l.Home(), Spell: l.spell.Load().Name(), Offline: share.At(l.OfflineUntil())}, keys.Sign)
}

// notice locks a guarded device that a log evicts.
func (l *Latch) notice(log *circle.Log) {
	h := l.d.home
	if self, _ := log.Device(l.d.id); self.State != circle.Evicted || !l.NeedsHub() || h.Key != nil && h.Key.Released {
		return
	}
	l.evicted.Do(func() {
		var wait time.Duration
		if slices.ContainsFunc(log.Records(), func(r *circle.Record) bool {
			return r.Kind == circle.Evict && r.Subject == l.d.id && r.Cert == nil && r.Member == l.d.id
		}) {
			wait = spreadWait + time.Second // Nobody else may have the record yet.
		}
		l.d.watcher.Go(func() { pace.Sleep(l.d.ctx, wait); l.Want(Evicted) })
	})
}

// close tells the keepers that the spell has ended. The device has stopped.
func (l *Latch) close() {
	word := l.Unsent()
	l.unsent.Store(&word)
	ctx, cancel := context.WithTimeout(context.Background(), reportWait)
	defer cancel()
	if word != nil && l.d.home.report(ctx, l.Home(), word) == nil {
		l.unsent.Store(new(share.Signed[share.Locked]))
	}
}

// advise takes a hub's word on the policy. It does not block.
func (l *Latch) advise(m *wire.Policy) {
	l.advice.Store(m)
	pace.Poke(l.advised)
}

// follow acts on each advice, and again after a failure, until ctx ends.
func (l *Latch) follow(ctx context.Context, hub *client.Client) {
	hubs := unlock.Hubs{Network: l.d.home.Network, Home: l.Home(), List: hub.Hubs, Learn: hub.Learn}
	var retry <-chan time.Time
	for pause := firstRetry; ; {
		select {
		case <-l.advised:
			pause = firstRetry
		case <-retry:
		case <-ctx.Done():
			return
		}
		retry = time.After(lastRetry)
		l.OfflineUntil() // It erases an allowance that has ended.
		m := l.advice.Load()
		if m == nil {
			continue
		}
		err := l.obey(ctx, hubs, m)
		if hub.Changed(); err == nil {
			l.advice.CompareAndSwap(m, nil)
		} else if ctx.Err() == nil {
			if pause == firstRetry {
				l.d.home.Logger.Warn("cannot leave the unlock share with every keeper yet", "error", err)
			}
			retry, pause = time.After(pace.Jitter(pause)), min(2*pause, lastRetry)
		}
	}
}

// obey guards the keys only once the keepers have the share, and takes the share
// back only once the keys do without it. So a kill at any step loses nothing.
func (l *Latch) obey(ctx context.Context, hubs unlock.Hubs, m *wire.Policy) error {
	keys, h := l.d.keys.Load(), l.d.home
	if keys.Sign == nil {
		return nil
	}
	deposit := func(ticket share.Signed[share.Ticket], want func(org.Key) bool) (bool, error) {
		return hubs.Deposit(ctx, keys.Sign, *l.spell.Load(), keys.Share(), ticket, want)
	}
	held, _ := keys.Ticket.Peek() // Without one, any policy is newer.
	policy, err := org.ParsePolicy(m.Notice, hubs.List().Root)
	switch news := err == nil && policy.Time > held.Policy; {
	case news && policy.NeedsHub():
		ticket, err := keys.NewTicket(policy.Escrow, policy.Time)
		if err != nil {
			return err
		}
		enough, err := deposit(ticket, func(org.Key) bool { return true })
		if !enough {
			return err
		}
		if keys.Ticket == nil { // An allowance is left from an earlier membership or policy.
			if err := unlock.Disallow(h.Disk); err != nil {
				return err
			}
		}
		if err := l.save(ticket); err != nil {
			return err
		}
		l.guard()
		l.notice(l.d.Log())
		h.Logger.Info("this home now needs the hubs to unlock")
		return nil // The hub will name any keeper that was missed.
	case keys.Ticket == nil:
		return nil
	case news:
		if err := l.save(nil); err != nil {
			return err
		}
		h.Logger.Info("this home now unlocks without a hub")
		_ = unlock.Disallow(h.Disk)                        // It holds nothing that the keys file does not.
		_ = hubs.Withdraw(ctx, keys.Sign, *l.spell.Load()) // A piece that stays opens nothing.
		return nil
	}
	_, err = deposit(keys.Ticket, func(hub org.Key) bool { return slices.Contains(m.Lacking, hub) })
	return err
}

// save rewrites the keys with a ticket, or with none.
func (l *Latch) save(ticket share.Signed[share.Ticket]) error {
	d, h := l.d, l.d.home
	d.saving.Lock()
	defer d.saving.Unlock()
	keys := *d.keys.Load()
	keys.Ticket = ticket
	// An unfinished join may hold the same keys, with no guard.
	err := errors.Join(disk.Discard(h.Disk, identity.JoiningFile), disk.Discard(h.Disk, identity.JoiningFile+disk.TempSuffix))
	if err == nil {
		err = keys.Save(h.Disk, identity.KeysFile, h.Secret)
	}
	if err == nil {
		d.keys.Store(&keys)
	}
	return err
}
