package depot

import (
	"context"
	"slices"
	"time"

	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/hub/wire"
)

// A visit waits so long for another of the same circle. A bulk one that gives up comes back only after
// ever longer pauses, so a refill would go on long after its last byte.
const (
	urgentTurnWait = time.Second
	bulkTurnWait   = 30 * time.Second
)

// A turn is full while a visit has it.
type turn chan struct{}

// take waits so long for it. The caller must call end, whether it has had the turn or not.
func (t turn) take(ctx context.Context, wait time.Duration) (end func(), had bool) {
	end = func() { <-t }
	select {
	case t <- struct{}{}:
		return end, true
	default:
	}
	select {
	case t <- struct{}{}:
		return end, true
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return func() {}, false
}

// hostVisits serves one visit after another.
func (d *Depot) hostVisits(ctx context.Context, pipe line, caller org.Key, listed func() bool) {
	defer pipe.Close()
	if d.options.Off {
		d.Refuse(pipe, parcel.Denied)
		return
	}
	for {
		b, err := pipe.Receive(nil)
		frame, _ := new(parcel.Codec).Parse(b)
		v, ok := frame.(*parcel.Visit)
		if err != nil || !ok || !listed() {
			return
		}
		code := d.receive(ctx, v, caller)
		switch {
		case code != 0:
			d.Refuse(pipe, code)
		case v.Pull:
			code, err = d.account(v.Circle).show(ctx, pipe, caller)
		case d.draining(): // The caller may be leaving too, and must not count this copy.
			code, err = decline(pipe, parcel.Full)
		default:
			code, err = d.account(v.Circle).collect(ctx, pipe, caller, v.Bulk)
		}
		if spoilt(code, err) {
			return
		}
	}
}

// decline ends a visit in which this keeper was to collect, before it has begun.
func decline(pipe line, code parcel.Code) (parcel.Code, error) {
	return code, pipe.Send(new(parcel.Codec).Append(nil, &parcel.Done{Code: code}))
}

// spoilt reports whether a visit has ended so that its pipe can carry no other.
func spoilt(code parcel.Code, err error) bool { return err != nil || code != 0 && code.Ends() }

// receive says why a visit is refused, or returns zero. Only a keeper collects, but any hub may have been one.
func (d *Depot) receive(ctx context.Context, v *parcel.Visit, caller org.Key) parcel.Code {
	others, keeps := d.hub.Keepers(v.Circle)
	if v.Pull && !slices.Contains(others, caller) || !v.Pull && !keeps {
		return parcel.Behind
	}
	if d.hub.Log(v.Circle).Epoch() != v.Epoch {
		d.hub.Consult(ctx, v.Circle)
	}
	if log := d.hub.Log(v.Circle); log.Epoch() != v.Epoch || log.Len() == 0 {
		return parcel.Stale
	}
	return 0
}

// visit is the caller's side of one.
func (a *account) visit(ctx context.Context, pipe line, route routeKey) (parcel.Code, error) {
	v := &parcel.Visit{Circle: a.id, Epoch: a.depot.hub.Log(a.id).Epoch(), Bulk: route.bulk, Pull: route.pull}
	if err := pipe.Send(new(parcel.Codec).Append(nil, v)); err != nil {
		return 0, err
	} else if route.pull {
		return a.collect(ctx, pipe, route.hub, route.bulk)
	}
	return a.show(ctx, pipe, route.hub)
}

// show lets another keeper collect.
func (a *account) show(ctx context.Context, pipe line, to org.Key) (parcel.Code, error) {
	shown, _ := a.shown.Load(to)
	before, _ := shown.(int64)
	conversation := rules.ServeKeeper(before)
	conversation.Before5 = before5(pipe)
	code, err := (&talk{account: a, pipe: pipe, keeper: to, party: conversation}).serve(ctx)
	if mark, more := conversation.Ahead(); code == 0 && err == nil && mark > before {
		if a.shown.Store(to, mark); more {
			a.depot.passer.passAhead(a)
		}
	}
	return code, err
}

// levelWith is called with the lock.
func (a *account) levelWith(keeper org.Key) *rules.Level {
	if a.levels == nil {
		a.levels = map[org.Key]*rules.Level{}
	}
	if a.levels[keeper] == nil {
		a.levels[keeper] = new(rules.Level)
	}
	return a.levels[keeper]
}

// collect takes what another keeper has and this one lacks.
func (a *account) collect(ctx context.Context, pipe line, from org.Key, bulk bool) (parcel.Code, error) {
	number := a.visits.Add(1)
	a.mu.Lock()
	level := a.levelWith(from) // A loss meanwhile drops this, and the visit's result with it.
	since, _ := level.Cursor()
	a.mu.Unlock()
	collector := rules.Collect(since, bulk)
	collector.Held = true

	t := &talk{account: a, pipe: pipe, keeper: from, party: collector, bulk: bulk}
	defer t.enter()()
	if err := t.exchange(ctx, collector.Listed); err != nil {
		return 0, err
	} else if err := t.fetch(ctx, collector); err != nil {
		return 0, err
	}
	cursor, code := collector.Result()
	a.noteVisit(from, code)
	switch code {
	case 0:
		a.mu.Lock()
		level.Add(parcel.Cursor{}, cursor)
		a.mu.Unlock()
		a.exhausted(!collector.Partial, from)
		a.noteGiven(from, number)
	case parcel.Full: // The other holds more, and members must be told.
		a.mu.Lock()
		a.doubt()
		a.mu.Unlock()
		a.eachTalk((*talk).wake)
	}
	return code, nil
}

// fetch is the rest of a visit, after the listing. Two at once would bring the same bytes, so they take turns. But a
// member may be waiting for an urgent one. That waits only in a refill, and never for a bulk one, which may take hours.
func (t *talk) fetch(ctx context.Context, collector *rules.Collector) error {
	a, due := t.account, collector.Due()
	repay, err := t.lenders().in.borrow(ctx, t.keeper, min(due, wire.LineWindow))
	if err != nil {
		return err
	}
	defer repay()
	switch {
	case due == 0:
	case t.bulk:
		end, had := a.collecting.take(ctx, bulkTurnWait)
		defer end()
		if !had {
			t.end(parcel.Missing)
		}
	case !a.whole.Load():
		end, _ := a.hurrying.take(ctx, urgentTurnWait) // Without it, some bytes only come twice.
		defer end()
		end, _ = a.collecting.take(ctx, 0) // Likewise.
		defer end()
	}
	if _, err := a.use(secondHand, func(b *rules.Book) { collector.Proceed(b, t.put) }); err != nil {
		return err
	}
	return t.exchange(ctx, collector.Over)
}

// exchange speaks and reads in turn, until the visit is over or has come far enough.
func (t *talk) exchange(ctx context.Context, enough func() bool) error {
	for !t.hasReached(enough) {
		if over, err := t.speak(ctx); over || err != nil {
			return err
		}
		in, err := t.read()
		if err == nil {
			err = t.take(ctx, in)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *talk) hasReached(stage func() bool) bool {
	t.account.mu.Lock()
	defer t.account.mu.Unlock()
	return stage()
}
