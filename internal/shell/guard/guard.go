// Package guard decides when a device may exchange file data.
//
// A device that has been out of contact may have missed an eviction, and the
// first peer that it meets may be the thief. So after it starts, wakes or is
// cut off, it is held: its sessions carry only the membership log. In an
// organisation the hold ends with the answer of a hub that has asked the
// circle's keepers, or else five seconds after it meets a member.
package guard

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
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
)

// Members is the device's sessions with the rest of its circle.
type Members interface {
	// Contact returns who has a session, and the shortest of their silences.
	Contact() ([]circle.DeviceID, time.Duration)
	// Say sends a message to a member's Guard.Hear.
	Say(circle.DeviceID, []byte)
}

// Hub is the device's connection to its organisation.
type Hub interface {
	// CheckedAt returns when the hub that now keeps the log current was first
	// asked, or zero if none does.
	CheckedAt() time.Time
	Ask(context.Context, *wire.Ask) (*wire.Voucher, error)
	Hubs() *org.HubList
}

// A Guard watches one device's contact with its hub and its circle.
type Guard struct {
	self    circle.DeviceID
	log     func() *circle.Log
	changed func() <-chan struct{}
	talkFor func(time.Duration)
	look    chan struct{}
	inbox   chan letter
	tasks   sync.WaitGroup
	cutOff  atomic.Bool // see Hold

	// Only Run's goroutine uses these.
	members Members
	hub     Hub
	looked  time.Time
	hadHub  bool      // at the last look
	probed  time.Time // since when it has waited for a sign of life, or zero
	askAt   time.Time // when it will ask for one, or zero once it has
	held    bool
	inquiry *inquiry                    // nil unless it is held and has met a member
	errands map[circle.DeviceID]*errand // members' questions that are with the hub
}

// An inquiry is a held device's wait for a hub's answer.
type inquiry struct {
	ask      *wire.Ask
	began    time.Time
	asked    []circle.DeviceID
	vouchers map[circle.DeviceID]*wire.Voucher // valid ones, by who brought them
	stop     context.CancelFunc                // set once its own hub has been asked
}

// New returns the guard of a device that has just started, and holds it.
// changed returns a channel that is closed when log may have changed. talkFor
// lets file data pass for a time, or with 0 ends the sessions that carry it.
func New(self circle.DeviceID, log func() *circle.Log, changed func() <-chan struct{}, talkFor func(time.Duration)) *Guard {
	talkFor(0)
	return &Guard{
		self: self, log: log, changed: changed, talkFor: talkFor, held: true,
		look: make(chan struct{}, 1), inbox: make(chan letter, circle.MaxMembers), errands: map[circle.DeviceID]*errand{},
	}
}

// Look must be called every four seconds, when a session starts, and when the
// hub's CheckedAt changes. It does not block.
func (g *Guard) Look() { pace.Poke(g.look) }

// Hold says that the device has lost contact, however lately it has heard from anyone.
func (g *Guard) Hold() {
	g.cutOff.Store(true)
	g.talkFor(0)
	g.Look()
}

