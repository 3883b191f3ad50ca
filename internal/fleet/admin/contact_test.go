package admin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

// `admin locks` takes a contact as proof that the device was unlocked then.
func TestAHubsWaitForASilentDeviceIsNoContact(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		o.Circle("anna", "lost")
		o.Pass(time.Minute)
		cut := time.Now()
		o.Cut("lost")
		o.Pass(time.Minute)
		devices, err := o.Admin.Fleet.Devices(t.Context(), "anna")
		o.Check(err)
		if d := devices[0]; d.Online || d.LastContact.After(cut) || cut.Sub(d.LastContact) > 5*time.Second {
			t.Errorf("cut off at %v, it is listed as %+v", cut, d)
		}
	})
}

func TestEvictingADeviceThatHasJustGoneIsNoContact(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		for i := range 16 { // Each goes at another point between two heartbeats.
			name := fmt.Sprint("lost", i)
			o.Circle(name, name)
			o.Pass(time.Minute + time.Duration(i)*wire.Heartbeat/16)
			cut := time.Now()
			o.Cut(name)
			o.Evict(name, name)
			o.Pass(time.Minute)
			devices, err := o.Admin.Fleet.Devices(t.Context(), name)
			o.Check(err)
			if d := devices[0]; d.LastContact.After(cut) {
				t.Errorf("cut off at %v, it was last in contact at %v", cut, d.LastContact)
			}
		}
	})
}

func TestTheOldestWorkAtRiskComesFirstOnEveryPage(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		now := time.Now().Unix()
		for i, user := range []string{"eve", "bob", "dan", "cy", "fay", "ann"} {
			d := o.Circle(user, "laptop")[0]
			d.Stop()
			d.Condition = func() dossier.Condition {
				c := dossier.Condition{Version: "1", System: "linux", Unsynced: 3}
				if user != "ann" {
					c.Deposited, c.Risk = new(uint32(1)), &dossier.Risk{Since: now - 1000 + int64(i), Bytes: 1e9 - (time.Now().Unix() - now), Depot: "full"}
				}
				return c
			}
			o.Start(d)
		}
		o.Pass(20 * time.Second)
		var paged []admin.Device
		for from := range 6 {
			s := &admin.Selection{Sieve: dossier.Sieve{Unsynced: true, ByAge: true}, From: from}
			must.Get(o.Admin.Fleet.Select(t.Context(), 1, s))
			paged = append(paged, s.Devices...)
		}
		all := must.Get(o.Admin.Fleet.Devices(t.Context(), ""))
		admin.SortByRisk(all)
		for _, devices := range [][]admin.Device{paged, all} {
			var users []string
			for _, d := range devices {
				users = append(users, d.User)
			}
			if d := devices[0]; strings.Join(users, " ") != "eve bob dan cy fay ann" || d.AtRiskSince.Unix() != now-1000 || d.AtRiskBytes < 1e8 || d.Depot != "full" || d.OnlyCopies() != 2 {
				t.Errorf("the order is %v, and the first %+v", users, d)
			}
		}
	})
}

func TestDepositedFilesPutNoDeviceAtRisk(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		deposited := map[string]*uint32{"all": new(uint32(3)), "some": new(uint32(2)), "untold": nil}
		for _, d := range o.Circle("ann", "all", "some", "untold") {
			d.Stop()
			listed, _ := d.Log().Device(d.ID)
			d.Condition = func() dossier.Condition {
				return dossier.Condition{Version: "1", System: "linux", Unsynced: 3, Deposited: deposited[listed.Name]}
			}
			o.Start(d)
		}
		o.Pass(time.Minute)
		atRisk := &admin.Selection{Sieve: dossier.Sieve{Unsynced: true}}
		must.Get(o.Admin.Fleet.Select(t.Context(), 10, atRisk))
		if d := atRisk.Devices; atRisk.Total != 2 || len(d) != 2 || d[0].Name != "some" || d[1].Name != "untold" {
			t.Errorf("at risk are %+v", atRisk)
		}
		for name, want := range map[string]string{
			"all":    "it had 3 files in the depot",
			"some":   "it had 1 file on no other device. Evicting it leaves the only copy there. At its last contact it had 2 files in the depot",
			"untold": "it had 3 files on no other device, and did not say how many of them are in the depot",
		} {
			if got := strings.Join(must.Get(o.Admin.Evictor.Preview(t.Context(), "ann", name)).Warnings, " "); !strings.HasPrefix(got, "At its last contact "+want) {
				t.Errorf("%s: %s", name, got)
			}
		}
	})
}
