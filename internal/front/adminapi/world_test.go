package adminapi

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

// A world is a server beside its hubs. It checks every answer against the description that the server gives.
type world struct {
	*hubtest.Org
	t       *testing.T
	server  *Server
	stop    func()
	secrets map[string]string
	doc     *openapi3.T
	router  routers.Router
	served  sync.Map // the operations that have succeeded
}

func run(t *testing.T, hubs int, test func(*testing.T, *world)) {
	hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
		w := &world{Org: o, t: t, secrets: map[string]string{"wrong": "lbx_WRONG"}}
		w.start()
		defer func() { w.stop() }()
		for _, role := range []Role{Auditor, Helpdesk, Admin, SCIM} {
			w.addToken(string(role), role, 1000*time.Hour)
		}
		answer := httptest.NewRecorder()
		w.server.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, descriptionPath, nil))
		w.doc = must.Get(openapi3.NewLoader().LoadFromData(answer.Body.Bytes()))
		for _, schema := range w.doc.Components.Schemas {
			schema.Value.WithoutAdditionalProperties()
		}
		w.router = must.Get(legacy.NewRouter(w.doc)) // It validates the description.
		test(t, w)
	})
}

func (w *world) start() {
	a := must.Get(admin.Open(w.Config(w.Home)))
	a.Connect()
	w.server = NewServer(TokensIn(w.Home), slog.New(slog.DiscardHandler))
	w.Check(w.server.MountActions(a))
	ctx, cancel := context.WithCancel(w.t.Context())
	var jobs sync.WaitGroup
	for _, job := range w.server.jobs {
		jobs.Go(func() { must.Get(0, job(ctx)) })
	}
	w.stop = func() { cancel(); jobs.Wait(); w.Check(a.Close()) }
}

func (w *world) restart() { w.stop(); w.start() }

func (w *world) addToken(name string, role Role, term time.Duration) {
	tokens := TokensIn(w.Home)
	w.secrets[name] = must.Get(tokens.Add(name, role, func() (key string, err error) {
		rank := must.Get(org.ParseRole(string(role)))
		err = w.Admin.Colleagues.Appoint(w.t.Context(), name, rank, time.Now().Add(term), func(file []byte) (err error) {
			key, err = w.Admin.AcceptInto(tokens.KeyHome(name), file, name, rank)
			return err
		})
		return key, err
	}))
}

type answer struct {
	*httptest.ResponseRecorder
	t       *testing.T
	request string
}

// call takes a method, a path and perhaps a body, with spaces between them.
func (w *world) call(token, request string, keys ...string) answer {
	w.t.Helper()
	parts := append(strings.SplitN(request, " ", 3), "")
	build := func() *http.Request {
		r := httptest.NewRequestWithContext(w.t.Context(), parts[0], parts[1], strings.NewReader(parts[2]))
		r.Header = http.Header{"Authorization": {"Bearer " + w.secrets[token]}, "Content-Type": {"application/json"}}
		for _, key := range keys {
			r.Header.Add(keyHeader, key)
		}
		return r
	}
	a := answer{httptest.NewRecorder(), w.t, request}
	w.server.ServeHTTP(a, build())
	route, params, err := w.router.FindRoute(build())
	if routed := !strings.Contains(a.Body.String(), `"no_route"`); routed != (err == nil) {
		w.t.Errorf("%s gives %s, and the description says: %v", request, a.Body, err)
	} else if routed {
		options := &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
		in := &openapi3filter.RequestValidationInput{Request: build(), PathParams: params, Route: route, Options: options}
		err = openapi3filter.ValidateResponse(w.t.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: in, Status: a.Code, Header: a.Header(), Body: io.NopCloser(strings.NewReader(a.Body.String())),
		})
		if err == nil && a.Code < http.StatusMultipleChoices {
			w.served.Store(route.Operation.OperationID, true)
			err = openapi3filter.ValidateRequest(w.t.Context(), in)
		}
		if err != nil {
			w.t.Errorf("%.200s is not as described: %v", request, err)
		}
	}
	return a
}

func (a answer) is(status int, texts ...string) answer {
	a.t.Helper()
	for _, text := range append(texts, "") {
		if a.Code != status || !strings.Contains(a.Body.String(), text) {
			a.t.Fatalf("%.200s gives %d %s, want %d with %q", a.request, a.Code, a.Body, status, text)
		}
	}
	return a
}

func (a answer) heldAs() string {
	a.t.Helper()
	var res result
	must.Get(0, json.Unmarshal(a.is(202, `"held"`).Body.Bytes(), &res))
	return "/v1/requests/" + res.Requests[0]
}

func (w *world) has(evictions, requests int) {
	w.t.Helper()
	made, asked := must.Get(w.Admin.Evictor.Evictions(w.t.Context(), "")), must.Get(w.Admin.Approvals.List(w.t.Context()))
	if len(made) != evictions || len(asked) != requests {
		w.t.Fatalf("there are %d evictions and %d requests, want %d and %d", len(made), len(asked), evictions, requests)
	}
}
