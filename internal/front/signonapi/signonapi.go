// Package signonapi is the server's side of sign-on. An identity provider's word gets a
// person a new circle, if they have none. Nothing here can add to a circle that exists.
package signonapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/signon"
)

const (
	maxRequest = 64 << 10
	// stepsAtOnce keeps a rush of sign-ons from using up what the hubs allow this admin, and so delaying its evictions.
	stepsAtOnce = 32
	queueWait   = 30 * time.Second
	stepWait    = 50 * time.Second
)

var (
	errRequest = errors.New("the request is malformed")
	errBusy    = errors.New("too many people are signing on just now: try again in a minute")
)

// A Server answers the requests of laptops that sign on.
type Server struct {
	signOns *admin.SignOns
	root    org.Key
	tokens  *tokens
	log     *slog.Logger
	turns   chan struct{}
}

// New returns a server that acts as an admin. The caller must check the provider.
func New(a *admin.Admin, provider Provider, log *slog.Logger) (*Server, error) {
	signOns, err := a.Staff.SignOns()
	if err != nil {
		return nil, fmt.Errorf("serve sign-on: %w", err)
	}
	return &Server{signOns, a.Hubs().Root, &tokens{Provider: provider, client: signon.NewHTTPClient()}, log, make(chan struct{}, stepsAtOnce)}, nil
}

// Route adds the routes, which need none of the API's tokens.
func (s *Server) Route(handle func(pattern string, h http.Handler)) {
	handle("GET "+signon.TermsPath, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		reply(w, http.StatusOK, signon.Terms{Root: s.root[:], Issuer: s.tokens.Issuer, ClientID: s.tokens.ClientID, Port: s.tokens.Port, Redeems: s.tokens.Secret != ""})
	}))
	if s.tokens.Secret != "" {
		handle("POST "+signon.TokensPath, http.HandlerFunc(s.redeem))
	}
	handle("POST "+signon.OfferPath, s.serve(s.offer))
	handle("POST "+signon.FoundPath, s.serve(s.inTurn(s.found)))
	handle("POST "+signon.RetractPath, s.serve(s.inTurn(s.retract)))
}

// A call is a request whose token has been checked.
type call struct {
	user    string
	account org.Account
	founder circle.Founder
	record  []byte
}

type step func(context.Context, call) (signon.Answer, error)

func (s *Server) offer(_ context.Context, c call) (signon.Answer, error) {
	offer, err := s.signOns.Offer(c.user, c.founder)
	if err != nil {
		return signon.Answer{}, err
	}
	return signon.Answer{Record: offer.Draft.Marshal(), Hubs: offer.Hubs.Marshal(), Guarded: offer.Guarded}, nil
}

func (s *Server) found(ctx context.Context, c call) (signon.Answer, error) {
	log, err := s.signOns.Found(ctx, c.user, c.account, c.founder, c.record)
	if err != nil {
		return signon.Answer{}, err
	}
	s.log.Info("signed on", "user", c.user, "device", c.founder.Device.String(), "circle", log.ID().String())
	return signon.Answer{Record: log.Records()[0].Marshal()}, nil
}

func (s *Server) retract(ctx context.Context, c call) (signon.Answer, error) {
	return signon.Answer{}, s.signOns.Retract(ctx, c.user, c.record)
}

// inTurn queues a step that needs the hubs. Once begun, it goes on if its laptop leaves.
func (s *Server) inTurn(do step) step {
	return func(ctx context.Context, c call) (signon.Answer, error) {
		select {
		case s.turns <- struct{}{}:
			defer func() { <-s.turns }()
		case <-time.After(queueWait):
			return signon.Answer{}, errBusy
		case <-ctx.Done():
			return signon.Answer{}, ctx.Err()
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stepWait)
		defer cancel()
		return do(ctx, c)
	}
}

func (s *Server) serve(do step) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var answer signon.Answer
		c, err := s.read(w, r)
		if err == nil {
			answer, err = do(r.Context(), c)
		}
		s.answer(w, c.user, answer, err)
	}
}

func (s *Server) redeem(w http.ResponseWriter, r *http.Request) {
	var grant signon.Grant
	if err := decode(w, r, &grant); err != nil {
		s.answer(w, "", nil, fmt.Errorf("%w: %w", errRequest, err))
		return
	}
	tokens, err := s.tokens.redeem(r.Context(), grant)
	s.answer(w, "", tokens, err)
}

func (s *Server) answer(w http.ResponseWriter, user string, answer any, err error) {
	if err == nil {
		reply(w, http.StatusOK, answer)
		return
	}
	status, code := classify(err)
	s.log.Warn("refused a sign-on", "user", user, "code", code, "err", err)
	reply(w, status, signon.Refusal{Code: code, Message: err.Error()})
}

func decode(w http.ResponseWriter, r *http.Request, request any) error {
	return json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(request)
}

func (s *Server) read(w http.ResponseWriter, r *http.Request) (c call, err error) {
	var request signon.Request
	if err = decode(w, r, &request); err == nil {
		c.founder, err = request.Founder()
	}
	if err != nil {
		return c, fmt.Errorf("%w: %w", errRequest, err)
	}
	c.record = request.Record
	c.user, c.account, err = s.tokens.user(r.Context(), request.Tokens, signon.Nonce(s.root, c.founder))
	return c, err
}

func classify(err error) (status int, code string) {
	switch {
	case errors.Is(err, errRequest), errors.Is(err, admin.ErrBadOffer):
		return http.StatusBadRequest, "bad_request"
	case errors.Is(err, errToken):
		return http.StatusUnauthorized, "bad_token"
	case errors.Is(err, admin.ErrBarred):
		return http.StatusForbidden, "barred"
	case errors.Is(err, admin.ErrHasCircle):
		return http.StatusConflict, "has_circle"
	case errors.Is(err, admin.ErrMayHave):
		return http.StatusServiceUnavailable, "unknown"
	case errors.Is(err, errProvider), errors.Is(err, errBusy):
		return http.StatusServiceUnavailable, "unavailable"
	}
	return http.StatusInternalServerError, "failed"
}

func reply(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // The laptop has gone.
}
