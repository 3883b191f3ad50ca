package admin_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/admin/sheet"
	"lockbox/test/hubtest"
)

// wantRows checks an audit, and compares its rows of one kind.
func wantRows(t *testing.T, o *hubtest.Org, kind string, want ...string) {
	t.Helper()
	report, err := o.Admin.Fleet.Audit(t.Context())
	o.Check(err)
	_, err = report.Check(o.Admin.Hubs().Root)
	o.Check(err)
	var got []string
	for _, r := range report.Rows {
		if r.Kind == kind {
			got = append(got, strings.Join([]string{r.User, r.Device, r.By, r.State}, "/"))
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Fatalf("the audit's %s rows are %q, want %q", kind, got, want)
	}
}

// enrol returns an enrolment that the hubs have heard of.
func enrol(t *testing.T, o *hubtest.Org, user string, lifetime time.Duration) []byte {
	t.Helper()
	file, err := o.Admin.Staff.EnrolFor(user, lifetime)
	o.Check(err)
	announce(t, o)
	return file
}

func announce(t *testing.T, o *hubtest.Org) {
	t.Helper()
	if unheard := o.Admin.Operator.Announce(t.Context()); unheard != nil && unheard.All {
		t.Fatal(unheard)
	}
}

// found starts a new circle's first device.
func found(o *hubtest.Org, name string, enrolment []byte) *hubtest.Device {
	d, err := hubtest.Found(name, enrolment)
	o.Check(err)
	o.Start(d)
	o.Pass(time.Second)
	return d
}

func wantRefused(t *testing.T, d *hubtest.Device, why string) {
	t.Helper()
	wantError(t, d.Status().Err, why)
}

func wantConnected(t *testing.T, devices ...*hubtest.Device) {
	t.Helper()
	for _, d := range devices {
		if !d.Connected() {
			t.Fatalf("%s has no hub: %v", d.Name, d.Status().Err)
		}
	}
}

func offboard(t *testing.T, o *hubtest.Org, user string) (*admin.Leaver, error) {
	t.Helper()
	l, err := o.Admin.Staff.PreviewOffboarding(t.Context(), user)
	o.Check(err)
	defer o.Pass(time.Second)
	return l, o.Admin.Staff.Offboard(t.Context(), l)
}

// blackout empties every hub, and has the admin refill them.
func blackout(t *testing.T, o *hubtest.Org) {
	t.Helper()
	for _, h := range o.Hubs {
		h.Stop()
		h.Empty()
	}
	for _, h := range o.Hubs {
		h.Start()
	}
	o.Pass(5 * time.Second)
	_, err := o.Admin.Operator.Refill(t.Context())
	o.Check(err)
}

func TestALeaverStaysOut(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		file, spare := enrol(t, o, "Ann", time.Hour), o.Unlisted("ann")
		desk := found(o, "desk", file)
		away, second, bob := o.Join(desk, "away"), found(o, "second", file), o.Circle("bob", "pc")[0]
		away.Stop()
		l, err := offboard(t, o, "ANN")
		if o.Start(away); err != nil || len(l.Evictions) != 3 || l.Enrolments != 1 {
			t.Fatalf("got %+v, %v", l, err)
		}
		for _, d := range []*hubtest.Device{desk, away, second} {
			if d.Log().Live(d.ID) {
				t.Errorf("%s has not heard", d.Name)
			}
		}
		wantRefused(t, found(o, "again", file), "offboarded")
		wantRefused(t, found(o, "older", spare), "offboarded")
		if l, err = offboard(t, o, "ann"); err != nil || !l.Already || len(l.Evictions) != 0 {
			t.Fatalf("a second time gives %+v, %v", l, err)
		}
		wantRows(t, o, "ending", "Ann//admin Example/offboarded")
		wantRows(t, o, "join", "Ann/away/owner, on desk/joined", "Ann/desk/enrolment by admin Example/founded",
			"Ann/second/enrolment by admin Example/founded", "bob/pc/enrolment by admin Example/founded")

		blackout(t, o)
		wantRefused(t, found(o, "later", file), "offboarded")
		wantConnected(t, bob, found(o, "rehired", enrol(t, o, "ann", time.Hour)))
		wantRefused(t, found(o, "still", file), "offboarded")
		_, err = o.Admin.Staff.PreviewOffboarding(t.Context(), "anne")
		wantError(t, err, "check the name")
	})
}

func TestALeaverGainsNothingFromAHubThatHadNotHeard(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		file := enrol(t, o, "ann", time.Hour)
		o.Cut("hub3", "hub1", "hub2", "admin")
		o.Cut("sneak", "hub1", "hub2")
		o.Pass(20 * time.Second)
		if _, err := offboard(t, o, "ann"); !admin.IsWaiting(err) || !strings.Contains(err.Error(), "hub3:7400") {
			t.Fatal(err)
		}
		sneak := found(o, "sneak", file)
		o.Pass(20 * time.Second)
		wantConnected(t, sneak)
		o.Heal()
		o.Pass(30 * time.Second)
		wantRefused(t, sneak, "offboarded")
		if l, err := offboard(t, o, "ann"); err != nil || len(l.Evictions) != 1 {
			t.Fatalf("got %+v, %v", l, err)
		}
	})
}

