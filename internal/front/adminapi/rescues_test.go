package adminapi

import (
	"fmt"
	"strings"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
)

// rescue tries the routes of a rescue, on a new user.
func (w *world) rescue() {
	ctx := w.t.Context()
	w.Check(w.Admin.Operator.SetRescuing(ctx, true, 1<<30))
	laptop := w.Circle("dee", "notebook")[0]
	w.call("auditor", "GET /v1/standbys").is(200, `"user":"dee"`, "it has no standby")
	standby := must.Get(laptop.MakeStandby(ctx, w.Host("notebook")))
	w.Pass(time.Second)
	laptop.Stop()
	w.call("auditor", "GET /v1/standbys?user=dee").is(200, `"works":true`, `"pieces":3`, standby.Home.Device.String())

	asking, ended := laptop.Rescue(w.Host("fresh"), "fresh", standby), make(chan error)
	go func() {
		_, err := asking.Run(ctx)
		ended <- err
	}()
	w.Pass(5 * time.Second)
	machine := circle.IDOf(asking.Key)
	code := circle.RescueCode(laptop.Log().ID(), machine)
	w.call("auditor", "GET /v1/rescues?user=dee").is(403)
	if listed := w.call("helpdesk", "GET /v1/rescues?user=dee").is(200, `"name":"fresh"`).Body.String(); strings.Contains(listed, code) || strings.Contains(listed, machine.String()) {
		w.t.Errorf("the list gives the code away: %s", listed)
	}
	w.call("helpdesk", `POST /v1/rescue-approvals {"user":"dee","code":"0000-0000"}`).is(409, "no waiting request has that code")
	w.call("helpdesk", fmt.Sprintf(`POST /v1/rescue-approvals {"user":"ann","code":%q}`, code)).is(409, "no machine")
	for range 2 {
		w.call("helpdesk", fmt.Sprintf(`POST /v1/rescue-approvals {"user":"dee","code":%q}`, code), "call 8").is(200, "notebook is still a member")
	}
	w.Check(<-ended)
	w.call("auditor", "GET /v1/standbys?user=dee").is(200, `"by":"helpdesk"`, `"released"`)

	w.call("helpdesk", `GET /v1/evictions/preview?user=dee&device=notebook&since=1999-01-01T00:00:00Z`).is(200, "is NOT evicted")
	w.call("helpdesk", `POST /v1/evictions {"user":"dee","device":"notebook","since":"1999-01-01T00:00:00Z"}`).is(200, "is NOT evicted")
	w.call("auditor", "GET /v1/standbys?user=dee").is(200, `"works":true`)
	w.call("helpdesk", `POST /v1/standby-evictions {"user":"dee","standby":"standby"}`).is(404)
	const loss = "loses all that the hubs keep of them, for good"
	w.call("helpdesk", fmt.Sprintf(`POST /v1/standby-evictions {"user":"dee","standby":"%v"}`, standby.Home.Device)).is(409, loss, "forgo")
	w.call("helpdesk", "GET /v1/offboardings/preview?user=dee").is(200, loss)
	w.call("auditor", "GET /v1/standbys?user=dee").is(200, `"works":true`, loss)
	w.call("helpdesk", fmt.Sprintf(`POST /v1/standby-evictions {"user":"dee","standby":"%v","forgo":"true"}`, standby.Home.Device)).is(200, `"standby":true`)
	w.call("auditor", "GET /v1/standbys?user=dee").is(200, `"items":[]`) // The circle has ended.
}
