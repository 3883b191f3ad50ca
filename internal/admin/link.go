package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
)

const (
	redialPause = 250 * time.Millisecond
	lastRedial  = 2 * time.Second
	// hubWait is how long a call keeps trying while too few hubs answer.
	hubWait = 3 * time.Second
	// stragglerWait is how long a call that has enough answers waits for more.
	stragglerWait = 150 * time.Millisecond
	// refillWait is how long a new connection's calls wait for the ledger to
	// reach the hub. A larger refill goes on beside them.
	refillWait = 2 * time.Second
)

// ErrNoHub means that no hub answered.
var ErrNoHub = errors.New("no hub answers")

// A hubLink keeps one connection to one hub.
type hubLink struct {
	hub   org.Hub
	stop  context.CancelFunc
	nudge chan struct{}
	tried chan struct{} // closed after the first attempt

	mu     sync.Mutex
	caller *wire.Caller
	err    error // why caller is nil
}

func (l *hubLink) set(caller *wire.Caller, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.caller == nil && l.err == nil {
		close(l.tried)
	}
	l.caller, l.err = caller, err
}

func (l *hubLink) get(ctx context.Context) (*wire.Caller, error) {
	select {
	case <-l.tried:
	case <-ctx.Done():
		return nil, fmt.Errorf("hub %s: %w", l.hub.Addr, ctx.Err())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.caller, l.err
}

// connect returns a link to each listed hub, starting those that are not running.
func (a *Admin) connect() (links []*hubLink) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for hub, l := range a.links {
		if !slices.Contains(a.list.Hubs, hub) {
			l.stop()
			delete(a.links, hub)
		}
	}
	for _, hub := range a.list.Hubs {
		if a.ctx.Err() != nil {
			return nil
		}
		if a.links[hub] == nil {
			ctx, stop := context.WithCancel(a.ctx)
			l := &hubLink{hub: hub, stop: stop, nudge: make(chan struct{}, 1), tried: make(chan struct{})}
			a.links[hub] = l
			a.tasks.Go(func() { a.keep(ctx, l) })
		}
		links = append(links, a.links[hub])
	}
	return links
}

// learn adopts a newer hub list. If it cannot be saved, it is learnt again next time.
func (a *Admin) learn(data []byte) {
	list, err := org.ParseHubList(data)
	if err != nil || !list.Replaces(a.Hubs()) {
		return
	}
	_ = a.home.saveHubs(list)
	a.mu.Lock()
	defer a.mu.Unlock()
	if list.Replaces(a.list) {
		a.list = list
	}
}

func (a *Admin) keep(ctx context.Context, l *hubLink) {
	for pause := redialPause; ctx.Err() == nil; pause = min(2*pause, lastRedial) {
		hello := &wire.Admin{Hubs: a.Hubs().Marshal(), Cert: a.cert.Marshal()}
		conn, _, err := wire.Open[wire.Done](ctx, a.network, a.key, l.hub, nil, hello, a.learn)
		if err == nil {
			err, pause = a.hold(ctx, l, conn), redialPause
		}
		l.set(nil, err)
		select {
		case <-time.After(pause):
		case <-l.nudge:
		case <-ctx.Done():
		}
	}
}

// hold offers a connection for calls until it ends.
func (a *Admin) hold(ctx context.Context, l *hubLink, conn *wire.Conn) error {
	caller := wire.NewCaller(conn, func(m wire.Message) error {
		hubs, err := wire.As[wire.Hubs](m, nil)
		if err == nil {
			a.learn(hubs.List)
		}
		return err
	})
	defer context.AfterFunc(ctx, caller.Close)()
	refilled := make(chan struct{})
	a.tasks.Go(func() {
		defer close(refilled)
		_ = a.ledger.refill(ctx, caller) // It is tried on each connection, and Refill reports errors.
	})
	select {
	case <-refilled:
	case <-time.After(refillWait):
	}
	l.set(caller, nil)
	<-caller.Done()
	return fmt.Errorf("hub %s: %w", l.hub.Addr, caller.Err())
}

// A need says which hubs' answers a call waits for.
type need uint8

const (
	anyHub    need = iota // the first
	everyHub              // one at least, and all that are not far behind the second
	acceptors             // as many as make a record accepted
)

// quorum returns how many hubs must hold a record for it to be accepted.
func quorum(list *org.HubList) int { return min(2, len(list.Hubs)) }

type reply[T any] struct {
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
			select {
			case l.nudge <- struct{}{}:
			default:
			}
		}
		select {
		case <-time.After(redialPause):
		case <-ctx.Done():
		}
	}
}

func round[T any](ctx context.Context, links []*hubLink, n need, quorum int, exchange func(context.Context, *wire.Caller) (*T, error)) (replies []reply[T], failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan reply[T], len(links))
	for _, l := range links {
		go func() {
			var r reply[T]
			if r.caller, r.err = l.get(ctx); r.err == nil {
				r.value, r.err = exchange(ctx, r.caller)
			}
			results <- r
		}()
	}
	for range links {
		r := <-results
		if r.err != nil {
			failures = append(failures, r.err)
			continue
		}
		replies = append(replies, r)
		if n == anyHub || n == acceptors && len(replies) == quorum {
			cancel()
		} else if len(replies) == quorum {
			defer time.AfterFunc(stragglerWait, cancel).Stop()
		}
	}
	return replies, failures
}
