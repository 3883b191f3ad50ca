package web

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"lockbox/test/proctest"
)

func TestConsoleClaimsNoMoreThanOneHubCanShow(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(3)
	company.Circle("ana", "laptop")
	b := openPerson(t, w, company.Admin, "ana")
	for _, hub := range company.Hubs[1:] {
		hub.Kill()
	}
	if r := company.Admin.Try(nil, "admin", "hubs"); r.Status != 3 || !strings.Contains(r.Stderr, company.Hubs[1].Addr) {
		t.Errorf("`admin hubs` gives %+v", r)
	}
	b.press("Fleet")
	b.sees("The audit report will be partial")
	b.do(chromedp.Navigate(b.eval(`new URL("audit?format=csv", location).href`))) // as a page from before would
	b.sees("was partial", company.Hubs[2].Addr)
	b.inspect("partial")
	if report := b.fetch("Download it"); !strings.Contains(report, "absent") {
		t.Errorf("the report is %s", report)
	}
	b.openPerson("ana")
	b.press("Offboard")
	b.press("Offboard them")
	b.sees("is not finished", "Not yet accepted: 2 evictions") // the standby's too
	for _, hub := range company.Hubs[1:] {
		hub.Up()
	}
	b.sees("is offboarded")
	b.until(`String(document.querySelectorAll("#content .notice").length)`, "0")
}
