package admin_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

func wantResults(t *testing.T, outcomes []admin.Outcome, want string) {
	t.Helper()
	var got []string
	for _, o := range outcomes {
		got = append(got, o.Result)
	}
	if strings.Join(got, " ") != want {
		t.Fatalf("got %+v, want %s", outcomes, want)
	}
}

func TestEnrollingAStaffList(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		const list = "Team;User\nx;ann@example.com\nx;../ann\nx;__ann\ny;\ny;ANN@example.com\ny;con\n"
		dir := filepath.Join(t.TempDir(), "out")
		enrol := func(dryRun bool) []admin.Outcome {
			outcomes, err := o.Admin.Staff.EnrolAll(t.Context(), strings.NewReader(list), dir, admin.DefaultLifetime, dryRun)
			o.Check(err)
			return outcomes
		}
		wantResults(t, enrol(true), "planned planned planned bad repeated planned")
		if _, err := os.Stat(dir); err == nil {
			t.Fatal("a dry run wrote")
		}
		outcomes := enrol(false)
		wantResults(t, outcomes, "done done done bad repeated done")
		for _, row := range outcomes[:3] {
			data, err := os.ReadFile(row.File)
			o.Check(err)
			if e, err := org.ParseEnrolment(data); err != nil || e.Cert.Name != row.User || filepath.Dir(row.File) != dir {
				t.Fatalf("%+v: %v", row, err)
			}
		}
		o.Check(os.WriteFile(outcomes[1].File, []byte("notes"), 0o600))
		wantResults(t, enrol(false), "already bad already bad repeated already")
	})
}

func TestRepeatingAListSparesTheReplacement(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		ann := o.Circle("ann", "desk", "laptop")
		o.Circle("bob", "b1", "b2", "b3")
		const list = "user,device\nann,laptop\nbob,b2\nbob,b3\nBob,B2\nbob,b9\nzed,pc\n"
		plan := func() *admin.Plan {
			p, err := o.Admin.Evictor.PlanEvictions(t.Context(), strings.NewReader(list))
			o.Check(err)
			return p
		}
		p := plan()
		wantResults(t, p.Outcomes, "planned planned planned repeated bad bad")
		if o.Pass(0); ann[0].Log().Len() != 2 {
			t.Fatal("planning changed the log")
		}
		o.Check(o.Admin.Evictor.EvictAll(t.Context(), p))
		wantResults(t, p.Outcomes, "done done done repeated bad bad")

		o.Pass(0)
		replacement := o.Join(ann[0], "laptop")
		p = plan()
		o.Check(o.Admin.Evictor.EvictAll(t.Context(), p))
		wantResults(t, p.Outcomes, "bad already already repeated bad bad")
		if all, err := o.Admin.Evictor.Evictions(t.Context(), ""); len(all) != 3 || !replacement.Connected() {
			t.Fatalf("the evictions are %+v, %v", all, err)
		}
	})
}

func TestAListWarnsOfTheLastDevice(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "only")
		o.Circle("bob", "b1", "b2") // Neither row alone would leave him with none.
		o.Circle("cat", "c1", "c2", "c3")
		p, err := o.Admin.Evictor.PlanEvictions(t.Context(), strings.NewReader("user,device\nann,only\nbob,b1\nbob,b2\ncat,c3\n"))
		o.Check(err)
		for _, row := range p.Outcomes {
			if strings.Contains(strings.Join(row.Warnings, " "), "No member would be left") != (row.User != "cat") {
				t.Errorf("got %+v", row)
			}
		}
	})
}
