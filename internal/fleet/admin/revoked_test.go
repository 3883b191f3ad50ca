package admin_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

// foundAt is found with a date.
func foundAt(o *hubtest.Org, unix int64, name string, enrolment []byte) *hubtest.Device {
	d := must.Get(hubtest.FoundAt(unix, name, enrolment))
	o.Start(d)
	o.Pass(time.Second)
	return d
}

func TestARevokedAdminFoundsNoCircle(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		announce(t, o)
		var key []byte
		o.Check(o.Admin.Colleagues.Add("sam", func(file []byte) error { key = file; return nil }))
		home := o.Config(t.TempDir())
		home.Network = o.Host("sam")
		sam := o.Keep(admin.Accept(home, key))
		announced := must.Get(sam.Staff.Enrol("bob"))
		if unheard := sam.Operator.Announce(t.Context()); unheard != nil {
			t.Fatal(unheard)
		}
		o.Cut("sam", "hub1", "hub2", "hub3")
		o.Pass(5 * time.Second)
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		o.Pass(5 * time.Second)
		wantConnected(t, found(o, "pc", announced), found(o, "desk", enrol(t, o, "ann", time.Hour)))
		late := found(o, "laptop", must.Get(sam.Staff.Enrol("ann")))
		wantRefused(t, late, "revoked before a hub had heard")
		for _, date := range []time.Time{time.Now(), time.Now().AddDate(-1, 0, 0)} {
			wantRefused(t, foundAt(o, date.Unix(), "tablet", must.Get(sam.Staff.Enrol("cy"))), "revoked before a hub had heard")
		}

		enrol(t, o, "ann", time.Hour) // It may have been written honestly, with no hub in reach.
		late.Stop()
		o.Start(late)
		wantConnected(t, late)
	})
}

func TestARevokedAdminFoundsNoCircleAtEmptiedHubs(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		announce(t, o)
		var key []byte
		o.Check(o.Admin.Colleagues.Add("sam", func(file []byte) error { key = file; return nil }))
		home := o.Config(t.TempDir())
		home.Network = o.Host("sam")
		sam := o.Keep(admin.Accept(home, key))
		honest := must.Get(sam.Staff.Enrol("bob"))
		if unheard := sam.Operator.Announce(t.Context()); unheard != nil {
			t.Fatal(unheard)
		}
		o.Cut("sam", "hub1", "hub2", "hub3")
		foundNow := func(user string) *hubtest.Device {
			d := must.Get(hubtest.FoundAt(time.Now().Unix(), user, must.Get(sam.Staff.Enrol(user))))
			o.Start(d)
			o.Pass(time.Second)
			return d
		}
		served := []*hubtest.Device{foundNow("cat"), found(o, "undated", must.Get(sam.Staff.Enrol("dan")))} // No notice lists these.
		wantConnected(t, served...)
		for _, d := range served {
			d.Stop()
		}
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		o.Pass(time.Minute)
		for _, h := range o.Hubs {
			h.Stop()
			h.Empty()
		}
		for _, h := range o.Hubs {
			h.Start()
		}
		o.Pass(time.Minute)
		must.Get(o.Admin.Operator.Refill(t.Context()))
		wantConnected(t, found(o, "pc", honest))
		wantRefused(t, foundNow("ann"), "revoked before a hub had heard")
		for _, d := range served {
			o.Start(d)
		}
		o.Pass(time.Second)
		wantBackOnceEnrolled(t, o, served...)
	})
}

// wantBackOnceEnrolled checks that some circles are refused until their users are enrolled again, and not when those files expire.
func wantBackOnceEnrolled(t *testing.T, o *hubtest.Org, devices ...*hubtest.Device) {
	t.Helper()
	for _, d := range devices {
		wantRefused(t, d, "revoked before a hub had heard")
		enrol(t, o, d.Log().Enrolment().Name, time.Minute)
		d.Stop()
		o.Start(d)
	}
	o.Pass(5 * time.Minute)
	wantConnected(t, devices...)
}

// revocableAdmin returns an admin whom no hub can hear.
func revocableAdmin(t *testing.T, o *hubtest.Org) *admin.Admin {
	sam := adminOn(t, o, "sam")
	o.Cut("sam", "hub1", "hub2", "hub3")
	o.Pass(5 * time.Second)
	return sam
}

func TestHubsThatTookARevokedAdminsCircleUnawaresStopServingIt(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		sam := revocableAdmin(t, o)
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		o.Cut("admin", "hub1", "hub2", "hub3")
		o.Pass(5 * time.Second)
		emptyHubs(o)
		var taken []*hubtest.Device
		for _, date := range []int64{0, time.Now().AddDate(-1, 0, 0).Unix(), time.Now().Unix()} {
			taken = append(taken, foundAt(o, date, "laptop", must.Get(sam.Staff.Enrol(fmt.Sprint("ann", date)))))
		}
		wantConnected(t, taken...)
		o.Check(sam.Close())
		o.Heal()
		o.Pass(time.Minute)
		must.Get(o.Admin.Operator.Refill(t.Context()))
		o.Pass(time.Minute)
		for _, d := range taken {
			wantRefused(t, d, "revoked before a hub had heard")
		}
	})
}

func TestARevocationSparesTheCirclesThatTheHubsWereServing(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		served := found(o, "laptop", must.Get(revocableAdmin(t, o).Staff.Enrol("ann")))
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		for _, h := range o.Hubs {
			h.Stop()
			h.Empty()
			h.Start()
			o.Pass(time.Minute)
		}
		wantConnected(t, served)
	})
}

