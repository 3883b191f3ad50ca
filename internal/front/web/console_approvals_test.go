package web

import (
	"testing"

	"lockbox/test/proctest"
)

func TestASecondAdminAnswersInTheConsole(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, desk := w.Org(1), w.Node("desk")
	company.Circle("ana", "laptop")
	company.Admin.Run("admin", "add", "desk", "--role", "helpdesk", "--out", w.Path("desk.key"))
	desk.Run("admin", "accept", w.Path("desk.key"))
	b := openPerson(t, w, desk, "ana")
	b.press("Offboard")
	b.press("Ask a second admin")
	b.sees("waits for a second admin")
	b.press("Requests")
	b.sees("offboard 1 user: ana", "lockbox admin approve")
	b.inspect("approvals")
	b.press("Review")
	b.sees("You cannot approve this")
	b.lacks("Approve and")
	b.press("Withdraw")
	b.sees("withdrawn by desk")
	wantEvictions(t, company, 0)

	desk.Try(nil, "admin", "offboard", "ana", "--yes")
	b = browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.press("Requests")
	b.press("Review")
	b.sees("desk asks to offboard 1 user: ana", "Evicts laptop")
	b.inspect("review")
	b.press("Approve and offboard")
	b.sees("It was approved by", "offboarded")
	b.lacks("Approve and")
	wantEvictions(t, company, 1)
}

func TestConsoleEvictsByASerialNumber(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	laptop := company.Circle("ana", "laptop")[0]
	company.GiveSerial(laptop, "ana", "PF3<B>12")
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.fill("Any part", laptop.ID[:10])
	b.sees("serial number PF3<B>12")
	b.retype("Any part", "PF3<B>13")
	b.sees("Nobody found")
	b.retype("Any part", "pf3<b>12")
	b.sees("serial number PF3<B>12")
	b.inspect("serial")
	b.press("Evict laptop of ana")
	b.press("Evict the last device")
	b.sees("evicted")
	wantEvictions(t, company, 1)
}

func TestAnApprovalInTheConsoleEvictsOnlyWhatItsPageListed(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, desk := w.Org(1), w.Node("desk")
	company.Circle("ana", "laptop")
	company.Admin.Run("admin", "add", "desk", "--role", "helpdesk", "--out", w.Path("desk.key"))
	desk.Run("admin", "accept", w.Path("desk.key"))
	desk.Try(nil, "admin", "offboard", "ana", "--yes")
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.press("Requests")
	b.press("Review")
	b.sees("Evicts laptop")
	company.Circle("ana", "tablet")
	b.press("Approve and offboard")
	b.sees("has changed since the page was drawn", "Evicts tablet")
	wantEvictions(t, company, 0)
}

func TestAnEvictionPastTheLimitCanBeTakenBackInTheConsole(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, desk := w.Org(1), w.Node("desk")
	company.Circle("ana", "laptop")
	company.Admin.Run("admin", "add", "desk", "--role", "helpdesk", "--out", w.Path("desk.key"))
	desk.Run("admin", "accept", w.Path("desk.key"))
	for _, d := range company.Circle("bob", "b1", "b2", "b3", "b4", "b5") {
		desk.Run("admin", "evict", "bob", d.ID, "--yes")
	}
	b := openPerson(t, w, desk, "ana")
	b.press("Evict laptop")
	b.sees("with the role helpdesk")
	b.press("Ask a second admin")
	b.sees("desk asks to evict 1 device of ana", "waits for a second admin")
	b.lacks("was not evicted")
	b.press("Withdraw")
	b.sees("withdrawn by desk")
	wantEvictions(t, company, 5)
}
