package web

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

// wantPage draws a page, and checks that it has one text and lacks another.
func wantPage(t *testing.T, site http.Handler, address, has, lacks string) {
	t.Helper()
	page := httptest.NewRecorder()
	site.ServeHTTP(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))
	if body := page.Body.String(); !strings.Contains(body, has) || strings.Contains(body, lacks) {
		t.Fatalf("%s should have %q and not %q: %s", address, has, lacks, body)
	}
}

func TestEmptiedHubsDenyNobodyInTheConsole(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "laptop")[0].Stop()
		o.Pass(time.Minute)
		for _, h := range o.Hubs {
			h.Stop()
			h.Empty()
		}
		for _, h := range o.Hubs {
			h.Start()
		}
		o.Pass(time.Minute)
		site := Console(o.Admin)
		for _, address := range []string{"/person?user=ann", "/evict?user=ann&device=laptop", "/?q=ann"} {
			wantPage(t, site, address, "lost their records", "has reached a hub")
		}
		wantPage(t, site, "/person?user=eve", "has reached a hub", "lost their records")
		plan := must.Get(o.Admin.Evictor.PlanEvictions(t.Context(), strings.NewReader("user,device\nann,laptop\n")))
		if why := plan.Outcomes[0].Error; !strings.Contains(why, "lost their records") {
			t.Errorf("a list says %q", why)
		}
	})
}

func TestAWithdrawalThatOneHubHasIsNotShownAsFinal(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		var key []byte
		o.Check(o.Admin.Colleagues.Appoint(t.Context(), "desk", org.Helpdesk, time.Now().Add(time.Hour), func(file []byte) error { key = file; return nil }))
		desk := o.Keep(admin.Accept(o.Config(t.TempDir()), key))
		o.Circle("ann", "laptop")
		held, _ := errors.AsType[*admin.Held](desk.Staff.Offboard(t.Context(), must.Get(desk.Staff.PreviewOffboarding(t.Context(), "ann"))))
		site, address := Console(desk), "/review?id="+held.Requests[0]
		o.Hubs[1].Stop()
		o.Hubs[2].Stop()
		confirm(t, site, address)
		wantPage(t, site, address, "too few hubs answer to confirm", "It was withdrawn")
		wantPage(t, site, "/approvals", "withdrawn, not confirmed", "Another admin reviews")
		wantPage(t, site, "/approvals", "<body ", "ZgotmplZ")
		o.Hubs[1].Start()
		o.Pass(time.Minute)
		wantPage(t, site, address, "It was withdrawn", "too few hubs answer to confirm")
	})
}
