// Package clearance decides when a device may exchange file data.
//
// A device that has been out of contact may have missed an eviction, and the
// first peer that it meets may be the thief. So after it starts, wakes or is
// cut off, it is held: its sessions carry only the membership log. In an
// organisation the hold ends with the answer of a hub that has asked the
// circle's keepers, or else five seconds after it meets a member. It asks in
// three ways at once: by datagram, over its connection to a hub, and through members.
package clearance

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

const (
	// Patience is how long a held device waits for a hub. A refusal does not
	// shorten it, since a network that is coming up refuses at once.
	Patience = 5 * time.Second
	// leave is how long one look lets the device talk. Looks come at least every
	// four seconds, so a longer gap means that the device was asleep or frozen.
	leave = 8 * time.Second
	// ownHubLead is how long the device's own hub has before members are asked too.
	ownHubLead = 300 * time.Millisecond
	// overdue is a little over the time between a member's heartbeats.
	overdue = 11 * time.Second
	// probeTime is how long members have to show that the device is not cut off.
	probeTime = 2 * time.Second
	// probeDelay, jittered, is how far into that they are asked. A circle's devices lose
	// their hub together, and the first one's question is a sign of life to the rest.
	probeDelay = 600 * time.Millisecond
	// Someone counts as waiting for wantTime after a call of Want. Calls less than wantGap apart are one.
	wantTime, wantGap = 5 * time.Second, 250 * time.Millisecond
)

// Members is the device's sessions with the rest of its circle.
type Members interface {
	// Contact returns who has a session, and the shortest of their silences.
	Contact() ([]circle.DeviceID, time.Duration)
	// Say sends a message to a member's Watch.Hear.
	Say(circle.DeviceID, []byte)
	// Hurry says that someone is waiting for a session.
	Hurry()
}

// Hub is the device's connection to its organisation.
type Hub interface {
	// CheckedAt returns when the hub that now keeps the log current was first
	// asked, or zero if none does.
	CheckedAt() time.Time
	Connected() bool
	// AwaitBacklog returns once the records that have come from hubs are merged, or after about that long.
	AwaitBacklog(time.Duration)
	Ask(context.Context, *wire.Ask) (*wire.Voucher, error)
	// Query asks the nth keeper by datagram, and returns the heads that it has checked.
	Query(ctx context.Context, nth int) ([]circle.RecordID, error)
	// Hurry says that someone is waiting for a hub.
	Hurry()
	Hubs() *org.HubList
}

// Core is the part of the replica that holds the log, and obeys the Watch.
type Core interface {
	Log() *circle.Log
	Changed(replica.Topic) <-chan struct{}
	// TalkFor lets file data pass for a time, or with 0 ends the sessions that carry it.
	TalkFor(time.Duration)
	// TalkTo lets it pass for a time with one member, whatever TalkFor says.
	TalkTo(circle.DeviceID, time.Duration)
	// TalkOnlyToDepot is TalkFor(0) for all sessions but the depot's.
	TalkOnlyToDepot(time.Duration)
	// HubVouched says that the log has all that a hub has just vouched for.
	HubVouched()
}

// A Watch follows one device's contact with its hub and its circle.
type Watch struct {
	self   circle.DeviceID
	core   Core
	look   chan struct{}
	lapsed chan struct{}
	inbox  chan letter
	tasks  sync.WaitGroup
	pairs  pairs
	pause  pause
	depot  depotGate
	// Hold, ReachedDepot, Prompt and Want set these.
	lostAt, depotAt          atomic.Pointer[time.Time]
	cutOff, prompted, wanted atomic.Bool

	// Only Run's goroutine uses these.
	members   Members
	hub       Hub
	looked    time.Time
	hadHub    bool      // at the last look
	connected bool      // likewise, to any hub
	probed    time.Time // since when it has waited for a sign of life, or zero
	signs     uint64    // of the depot, when that wait began
	askAt     time.Time // when it will ask for one, or zero once it has
	wantedAt  time.Time
	heldAt    time.Time
	// ran times the waits for a hub. The one at a depot began at depotRan, with the call of ReachedDepot at depotSeen.
	ran       pace.Stopwatch
	depotRan  time.Duration
	depotSeen *time.Time
	queries   *queries                    // nil unless it is held
	inquiry   *inquiry                    // nil unless it is held and has met a member
	errands   map[circle.DeviceID]*errand // members' questions that are with the hub
}

