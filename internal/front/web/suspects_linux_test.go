package web

import (
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// admitByThief has a stolen device admit a machine, and returns once an honest one has heard.
func admitByThief(w *proctest.World, stolen, honest *proctest.Node, name string) *proctest.Node {
	n := w.Node(name)
	n.Join(stolen)
	n.Up()
	w.Settle(n, honest)
	return n
}

func isAlone(s api.Status) bool { return s.State != "evicted" && len(s.Members) == 1 }

func TestARequestFromTheConsoleHasItsTimeOfLoss(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	devices, desk := company.Circle("ana", "laptop", "desktop"), appoint(w, company, "desk", "helpdesk")
	spendLimit(company, desk, 5)
	lost := nextSecond()
	nextSecond()
	thiefs := admitByThief(w, devices[0], devices[1], "thief-pc")

	b := openPerson(t, w, desk, "ana")
	b.press("Evict laptop")
	b.setTime("#lost", lost)
	b.press("Ask a second admin")
	b.sees("thief-pc is evicted too")
	b.press("Ask a second admin")
	b.sees("waits for a second admin", "thief-pc", "all that the lost one has admitted since")

	admitByThief(w, thiefs, devices[1], "thief-tablet")
	b = browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.press("Requests")
	b.press("Review")
	b.sees("thief-tablet is evicted too", "has the owner phrase")
	b.press("Approve and evict")
	b.sees("It was approved by")
	devices[1].Await("is the only member", isAlone)
}

func TestThePageRemovesWhatALostDeviceHasAdmitted(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	lost := nextSecond()
	nextSecond()
	admitByThief(w, devices[0], devices[1], "thief-pc")
	b := browse(t, w, serve(t, devices[1], "ui"))
	b.press("Remove laptop")
	b.setTime("#lost", lost)
	b.fill("Owner phrase", devices[0].Phrase)
	b.enter()
	b.sees("is evicted too")
	b.inspect("remove-since")
	b.fill("Owner phrase", devices[0].Phrase)
	b.enter()
	b.sees("has your phrase")
	devices[1].Await("is the only member", isAlone)
}

func TestAnOldOffboardingPageSparesSomeoneWhoIsBack(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	company.Admin.Run("admin", "enrol", "ana", "--out", w.Path("first.enrol"))
	b := openPerson(t, w, company.Admin, "ana")
	b.press("Offboard")
	b.sees("What follows")
	company.Admin.Run("admin", "offboard", "ana", "--yes")
	company.Admin.Run("admin", "enrol", "ana", "--out", w.Path("second.enrol"))
	b.press("Offboard them")
	b.sees("has changed since the page was drawn")
	b.lacks("is offboarded")
}
