package admin_test

import (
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
		wantConnected(t, served...)
	})
}

func TestARotationAfterALossOfDisksShutsOutNoCircleThatWasServed(t *testing.T) {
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
		wantConnected(t, served...)
		wantRefused(t, foundAt(o, time.Now().Unix(), "cy", must.Get(unlisting.Enrol("cy"))), "revoked before a hub had heard")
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
