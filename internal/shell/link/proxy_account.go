package link

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// An office's proxy checks the user's own account, which a few wrong passwords lock. The first wait
// is short, since a proxy also refuses everyone while it cannot reach its directory.
var passwordWaits = []time.Duration{2 * time.Minute, time.Hour, 12 * time.Hour}

// verdictWait is how long others wait for the one that is trying a password. A proxy
// refuses before it connects, so a later answer is most likely about the server.
const verdictWait = 3 * time.Second

// acceptedFor is how long an accepted password is sent by any number of callers at once. It may be changed at any time.
const acceptedFor = time.Second

// accounts has a *proxyAccount for each setting that this process has used.
var accounts sync.Map

// A proxyAccount is what a proxy has said of one user and password. It is nil if there are none.
type proxyAccount struct {
	turn chan struct{} // full while a password that is not known to be right is being tried
	// spare is a second turn, for one that was right when last tried. The first may have gone to a server that is down.
	spare chan struct{}

	mu       sync.Mutex
	accepted time.Time // zero unless the last answer was a yes
	refusals int
	refusal  error
	until    time.Time
}

func accountOf(proxy *url.URL) *proxyAccount {
	if proxy == nil || proxy.User == nil {
		return nil
	}
	a, _ := accounts.LoadOrStore(proxy.String(), &proxyAccount{turn: make(chan struct{}, 1), spare: make(chan struct{}, 1)})
	return a.(*proxyAccount)
}

// barred returns the last refusal, for as long as the password must not be sent.
func (a *proxyAccount) barred() error {
	if a == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Now().Before(a.until) {
		return a.refusal
	}
	return nil
}

func (a *proxyAccount) acceptedAt() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.accepted
}

func (a *proxyAccount) isAccepted() bool { return time.Since(a.acceptedAt()) < acceptedFor }

func (a *proxyAccount) accept() {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.accepted, a.refusals, a.until = time.Now().Round(0), 0, time.Time{} // Time asleep counts.
}

// refuse begins a wait, unless a request that was sent at the same time has.
func (a *proxyAccount) refuse(why error) error {
	if a == nil {
		return why
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if now := time.Now(); !now.Before(a.until) {
		a.accepted, a.until = time.Time{}, now.Add(passwordWaits[min(a.refusals, len(passwordWaits)-1)])
		a.refusal = fmt.Errorf("%w. To keep the account from being locked, they are now seldom tried: correct them, and restart", why)
		a.refusals++
	}
	return a.refusal
}

// try runs ask, which sends the password over raw. One that may be wrong is sent by one caller
// at a time, and its answer is heard even if that caller has found another way meanwhile.
func (a *proxyAccount) try(ctx context.Context, raw net.Conn, ask func(context.Context) (net.Conn, error)) (net.Conn, error) {
	if a == nil || a.isAccepted() {
		return ask(ctx)
	}
	endTurn := a.takeTurn(ctx)
	if err := cmp.Or(a.barred(), ctx.Err()); err != nil {
		endTurn()
		Reset(raw)
		return nil, err
	} else if a.isAccepted() {
		endTurn()
		return ask(ctx)
	}
	type result struct {
		conn net.Conn
		err  error
	}
	results := make(chan result)
	go func() {
		conn, err := ask(context.WithoutCancel(ctx))
		endTurn()
		select {
		case results <- result{conn, err}:
		case <-ctx.Done():
			Reset(raw)
		}
	}()
	select {
	case r := <-results:
		return r.conn, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *proxyAccount) takeTurn(ctx context.Context) (end func()) {
	spare := a.spare
	if a.acceptedAt().IsZero() {
		spare = nil
	}
	select {
	case a.turn <- struct{}{}:
		return func() { <-a.turn }
	case spare <- struct{}{}:
		return func() { <-spare }
	case <-time.After(verdictWait):
	case <-ctx.Done():
	}
	return func() {}
}

// UseProxy has an HTTP client go through the proxy that devices use, and not repeat a password which that has refused.
func UseProxy(t *http.Transport) {
	t.Proxy = func(r *http.Request) (*url.URL, error) {
		if r.URL.Scheme != "https" {
			return http.ProxyFromEnvironment(r)
		}
		proxy, err := Internet{}.Proxy(r.URL.Host)
		return proxy, cmp.Or(err, accountOf(proxy).barred())
	}
	t.OnProxyConnectResponse = func(_ context.Context, proxy *url.URL, _ *http.Request, answer *http.Response) error {
		return judge(proxy, answer)
	}
}