func TestAHubThatIsCutOffTakesNoRevokedAdminsCircle(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		sam := revocableAdmin(t, o)
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		o.Pass(5 * time.Second)
		o.Hubs[1].Stop()
		o.Hubs[2].Stop()
		o.Pass(time.Minute)
		d := foundAt(o, 0, "laptop", must.Get(sam.Staff.Enrol("ann")))
		o.Pass(time.Minute)
		o.Hubs[1].Start()
		o.Hubs[2].Start()
		o.Pass(2 * time.Minute)
		wantRefused(t, d, "revoked before a hub had heard")
	})
}

func TestAfterALossOfDisksAndARotationNoDateClearsACircle(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		announce(t, o)
		home := o.Config(t.TempDir())
		home.Network = o.Host("copy")
		o.Check(os.CopyFS(home.Home, os.DirFS(o.Home)))
		o.Cut("copy", "hub1", "hub2", "hub3")
		unlisting := o.Keep(admin.Open(home)).Staff // as 0.1.0 was
		enrol(t, o, "dee", time.Hour)               // Its date shows that the organisation is older than the next disks.
		served := []*hubtest.Device{found(o, "ann", must.Get(unlisting.Enrol("ann"))), foundAt(o, time.Now().Unix(), "bob", must.Get(unlisting.Enrol("bob")))}
		wantConnected(t, served...)
		for _, d := range served {
			d.Stop()
		}
		loseEveryDisk(o)
		o.Pass(time.Minute)
		must.Get(o.Admin.Operator.Refill(t.Context()))
		o.Check(o.Admin.Close())
		must.Get(admin.RotateRoot(t.Context(), o.Config(o.Home), func(admin.Handover) error { return nil }))
		o.Pass(time.Minute)
		for _, d := range served {
			o.Start(d)
		}
		o.Pass(5 * time.Second)
		wantRefused(t, foundAt(o, 0, "cy", must.Get(unlisting.Enrol("cy"))), "revoked before a hub had heard")
		o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
		wantBackOnceEnrolled(t, o, served...)
	})
}

func TestDisksThatWereReplacedInTurnExcuseNoRevokedAdmin(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		var key []byte
		o.Check(o.Admin.Colleagues.Add("sam", func(file []byte) error { key = file; return nil }))
		home := o.Config(t.TempDir())
		home.Network = o.Host("sam")
		sam := o.Keep(admin.Accept(home, key))
		o.Cut("sam", "hub1", "hub2", "hub3")
		wantConnected(t, found(o, "desk", enrol(t, o, "ann", time.Hour)))
		for _, h := range o.Hubs {
			h.Stop()
			h.Empty()
			h.Start()
			o.Pass(time.Minute)
		}
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		o.Pass(5 * time.Second)
		wantRefused(t, found(o, "laptop", must.Get(sam.Staff.Enrol("cy"))), "revoked before a hub had heard")
	})
}

func TestARevokedAdminFoundsNothingByWayOfAHubThatIsCutOff(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		sam := adminOn(t, o, "sam")
		honest := must.Get(sam.Staff.Enrol("bob"))
		must.Get(sam.Colleagues.Admins(t.Context()))
		o.Cut("hub1", "hub2", "hub3", "admin")
		for _, host := range []string{"sam", "early"} {
			o.Cut(host, "hub2", "hub3")
		}
		o.Pass(time.Minute)
		_ = o.Admin.Colleagues.Revoke(t.Context(), "sam") // It says that one hub has not been asked.
		o.Pass(5 * time.Second)
		late := must.Get(sam.Staff.Enrol("ann"))
		backdated := must.Get(sam.Staff.Enrol("cy"))
		_ = sam.Operator.Announce(t.Context())
		early := foundAt(o, time.Now().Add(-time.Hour).Unix(), "early", backdated)
		o.Pass(time.Minute)
		wantConnected(t, early)
		o.Check(sam.Close())
		o.Heal()
		o.Pass(2 * time.Minute)
		wantRefused(t, early, "revoked before a hub had heard")
		wantRefused(t, found(o, "laptop", late), "revoked before a hub had heard")
		wantConnected(t, found(o, "pc", honest))
	})
}

func TestARevocationAtEmptiedHubsVoidsNothingThatAColleagueBringsBack(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		sam, kim := adminOn(t, o, "sam"), adminOn(t, o, "kim")
		o.Check(o.Admin.Close()) // The root key's home is off most of the time.
		honest := must.Get(sam.Staff.Enrol("ann"))
		for _, a := range []*admin.Admin{sam, kim} {
			must.Get(a.Colleagues.Admins(t.Context()))
		}
		laptop := found(o, "laptop", honest)
		wantConnected(t, laptop)
		laptop.Stop()
		o.Check(sam.Close())
		o.Cut("kim", "hub1", "hub2", "hub3")
		o.Pass(time.Minute)
		emptyHubs(o)

		o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
		if err := o.Admin.Colleagues.Revoke(t.Context(), "sam"); !errors.Is(err, admin.ErrUnclosed) {
			t.Errorf("the first revocation says %v", err)
		}
		o.Heal()
		o.Pass(time.Minute)
		must.Get(kim.Operator.Refill(t.Context()))
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		o.Pass(5 * time.Second)
		o.Start(laptop)
		o.Pass(5 * time.Second)
		wantConnected(t, laptop)
	})
}
