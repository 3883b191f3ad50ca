package adminapi

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/wire"
)

// actWait bounds a change, which goes on if its caller hangs up.
const actWait = 5 * time.Minute

// A route is both served and described from this.
type route struct {
	id, method, path string
	need             Role
	about            string
	params           []param
	answer           any // a value of the type that it answers with
	// A GET has read, and a POST has act.
	read func(*call) (any, error)
	act  func(*call) (*result, error)
}

// actions serves the routes.
type actions struct {
	*Server
	keyring
	byKey, bySubject turns
	counting         singleflight.Group
}

// A call is one request, checked.
type call struct {
	*actions
	ctx     context.Context
	in      input
	id      string // from the path
	attempt *attempt
}

// MountActions adds the routes, and their description. They read as a, which is
// connected, and sign with each token's own key.
func (s *Server) MountActions(a *admin.Admin) error {
	all := &actions{Server: s, keyring: keyring{own: a, store: s.tokens, open: map[string]*admin.Admin{}}}
	s.vet = all.check
	for _, r := range routes() {
		s.Handle(r.method+" "+r.path, r.need, all.handler(r))
	}
	description := describe(routes())
	s.HandlePublic("GET "+descriptionPath, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, description) }))
	s.Background(func(ctx context.Context) error { all.tend(ctx, s.log); return nil })
	s.Background(func(ctx context.Context) error { forgetAttempts(ctx, s.tokens.home); return nil })
	return s.tokens.home.Mkdir(attemptsDir)
}

func (all *actions) handler(rt route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		in, err := readInput(r, rt.params)
		c := &call{actions: all, ctx: r.Context(), in: in, id: r.PathValue("id")}
		var answer any
		if err == nil && rt.act != nil {
			answer, err = c.change(r, rt.act)
		} else if err == nil {
			answer, err = rt.read(c)
		}
		if err != nil {
			c.explain(r.Context(), err).write(w)
		} else if own, ok := answer.(http.Handler); ok {
			own.ServeHTTP(w, r)
		} else {
			writeJSON(w, http.StatusOK, answer)
		}
	}
}

// change acts, unless the request repeats one that has been settled.
func (c *call) change(r *http.Request, act func(*call) (*result, error)) (res *result, err error) {
	token := Caller(c.ctx).Name
	if key := r.Header.Get(keyHeader); key != "" {
		defer c.byKey.wait(token + key)()
	}
	if c.attempt, err = attemptOf(c.tokens.home, r, c.in); err != nil {
		return nil, err
	} else if c.attempt.Result != nil {
		return c.replay(), nil
	}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(context.WithoutCancel(c.ctx), actWait)
	defer cancel()
	log := c.log.With("token", token, "path", r.URL.Path)
	if res, err = act(c); err != nil {
		log.Info("refused a request", "code", refusalOf(err).Code, "err", err)
		return nil, err
	}
	log.Info("took a request", "outcome", res.Outcome, "message", res.Message)
	if c.attempt.Result = res; res.Outcome == done || res.Outcome == held || res.final {
		if err := c.attempt.save(); err != nil {
			log.Warn("cannot keep the answer for a repeat", "err", err)
		}
	}
	return res, nil
}

// replay returns the answer that was kept. One that was pending is done once every hub has all that the token has signed.
func (c *call) replay() *result {
	res := c.attempt.Result
	if res.Outcome == pending && c.isDelivered() {
		res.Outcome, res.Message, res.Partial = done, "The hubs have it now.", nil
		_ = c.attempt.save() // Or the next repeat asks them again.
	}
	res.replayed = true
	return res
}

func (c *call) isDelivered() bool {
	ctx, cancel := context.WithTimeout(c.ctx, actWait)
	defer cancel()
	a, err := c.signer()
	return err == nil && a.Deliver(ctx) == nil
}

// signer returns the admin as whom the caller acts.
func (c *call) signer() (*admin.Admin, error) {
	a, err := c.of(Caller(c.ctx))
	if err == nil {
		standing(c.ctx, a, Caller(c.ctx))
	}
	return a, err
}

// explain is refusalOf, allowing for hubs that have heard of a key's end before the server.
func (c *call) explain(ctx context.Context, err error) *refusal {
	if wire.Refused(err, wire.Denied) {
		_ = c.own.Operator.Announce(ctx) // It also brings news, for which any hub will do.
		if ended := c.check(ctx, Caller(ctx)); ended != nil {
			return badToken(ended)
		}
	}
	return refusalOf(err)
}