// An inquiry is a held device's wait for a hub's answer.
type inquiry struct {
	ask      *wire.Ask
	began    time.Duration // by the Watch's stopwatch
	asked    []circle.DeviceID
	vouchers map[circle.DeviceID]*wire.Voucher // valid ones, by who brought them
	stop     context.CancelFunc                // set once its own hub has been asked
}

// New returns the Watch of a device that has just started, and holds it.
func New(self circle.DeviceID, core Core) *Watch {
	core.TalkFor(0)
	return &Watch{
		self: self, core: core, pairs: pairs{of: map[circle.DeviceID]*pair{}},
		look: make(chan struct{}, 1), lapsed: make(chan struct{}, 1),
		inbox: make(chan letter, circle.MaxMembers), errands: map[circle.DeviceID]*errand{},
	}
}

// Look must be called every four seconds, when a session starts, and when the
// hub's CheckedAt changes. It does not block.
func (w *Watch) Look() { pace.Poke(w.look) }

// Hold says that the device has lost contact, however lately it has heard from anyone.
func (w *Watch) Hold() {
	w.lostAt.Store(new(time.Now()))
	w.cutOff.Store(true)
	w.core.TalkFor(0)
	w.Look()
}

// Prompt says that the network may have just come back. It does not block.
func (w *Watch) Prompt() {
	w.prompted.Store(true)
	w.Look()
}

// Want says that a program is using the folder while no file data can pass. It does not block.
func (w *Watch) Want() {
	w.wanted.Store(true)
	w.Look()
}

// Run watches until ctx ends. hub is nil outside an organisation.
func (w *Watch) Run(ctx context.Context, members Members, hub Hub) {
	defer w.tasks.Wait()
	defer w.reviewPause(true)
	w.members, w.hub, w.looked = members, hub, time.Now()
	w.hold(ctx)
	for {
		var changed <-chan struct{}
		if w.held() {
			changed = w.core.Changed(replica.Membership)
		}
		var due <-chan time.Time
		if wait := w.decide(ctx); wait > 0 {
			due = time.After(wait)
		}
		select {
		case l := <-w.inbox:
			w.read(ctx, l)
		case <-w.look:
		case <-changed:
		case <-due:
		case <-ctx.Done():
			return
		}
	}
}

// age reads both clocks: the monotonic one stands still during a suspend, and
// the wall clock can be set back.
func age(t time.Time) time.Duration { return max(time.Since(t), time.Now().Round(0).Sub(t)) }

// decide holds or frees the device, and returns when it must decide again, or 0.
func (w *Watch) decide(ctx context.Context) (wait time.Duration) {
	lapsed := w.cutOff.Swap(false) || age(w.looked) >= leave
	if w.renewPairs(lapsed); lapsed {
		w.hold(ctx)
	}
	w.looked = time.Now()
	w.hasten()
	var checked time.Time
	if w.hub != nil {
		checked = w.hub.CheckedAt()
	}
	if lost := w.lostAt.Load(); lost != nil && checked.Before(*lost) {
		checked = time.Time{} // That connection is from the last network, and is about to be dropped.
	}
	if !w.held() {
		wait = w.watch(ctx, !checked.IsZero())
	}
	if w.held() {
		if wait = w.inquire(ctx, checked); !w.held() {
			w.Look() // It may have neither a hub nor a member.
		}
	}
	w.reviewPause(w.held())
	if w.hadHub = !checked.IsZero(); !w.held() {
		w.core.TalkFor(leave)
		w.depot.open()
		return wait
	}
	for _, next := range [...]time.Duration{w.query(time.Since(w.wantedAt) < wantTime), w.freeDepot()} {
		if next > 0 && (wait == 0 || next < wait) {
			wait = next
		}
	}
	return wait
}

// hasten acts on Prompt and Want.
func (w *Watch) hasten() {
	prompted := w.prompted.Swap(false)
	if w.wanted.Swap(false) && time.Since(w.wantedAt) >= wantGap {
		w.wantedAt, prompted = time.Now(), true
		if w.members.Hurry(); w.hub != nil && w.held() {
			w.hub.Hurry()
		}
	}
	if prompted && w.held() {
		w.queries.prompt()
	}
}

func (w *Watch) held() bool { return w.queries != nil }

// hold starts afresh, so no answer to an earlier question counts.
func (w *Watch) hold(ctx context.Context) {
	if !w.heldAt.IsZero() {
		w.depotAt.Store(nil) // Or the wait could run out in the gap.
		pace.Poke(w.lapsed)
	}
	w.beginHold(ctx)
	w.core.TalkFor(0)
	w.depot.open() // What waited there has lost its connection.
	w.reviewPause(true)
}

