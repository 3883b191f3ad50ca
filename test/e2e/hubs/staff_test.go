package hubs

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func refusedFor(why string) func(api.Status) bool {
	return func(s api.Status) bool { return strings.Contains(s.HubError, why) }
}

// initWithNoHub founds a circle that the hubs can refuse only once it runs.
func initWithNoHub(o *proctest.Org, n *proctest.Node, enrolment string) {
	for _, hub := range o.Hubs {
		hub.Stop()
		defer hub.Up()
	}
	n.Init("--enrol", enrolment)
}

func TestALeaversEnrolmentFoundsNothing(t *testing.T) {
	w, o := newOrg(t, 2)
	laptop := o.Circle("ann", "laptop")[0]
	wantExit(t, o.Admin.Try(nil, "admin", "offboard", "ann"), 2, "--yes")
	leavers := w.WriteFile("leavers.csv", "user\nAnn\nTotal\n")
	o.Admin.Run("admin", "offboard", "ann", "--dry-run")
	if s := laptop.Status(); s.State != "member" {
		t.Fatalf("before any confirmation the laptop is %s", s.State)
	}
	wantExit(t, o.Admin.Try(nil, "admin", "offboard", "--from", leavers, "--yes"), 1, "line 3")
	laptop.Await("is evicted", func(s api.Status) bool { return s.State == "evicted" })
	laptop.Stop()
	wantExit(t, laptop.Try(nil, "init", "--name", "again", "--enrol", w.Path("ann.enrol")), 1, "offboarded")
	initWithNoHub(o, laptop, w.Path("ann.enrol"))
	laptop.Up()
	laptop.Await("is refused", refusedFor("offboarded"))
}

func TestEnrolmentsExpireAndEnd(t *testing.T) {
	w, o := newOrg(t, 1)
	wantExit(t, o.Admin.Try(nil, "admin", "enrol", "ann", "--days", "0", "--out", w.Path("none")), 2, "--days")
	staff := w.WriteFile("staff.csv", "user\nann@example.com\nErr:502\nAnn Lee <ann@example.com>\nSales\n")
	for _, line := range []string{"line 3", "line 4", "line 5"} {
		wantExit(t, o.Admin.Try(nil, "admin", "enrol", "--from", staff, "--days", "0.000001", "--out", w.Path("out")), 1, line)
	}
	w.Eventually("the enrolment expires", func() error {
		var list []admin.Enrolment
		if o.Admin.JSON(&list, "admin", "enrolments", "--never-started"); len(list) != 1 || list[0].State != admin.EnrolmentExpired {
			return fmt.Errorf("the enrolments are %+v", list)
		}
		return nil
	})
	wantExit(t, w.Node("late").Try(nil, "init", "--name", "late", "--enrol", w.Path("out/ann@example.com.enrol")), 1, "expired")

	desk := o.Circle("bob", "desk")[0]
	o.Admin.Run("admin", "enrolments", "end", "bob")
	second := w.Node("second")
	wantExit(t, second.Try(nil, "init", "--name", "second", "--enrol", w.Path("bob.enrol")), 1, "ended")
	initWithNoHub(o, second, w.Path("bob.enrol"))
	second.Up()
	second.Await("is refused", refusedFor("ended"))
	desk.Stop()
	desk.Up()
	desk.Await("is on a hub", func(s api.Status) bool { return s.HubConnected })
}

func TestAdminsSeeEachDevicesCondition(t *testing.T) {
	w, o := newOrg(t, 1)
	d := o.Circle("ann", "laptop", "drawer")
	d[1].Stop()
	d[0].Save("draft", "only here")
	var version struct{ Version string }
	d[0].JSON(&version, "version")
	want := func(name string, unsynced int, flags ...string) {
		w.Eventually("the admin sees "+name, func() error {
			var devices []admin.Device
			o.Admin.JSON(&devices, append([]string{"admin", "devices"}, flags...)...)
			if len(devices) != 1 || devices[0].Name != name || devices[0].Version != version.Version ||
				devices[0].System != runtime.GOOS+"/"+runtime.GOARCH || *devices[0].Unsynced != unsynced {
				return fmt.Errorf("the devices are %+v", devices)
			}
			return nil
		})
	}
	want("laptop", 1, "--unsynced")
	want("drawer", 0, "--not-seen", "0")
	d[0].Stop()
	o.Hubs[0].Stop()
	o.Hubs[0].Up()
	want("laptop", 1, "--unsynced")
	if out := o.Admin.Run("admin", "devices", "--not-seen", "1"); strings.Contains(out, "ann") {
		t.Errorf("not seen for a day: %s", out)
	}
}

func TestARevocationNamesAHubThatIsDown(t *testing.T) {
	w, o := newOrg(t, 3)
	o.Admin.Run("admin", "add", "sam", "--out", w.Path("sam.key"))
	o.Hubs[2].Stop()
	wantExit(t, o.Admin.Try(nil, "admin", "revoke", "sam"), 3, o.Hubs[2].Addr)
	o.Hubs[2].Up()
	insist(w, o, "admin", "admins")
	var admins []admin.Colleague
	if o.Admin.JSON(&admins, "admin", "admins"); len(admins) != 2 || admins[0].Revoked || !admins[1].Revoked {
		t.Errorf("the admins are %+v", admins)
	}
}

func TestNobodyIsEnrolledIfTheFileCannotBeMade(t *testing.T) {
	w, o := newOrg(t, 1)
	for _, out := range []string{w.Path("missing/ann.enrol"), filepath.Dir(w.Path("ann.enrol"))} {
		wantExit(t, o.Admin.Try(nil, "admin", "enrol", "ann", "--out", out), 1, filepath.Dir(w.Path("ann.enrol")))
	}
	if closed := w.Path("closed"); os.Getuid() > 0 { // Root can write anywhere.
		if err := os.Mkdir(closed, 0o500); err != nil {
			t.Fatal(err)
		}
		wantExit(t, o.Admin.Try(nil, "admin", "enrol", "--from", w.WriteFile("staff.csv", "user\nbob\n"), "--out", closed), 1, closed)
	}
	var list []admin.Enrolment
	if o.Admin.JSON(&list, "admin", "enrolments"); len(list) != 0 {
		t.Errorf("enrolled: %+v", list)
	}
}
