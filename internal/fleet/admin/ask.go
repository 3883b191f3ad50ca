package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

const (
	// hubWait is how long a call keeps trying while too few hubs answer.
	hubWait = 3 * time.Second
	// stragglerWait is how long a call in a hurry waits for more answers, once it has enough.
	stragglerWait = 150 * time.Millisecond
	// lateWait is the same for any other call, which also allows twice the time so far.
	lateWait = 2 * time.Second
	// secondWait is how long a call that has one answer waits for another. A hub
	// whose disk is stuck keeps up its heartbeat, and gets as long as a silent one.
	secondWait = wire.Silence
)

// A need says which hubs' answers a call waits for.
type need uint8

const (
	everyHub  need = iota // one at least, and all that answer in good time
	quickHubs             // one at least, and all that are just behind the second with something to tell
)

// fullQuorum is the quorum of any list but that of one hub. It serves a round
// whose list may grow, since a round of one hub ends with that hub's answer.
const fullQuorum = 2

// quorum returns how many hubs must hold a record for it to be accepted.
func quorum(list *org.HubList) int { return min(fullQuorum, len(list.Hubs)) }

type reply[T any] struct {
	addr   string
	caller *wire.Caller
	value  *T
	err    error
}

// ask makes one call to every hub. It fails only if none answers.
func ask[T any](ctx context.Context, p *hubPool, request wire.Message, n need) ([]reply[T], error) {
	return each(ctx, p, n, func(ctx context.Context, c *wire.Caller) (*T, error) { return wire.Call[T](ctx, c, request) })
}

// each is ask for an exchange of several calls, which may be repeated.
func each[T any](ctx context.Context, p *hubPool, n need, exchange func(context.Context, *wire.Caller) (*T, error)) ([]reply[T], error) {
	return insist(ctx, p, 1, func() ([]reply[T], []error) { return listedRound(ctx, p, n, fullQuorum, exchange) })
}

// listedRound is a round of the listed hubs. It starts again if it learns of another, which must not pass for absent.
func listedRound[T any](ctx context.Context, p *hubPool, n need, quorum int, exchange func(context.Context, *wire.Caller) (*T, error)) ([]reply[T], []error) {
	for {
		links := p.connect()
		if replies, failures := round(ctx, links, n, quorum, exchange); ctx.Err() != nil || !p.outgrown(links) {
			return replies, failures
		}
	}
}

// insist repeats a round of calls for a while, until it has enough replies. It
// fails only if there are none.
func insist[T any](ctx context.Context, p *hubPool, enough int, round func() ([]reply[T], []error)) ([]reply[T], error) {
	for deadline := time.Now().Add(hubWait); ; {
		replies, failures := round()
		denied := slices.IndexFunc(failures, func(err error) bool { return wire.Refused(err, wire.Denied) })
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case len(replies) == 0 && denied >= 0:
			return nil, failures[denied]
		case len(replies) < enough && denied < 0 && time.Now().Before(deadline):
		case len(replies) > 0:
			return replies, nil
		default:
			return nil, fmt.Errorf("%w: %s", ErrNoHub, strings.ReplaceAll(fmt.Sprint(errors.Join(failures...)), "\n", "; "))
		}
		for _, l := range p.connect() {
			pace.Poke(l.nudge)
		}
		pace.Sleep(ctx, redialPause)
	}
}

func call[T any](ctx context.Context, l *hubLink, exchange func(context.Context, *wire.Caller) (*T, error)) reply[T] {
	r := reply[T]{addr: l.hub.Addr}
	if r.caller, r.err = l.get(ctx); r.err == nil {
		r.value, r.err = exchange(ctx, r.caller)
	}
	return r
}

// round calls every hub at once.
func round[T any](ctx context.Context, links []*hubLink, n need, quorum int, exchange func(context.Context, *wire.Caller) (*T, error)) ([]reply[T], []error) {
	return roundOf(ctx, links, n, quorum, func(ctx context.Context, l *hubLink) reply[T] { return call(ctx, l, exchange) })
}

// roundOf is round for a call that differs from hub to hub.
func roundOf[T any](ctx context.Context, links []*hubLink, n need, quorum int, one func(context.Context, *hubLink) reply[T]) (replies []reply[T], failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit := &roundLimit{expire: cancel}
	defer limit.stop()
	ctx = wire.WithProgress(ctx, limit.renew)
	results, began := make(chan reply[T], len(links)), time.Now()
	for _, l := range links {
		go func() { results <- one(ctx, l) }()
	}
	telling := 0
	for range links {
		r := <-results
		if r.err != nil {
			failures = append(failures, r.err)
			continue
		}
		if replies = append(replies, r); len(replies) < quorum {
			limit.set(secondWait, true)
		} else if len(replies) == quorum {
			limit.set(lateWait+2*time.Since(began), true)
		}
		// Most hubs hold nothing of any one user, and are the first to say so.
		if index, ok := any(r.value).(*wire.Index); ok && n == quickHubs && len(index.Entries) > 0 {
			if telling++; telling == quorum {
				limit.set(stragglerWait, false)
			}
		}
	}
	return replies, failures
}

// A roundLimit ends the wait for more answers. A distant hub that is working through an exchange
// of many calls is not late, so each of its answers puts off a limit that is renewable.
type roundLimit struct {
	expire func()

	mu        sync.Mutex
	timer     *time.Timer
	end       time.Time
	renewable bool
}

func (l *roundLimit) set(wait time.Duration, renewable bool) {
	l.stop()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timer, l.end, l.renewable = time.AfterFunc(wait, l.expire), time.Now().Add(wait), renewable
}

func (l *roundLimit) renew() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.renewable && time.Until(l.end) < lateWait {
		l.end = time.Now().Add(lateWait)
		l.timer.Reset(lateWait)
	}
}

func (l *roundLimit) stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.timer != nil {
		l.timer.Stop()
	}
	l.renewable = false
}
