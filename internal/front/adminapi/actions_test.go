package adminapi

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/test/hubtest"
)

func evict(user, device string) string {
	return fmt.Sprintf(`POST /v1/evictions {"user":%q,"device":%q}`, user, device)
}

func offboard(user string) string { return fmt.Sprintf(`POST /v1/offboardings {"user":%q}`, user) }

func (w *world) giveSerial(d *hubtest.Device, serial string) {
	d.Stop()
	d.Serial, d.Condition = serial, func() dossier.Condition { return dossier.Condition{Version: "1", System: "linux", Unsynced: 2} }
	w.Start(d)
	w.Pass(10 * time.Second)
}

func TestEveryRouteIsAsDescribed(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Check(w.Admin.Locking.SetPolicy(t.Context(), org.UnlockHub))
		ann, bob := w.Circle("ann", "desktop", "laptop"), w.Circle("bob", "tablet")[0]
		must.Get(w.Admin.Staff.Enrol("cy"))
		w.giveSerial(ann[1], "PF3K1")
		for request, want := range map[string]string{
			"token": `"role":"auditor"`, "openapi.json": "3.0.3", "status": `"devices":3`, "users?q=AN": `"members":2`,
			"devices?user=ann": "desktop", "devices?serial=pf3k1": "laptop", "devices?serial=pf3k2": `"items":[]`,
			"devices?user=ann&device=laptop": "PF3K1", "devices?device=" + bob.ID.String()[:8]: "tablet",
			"members?unsynced=true&version=1": `"total":1`, "members?from=2&limit=1": "tablet", "members?from=3": `"items":[]`, "members?not_seen_days=1": `"total":0`,
			"locks?user=ann&device=laptop&lost=" + time.Now().UTC().Format(time.RFC3339): "unlocked_since",
			"enrolments": `"cy"`, "enrolments?user=ann": `"started":true`, "admins": `"role":"helpdesk"`,
			"audit": "kind,user", "audit?format=json&since=2000-01-01T00:00:00Z": `"report"`, "evictions": `"items":[]`, "requests": `"items":[]`,
		} {
			w.call("auditor", "GET /v1/"+request).is(200, want)
		}
		w.call("helpdesk", "GET /v1/evictions/preview?serial=PF3K1").is(200, "2 files")
		w.call("helpdesk", "GET /v1/offboardings/preview?user=bob").is(200, `"needs_approval":true`)
		w.call("helpdesk", `POST /v1/quotas {"user":"ann","size":"50GB"}`).is(403)
		w.call("admin", `POST /v1/quotas {"user":"ann","size":"0,5TB"}`).is(400, "not a size")
		w.call("admin", `POST /v1/quotas {"user":"ann","size":"1GB"}`).is(409, "must be larger")
		w.call("admin", `POST /v1/quotas {"user":"nobody","size":"50GB"}`).is(404)
		w.call("auditor", "GET /v1/quotas").is(200, `"items":[]`)
		w.call("admin", `POST /v1/quotas {"user":"ANN","size":"50GB"}`).is(200, "ann may hold 50")
		w.call("auditor", "GET /v1/quotas").is(200, `"user":"ann","bytes":50000000000`)
		w.call("auditor", "GET /v1/quotas?user=bob").is(200, `"bytes":10000000000`)
		w.call("auditor", "GET /v1/members?at_risk=true").is(200, `"total":1`)
		w.has(0, 0)
		ann[0].Stop()
		w.call("helpdesk", `POST /v1/evictions {"serial":"PF3K1"}`).is(200, `"by":"admin helpdesk"`, "2 files")
		for _, list := range []string{"status", "evictions", "evictions?user=ann"} {
			w.call("auditor", "GET /v1/"+list).is(200, `"waiting_for":["desktop"]`)
		}

		next := org.NewKey()
		draft := must.Get(bob.Log().ForgottenPhrase(org.KeyOf(next), bob.ID))
		w.Check(draft.Sign(next, bob.Key))
		w.Check(bob.RequestPhrase(t.Context(), draft.Marshal()))
		w.call("auditor", "GET /v1/status").is(200, `"phrase_requests":[{"user":"bob"`)
		w.call("admin", `POST /v1/phrase-approvals {"user":"bob","code":"0000-0000"}`).is(409, "no waiting request has that code")
		for range 2 {
			w.call("admin", fmt.Sprintf(`POST /v1/phrase-approvals {"user":"bob","code":%q}`, draft.Code()), "call 7").is(200, "tablet")
		}

		request := w.call("helpdesk", offboard("bob"), "first").heldAs()
		w.call("helpdesk", "POST "+request+"/refuse").is(200)
		w.call("admin", "POST "+request+"/approve").is(409, "refused that request already")
		w.call("helpdesk", offboard("bob"), "first").heldAs()
		w.has(1, 1)
		request = w.call("helpdesk", offboard("bob"), "second").heldAs()
		w.call("auditor", "GET "+request).is(200, "tablet", `"waiting"`)
		w.call("auditor", "GET /v1/requests").is(200, `"refused"`)
		w.call("admin", "POST "+request+"/approve").is(200, `"by":"admin admin"`)
		w.call("admin", "POST "+request+"/approve").is(200)
		w.has(2, 2)
		w.rescue()
		w.Pass(time.Minute)
		w.call("auditor", "GET /v1/events?limit=500").is(200, "helpdesk", "user.quota")
		w.call("auditor", "GET /v1/metrics").is(200, "lockbox_")

		for path, item := range w.doc.Paths.Map() {
			for method, op := range item.Operations() {
				if _, ok := w.served.Load(op.OperationID); !ok {
					t.Errorf("%s %s is described, and has not been tried", method, path)
				}
			}
		}
	})
}

