package web

import (
	"testing"

	"lockbox/test/proctest"
)

func TestConsoleShowsWhatWaitsForASecondAdmin(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company, desk := w.Org(1), w.Node("desk")
	company.Circle("ana", "laptop")
	company.Admin.Run("admin", "add", "desk", "--role", "helpdesk", "--out", w.Path("desk.key"))
	desk.Run("admin", "accept", w.Path("desk.key"))
	b := openPerson(t, w, desk, "ana")
	b.press("Offboard")
	b.press("Offboard them")
	b.sees("waits for a second admin")
	b.press("Requests")
	b.sees("offboard 1 user: ana", "lockbox admin approve")
	b.inspect("approvals")
}
