package locking

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestTheAuditOfALargeOrganisationPassesItsCheck(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(3)
	staff := "user\n"
	for i := range 2000 {
		staff += fmt.Sprintf("u%d@example.com\n", i)
	}
	must(t, os.WriteFile(w.Path("staff.csv"), []byte(staff), 0o600))
	company.Admin.Run("admin", "enrol", "--from", w.Path("staff.csv"), "--out", w.Path("enrolments"))
	nextSecond() // so that the policy's row comes after those
	company.Admin.Run("admin", "policy", "--unlock", "hub")
	for _, name := range []string{"audit.csv", "audit.json"} {
		company.Admin.Run("admin", "audit", "--out", w.Path(name))
		company.Admin.Run("admin", "check-audit", w.Path(name))
	}
}

func TestNothingSignedIsNotCalledPending(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 5)
	keepers := o.holders()
	o.stop(o.laptop, o.desktop)
	o.stop(keepers...)
	for _, command := range [][]string{{"evict", "ana", o.laptop.ID}, {"release", "ana", "laptop"}, {"offboard", "ana"}} {
		if r := o.Admin.Try(nil, slices.Concat([]string{"admin"}, command, []string{"--yes"})...); r.Status != 1 {
			t.Errorf("%q gave %+v", command, r)
		}
	}
}

func TestTheAdminSeesWhatAnEvictionWouldSeal(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	o.laptop.Run("unlock", "--offline-for=90d")
	o.awaitSeal(admin.Allowed)
	o.laptop.Run("unlock", "--offline-for=0")
	o.awaitSeal(admin.Sealed)
	o.policy("local", o.laptop)
	o.awaitSeal(admin.Unsealed)
	o.policy("hub", o.laptop)
	o.awaitSeal(admin.Sealed)
	o.laptop.Run("lock")
	if out := o.Admin.Try(nil, "admin", "evict", "ana", "laptop", "--yes").Stdout; !strings.Contains(out, "Its disk is sealed") {
		t.Errorf("evict says %s", out)
	}
	refuses(t, o.laptop, "admin release", "unlock")
	o.Admin.Run("admin", "release", "ana", "laptop", "--yes")
	o.awaitSeal(admin.NotYetSealed)
	o.laptop.Run("unlock")
	o.awaitSeal(admin.Unsealed)
}

func TestAnOffboardedUsersEnrolment(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(3)
	file := w.Path("enrolment")
	company.Admin.Run("admin", "enrol", "ana", "--out", file)
	early, late := w.Node("early"), w.Node("late")
	early.Run("init", "--name", "early", "--enrol", file)
	company.Admin.Run("admin", "offboard", "ana", "--yes")
	refuses(t, late, "has offboarded this user", "init", "--name", "late", "--enrol", file)
	early.Up()
	early.Await("says that the hubs refuse it", func(s api.Status) bool {
		return !s.Safe && strings.Contains(s.Verdict, "has offboarded this user")
	})
}

func TestLeavingUnderThePolicySaysThatItSeals(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	if r := o.laptop.Try(nil, "leave", "--yes"); r.Status != 0 || !strings.Contains(r.Stderr, "leaving seals the files") {
		t.Errorf("leave gave %+v", r)
	}
	if s := o.laptop.Status(); !strings.Contains(s.Verdict, "admin release") {
		t.Errorf("its verdict is %q", s.Verdict)
	}
	o.laptop.Stop()
	refuses(t, o.laptop, "admin release", "export", o.Path("out"))
}