func TestWhatIsRefusedChangesNothing(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.giveSerial(w.Circle("ann", "laptop")[0], "TWIN1")
		w.giveSerial(w.Circle("bob", "tablet")[0], "TWIN1")
		good, none := evict("ann", "laptop"), "POST /v1/requests/"+strings.Repeat("0", 64)
		for _, c := range []struct {
			token, request string
			status         int
			text           string
		}{
			{"", good, 401, "bad_token"},
			{"wrong", good, 401, "bad_token"},
			{"auditor", good, 403, "wrong_role"},
			{"auditor", offboard("ann"), 403, "wrong_role"},
			{"auditor", none + "/refuse", 403, "wrong_role"},
			{"scim", good, 403, "wrong_role"},
			{"scim", "GET /v1/users", 403, "wrong_role"},
			{"helpdesk", none + "/approve", 403, "wrong_role"},
			{"helpdesk", `POST /v1/phrase-approvals {"user":"ann","code":"1"}`, 403, "wrong_role"},
			{"admin", none + "/approve", 404, "not_found"},
			{"admin", evict("ann", "phone"), 404, "not_found"},
			{"admin", evict("eve", "laptop"), 404, "not_found"},
			{"admin", offboard("eve"), 404, "not_found"},
			{"admin", offboard("ann\n"), 400, "control"},
			{"admin", evict("", "laptop"), 400, "empty"},
			{"admin", evict(strings.Repeat("a", 2000), "laptop"), 400, "up to"},
			{"admin", evict(strings.Repeat("a", maxBody), "laptop"), 413, "at most"},
			{"admin", good + "{}", 400, "one JSON object"},
			{"admin", "POST /v1/evictions", 400, "give either"},
			{"admin", "POST /v1/offboardings {}", 400, "missing"},
			{"admin", `POST /v1/offboardings?dry_run=true {"user":"ann"}`, 400, "no query"},
			{"admin", `POST /v1/offboardings {"user":"ann","dry_run":"true"}`, 400, "dry_run"},
			{"admin", `POST /v1/offboardings {"user":"ann","user":"bob"}`, 400, "twice"},
			{"admin", `POST /v1/evictions {"serial":12345}`, 400, "not a string"},
			{"admin", `POST /v1/evictions {"device":"laptop"}`, 400, "not a device's id"},
			{"admin", `POST /v1/evictions {"user":"ann","device":"laptop","serial":"TWIN1"}`, 400, "give either"},
			{"admin", `POST /v1/evictions {"serial":"Default string"}`, 400, "placeholder"},
			{"admin", `POST /v1/evictions {"serial":"TWIN2"}`, 404, "not_found"},
			{"admin", "GET /v1/users?limit=0", 400, "from 1 to 1000"},
			{"admin", "GET /v1/users?q=%ff", 400, "UTF-8"},
			{"admin", "GET /v1/audit?since=yesterday", 400, "a time"},
			{"admin", "GET /v1/nothing", 404, "no_route"},
			{"admin", "DELETE /v1/evictions", 405, "no_route"},
		} {
			w.call(c.token, c.request, "ticket").is(c.status, c.text)
		}
		w.call("admin", good, "").is(400, keyHeader)
		w.call("admin", `POST /v1/evictions {"serial":"TWIN1"}`, "ticket").is(409, "ambiguous", "ann's laptop", "bob's tablet", "candidates")
		if w.has(0, 0); len(must.Get(os.ReadDir(filepath.Join(w.Home, attemptsDir)))) > 0 {
			t.Error("a refused request has taken its key")
		}
	})
}

