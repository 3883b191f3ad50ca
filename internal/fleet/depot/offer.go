package depot

// A change is offered to the circle's other keepers as it is made, before it is durable here.
// A visit follows only where the offer cannot be sent, or does not leave a keeper level.

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/budget"
	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
)

const (
	// A trunk carries offerWindow bytes of offers that have no answer, and circleWindow of one circle's.
	offerWindow  = 16 << 20
	circleWindow = 1 << 20
	// linger is how long an offer with no parcel, or an answer, waits to share a write and a sync with others.
	linger = 20 * time.Millisecond
	// relayDelay is how long news from one keeper waits before it is offered to the
	// rest. They will have it by then, unless the way from the first is cut.
	relayDelay = 20 * time.Second
	// Relays are made together, relaysAtOnce at a time, at most once in relayEvery.
	relayEvery   = time.Second
	relaysAtOnce = 4
)

// offered is what a keeper remembers of an offer until it is answered.
type offered struct {
	account *account
	seq     uint64
	size    int
	slips   bool          // it has some
	delay   time.Duration // before the visit that may have to follow
}

type relay struct {
	account *account
	due     time.Time
}

// changed is called with the account's lock, and its book.
func (p *passer) changed(a *account, from origin) {
	if p.ctx.Err() != nil {
		return
	} else if from == firstHand {
		p.offer(a, 0)
	} else if !a.relaying {
		a.relaying = true
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.relays = append(p.relays, relay{a, time.Now().Add(relayDelay)}); len(p.relays) == 1 {
			pace.Poke(p.relayAdded)
		}
	}
}

// offer tells the other keepers of all changes since the last offer. The caller holds the account's lock.
// A visit that has to follow waits for the delay, and unless that is zero, for the pause after a failure too.
func (p *passer) offer(a *account, delay time.Duration) {
	others, _ := p.depot.hub.Keepers(a.id)
	since, fresh := a.offeredTo, a.fresh
	a.offeredTo, a.fresh = a.book.Cursor(), parcel.ID{}
	if len(others) == 0 || since == a.offeredTo {
		return
	}
	o, outs := a.book.Offer(since, fresh)
	o.Number = p.offers.Add(1)
	s := scratchFor(placed(outs))
	defer s.release()
	notice, wait := p.depot.encodeOffer(o, outs, s), linger
	if len(outs) > 1 {
		wait = 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if log := a.latest.Load(); log != nil && log.Epoch() != o.Epoch { // It is too late for recallOffers.
		notice = nil
	}
	for _, hub := range others {
		t := p.trunks[routeKey{hub: hub}]
		if notice == nil || t == nil || t.bytes+len(notice) > offerWindow || t.bytesOf[a]+len(notice) > circleWindow || p.paused(hub) {
			p.order(routeKey{hub: hub}, a, delay)
			continue
		}
		t.unanswered[o.Number] = offered{a, a.offeredTo.Seq, len(notice), hasSlips(outs), delay}
		t.bytes, t.bytesOf[a] = t.bytes+len(notice), t.bytesOf[a]+len(notice)
		t.Notify(notice, wait)
		p.depot.counts.offers.Add(1)
		p.depot.counts.bytesOut.Add(int64(len(notice)))
	}
}

// recallOffers resets each trunk on which slips of a circle's may have yet to leave. Visits make good all that it carried.
func (p *passer) recallOffers(a *account) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.trunks {
		if t.bytesOf[a] == 0 {
			continue
		}
		for _, o := range t.unanswered {
			if o.account == a && o.slips {
				t.Reset()
				break
			}
		}
	}
}

// paused reports whether the last urgent visit to a hub has found it out of reach, or without a depot.
func (p *passer) paused(hub org.Key) bool {
	r := p.routes[routeKey{hub: hub}]
	return r != nil && r.pause > 0
}

// encodeOffer leaves out the chunks that are not in the home, which the keepers are likely to have. It returns nil if
// any other bytes cannot be read there. A visit can wait for a store, and reports damage.
func (d *Depot) encodeOffer(o *parcel.Offer, outs []rules.Output, s *scratch) []byte {
	if len(outs) == 0 {
		return nil
	}
	outs = slices.DeleteFunc(slices.Clone(outs), func(out rules.Output) bool {
		_, chunk := out.Frame.(*parcel.Chunk)
		return chunk && out.Place != rules.Place{} && !d.packs.AtHome(out.Place)
	})
	s.data = s.data[:0]
	for i, out := range outs {
		if data := s.take(int(out.Place.Size)); len(data) > 0 && (d.packs.ReadHome(out.Place, data) != nil || !outs[i].Fill(data)) {
			return nil
		}
	}
	var codec parcel.Codec
	b := s.offer[:0]
	for _, out := range outs {
		start := len(b)
		b = codec.Append(b, out.Frame)
		o.Frames = append(o.Frames, b[start:])
	}
	s.offer = o.Append(b)
	return s.offer[len(b):]
}

func (p *passer) takeAnswers(t *trunk, notice []byte) {
	answers, err := parcel.ParseAnswers(notice)
	if err != nil {
		t.Close()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, answer := range answers {
		p.settleOffer(t, answer.Number, answer.Level)
	}
}

// settleOffer is called with the lock.
func (p *passer) settleOffer(t *trunk, number uint64, level bool) {
	o, ok := t.unanswered[number]
	if !ok {
		return
	}
	delete(t.unanswered, number)
	t.bytes, t.bytesOf[o.account] = t.bytes-o.size, t.bytesOf[o.account]-o.size
	if t.bytesOf[o.account] == 0 {
		delete(t.bytesOf, o.account)
	}
	if level {
		p.notePassed(o.account, t.hub, o.seq)
	} else {
		p.order(routeKey{hub: t.hub}, o.account, o.delay)
	}
}

// keepRelaying offers what has come from other keepers, until ctx ends.
func (p *passer) keepRelaying(ctx context.Context) {
	for ctx.Err() == nil {
		due, next := p.dueRelays()
		var circles errgroup.Group
		circles.SetLimit(relaysAtOnce)
		for _, r := range due {
			circles.Go(func() error { p.relay(r.account); return nil })
		}
		_ = circles.Wait() // None fails.
		if !next.IsZero() {
			pace.Sleep(ctx, max(time.Until(next), relayEvery))
			continue
		}
		select {
		case <-p.relayAdded:
		case <-ctx.Done():
		}
	}
}

// dueRelays takes those that are, and returns the time of the next, or zero.
func (p *passer) dueRelays() (due []relay, next time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, _ := slices.BinarySearchFunc(p.relays, time.Now().Add(1), func(r relay, t time.Time) int { return r.due.Compare(t) })
	if due, p.relays = p.relays[:n], p.relays[n:]; len(p.relays) > 0 {
		next = p.relays[0].due
	}
	return due, next
}

// relay seldom brings news, so under load it waits with the deposits, and one then serves for many.
func (p *passer) relay(a *account) {
	new(budget.Tab).Step(p.depot.budget, budget.Deposit, 0)
	a.mu.Lock()
	defer a.mu.Unlock()
	err := a.useLocked(secondHand, func(*rules.Book) {})
	if a.relaying = false; err == nil {
		p.offer(a, firstPause)
	} else { // A visit reports it, and tries again.
		p.orderAll(routeKey{}, a, firstPause, nil)
	}
}
