package admin_test

import (
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestAStaffListOfLoginsCanGainNewcomers(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		dir := t.TempDir()
		enrol := func(rows, want string) {
			outcomes, err := o.Admin.Staff.EnrolAll(t.Context(), strings.NewReader("user,job,manager\n"+rows), dir, admin.DefaultLifetime, false)
			o.Check(err)
			wantResults(t, outcomes, want)
		}
		enrol("bob,clerk,eve\neve,chief,\n", "done done")
		enrol("bob,clerk,eve\nkim,clerk,lou\nlou,clerk,eve\nmax,sales manager,lou\neve,chief,\n", "already done done done already")
	})
}
