package scim

import (
	"encoding/json"
	"log/slog"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"lockbox/internal/fleet/directory"
	"lockbox/test/hubtest"
)

// An exchange is a request, in which ID stands for the last user created, and what must follow.
type exchange struct {
	request, body string
	status        int
	answer        string // a part of it
	suspended     bool   // ann@example.com, afterwards
}

func converse(t *testing.T, exchanges ...exchange) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d, err := directory.Open(o.Home, o.Admin.Staff, directory.Options{Grace: time.Hour, PerHour: 1, Log: slog.New(slog.DiscardHandler), Now: time.Now, Admitted: func() error { return nil }})
		o.Check(err)
		stopped := make(chan struct{})
		go func() { d.Run(t.Context()); close(stopped) }()
		t.Cleanup(func() { <-stopped })
		h, id := Handler(func() (*directory.Directory, error) { return d, nil }), ""
		call := func(request, body string) *httptest.ResponseRecorder {
			method, path, _ := strings.Cut(strings.Replace(request, "ID", id, 1), " ")
			w := httptest.NewRecorder()
			h.ServeHTTP(w, httptest.NewRequest(method, Prefix+path, strings.NewReader(body)))
			return w
		}
		for _, e := range exchanges {
			before := call("GET /Users", "").Body.String()
			w := call(e.request, e.body)
			if w.Code != e.status || !strings.Contains(w.Body.String(), e.answer) || o.Admin.Staff.IsSuspended("ann@example.com") != e.suspended {
				t.Fatalf("%+v gave %d %s", e, w.Code, w.Body)
			} else if after := call("GET /Users", "").Body.String(); w.Code >= 400 && after != before || strings.Contains(after, "hunter2") {
				t.Fatalf("%+v left %s", e, after)
			}
			if _, made, ok := strings.Cut(w.Header().Get("Location"), "/Users/"); ok {
				id = made
			}
		}
	})
}

func ops(list string) string {
	return `{"schemas":["urn:ietf:params:scim:api:messages:2.0:PatchOp"],"Operations":[` + list + `]}`
}

func filtered(filter string) string { return "GET /Users?filter=" + url.QueryEscape(filter) }

const (
	oktaUser = `{"schemas":["urn:ietf:params:scim:schemas:core:2.0:User"],"userName":"ann@example.com","name":{"givenName":"Ann","familyName":"Lee"},
		"emails":[{"primary":true,"value":"ann@example.com","type":"work"}],"displayName":"Ann Lee","locale":"en-US","externalId":"00u1","groups":[],"password":"hunter2","active":true}`
	entraUser = `{"schemas":["urn:ietf:params:scim:schemas:core:2.0:User","urn:ietf:params:scim:schemas:extension:enterprise:2.0:User"],"externalId":"ann","userName":"Ann@Example.com",
		"active":true,"meta":{"resourceType":"User"},"name":{"formatted":"Ann Lee"},"roles":[],"title":null,"urn:ietf:params:scim:schemas:extension:enterprise:2.0:User":{"department":"Sales"}}`
	entraChanges = `{"op":"Add","path":"emails[type eq \"work\"].value","value":"a@example.com"},{"op":"Replace","path":"name.familyName","value":"Kim"},
		{"op":"Add","path":"urn:ietf:params:scim:schemas:extension:enterprise:2.0:User:manager","value":"7"},{"op":"Remove","path":"addresses[type eq \"work\"].locality"}`
)

func TestOkta(t *testing.T) {
	converse(t, []exchange{
		{"GET /Users?startIndex=1&count=2", "", 200, `"Resources":[]`, false},
		{"GET /Groups?startIndex=1&count=100", "", 200, `"totalResults":0`, false},
		{"POST /Users", oktaUser, 201, `"givenName":"Ann"`, false},
		{"POST /Users", oktaUser, 409, `"scimType":"uniqueness"`, false},
		{filtered(`userName eq "ANN@example.com"`) + "&startIndex=1&count=100", "", 200, `"totalResults":1`, false},
		{"PATCH /Users/ID", ops(`{"op":"replace","value":{"active":false}}`), 200, `"active":false`, true},
		{"PUT /Users/ID", `{"userName":"ann@example.com"}`, 200, `"active":false`, true},
		{"PUT /Users/ID", oktaUser, 200, `"active":true`, false},
		{"PUT /Users/ID", strings.Replace(oktaUser, `"active":true`, `"active":false`, 1), 200, "", true},
		{"POST /Users", `{"userName":"o'\"b\\"}`, 201, `"active":true`, true},
		{filtered(`userName eq "o'\"b\\"`), "", 200, `"totalResults":1`, true},
		{"GET /Users?startIndex=2&count=1", "", 200, `"userName":"o'`, true},
		{"GET /Users?count=0", "", 200, `"Resources":[]`, true},
	}...)
}

