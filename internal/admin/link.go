package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
	"lockbox/internal/pace"
)

const (
	redialPause = 250 * time.Millisecond
	// lastRedial is short, since after a blackout the hubs need the ledger before
	// the devices ask.
	lastRedial = 500 * time.Millisecond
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

	mu       sync.Mutex
	caller   *wire.Caller
	err      error         // why caller is nil
	changed  chan struct{} // closed when an attempt ends
	stocking bool          // it is connected, but takes no calls until it has had the ledger
	slow     bool          // the last attempt took long to fail
}

func (l *hubLink) set(caller *wire.Caller, err error, slow bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.changed)
	l.stocking = false
	l.caller, l.err, l.slow, l.changed = caller, err, slow, make(chan struct{})
}

// get waits for the first attempt, or for a new one if the last failed quickly:
// a hub that is back must not pass for absent. It returns a connection that is
// up even if ctx has ended, so that a record which is signed is also sent.
func (l *hubLink) get(ctx context.Context) (*wire.Caller, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if changed := l.changed; l.caller == nil && !l.slow {
		if l.err != nil {
			pace.Poke(l.nudge)
		}
		l.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	if l.caller == nil && l.err == nil {
		return nil, fmt.Errorf("hub %s: %w", l.hub.Addr, ctx.Err())
	}
	return l.caller, l.err
}

func (l *hubLink) up() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.caller != nil || l.stocking
}

// connect returns a link to each listed hub, starting those that are not running.
func (a *Admin) connect() []*hubLink {
	_, links := a.roster()
	return links
}

// roster is connect, with the list whose order the links have.
func (a *Admin) roster() (list *org.HubList, links []*hubLink) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ctx.Err() != nil {
		return a.list, nil
	}
	if a.linked == a.list {
		return a.list, a.ordered
	}
	for hub, l := range a.links {
		if !slices.Contains(a.list.Hubs, hub) {
			l.stop()
			delete(a.links, hub)
		}
	}
	for _, hub := range a.list.Hubs {
		if a.links[hub] == nil {
			ctx, stop := context.WithCancel(a.ctx)
			l := &hubLink{hub: hub, stop: stop, nudge: make(chan struct{}, 1), changed: make(chan struct{})}
			a.links[hub] = l
			a.tasks.Go(func() { a.keep(ctx, l) })
		}
		links = append(links, a.links[hub])
	}
	a.linked, a.ordered = a.list, links
	return a.list, links
}

// learn takes a hub list that a hub has sent.
func (a *Admin) learn(data []byte) {
	if list, err := org.ParseHubList(data); err == nil {
		a.adopt(list)
	}
}

// adopt keeps a list's revocations, and the list if it is newer. What cannot be
// saved is learnt again next time.
func (a *Admin) adopt(list *org.HubList) {
	_ = a.register.Note(list)
	allowed := a.register.Allows(list)
	if allowed && list.Replaces(a.Hubs()) {
		_ = a.home.saveHubs(list)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if allowed && list.Replaces(a.list) {
		a.list = list
	} else if list.Root == a.list.Root && list.Serial >= a.list.Serial && !bytes.Equal(list.Marshal(), a.list.Marshal()) {
		a.rival = max(a.rival, list.Serial)
	}
}

func (a *Admin) keep(ctx context.Context, l *hubLink) {
	for pause := redialPause; ctx.Err() == nil; pause = min(2*pause, lastRedial) {
		began := time.Now()
		hello := &wire.Admin{Hubs: a.Hubs().Marshal(), Cert: a.cert.Marshal()}
		conn, _, err := wire.Open[wire.Done](ctx, a.network, a.key, l.hub, nil, hello, a.learn)
		slow := time.Since(began) > lateWait
		if err == nil {
			err, pause = a.hold(ctx, l, conn), redialPause
			slow = errors.Is(err, os.ErrDeadlineExceeded)
		}
		l.set(nil, err, slow)
		select {
		case <-time.After(pause):
		case <-l.nudge:
		case <-ctx.Done():
		}
	}
	l.set(nil, fmt.Errorf("hub %s: %w", l.hub.Addr, ctx.Err()), true) // No attempt will follow.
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
	l.mu.Lock()
	l.stocking = true
	l.mu.Unlock()
	a.tasks.Go(func() { a.keepStocked(ctx, l, caller, sync.OnceFunc(func() { close(refilled) })) })
	select {
	case <-refilled:
	case <-time.After(refillWait):
	}
	l.set(caller, nil, false)
	<-caller.Done()
	return fmt.Errorf("hub %s: %w", l.hub.Addr, caller.Err())
}