func TestAListOfLeaversSparesWhoeverIsBack(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "a1", "a2")
		enrol(t, o, "bob", time.Hour)
		run := func(want string) {
			t.Helper()
			p, err := o.Admin.Staff.PlanOffboarding(t.Context(), strings.NewReader("user\nann\nbob\nBOB\nzed\n"))
			o.Check(err)
			o.Check(o.Admin.Staff.OffboardAll(t.Context(), p))
			wantResults(t, p.Outcomes, want)
		}
		run("done done repeated bad")
		outcomes, err := o.Admin.Staff.EnrolAll(t.Context(), strings.NewReader("user\nann\ncat\n"), t.TempDir(), time.Hour, false)
		o.Check(err)
		wantResults(t, outcomes, "bad done")
		back := found(o, "a3", enrol(t, o, "ann", time.Hour))
		run("bad already repeated bad")
		wantConnected(t, back)
	})
}

func TestEndedEnrolmentsKeepTheirCircles(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		old, leaked := o.Unlisted("ann"), enrol(t, o, "ann", time.Hour)
		desk := found(o, "desk", old)
		list, err := o.Admin.Staff.Enrolments(t.Context(), "ann")
		o.Check(err)
		end := func(id string) {
			_, err := o.Admin.Staff.EndEnrolments(t.Context(), "ann", id)
			o.Check(err)
			announce(t, o)
		}
		end(list[0].ID[:8])
		wantRefused(t, found(o, "thief", leaked), "ended")
		second := found(o, "second", old)
		end("")
		wantRefused(t, found(o, "third", old), "ended")
		desk.Stop()
		blackout(t, o)
		o.Start(desk)
		o.Pass(5 * time.Second)
		wantConnected(t, desk, second, o.Join(desk, "laptop"))
	})
}

func TestEnrolmentsExpire(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		ann, bob := enrol(t, o, "ann", time.Minute), enrol(t, o, "bob", time.Minute)
		enrol(t, o, "cat", time.Hour)
		desk := found(o, "desk", ann)
		o.Pass(2 * time.Minute)
		// The first record of these circles is dated long before the expiry.
		late := found(o, "late", bob)
		wantRefused(t, late, "expired")
		wantRefused(t, found(o, "second", ann), "expired")
		list, err := o.Admin.Staff.Enrolments(t.Context(), "")
		o.Check(err)
		list = slices.DeleteFunc(list, func(e admin.Enrolment) bool { return !e.NeverStarted() })
		if len(list) != 2 || list[0].User != "bob" || list[0].State != admin.EnrolmentExpired || list[1].State != admin.EnrolmentOpen {
			t.Fatalf("those who never started are %+v", list)
		}
		enrol(t, o, "bob", time.Hour)
		o.Pass(2 * time.Minute)
		wantConnected(t, late)

		desk.Stop()
		blackout(t, o)
		o.Start(desk)
		o.Pass(5 * time.Second)
		wantConnected(t, desk)
		if _, err := o.Admin.Staff.Enrolments(t.Context(), "zed"); !errors.Is(err, admin.ErrNoUser) {
			t.Fatal(err)
		}
	})
}

func TestAPreviewAfterALossOfDisksDoesNotRuleOutDevices(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "laptop")[0].Stop()
		o.Pass(5 * time.Second)
		blackout(t, o)
		o.Pass(time.Minute)
		l, err := o.Admin.Staff.PreviewOffboarding(t.Context(), "ann")
		if o.Check(err); l.Partial == nil || len(l.Warnings) != 1 {
			t.Errorf("the preview is %+v", l)
		}
	})
}

func TestSomeoneWhoseEnrolmentIsNotListedIsAPersonInAList(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk")
		o.Circle("zoe", "desk")
		found(o, "pc", o.Unlisted("Bob"))
		p, err := o.Admin.Staff.PlanOffboarding(t.Context(), strings.NewReader("user\nann\nbob\nzoe\n"))
		if err != nil || slices.ContainsFunc(p.Outcomes, func(row admin.Outcome) bool { return row.Result != admin.Planned }) {
			t.Errorf("got %+v, %v", p, err)
		}
		if p, err := o.Admin.Staff.PlanOffboarding(t.Context(), strings.NewReader("user\nann\nSTAYING\nbob\n")); !errors.Is(err, sheet.ErrTitle) {
			t.Errorf("below a title, got %+v, %v", p, err)
		}
	})
}