func TestEntra(t *testing.T) {
	converse(t, []exchange{
		{filtered(`userName eq "7f1c0c4e-5d7a"`), "", 200, `"totalResults":0`, false},
		{"GET /Schemas", "", 200, `"name":"userName"`, false},
		{"POST /Users", entraUser, 201, `"userName":"Ann@Example.com"`, false},
		{"PATCH /Users/ID", ops(entraChanges), 200, `"familyName":"Kim"},"emails":[{"value":"a@example.com","type":"work"}]`, false},
		{"PATCH /Users/ID", ops(`{"op":"Replace","path":"active","value":"False"}`), 200, `"active":false`, true},
		{filtered(`externalId eq "ann"`), "", 200, `"active":false`, true},
		{"PATCH /Users/ID", ops(`{"op":"Add","path":"active","value":"True"}`), 200, `"active":true`, false},
		{"PATCH /Users/ID", ops(`{"op":"replace","path":"urn:ietf:params:scim:schemas:core:2.0:User.active","value":false}`), 200, `"active":false`, true},
		{"PATCH /Users/ID", ops(`{"op":"Add","path":"active","value":"True"}`), 200, `"active":true`, false},
		{"PATCH /Users/ID?aadOptscim062020", ops(`{"op":"replace","value":{"name.givenName":"An"}},{"op":"remove","path":"emails[type eq \"work\"]"}`), 200, `"An","familyName":"Kim"},"meta"`, false},
		{"DELETE /Users/ID", "", 204, "", true},
		{"GET /Users/ID", "", 404, `"status":"404"`, true},
		{filtered(`externalId eq "ann"`), "", 200, `"totalResults":0`, true},
		{"POST /Users", entraUser, 201, "", false},
	}...)
}

func TestABadRequestChangesNothing(t *testing.T) {
	const off = `{"op":"replace","path":"active","value":false},`
	converse(t, []exchange{
		{"POST /Users", oktaUser, 201, "", false},
		{"POST /Users", `{"active":false}`, 400, "userName", false},
		{"POST /Users", `{"userName":"a\u001b[2J"}`, 400, "control", false},
		{"PUT /Users/ID", `{"active":false}`, 400, "userName", false},
		{"PUT /Users/ID", `{"userName":"ann@example.com","active":false,"Active":true}`, 400, "twice", false},
		{"PATCH /Users/ID", `{"active":false}`, 400, "Operations", false},
		{"PATCH /Users/ID", ops(off), 400, "invalidSyntax", false},
		{"PATCH /Users/ID", ops(off + `{"op":"move"}`), 400, "move", false},
		{"PATCH /Users/ID", ops(off + `{"op":"remove","path":"userName"}`), 400, "userName", false},
		{"PATCH /Users/ID", ops(`{"op":"replace","path":"active","value":"no"}`), 400, "true or false", false},
		{"PATCH /Users/ID", ops(`{"op":"replace","path":"active","value":null}`), 400, "true or false", false},
		{"PATCH /Users/ID", ops(`{"op":"remove","path":"active"}`), 400, "true or false", false},
		{"PATCH /Users/ID", ops(`{"op":"replace","path":"active ","value":false}`), 400, "invalidPath", false},
		{"DELETE /Users/ann@example.com", "", 404, "no user", false},
		{"DELETE /Users", "", 405, "GET, POST", false},
		{"POST /Bulk", "{}", 404, "only", false},
		{filtered(`userName sw "a"`), "", 400, "invalidFilter", false},
		{filtered(`userName eq "a" or userName eq "b"`), "", 400, "invalidFilter", false},
		{"GET /Users?filter=%zz", "", 400, "invalidFilter", false},
		{"GET /Users?count=many", "", 400, "whole numbers", false},
	}...)
}

func FuzzRequest(f *testing.F) {
	for _, seed := range []string{oktaUser, entraUser, ops(entraChanges), ops(`{"op":"Replace","path":"active","value":"False"}`), `userName eq "a"`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, request string) {
		_, _, _ = parseEquality(request)
		var body object
		if json.Unmarshal([]byte(request), &body) != nil {
			return
		}
		plain, _ := json.Marshal(body)
		for _, edit := range []func(*directory.Person, object) error{replace, patch} {
			p := directory.Person{ID: "id", Active: true}
			if err := edit(&p, body); err != nil && refusalOf(err).status != 400 {
				t.Fatal(err)
			} else if p.ID != "id" || len(p.Emails) > maxEmails || !p.Active && !strings.Contains(strings.ToLower(string(plain)), "active") {
				t.Fatalf("it gave %+v", p)
			}
		}
	})
}
