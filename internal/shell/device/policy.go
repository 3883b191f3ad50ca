package device

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/base/text"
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
	// lastRetry is also how soon an allowance is erased if it has ended during a sleep.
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
	d        *Device
	copied   bool // the device may be unlocked in another home, so this one confirms no lock
	spell    atomic.Pointer[share.Spell]
	advice   atomic.Pointer[wire.Policy] // the newest
	bounded  atomic.Pointer[org.Notice]
	advised  chan struct{}
	runs     *unlock.Runs
	wanted   chan Reason
	evicted  sync.Once
	leaving  sync.Mutex
	stalled  atomic.Pointer[error] // why the last renewal failed
	cautions sync.Map
	next     *identity.Keys // of a renewal that awaits the keepers; only follow uses it
	unlodged atomic.Bool    // some keeper lacks the newest ticket
	// unsent is the signed word of the lock, until Close has delivered it.
	unsent atomic.Pointer[share.Signed[share.Locked]]
}

func newLatch(d *Device) *Latch {
	l := &Latch{d: d, advised: make(chan struct{}, 1), wanted: make(chan Reason, 1)}
	l.runs = unlock.BeginRun(d.home.Disk, d.home.place())
	l.copied = d.home.exporting || d.home.isCopy(d.id) // An export may be of a backup of any kind.
	if l.spell.Store(new(share.NewSpell())); d.home.Key != nil {
		l.Continue(d.home.Key)
	}
	return l
}

// Latch returns the device's latch.
func (d *Device) Latch() *Latch { return d.latch }

// Home names the device and its circle.
func (l *Latch) Home() share.Home { return share.HomeOf(l.d.keys.Load().Circle, l.d.id) }

// NeedsHub reports whether the keys on the disk need the hubs' share.
func (l *Latch) NeedsHub() bool { return l.d.keys.Load().Ticket != nil }

// OfflineUntil returns the end of the home's allowance, or zero.
func (l *Latch) OfflineUntil() time.Time {
	if !l.NeedsHub() {
		return time.Time{}
	}
	return l.d.home.offlineUntil()
}

// Caution notes, in a sentence, a way in which this machine falls short of the hub policy.
func (l *Latch) Caution(topic, sentence string) {
	if before, _ := l.cautions.Swap(topic, sentence); before != sentence {
		l.d.home.Logger.Warn(sentence)
	}
}

// Withdraw ends the caution on a topic.
func (l *Latch) Withdraw(topic string) { l.cautions.Delete(topic) }

// Cautions returns those sentences, in order.
func (l *Latch) Cautions() (sentences []string) {
	for _, sentence := range l.cautions.Range {
		if l.NeedsHub() {
			sentences = append(sentences, sentence.(string))
		}
	}
	if err := l.stalled.Load(); err != nil {
		sentences = append(sentences, "This device has yet to take the new keys that its organisation's policy calls for: "+text.Safe(oneLine(*err))+".")
	}
	if sentence := l.Outdated(); sentence != "" {
		sentences = append(sentences, sentence)
	}
	slices.Sort(sentences)
	return sentences
}

func oneLine(err error) string { return strings.ReplaceAll(err.Error(), "\n", "; ") }

// Continue takes on the spell of a key that was fetched while the device ran.
func (l *Latch) Continue(key *Key) {
	l.spell.Store(&key.Spell)
	pace.Poke(l.advised) // An allowance may have ended.
}

