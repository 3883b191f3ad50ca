package web

import (
	"runtime"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestConsoleApprovesAPhraseOnlyWithItsCode(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	devices := company.Circle("ann", hostile, "desktop")
	var asked api.MembershipChange
	devices[0].JSON(&asked, "phrase", "--forgotten")

	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.press("Fleet")
	b.sees("Asking for a new phrase", "ann: "+hostile)
	b.press("ann")
	b.lacks(asked.Code)
	b.inspect("phrase")
	for _, step := range [][2]string{{"0000-000", "no waiting request has that code"}, {asked.Code, "The new phrase is approved. The old one still works on a device until"}} {
		b.fill("The code", step[0])
		b.fill("I am sure", " ")
		b.press("Approve")
		b.sees(step[1])
	}
	b.lacks("Asks for a new phrase")
	devices[1].Await("has the approval", func(s api.Status) bool { return s.Epoch != asked.Epoch })
	devices[1].UsePhrase(asked.Phrase)
	devices[1].Invite()
}

func TestConsoleSetsAUsersQuota(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	company.Circle(hostile, "laptop")
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.fill("Any part", "img")
	b.sees(hostile)
	b.press(hostile)
	b.sees("like any other")
	b.press("Change their quota")
	b.inspect("quota")
	for _, step := range [][2]string{{"lots", "is not a size"}, {"5GB", "must be larger"}, {"50GB", "by leave of"}} {
		b.fill("Their own quota", step[0])
		b.press("Set the quota")
		b.sees(step[1])
	}
	var quota admin.Quota
	if company.Admin.JSON(&quota, "admin", "quota", hostile); quota.Bytes != 50e9 {
		t.Errorf("the quota is %+v", quota)
	}
}

func TestConsoleShowsRisksAndOffboards(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	company.Admin.Run("admin", "policy", "--depot-size", "0") // A deposited file would be no risk.
	devices := company.Circle(hostile, "laptop", "drawer")
	devices[1].Stop()
	devices[0].Save("draft", "only here")
	company.Admin.Run("admin", "enrol", "newcomer", "--out", w.Path("newcomer.enrol"))

	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.fill("Any part", "img")
	b.sees(hostile)
	b.press(hostile)
	b.sees(runtime.GOOS+"/"+runtime.GOARCH, "unsynced files: 1 (9 B, the oldest saved", "depot: off")
	b.inspect("person")
	b.press("Fleet")
	b.press("Devices")
	b.sees("2 members", "laptop")
	b.lacks("drawer")
	b.eval(`document.getElementById("days").value = "0"`)
	b.press("List them")
	b.sees("Not seen for 0 days", "drawer")
	b.inspect("devices")

	b.press(hostile)
	b.press("Offboard")
	b.sees("2 devices to evict")
	b.inspect("offboard")
	third := w.Node("tablet")
	third.Join(devices[0])
	third.Up()
	third.Await("is on a hub", func(s api.Status) bool { return s.HubConnected })
	b.press("Offboard them")
	b.sees("nothing was done", "3 devices to evict")
	b.press("Offboard them")
	b.sees("is offboarded")
	devices[0].Await("is evicted", func(s api.Status) bool { return s.State == "evicted" })

	b.press("Fleet")
	b.press("Staff")
	b.sees("helpdesk", "active", "newcomer")
	b.lacks(hostile)
	b.inspect("staff")
	b.press("Offboard newcomer")
	b.press("Offboard them")
	b.press("Fleet")
	b.press("Staff")
	b.lacks("newcomer")
}
