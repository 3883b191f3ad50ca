// Package adminapi serves an admin's actions over HTTPS, to programs that hold a token.
package adminapi

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/front/scim"
)

const maxBody = 1 << 20

// A Server routes requests, and checks their tokens. Add every route and job before Serve.
type Server struct {
	tokens *Tokens
	log    *slog.Logger
	mux    *http.ServeMux
	jobs   []func(context.Context) error
	vet    func(context.Context, Token) error // if set, says whether a token's key still serves
}

// NewServer returns a server with no routes.
func NewServer(tokens *Tokens, log *slog.Logger) *Server {
	return &Server{tokens: tokens, log: log, mux: http.NewServeMux()}
}

// Background adds a job, which runs until its context ends. Serve waits for it. Its failure stops the server.
func (s *Server) Background(job func(context.Context) error) { s.jobs = append(s.jobs, job) }

// HandlePublic adds a route that needs no token. The pattern is an http.ServeMux's.
func (s *Server) HandlePublic(pattern string, h http.Handler) { s.mux.Handle(pattern, h) }

type callerKey struct{}

// Handle adds a route for the tokens whose role covers need.
func (s *Server) Handle(pattern string, need Role, h http.Handler) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		token, err := s.tokens.Find(secret)
		var bad error
		if errors.Is(err, ErrNoToken) || !strings.EqualFold(scheme, "Bearer") {
			bad = errors.New("the token is missing, wrong or revoked: send one from `lockbox admin tokens add` as Authorization: Bearer TOKEN")
		} else if token.Key != "" && s.vet != nil {
			bad = s.vet(r.Context(), token)
		}
		deny := func(r *refusal) { r.write(w) }
		if need == SCIM {
			deny = func(r *refusal) { scim.Refuse(w, r.status, r.Message) }
		}
		switch {
		case bad != nil:
			deny(badToken(bad))
		case err != nil:
			deny(refuse(http.StatusInternalServerError, "failed", "%v", err))
		case !token.Role.Covers(need):
			deny(refuse(http.StatusForbidden, "wrong_role", "this takes the role %s, and the token %s has the role %s", need, token.Name, token.Role))
		default:
			h.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, token)))
		}
	})
}

// Caller returns the token of a request that has come through Handle.
func Caller(ctx context.Context) Token {
	token, _ := ctx.Value(callerKey{}).(Token)
	return token
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if _, pattern := s.mux.Handler(r); pattern == "" {
		w = unrouted{w}
	}
	http.MaxBytesHandler(s.mux, maxBody).ServeHTTP(w, r)
}

// Serve answers over TLS until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener, cert *Certificate) error {
	group, ctx := errgroup.WithContext(ctx)
	server := &http.Server{
		Handler:        s,
		TLSConfig:      &tls.Config{GetCertificate: cert.get, MinVersion: tls.VersionTLS12},
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ReadTimeout:    time.Minute,
		MaxHeaderBytes: 64 << 10,
		ErrorLog:       slog.NewLogLogger(s.log.Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	for _, job := range s.jobs {
		group.Go(func() error { return job(ctx) })
	}
	group.Go(func() error { return server.ServeTLS(listener, "", "") })
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
