package depot

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"lockbox/internal/rules/org"
)

const (
	// A visit has a line to itself, for about four round trips if it is urgent.
	urgentVisits = 256
	bulkVisits   = 128
	idleTime     = time.Minute
	// A failure is tried again after firstPause, and then after twice as long each time.
	firstPause  = 250 * time.Millisecond
	hubPause    = 30 * time.Second
	circlePause = 2 * time.Minute
	// catchUpTime is how long a member waits for a hub that has just started to ask the other keepers.
	catchUpTime = 1500 * time.Millisecond
)

// A routeKey names one kind of visit to one hub.
type routeKey struct {
	hub        org.Key
	bulk, pull bool
}

// A route is the visits of one kind that are due, and the workers that make them.
type route struct {
	routeKey
	errands map[*account]*errand
	queue   []*errand
	workers int
	idle    []chan struct{} // of the workers that wait
	pause   time.Duration   // not zero while the hub cannot be reached
	noDepot bool            // that is why
	met     chan struct{}
}

// An errand lasts until a visit has passed all of a circle's news.
type errand struct {
	account *account
	timer   *time.Timer // nil while it is queued or under way
	running bool
	unfit   bool          // the last visit found no room
	again   time.Duration // how soon it must be repeated, for news that came while it ran; negative for none
	pause   time.Duration
	tried   chan struct{} // if not nil, closed after its next visit
}

// The passer keeps a circle's other keepers up to date.
type passer struct {
	depot      *Depot
	ctx        context.Context
	cancel     context.CancelFunc
	workers    sync.WaitGroup
	dials      singleflight.Group
	offers     atomic.Uint64 // the number of the last
	relayAdded chan struct{}

	mu     sync.Mutex
	trunks map[routeKey]*trunk // by hub and lane
	relays []relay             // the earliest first
	routes map[routeKey]*route
	passed map[*account]map[org.Key]uint64 // the seq that each keeper has taken, unless it has failed or restarted since
}

func (p *passer) prepare(ctx context.Context, d *Depot) {
	p.depot, p.routes, p.passed = d, map[routeKey]*route{}, map[*account]map[org.Key]uint64{}
	p.trunks, p.relayAdded = map[routeKey]*trunk{}, make(chan struct{}, 1)
	if p.ctx, p.cancel = context.WithCancel(ctx); d.options.Off {
		p.cancel()
	}
}

func (p *passer) stop() {
	p.mu.Lock()
	p.cancel()
	p.mu.Unlock()
	p.workers.Wait()
}

// passAhead offers the chunks whose parcel has yet to come.
func (p *passer) passAhead(a *account) {
	a.unpassed.Store(0)
	p.orderAll(routeKey{bulk: true}, a, 0, nil)
}

func (p *passer) refill(a *account) { p.orderAll(routeKey{pull: true}, a, 0, nil) }

func (p *passer) ask(hub org.Key, a *account) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.order(routeKey{hub: hub, pull: true}, a, 0)
}

// catchUp waits a moment for the other keepers' small parcels, the first time that a circle is served.
// They offer all of theirs to a hub that starts, but may take minutes to come to this circle.
func (p *passer) catchUp(ctx context.Context, a *account) {
	if a.exhausted(false); a.refilled.Load() {
		if a.behind() {
			p.refill(a)
		}
		return
	}
	defer a.refilled.Store(true)
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	var visits []chan struct{}
	var without []org.Key
	p.orderAll(routeKey{pull: true}, a, 0, func(r *route, e *errand) {
		if e.tried == nil {
			e.tried = make(chan struct{})
		}
		if r.pause == 0 && !p.depot.hasLost(r.hub) {
			visits = append(visits, e.tried)
		} else if r.noDepot {
			without = append(without, r.hub)
		}
	})
	a.exhausted(false, without...)
	for _, tried := range visits {
		select {
		case <-tried:
		case <-ctx.Done():
		}
	}
}

