package web

import (
	"testing"

	"lockbox/test/proctest"
)

func TestConsoleSaysWhoHasNoDeviceAndWhoIsOutOfContact(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	laptop := company.Circle("ana", "laptop")[0]
	company.Admin.Run("admin", "enrol", "newcomer", "--out", w.Path("newcomer.enrol"))
	b := openPerson(t, w, appoint(w, company, "desk", "helpdesk"), "ana")
	b.sees("online")
	b.lacks("out of contact")
	laptop.Stop()
	b.sees("out of contact since", "later work is uncounted")

	b.press("People")
	b.fill("Any part", "newc")
	b.sees("enrolled, no device known")
	b.press("newcomer")
	b.sees("They are enrolled, and no device of theirs has reached a hub")

	company.Admin.Run("admin", "revoke", "desk")
	b.sees("has been revoked, and the console can do nothing more")
	b.lacks("comes back by itself")
}

func TestConsoleOffersNoApprovalWithTooFewHubs(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(3)
	company.Circle("ana", "laptop")
	company.Circle("bob", "tablet")
	desk := appoint(w, company, "desk", "helpdesk")
	approved, waiting := ask(t, desk, "offboard", "ana"), ask(t, desk, "offboard", "bob")
	company.Admin.Run("admin", "approve", approved, "--yes")
	company.Hubs[0].Kill()
	company.Hubs[1].Kill()
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.reloadsTo("review?id="+approved, "It was approved by")
	b.lacks("Approve and")
	b.reloadsTo("review?id="+waiting, "fewer than half of the hubs answer")
	b.lacks("Approve and")
}
