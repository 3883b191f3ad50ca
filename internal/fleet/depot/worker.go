package depot

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
)

// A worker makes one visit after another over one line.
type worker struct {
	*passer
	route  *route
	pipe   line
	hangUp func()
}

func (p *passer) work(r *route) {
	w := &worker{passer: p, route: r, hangUp: func() {}}
	defer func() { w.hangUp() }()
	for e := p.next(r); e != nil; e = p.next(r) {
		reused := w.pipe != nil || p.trunkFor(r.routeKey) != nil
		code, err := w.visit(e.account)
		if err != nil && reused { // The connection may have died while it was idle.
			code, err = w.visit(e.account)
		}
		if code == parcel.Denied {
			err = &parcel.Refusal{Code: parcel.Off}
		}
		if p.noteDepot(r, err); code == parcel.Stale {
			p.depot.hub.Consult(p.ctx, e.account.id)
		}
		pause := p.finish(r, e, code, err)
		if r.pull && (err != nil || code != 0 && code != parcel.Stale && code.Ends()) { // A poll that comes later finds the pause.
			e.account.noteRefused(r.hub, code == parcel.Denied)
		}
		if pause > 0 {
			p.depot.log.Debug("the depot cannot reach another keeper", "err", err)
			p.wait(pace.Jitter(pause), r.met)
		}
	}
}

// noteDepot tells the circles that wait for a hub if a visit has shown that it has no depot.
func (p *passer) noteDepot(r *route, err error) {
	var waiting []*account
	p.mu.Lock()
	if _, r.noDepot = errors.AsType[*parcel.Refusal](err); r.noDepot {
		waiting = slices.Collect(maps.Keys(r.errands))
	}
	p.mu.Unlock()
	for _, a := range waiting {
		a.exhausted(false, r.hub)
	}
}

// visit fails only if the other hub cannot be reached.
func (w *worker) visit(a *account) (code parcel.Code, err error) {
	d := w.depot
	_, keeps := d.hub.Keepers(a.id)
	if !slices.Contains(a.partners(w.route.routeKey), w.route.hub) || w.route.pull && !keeps {
		return 0, nil
	}
	if w.pipe == nil {
		pipe, err := w.connect(w.route.routeKey)
		if err != nil {
			return 0, err
		}
		stop := context.AfterFunc(w.ctx, pipe.Close)
		w.pipe, w.hangUp = pipe, func() { stop(); pipe.Close(); w.pipe = nil }
	}
	var seq uint64
	if _, err := a.use(secondHand, func(b *rules.Book) { seq = b.Seq() }); err != nil {
		d.complain("pass parcels on", err)
		return parcel.Unavailable, nil
	}
	d.counts.visits.Add(1)
	log := d.hub.Log(a.id)
	if code, err = a.visit(w.ctx, w.pipe, w.route.routeKey); spoilt(code, err) {
		w.hangUp()
	}
	if err != nil && d.hub.Log(a.id).Epoch() != log.Epoch() { // The change has cut the connection.
		return parcel.Stale, nil
	} else if err == nil && code == 0 && !w.route.pull {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.notePassed(a, w.route.hub, seq)
	}
	return code, err
}

// finish settles what follows a visit, and returns how long its worker must pause.
func (p *passer) finish(r *route, e *errand, code parcel.Code, err error) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if e.running, e.unfit = false, code == parcel.Full || code == parcel.Off; e.tried != nil {
		close(e.tried)
		e.tried = nil
	}
	if !r.pull && (err != nil || code != 0 && code != parcel.TooLarge) {
		delete(p.passed[e.account], r.hub)
	}
	if err != nil {
		if r.queue = append(r.queue, e); r.pause == 0 || r.workers == 1 {
			r.pause = min(max(2*r.pause, firstPause), hubPause)
		}
		return r.pause
	}
	if r.pause = 0; len(r.queue) > 1 {
		p.hire(r)
	}
	if code == parcel.TooLarge && !r.bulk {
		p.order(routeKey{r.hub, true, r.pull}, e.account, 0)
		code = 0
	}
	switch {
	case code != 0 && e.again != 0:
		e.pause = min(max(2*e.pause, firstPause), circlePause)
		p.schedule(r, e, pace.Jitter(e.pause))
	case e.again >= 0:
		e.pause = 0
		p.schedule(r, e, e.again)
	default:
		delete(r.errands, e.account)
	}
	return 0
}