// hasLost reports whether a hub that has answered in this run no longer does.
func (d *Depot) hasLost(hub org.Key) bool { return d.hub.HasTold(hub) && !d.hub.Reaches(hub) }

func (p *passer) orderAll(kind routeKey, a *account, delay time.Duration, ordered func(*route, *errand)) {
	hubs := a.partners(kind)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, kind.hub = range hubs {
		if r, e := p.order(kind, a, delay); ordered != nil {
			ordered(r, e)
		}
	}
}

// partners returns the hubs with which a kind of visit is made: the other keepers, and for a pull any former ones that are awaited.
func (a *account) partners(kind routeKey) []org.Key {
	others, _ := a.depot.hub.Keepers(a.id)
	if kind.pull && !a.whole.Load() {
		return append(others, a.formers(others)...)
	}
	return others
}

// order makes sure of a visit that starts after now. The caller holds the lock.
func (p *passer) order(key routeKey, a *account, delay time.Duration) (*route, *errand) {
	r := p.routes[key]
	if r == nil {
		r = &route{routeKey: key, errands: map[*account]*errand{}, met: make(chan struct{}, 1)}
		p.routes[key] = r
	}
	switch e := r.errands[a]; {
	case e == nil:
		r.errands[a] = &errand{account: a}
		p.schedule(r, r.errands[a], delay)
	case e.running && (e.again < 0 || delay < e.again):
		e.again = delay
	case delay == 0 && e.timer != nil && e.timer.Stop():
		p.schedule(r, e, 0)
	}
	return r, r.errands[a]
}

func (p *passer) schedule(r *route, e *errand, delay time.Duration) {
	if e.timer = nil; p.ctx.Err() != nil {
		return
	} else if delay > 0 {
		e.timer = time.AfterFunc(delay, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.schedule(r, e, 0)
		})
		return
	}
	r.queue = append(r.queue, e)
	p.hire(r)
}

// hire finds one more worker for the queue. The one that has rested least goes first, so that spare ones end.
func (p *passer) hire(r *route) {
	limit := urgentVisits
	if r.pause > 0 {
		limit = 1
	} else if r.bulk {
		limit = bulkVisits
	}
	if n := len(r.idle) - 1; n >= 0 {
		close(r.idle[n])
		r.idle = r.idle[:n]
	} else if r.workers < limit && p.ctx.Err() == nil {
		r.workers++
		p.workers.Go(func() { p.work(r) })
	}
}

// next returns an errand, or nil if the worker is to end.
func (p *passer) next(r *route) *errand {
	p.mu.Lock()
	defer p.mu.Unlock()
	for rested := false; ; {
		if p.ctx.Err() != nil || r.pause > 0 && r.workers > 1 || rested && len(r.queue) == 0 {
			if r.workers--; len(r.queue) > 0 {
				p.hire(r)
			}
			return nil
		} else if len(r.queue) > 0 {
			e := r.queue[0]
			r.queue, e.running, e.again = r.queue[1:], true, -1
			return e
		}
		hired := make(chan struct{})
		r.idle = append(r.idle, hired)
		p.mu.Unlock()
		rested = p.wait(idleTime, hired)
		p.mu.Lock()
		r.idle = slices.DeleteFunc(r.idle, func(c chan struct{}) bool { return c == hired })
	}
}

// wait reports whether the whole time has passed.
func (p *passer) wait(d time.Duration, woken <-chan struct{}) bool {
	select {
	case <-time.After(d):
		return true
	case <-woken:
	case <-p.ctx.Done():
	}
	return false
}

// owed counts the visits that are due, under way or to be tried again, and the offers that have no answer.
func (p *passer) owed() (n int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.routes {
		for _, e := range r.errands {
			if e.timer == nil || e.pause > 0 {
				n++
			}
		}
	}
	for _, t := range p.trunks {
		n += int64(len(t.bytesOf))
	}
	return n
}
