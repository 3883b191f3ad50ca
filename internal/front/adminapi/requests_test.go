package adminapi

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestARefusalHoldsAgainstARepeatWithNoKey(t *testing.T) {
	run(t, 3, func(_ *testing.T, w *world) {
		names := strings.Fields("a b c d e f g")
		w.Circle("ann", names...)
		w.Pass(10 * time.Second)
		for _, name := range names[:5] {
			w.call("helpdesk", evict("ann", name)).is(200)
		}
		for _, request := range []string{evict("ann", "f"), offboard("ann")} {
			w.call("admin", "POST "+w.call("helpdesk", request).heldAs()+"/refuse").is(200)
			w.call("helpdesk", request).is(409, "admin has refused")
		}
		for _, h := range w.Hubs { // The key's count starts again.
			h.Stop()
		}
		for _, h := range w.Hubs {
			h.Start()
		}
		w.Pass(time.Minute)
		w.call("helpdesk", evict("ann", "f")).is(409, "admin has refused")
		w.has(5, 2)
		w.call("helpdesk", evict("ann", "f"), "new").is(200)
		w.call("helpdesk", evict("ann", "f")).is(200)
	})
}

func TestAskingAgainJustAfterARefusalFilesANewRequest(t *testing.T) {
	run(t, 3, func(_ *testing.T, w *world) {
		w.Circle("ann", "laptop")
		w.call("admin", "POST "+w.call("helpdesk", offboard("ann"), "first").heldAs()+"/refuse").is(200)
		request := w.call("helpdesk", offboard("ann"), "second").heldAs()
		w.call("auditor", "GET "+request).is(200, `"state":"waiting"`)
		w.call("helpdesk", offboard("ann")).heldAs()
		w.has(0, 2)
	})
}

func TestAnAnswerIsSignedOnce(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Circle("ann", "laptop")
		w.addToken("other", Admin, time.Hour)
		for signers, answer := range []string{"refuse", "approve"} { // Each approver needs their own, to pass their limit.
			request := w.call("helpdesk", offboard("ann"), answer).heldAs()
			for _, token := range []string{"admin", "other", "other", "admin"} {
				w.call(token, "POST "+request+"/"+answer).is(200)
				w.Pass(2 * time.Second)
			}
			if n := strings.Count(w.call("auditor", "GET /v1/events").Body.String(), "request."+answer); n != signers+1 {
				t.Errorf("%s was signed %d times", answer, n)
			}
		}
	})
}

func TestARequestIsForTheStayInWhichItWasMade(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		names := strings.Fields("a b c d e f g")
		ann := w.Circle("ann", names...)
		w.Circle("bob", "tablet")
		w.Pass(10 * time.Second)
		for _, name := range names[2:] {
			w.call("helpdesk", evict("ann", name)).is(200)
		}
		for request, comeBack := range map[string]func(){
			evict("ann", "b"): func() { w.Check(ann[0].Sponsor(ann[1])) },
			offboard("bob"):   func() { must.Get(w.Admin.Staff.Enrol("bob")); must.Get(w.Admin.Operator.Refill(t.Context())) },
		} {
			first := w.call("helpdesk", request).heldAs()
			w.call("admin", "POST "+first+"/approve").is(200)
			w.Pass(10 * time.Second)
			comeBack()
			w.Pass(10 * time.Second)
			w.call("admin", "POST "+first+"/approve").is(202, "left out")
			w.call("admin", "POST "+w.call("helpdesk", request, first).heldAs()+"/approve").is(200)
		}
		w.has(8, 4)
		if !w.Admin.Staff.IsOffboarded("bob") {
			t.Error("bob is still enrolled")
		}
	})
}

func TestARepeatByNameWithAHubDown(t *testing.T) {
	run(t, 3, func(_ *testing.T, w *world) {
		ann := w.Circle("ann", "desktop", "laptop")
		w.Hubs[0].Stop()
		w.Pass(time.Minute)
		for range 2 {
			w.call("helpdesk", evict("ann", "laptop")).is(200, `"partial"`)
		}
		ann[0].Stop() // It may have admitted another laptop, and told only the absent hub.
		w.Pass(time.Minute)
		w.call("helpdesk", evict("ann", "laptop")).is(503, "candidates", ann[1].ID.String())
		w.call("helpdesk", evict("ann", ann[1].ID.String())).is(200)
	})
}

func TestAKeyKeepsToAnOffboardingThatItFoundPending(t *testing.T) {
	run(t, 3, func(_ *testing.T, w *world) {
		w.Circle("ann", "laptop")
		w.Hubs[1].Stop()
		w.Hubs[2].Stop()
		w.call("admin", offboard("ann")).is(202, "pending")
		w.call("admin", offboard("ann"), "late").is(202, "pending")
		w.Hubs[1].Start()
		w.Hubs[2].Start()
		w.Pass(time.Minute)
		must.Get(w.Admin.Operator.Refill(w.t.Context()))
		must.Get(w.Admin.Staff.Enrol("ann"))
		must.Get(w.Admin.Operator.Refill(w.t.Context()))
		w.call("admin", offboard("ann"), "late").is(409, "returned")
		w.call("auditor", "GET /v1/enrolments?user=ann").is(200, `"open"`)
	})
}

func TestTheFeedAndTheMetricsCheckTheirInput(t *testing.T) {
	run(t, 1, func(_ *testing.T, w *world) {
		for _, path := range []string{"events?cursor=", "events?curser=0", "events?wait=51", "events?limit=1&limit=2", "metrics?user=ann"} {
			w.call("auditor", "GET /v1/"+path).is(400, "bad_request")
		}
		w.call("auditor", "GET /v1/events?cursor=00").is(400, "bad_cursor")
	})
}

func TestEmptiedHubsDoNotDenyASleepingCircle(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		ann, bob := w.Circle("ann", "laptop")[0], w.Circle("bob", "tablet")[0]
		w.giveSerial(ann, "PF3K1")
		w.giveSerial(bob, "PF3K2")
		w.call("auditor", "GET /v1/metrics").is(200, "records_lost 0\n")
		ann.Stop()
		w.Pass(time.Minute)
		for _, h := range w.Hubs {
			h.Stop()
		}
		for _, h := range w.Hubs {
			h.Empty()
			h.Start()
		}
		w.Pass(time.Minute)
		w.call("auditor", "GET /v1/metrics").is(200, "records_lost 1\n")
		w.call("auditor", "GET /v1/devices?serial=PF3K1").is(200, "records_lost")
		for _, body := range []string{`"serial":"PF3K1"`, `"serial":"PF3K2"`, `"device":"` + ann.ID.String() + `"`, `"user":"ann","device":"laptop"`} {
			w.call("helpdesk", "POST /v1/evictions {"+body+"}").is(503, "lost their records")
		}
		w.call("helpdesk", evict("eve", "laptop")).is(404)
		w.call("helpdesk", `POST /v1/evictions {"device":"`+bob.ID.String()+`"}`).is(200)
		w.Check(w.Admin.Operator.Vouch(t.Context(), must.Get(w.Admin.Operator.Loss(t.Context()))))
		w.call("auditor", "GET /v1/metrics").is(200, "records_lost 0\n")
		w.call("helpdesk", `POST /v1/evictions {"serial":"PF3K1"}`).is(404)

		w.Pass(2 * time.Minute)
		if copies := must.Get(filepath.Glob(TokensIn(w.Home).KeyHome("admin") + "/ledger/*-*")); len(copies) > 0 {
			t.Errorf("a token that has done nothing has fetched %q", copies)
		}
	})
}