// Want asks for the device to be locked. It does not block.
func (l *Latch) Want(why Reason) {
	if allowance, _ := l.d.home.allowed(); why == Evicted || allowance != nil && allowance.Released {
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
	keys, ended := l.d.keys.Load(), l.runs.End()
	if keys.Ticket == nil || keys.Sign == nil || l.copied || l.renewed() || !l.d.home.sealed() {
		return nil
	}
	return share.Sign(share.Locked{
		Home: l.Home(), Spell: l.spell.Load().Name(), Offline: share.At(l.OfflineUntil()), Seal: l.seal(keys), Ended: ended,
	}, keys.Sign)
}

// renewed reports whether the device has stopped only to start again.
func (l *Latch) renewed() bool {
	_, ok := errors.AsType[*Renewal](l.d.Err())
	return ok
}

// seal says whether anything on the disk opens without the share of the keys in use.
func (l *Latch) seal(keys *identity.Keys) share.Seal {
	if unlock.Exposed(l.d.home.Disk) {
		return share.Seal{Broken: keys.Generation}
	} else if l.d.runner == nil || l.d.superseded.Load() { // The store is not known to be under the newest keys.
		return share.Seal{}
	}
	return share.Seal{Closed: keys.Generation}
}

// Sealed reports whether evicting the device would leave no key to its disk.
func (l *Latch) Sealed() bool { return l.NeedsHub() && l.seal(l.d.keys.Load()).Intact() }

func (l *Latch) depositor(keys *identity.Keys) unlock.Depositor {
	return unlock.Depositor{Key: keys.Sign, Spell: *l.spell.Load(), Share: keys.Share(), Ticket: keys.Ticket, Seal: l.seal(keys), Copy: l.copied}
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
	ctx, cancel := l.d.haste.limit(context.Background(), reportWait)
	defer cancel()
	if word != nil && !l.d.haste.leavesWord.Load() && l.d.home.report(ctx, l.Home(), word) == nil {
		l.unsent.Store(new(share.Signed[share.Locked]))
	}
	if keys := l.d.keys.Load(); l.copied && !l.d.home.exporting && keys.Ticket != nil && keys.Sign != nil {
		if hubs, err := l.d.home.keepers(l.Home()); err == nil {
			l.runs.Tell(ctx, hubs, keys.Sign) // A copy speaks for its own run alone.
		}
	}
}

// announce tells the keepers of this run, and again after a failure or a poke, until ctx ends.
func (l *Latch) announce(ctx context.Context, hubs unlock.Hubs, poked <-chan struct{}) {
	for pause := firstRetry; ctx.Err() == nil; pause = min(2*pause, lastRetry) {
		var retry <-chan time.Time
		if keys := l.d.keys.Load(); keys.Ticket != nil && keys.Sign != nil && !l.runs.Tell(ctx, hubs, keys.Sign) {
			retry = time.After(pace.Jitter(pause))
		}
		select {
		case <-retry:
		case <-poked:
		case <-ctx.Done():
		}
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
	var announcing sync.WaitGroup
	defer announcing.Wait()
	obeyed := make(chan struct{}, 1)
	announcing.Go(func() { l.announce(ctx, hubs, obeyed) })
	var retry <-chan time.Time
	for pause := firstRetry; ; {
		select {
		case <-l.advised:
			pause = firstRetry
		case <-retry:
		case <-ctx.Done():
			return
		}
		var err error
		m := l.advice.Load()
		if m != nil {
			err = l.heed(ctx, hubs, m.Bounds)
		}
		retry = time.After(lastRetry)
		if until := l.OfflineUntil(); !until.IsZero() { // The call erases an allowance that has ended.
			retry = time.After(min(max(time.Until(until), firstRetry), lastRetry))
		}
		if m == nil {
			continue
		}
		err = errors.Join(err, l.obey(ctx, hubs, m), l.d.home.keepPolicies(ctx, hubs, m))
		l.runs.Retell(m.Lacking)
		pace.Poke(obeyed)
		if hub.Changed(); err == nil {
			l.advice.CompareAndSwap(m, &wire.Policy{Notice: m.Notice, Broken: m.Broken, Noted: m.Noted, Bounds: m.Bounds})
		} else if ctx.Err() == nil {
			if pause == firstRetry {
				l.d.home.Logger.Warn("cannot yet do all that the organisation's policy calls for", "error", err)
			}
			retry, pause = time.After(pace.Jitter(pause)), min(2*pause, lastRetry)
		}
	}
}

// obey guards the keys only once the keepers have the share, so a kill at any step loses nothing.
// The share stays with them when the policy ends, since the home's backups need it.
func (l *Latch) obey(ctx context.Context, hubs unlock.Hubs, m *wire.Policy) error {
	keys, h := l.d.keys.Load(), l.d.home
	if keys.Sign == nil || l.d.ctx.Err() != nil {
		return nil
	}
	l.stalled.Store(nil)
	held, _ := keys.Ticket.Peek() // Without one, any policy is newer.
	policy, err := org.ParsePolicy(m.Notice, hubs.List())
	current := err == nil && policy.Time >= held.Policy
	// The disk that the share has reached may be another home's, for which a copy's new keys would vouch.
	anothers := l.copied || m.Noted >= m.Broken && !unlock.Asked(h.Disk)
	broken := !l.Sealed() || m.Broken >= keys.Generation && !anothers
	news := current && policy.Time > held.Policy
	// Whoever has an earlier root key may have kept the ticket, so sealing the same share again would not do.
	outdated := news && policy.Outdates(held.Policy) && !l.copied && m.Broken < keys.Generation
	switch {
	case outdated && !broken && m.Held == 0 && m.Lacking == nil: // The keepers' word on the seal follows.
		return nil
	case current && policy.NeedsHub() && (broken || outdated) && l.OfflineUntil().IsZero() && l.d.Log().Live(l.d.id):
		if err = l.renew(ctx, hubs, policy); err != nil {
			l.stalled.Store(&err)
		}
		return err
	case keys.Ticket == nil:
		return nil
	case news && policy.NeedsHub(): // It was off for a while, unheard, or has another root key.
		return l.save(func(keys *identity.Keys) error {
			err := keys.SignTicket(policy)
			keys.Ticket = committed(keys, hubs.List())
			return err
		})
	case news:
		d := l.depositor(keys)
		d.Seal = share.Seal{Broken: keys.Generation}
		if enough, err := hubs.Deposit(ctx, d, unlock.Everyone); !enough { // Admins must not go on taking it to be sealed.
			return err
		}
		if err := l.save(func(keys *identity.Keys) error { keys.Ticket = nil; return nil }); err != nil {
			return err
		}
		h.Logger.Info("this home now unlocks without a hub")
		l.next = nil
		_ = errors.Join(unlock.Forget(h.Disk), disk.Discard(h.Disk, identity.NextFile)) // They hold nothing that the keys file does not.
		return nil
	}
	return l.replenish(ctx, hubs, m)
}

// replenish gives their pieces to the keepers that lack them, and to all if the ticket must change.
func (l *Latch) replenish(ctx context.Context, hubs unlock.Hubs, m *wire.Policy) error {
	keys := l.d.keys.Load()
	if ticket := committed(keys, hubs.List()); !bytes.Equal(ticket, keys.Ticket) {
		// If it cannot be saved, the old ticket serves.
		if l.save(func(keys *identity.Keys) error { keys.Ticket = ticket; return nil }) == nil {
			l.unlodged.Store(true)
		}
		keys = l.d.keys.Load()
	}
	displaced := m.Held != 0 && m.Held != keys.Generation // by a copy of this home
	_, err := hubs.Deposit(ctx, l.depositor(keys), func(hub org.Key) bool {
		return l.unlodged.Load() || displaced || slices.Contains(m.Lacking, hub)
	})
	if err == nil {
		l.unlodged.Store(false)
	}
	return err
}

// committed returns the keys' ticket, with a commitment to the piece of each of today's keepers.
func committed(keys *identity.Keys, list *org.HubList) share.Signed[share.Ticket] {
	t, err := keys.Ticket.Peek()
	if err != nil || keys.Sign == nil {
		return keys.Ticket
	}
	t.Pieces = keys.Share().Commitments(list, t.Home)
	return share.Sign(t, keys.Sign)
}

// save rewrites the keys with a change.
func (l *Latch) save(change func(*identity.Keys) error) error {
	d, h := l.d, l.d.home
	d.saving.Lock()
	defer d.saving.Unlock()
	keys := *d.keys.Load()
	err := change(&keys)
	if err == nil {
		err = keys.Save(h.Disk, identity.KeysFile, h.Secret)
	}
	if err == nil {
		d.keys.Store(&keys)
	}
	return err
}
