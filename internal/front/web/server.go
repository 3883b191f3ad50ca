// Package web serves Lockbox's two pages: the one for a device's user, and the
// helpdesk's console. Both are rendered here from embedded templates, and work
// without their one small script.
//
// A page is reached only from this machine, under a path that holds a random
// token. A cookie would not do, because browsers send cookies to every port of
// a host, and so to any other user's server on it.
package web

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"
)

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

// Server serves one site to this machine.
type Server struct {
	listener net.Listener
	token    string
	site     http.Handler
}

// Listen opens a loopback address for site.
func Listen(addr string, site http.Handler) (*Server, error) {
	host, _, err := net.SplitHostPort(addr)
	if err != nil || host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("%q is not a loopback address and port, such as 127.0.0.1:8080; "+
			"to reach the page from elsewhere, forward that port with ssh", addr)
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	token := rand.Text()
	return &Server{listener, token, http.StripPrefix("/"+token, site)}, nil
}

// URL is the site's address. Whoever knows it can use the site.
func (s *Server) URL() string { return "http://" + s.listener.Addr().String() + "/" + s.token + "/" }

// Serve answers requests until ctx ends.
func (s *Server) Serve(ctx context.Context) error {
	server := &http.Server{
		Handler:           http.HandlerFunc(s.screen),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    64 << 10,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) screen(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("Content-Security-Policy", policy)
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "same-origin") // no-referrer would blank the Origin of our own forms
	h.Set("Cache-Control", "no-store")      // names are plaintext, and must stay off the disk

	addr := s.listener.Addr().(*net.TCPAddr)
	origin := r.Header.Get("Origin")
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	token, _, slash := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch {
	case r.Host != addr.String() && r.Host != fmt.Sprint("localhost:", addr.Port):
		http.Error(w, "This page answers only at its own address.", http.StatusForbidden)
	case origin != "http://"+r.Host && (origin != "" || !reads):
		http.Error(w, "This page takes no requests from other pages.", http.StatusForbidden)
	case subtle.ConstantTimeCompare([]byte(token), []byte(s.token)) != 1:
		http.Error(w, "Open the whole address that Lockbox printed when it started this page.", http.StatusForbidden)
	case !slash:
		http.Redirect(w, r, "/"+s.token+"/", http.StatusFound)
	default:
		s.site.ServeHTTP(w, r)
	}
}