// Run guards until ctx ends. hub is nil outside an organisation.
func (g *Guard) Run(ctx context.Context, members Members, hub Hub) {
	defer g.tasks.Wait()
	g.members, g.hub = members, hub
	for {
		var changed <-chan struct{}
		if g.held {
			changed = g.changed()
		}
		var due <-chan time.Time
		if wait := g.decide(ctx); wait > 0 {
			due = time.After(wait)
		}
		select {
		case l := <-g.inbox:
			g.read(ctx, l)
		case <-g.look:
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
func (g *Guard) decide(ctx context.Context) (wait time.Duration) {
	if g.cutOff.Swap(false) || age(g.looked) >= leave {
		g.hold()
	}
	g.looked = time.Now()
	var checked time.Time
	if g.hub != nil {
		checked = g.hub.CheckedAt()
	}
	if !g.held {
		wait = g.watch(!checked.IsZero())
	}
	if g.held {
		wait = g.inquire(ctx, checked)
	}
	if g.hadHub = !checked.IsZero(); !g.held {
		g.talkFor(leave)
	}
	return wait
}

func (g *Guard) hold() {
	g.endInquiry()
	g.held, g.probed = true, time.Time{}
	g.talkFor(0)
}

func (g *Guard) free() {
	g.endInquiry()
	g.held = false
}

func (g *Guard) endInquiry() {
	if q := g.inquiry; q != nil && q.stop != nil {
		q.stop()
	}
	g.inquiry = nil
}

// watch holds a device that has lost its hub and every member. Losing the hub
// alone is no reason, or saves would stall whenever the hubs are down.
func (g *Guard) watch(hasHub bool) (wait time.Duration) {
	if hasHub {
		g.probed = time.Time{}
		return 0
	}
	members, silence := g.members.Contact()
	if g.probed.IsZero() {
		if !g.hadHub && silence < overdue {
			return 0
		}
		g.probed, g.askAt = time.Now(), time.Now().Add(pace.Jitter(probeDelay))
	} else if silence < time.Since(g.probed) {
		g.probed = time.Time{}
		return 0
	}
	if wait = time.Until(g.askAt); wait > 0 {
		return wait
	}
	if !g.askAt.IsZero() {
		// Heartbeats between members are too rare to tell soon enough.
		for _, id := range members {
			g.members.Say(id, wire.Encode(probing, &wire.Ping{}))
		}
		g.askAt = time.Time{}
		return max(probeTime-time.Since(g.probed), probeTime/2)
	}
	if wait = probeTime - time.Since(g.probed); wait <= 0 {
		g.hold()
	}
	return wait
}

// inquire frees a held device that has its answer, or has waited long enough.
func (g *Guard) inquire(ctx context.Context, checked time.Time) (wait time.Duration) {
	// Outside an organisation the sessions themselves ask every member in reach.
	if g.hub == nil || !checked.IsZero() && age(checked) < Patience {
		g.free()
		return 0
	}
	members, _ := g.members.Contact()
	q := g.inquiry
	if q == nil {
		if len(members) == 0 {
			return 0
		}
		q = &inquiry{ask: &wire.Ask{Asker: g.self}, began: time.Now(), vouchers: map[circle.DeviceID]*wire.Voucher{}}
		_, _ = rand.Read(q.ask.Nonce[:]) // It never fails.
		g.inquiry = q
	}
	since := time.Since(q.began)
	switch {
	case q.answered(g.log()), since >= Patience && len(members) > 0:
		g.free()
		return 0
	case since >= Patience: // Whoever it met has gone, and the next must wait as long.
		g.endInquiry()
		return 0
	case since < ownHubLead && checked.IsZero():
		return ownHubLead - since
	}
	g.spread(ctx, q, members)
	return Patience - since
}

// spread puts the question to the device's own hub and to each member, once.
func (g *Guard) spread(ctx context.Context, q *inquiry, members []circle.DeviceID) {
	if q.stop == nil {
		ctx, q.stop = context.WithCancel(ctx)
		g.tasks.Go(func() {
			if v, err := g.hub.Ask(ctx, q.ask); err == nil {
				select {
				case g.inbox <- letter{from: g.self, message: v}:
				case <-ctx.Done():
				}
			}
		})
	}
	for _, id := range members {
		if !slices.Contains(q.asked, id) {
			q.asked = append(q.asked, id)
			g.members.Say(id, wire.Encode(0, q.ask))
		}
	}
}

// answered reports whether the log has all that some hub has vouched for. The
// records come by the sessions, so withholding them frees nobody.
func (q *inquiry) answered(log *circle.Log) bool {
	for _, v := range q.vouchers {
		if !slices.ContainsFunc(v.Heads, func(id circle.RecordID) bool { return !log.Has(id) }) {
			return true
		}
	}
	return false
}