func (w *Watch) beginHold(ctx context.Context) {
	w.free()
	w.queries, w.probed, w.heldAt, w.depotSeen = &queries{}, time.Time{}, time.Now(), nil
	w.queries.ctx, w.queries.stop = context.WithCancel(ctx)
	w.queries.prompt()
}

func (w *Watch) free() {
	if w.endInquiry(); w.held() {
		w.queries.stop()
		w.queries = nil
	}
}

func (w *Watch) endInquiry() {
	if q := w.inquiry; q != nil && q.stop != nil {
		q.stop()
	}
	w.inquiry = nil
}

// watch holds a device that has lost its hub and every member. Losing the hub
// alone is no reason, or saves would stall whenever the hubs are down.
func (w *Watch) watch(ctx context.Context, hasHub bool) (wait time.Duration) {
	if hasHub {
		w.probed = time.Time{}
		return 0
	}
	members, silence := w.members.Contact()
	if w.probed.IsZero() {
		if !w.hadHub && silence < overdue {
			return 0
		}
		w.probed, w.askAt = time.Now(), time.Now().Add(pace.Jitter(probeDelay))
		w.signs = w.depot.signs()
	} else if silence < time.Since(w.probed) {
		w.probed = time.Time{}
		return 0
	}
	if wait = time.Until(w.askAt); wait > 0 {
		return wait
	}
	if !w.askAt.IsZero() {
		// Heartbeats between members are too rare to tell soon enough.
		for _, id := range members {
			w.members.Say(id, wire.Encode(probing, &wire.Ping{}))
		}
		w.askAt = time.Time{}
		return max(probeTime-time.Since(w.probed), probeTime/2)
	}
	wait = probeTime - time.Since(w.probed)
	if wait <= 0 && w.depot.signs() > w.signs {
		w.holdBesideDepot(ctx)
	} else if wait <= 0 {
		w.hold(ctx)
	}
	return wait
}

// inquire frees a held device that has its answer, or has waited long enough.
func (w *Watch) inquire(ctx context.Context, checked time.Time) (wait time.Duration) {
	// Outside an organisation the sessions themselves ask every member in reach.
	if w.hub == nil || !checked.IsZero() && age(checked) < Patience {
		w.free()
		return 0
	}
	q := w.inquiry
	if log := w.core.Log(); w.queries.answered(log) || q != nil && q.answered(log) {
		w.core.HubVouched()
		w.free()
		return 0
	}
	members, silence := w.members.Contact()
	if q == nil {
		// A session from before the hold is no meeting, or the wait could run out in the gap.
		if len(members) == 0 || silence > time.Since(w.heldAt) {
			return 0
		}
		q = &inquiry{ask: w.newAsk(), began: w.ran.Read(), vouchers: map[circle.DeviceID]*wire.Voucher{}}
		w.inquiry = q
	}
	since := w.ran.Read() - q.began
	switch {
	case since >= Patience && len(members) > 0:
		w.free()
		return 0
	case since >= Patience: // Whoever it met has gone, and the next must wait as long.
		w.endInquiry()
		return 0
	case since < ownHubLead && checked.IsZero():
		return min(ownHubLead-since, pace.Step)
	}
	w.spread(ctx, q, members)
	return min(Patience-since, pace.Step)
}

func (w *Watch) newAsk() *wire.Ask {
	ask := &wire.Ask{Asker: w.self}
	_, _ = rand.Read(ask.Nonce[:]) // It never fails.
	return ask
}

// spread puts the question to the device's own hub and to each member, once.
func (w *Watch) spread(ctx context.Context, q *inquiry, members []circle.DeviceID) {
	if q.stop == nil {
		ctx, q.stop = context.WithCancel(ctx)
		w.tasks.Go(func() {
			if v, err := w.hub.Ask(ctx, q.ask); err == nil {
				w.post(ctx, letter{from: w.self, message: v})
			}
		})
	}
	for _, id := range members {
		if !slices.Contains(q.asked, id) {
			q.asked = append(q.asked, id)
			w.members.Say(id, wire.Encode(0, q.ask))
		}
	}
}

// answered reports whether the log has all that some hub has vouched for. The
// records come by the sessions, so withholding them frees nobody.
func (q *inquiry) answered(log *circle.Log) bool {
	for _, v := range q.vouchers {
		if holds(log, v.Heads) {
			return true
		}
	}
	return false
}

func holds(log *circle.Log, heads []circle.RecordID) bool {
	return !slices.ContainsFunc(heads, func(id circle.RecordID) bool { return !log.Has(id) })
}
