package depot

// A keeper dials two trunks to each other one: for offers and urgent visits, and for bulk visits.

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// A line carries one conversation, or one visit after another. It is a wire.Line or a wire.Pipe.
type line interface {
	Receive(buf []byte) ([]byte, error)
	Send(frame []byte) error
	SendBatch(*wire.Batch) error
	Close()
	Reset()
}

func before5(l line) bool {
	pipe, ok := l.(*wire.Pipe)
	return ok && pipe.Before5
}

// A trunk is one that this hub has dialled. The passer's lock guards its offers.
type trunk struct {
	*wire.Trunk
	hub        org.Key
	unanswered map[uint64]offered
	bytes      int              // of those
	bytesOf    map[*account]int // likewise
}

var (
	errOutOfReach = errors.New("that hub is out of reach")
	errUpgraded   = errors.New("that hub has just been upgraded")
)

// connect returns a line for a route's visits. A keeper before protocol 5 has no trunks, so each line to it is a connection.
func (p *passer) connect(route routeKey) (line, error) {
	hub := p.depot.hub
	if !hub.Reaches(route.hub) {
		return nil, errOutOfReach
	}
	key := routeKey{hub: route.hub, bulk: route.bulk}
	var pipe *wire.Pipe // if this call has dialled one
	shared, err, _ := p.dials.Do(fmt.Sprint(key), func() (_ any, err error) {
		if t := p.trunkFor(route); t != nil {
			return t, nil
		}
		pipe, err = hub.Dial(p.ctx, key.hub)
		if err != nil || pipe.Before5 {
			return nil, err
		}
		return p.runTrunk(key, pipe), nil
	})
	if t, ok := shared.(*trunk); ok {
		return t.Open()
	} else if err == nil && pipe == nil {
		pipe, err = hub.Dial(p.ctx, key.hub)
	}
	if err == nil && !pipe.Before5 {
		pipe.Close()
		err = errUpgraded
	}
	return pipe, err
}

// trunkFor returns the one that a route's visits share, or nil.
func (p *passer) trunkFor(route routeKey) *trunk {
	p.mu.Lock()
	defer p.mu.Unlock()
	if t := p.trunks[routeKey{hub: route.hub, bulk: route.bulk}]; t != nil && !t.Ended() {
		return t
	}
	return nil
}

// runTrunk is called by one of the passer's workers.
func (p *passer) runTrunk(key routeKey, pipe *wire.Pipe) *trunk {
	t := &trunk{Trunk: wire.NewTrunk(pipe), hub: key.hub, unanswered: map[uint64]offered{}, bytesOf: map[*account]int{}}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trunks[key] = t
	p.workers.Go(func() {
		defer context.AfterFunc(p.ctx, t.Close)()
		err := t.Run(func(notice []byte) { p.takeAnswers(t, notice) }, nil)
		p.depot.log.Debug("a connection to another keeper has ended", "err", err)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.trunks[key] == t {
			delete(p.trunks, key)
		}
		for number := range t.unanswered {
			p.settleOffer(t, number, false)
		}
	})
	return t
}

// prepareTrunk dials in advance, so that the first offer need not. The caller holds the lock.
func (p *passer) prepareTrunk(hub org.Key) {
	if p.ctx.Err() != nil {
		return
	}
	p.workers.Go(func() {
		if l, err := p.connect(routeKey{hub: hub}); err == nil { // Otherwise the first visit dials.
			l.Close()
		}
	})
}

// Host serves a hub that has proved its key, while it is listed and neither end hangs up.
func (d *Depot) Host(ctx context.Context, pipe *wire.Pipe, caller org.Key, listed func() bool) {
	if pipe.Before5 {
		d.hostVisits(ctx, pipe, caller, listed)
		return
	} else if !listed() {
		pipe.Close()
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := wire.NewTrunk(pipe)
	in := newInbox(d, t, caller, &tasks)
	tasks.Go(func() { in.keepAnswering(ctx) })
	_ = t.Run(func(notice []byte) { // The caller dials again if it needs to.
		if !listed() || in.add(ctx, notice) != nil {
			t.Close()
		}
	}, func(l *wire.Line) {
		tasks.Go(func() { d.hostVisits(ctx, l, caller, listed) })
	})
}
