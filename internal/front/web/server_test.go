package web

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

func TestGuard(t *testing.T) {
	s, err := Listen("127.0.0.1:0", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	check(t, err)
	served := make(chan error, 1)
	go func() { served <- s.Serve(t.Context()) }()
	t.Cleanup(func() { check(t, <-served) })
	u, err := url.Parse(s.URL())
	check(t, err)
	own := "http://" + u.Host

	for name, c := range map[string]struct {
		method, path, host, origin string
		allowed                    bool
	}{
		"a visit":               {"GET", u.Path, u.Host, "", true},
		"without the slash":     {"GET", "/" + s.token, u.Host, "", true},
		"as localhost":          {"GET", u.Path, "localhost:" + u.Port(), "", true},
		"our own form":          {"POST", u.Path, u.Host, own, true},
		"no token":              {"GET", "/", u.Host, "", false},
		"part of the token":     {"GET", "/" + s.token[:10] + "/", u.Host, "", false},
		"more than the token":   {"GET", "/" + s.token + "x/", u.Host, "", false},
		"a rebound name":        {"GET", u.Path, "example.com:" + u.Port(), "", false},
		"another site's script": {"GET", u.Path, u.Host, "http://example.com", false},
		"another port's form":   {"POST", u.Path, u.Host, "http://127.0.0.1:1", false},
		"a sandboxed form":      {"POST", u.Path, u.Host, "null", false},
		"a form with no origin": {"POST", u.Path, u.Host, "", false},
	} {
		req, err := http.NewRequestWithContext(t.Context(), c.method, own+c.path, nil)
		check(t, err)
		if req.Host = c.host; c.origin != "" {
			req.Header.Set("Origin", c.origin)
		}
		resp, err := http.DefaultClient.Do(req)
		check(t, err)
		check(t, resp.Body.Close())
		if (resp.StatusCode == http.StatusOK) != c.allowed || resp.Header.Get("Content-Security-Policy") != policy {
			t.Errorf("%s: %s, %v", name, resp.Status, resp.Header)
		}
	}
}

func TestListensOnLoopbackOnly(t *testing.T) {
	for _, addr := range []string{":0", "0.0.0.0:0", "[::]:0", "127.0.0.1"} {
		if _, err := Listen(addr, nil); err == nil || !strings.Contains(err.Error(), "loopback") {
			t.Errorf("%q: %v", addr, err)
		}
	}
}

func TestGraphOfAFork(t *testing.T) {
	g := layOut([]api.Record{
		{ID: "found"},
		{ID: "join", Parents: []string{"found"}},
		{ID: "evict", Parents: []string{"found"}},
		{ID: "merge", Parents: []string{"evict", "join"}},
	})
	merge, evict, join, found := g.Nodes[0], g.Nodes[1], g.Nodes[2], g.Nodes[3]
	if len(g.Edges) != 4 || g.Width != 2*laneWidth || evict.X == join.X || merge.X != found.X {
		t.Errorf("%+v", g)
	}
}