func TestATokenHasTheLimitOfItsRole(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Circle("ann", "d0", "d1", "d2", "d3", "d4", "d5", "d6")
		w.Pass(10 * time.Second)
		for i := range 5 {
			w.call("helpdesk", evict("ann", fmt.Sprint("d", i))).is(200)
		}
		w.restart()
		w.call("helpdesk", evict("ann", "d0")).is(200)
		request := w.call("helpdesk", evict("ann", "d5")).heldAs()
		w.Pass(time.Minute)
		w.restart()
		w.call("helpdesk", evict("ann", "d5")).heldAs()
		w.has(5, 1)
		w.addToken("other", Helpdesk, time.Hour)
		w.call("other", "POST "+request+"/refuse").is(403, "wrong_role")
		w.call("admin", "POST "+request+"/approve").is(200, `"device":"d5"`)
		w.has(6, 1)
	})
}

func TestATokenEndsWithItsKey(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Circle("ann", "desktop", "laptop")
		w.addToken("brief", Helpdesk, time.Minute)
		w.Pass(2 * time.Minute)
		w.call("brief", "GET /v1/users").is(401, "expired")
		w.Check(w.Admin.Colleagues.Renew("brief", time.Now().Add(time.Hour)))
		must.Get(w.Admin.Operator.Refill(t.Context()))
		w.call("brief", evict("ann", "laptop")).is(200)
		w.Check(w.Admin.Colleagues.Revoke(t.Context(), "brief"))
		w.call("brief", "GET /v1/users").is(401, "revoked")
	})
}

func TestRepeatsAtOnceSignOneEviction(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Circle("ann", "desktop", "laptop")
		for _, h := range w.Hubs {
			w.Distance("admin", h.Host, 400*time.Millisecond)
		}
		w.Pass(time.Minute)
		var calls sync.WaitGroup
		answers := make([]answer, 12)
		for i := range answers {
			calls.Go(func() {
				answers[i] = w.call([]string{"helpdesk", "admin"}[i%2], evict("ann", "laptop"), fmt.Sprint(i%3))
			})
		}
		calls.Wait()
		for _, a := range answers {
			a.is(200)
		}
		w.has(1, 0)
	})
}

func TestALateRepeatSparesWhatHasComeBack(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		ann := w.Circle("ann", "desktop", "laptop")
		w.giveSerial(ann[1], "PF3K1")
		ann[0].Stop()
		ann[1].Stop()
		w.Hubs[1].Stop()
		w.Hubs[2].Stop()
		request := `POST /v1/evictions {"serial":"PF3K1"}`
		w.call("helpdesk", request, "cut short").is(202, `"outcome":"pending"`)
		w.call("helpdesk", request).is(202, `"outcome":"pending"`)
		w.Hubs[0].Stop()
		w.call("helpdesk", request, "cut short").is(503, "no_hub")
		w.stop()
		for _, h := range w.Hubs { // Only the token's ledger can bring the eviction back.
			h.Empty()
			h.Start()
		}
		w.start()
		w.Pass(time.Minute)
		w.has(1, 0)

		byID := fmt.Sprintf(`POST /v1/evictions {"device":%q}`, ann[1].ID)
		first := w.call("helpdesk", byID, "finished").is(200)
		w.Start(ann[0])
		w.Pass(time.Minute)
		w.Check(ann[0].Sponsor(ann[1]))
		w.Pass(time.Minute)
		w.restart()
		w.call("helpdesk", request, "cut short").is(409, "returned")
		w.call("helpdesk", byID).is(409, "returned")
		if again := w.call("helpdesk", byID, "finished").is(200, first.Body.String()); again.Header().Get("Idempotent-Replayed") == "" {
			t.Error("the repeat is not marked")
		}
		w.call("helpdesk", evict("ann", "desktop"), "finished").is(422, "key_reused")
		w.has(1, 0)
		w.call("admin", byID, "finished").is(200) // Keys are each token's own.
		w.has(2, 0)

		w.call("admin", offboard("ann"), "left").is(200)
		w.call("admin", offboard("ann")).is(200)
		must.Get(w.Admin.Staff.Enrol("ann"))
		must.Get(w.Admin.Operator.Refill(t.Context()))
		w.call("admin", offboard("ann"), "left").is(200)
		w.call("admin", offboard("ann")).is(409, "returned")
		w.call("auditor", "GET /v1/enrolments?user=ann").is(200, `"open"`)
	})
}
