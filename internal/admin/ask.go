package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
	"lockbox/internal/pace"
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
	quickHubs             // one at least, and all that are just behind the second
	acceptors             // as many as make a record accepted
)

// quorum returns how many hubs must hold a record for it to be accepted.
func quorum(list *org.HubList) int { return min(2, len(list.Hubs)) }

type reply[T any] struct {
	addr   string
	caller *wire.Caller
	value  *T
	err    error
}

// ask makes one call to every hub. It fails only if none answers.
func ask[T any](ctx context.Context, a *Admin, request wire.Message, n need) ([]reply[T], error) {
	return each(ctx, a, n, func(ctx context.Context, c *wire.Caller) (*T, error) { return wire.Call[T](ctx, c, request) })
}

// each is ask for an exchange of several calls.
func each[T any](ctx context.Context, a *Admin, n need, exchange func(context.Context, *wire.Caller) (*T, error)) ([]reply[T], error) {
	for deadline := time.Now().Add(hubWait); ; {
		list, links := a.Hubs(), a.connect()
		replies, failures := round(ctx, links, n, quorum(list), exchange)
		denied := slices.IndexFunc(failures, func(err error) bool { return wire.Refused(err, wire.Denied) })
		switch enough := len(replies) >= quorum(list) || n != acceptors && len(replies) > 0; {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case len(replies) == 0 && denied >= 0:
			return nil, failures[denied]
		case !enough && denied < 0 && time.Now().Before(deadline):
		case len(replies) > 0:
			return replies, nil
		default:
			return nil, fmt.Errorf("%w: %s", ErrNoHub, strings.ReplaceAll(fmt.Sprint(errors.Join(failures...)), "\n", "; "))
		}
		for _, l := range links {
			pace.Poke(l.nudge)
		}
		pace.Sleep(ctx, redialPause)
	}
}

func round[T any](ctx context.Context, links []*hubLink, n need, quorum int, exchange func(context.Context, *wire.Caller) (*T, error)) (replies []reply[T], failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, began := make(chan reply[T], len(links)), time.Now()
	for _, l := range links {
		go func() {
			r := reply[T]{addr: l.hub.Addr}
			if r.caller, r.err = l.get(ctx); r.err == nil {
				r.value, r.err = exchange(ctx, r.caller)
			}
			results <- r
		}()
	}
	alone := time.NewTimer(0) // ends the wait for a second answer
	defer func() { alone.Stop() }()
	for range links {
		r := <-results
		if r.err != nil {
			failures = append(failures, r.err)
			continue
		}
		replies = append(replies, r)
		switch {
		case len(replies) > quorum:
		case len(replies) < quorum:
			alone = time.AfterFunc(secondWait, cancel)
		case n == acceptors:
			cancel()
		case n == quickHubs:
			defer time.AfterFunc(stragglerWait, cancel).Stop()
		default:
			alone.Stop()
			late := time.AfterFunc(lateWait+2*time.Since(began), cancel)
			defer late.Stop()
		}
	}
	return replies, failures
}
