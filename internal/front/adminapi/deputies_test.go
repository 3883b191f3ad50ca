package adminapi

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
)

func TestATokenFollowsAMoveOfHubsThatItsServerMissed(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		w.Circle("ann", "desktop", "laptop")
		w.stop()
		old := w.Hubs[0]
		w.Check(w.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub2:7000"}))
		w.AddHub("hub2:7000")
		w.Pass(time.Minute)
		w.Check(w.Admin.Operator.ChangeHubs(t.Context(), []string{old.Addr}, nil))
		w.Pass(time.Minute)
		old.Stop()
		w.start()
		w.call("helpdesk", evict("ann", "laptop")).is(200)
	})
}

func TestAPendingEvictionOutlastsItsToken(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		for _, d := range w.Circle("ann", "desktop", "laptop") {
			d.Stop()
		}
		w.Hubs[1].Stop()
		w.Hubs[2].Stop()
		w.call("helpdesk", evict("ann", "laptop")).is(202, pending)
		w.Hubs[0].Stop()
		w.Hubs[0].Empty()
		if err := w.Admin.Colleagues.Revoke(t.Context(), "helpdesk"); err == nil {
			t.Error("a hub has heard of the revocation")
		}
		w.Pass(2 * tendEvery)
		for _, h := range w.Hubs {
			h.Start()
		}
		w.Pass(2 * time.Minute)
		if e := w.Eviction("ann"); e.State == admin.Pending {
			t.Errorf("the eviction is %+v", e)
		}
	})
}

func TestAStandbysPendingEvictionIsDoneOnceTheHubsHaveIt(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Check(w.Admin.Operator.SetRescuing(t.Context(), true, 1<<30))
		laptop := w.Circle("ann", "laptop")[0]
		standby := must.Get(laptop.MakeStandby(t.Context(), w.Host("laptop")))
		w.Pass(time.Second)
		laptop.Stop()
		request := fmt.Sprintf(`POST /v1/standby-evictions {"user":"ann","standby":"%v"}`, standby.Home.Device)
		w.Hubs[1].Stop()
		w.Hubs[2].Stop()
		w.call("helpdesk", request, "ticket").is(202, pending)
		w.call("helpdesk", request).is(202, pending)
		w.Hubs[1].Start()
		w.Pass(time.Minute)
		w.call("helpdesk", request, "ticket").is(200, `"standby":true`)
		w.call("helpdesk", request).is(200, `"standby":true`)
	})
}

func TestAPendingAnswerThatWasKeptIsDoneOnceEveryHubHasAll(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Circle("ann", "desktop", "laptop")
		w.call("helpdesk", evict("ann", "laptop"), "ticket").is(200)
		file := filepath.Join(w.Home, attemptsDir, digest("helpdesk ticket"))
		w.Check(os.WriteFile(file, []byte(strings.Replace(string(must.Get(os.ReadFile(file))), `"done"`, `"pending"`, 1)), 0o600))
		w.Hubs[2].Stop()
		w.call("helpdesk", evict("ann", "laptop"), "ticket").is(202, pending)
		w.Hubs[2].Start()
		w.Pass(time.Minute)
		w.call("helpdesk", evict("ann", "laptop"), "ticket").is(200, done)
	})
}

func TestARepeatedQuotaIsSignedOnceWithAHubDown(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Circle("ann", "laptop")
		w.Hubs[2].Stop()
		for range 3 {
			w.call("admin", `POST /v1/quotas {"user":"ann","size":"50GB"}`).is(200)
			w.Pass(5 * time.Second)
		}
		if n := strings.Count(w.call("auditor", "GET /v1/events").is(200).Body.String(), "user.quota"); n != 1 {
			t.Errorf("it was signed %d times", n)
		}
	})
}
