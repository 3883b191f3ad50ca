package web

import (
	"errors"
	"html"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

var firstPost = regexp.MustCompile(`method="post" action="([^"]+)"`)

// confirm draws a page, sends its first form, and returns the answer.
func confirm(t *testing.T, site http.Handler, address string) *httptest.ResponseRecorder {
	t.Helper()
	page, answer := httptest.NewRecorder(), httptest.NewRecorder()
	site.ServeHTTP(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))
	action := firstPost.FindStringSubmatch(page.Body.String())
	if action == nil {
		t.Fatalf("no form in %s", page.Body)
	}
	site.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/"+html.UnescapeString(action[1]), nil))
	return answer
}

func TestTheConsoleWarnsOfAnotherAdminWhoIsConfirming(t *testing.T) {
	for _, form := range []string{"evict", "review"} {
		t.Run(form, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				appoint := func(name string, role org.Role) *admin.Evictor {
					var key []byte
					o.Check(o.Admin.Colleagues.Appoint(t.Context(), name, role, time.Now().Add(time.Hour), func(file []byte) error { key = file; return nil }))
					return o.Keep(admin.Accept(o.Config(t.TempDir()), key)).Evictor
				}
				sam, helpdesk := appoint("sam", org.Admin), appoint("help", org.Helpdesk)
				d := o.Circle("ann", "desk", "laptop")
				address := "/evict?user=ann&device=laptop"
				if form == "review" {
					for _, spare := range o.Circle("bob", "b1", "b2", "b3", "b4", "b5") {
						must.Get(helpdesk.Evict(t.Context(), "bob", spare.ID.String()))
					}
					_, err := helpdesk.Evict(t.Context(), "ann", "laptop")
					held, ok := errors.AsType[*admin.Held](err)
					if !ok {
						t.Fatalf("got %v", err)
					}
					address = "/review?id=" + held.Requests[0]
				}
				site := Console(o.Admin)
				o.Check(sam.Recheck(t.Context(), must.Get(sam.Preview(t.Context(), "ann", "desk"))))
				answer := confirm(t, site, address)
				if o.Pass(time.Second); !d[0].Log().Live(d[1].ID) || !strings.Contains(answer.Body.String(), "No member would be left") {
					t.Fatalf("evicted unwarned: %d %s", answer.Code, answer.Body)
				}
				o.Pass(2 * time.Minute) // Sam never signs.
				answer = confirm(t, site, address)
				if o.Pass(time.Second); d[0].Log().Live(d[1].ID) {
					t.Fatalf("not evicted: %d %s", answer.Code, answer.Body)
				}
			})
		})
	}
}
