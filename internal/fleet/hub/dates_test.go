package hub_test

import (
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/unlock"
	"lockbox/test/hubtest"
)

func TestALockCountsOnlyIfEveryRunHasEnded(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g, home := guard(t, o, o.Circle("ann", "laptop")...), disk.Dir(t.TempDir())
		start := func() *unlock.Runs {
			o.Pass(time.Second)
			g.request.Spell = share.NewSpell()
			g.expectOpens(true)
			runs := unlock.BeginRun(home, "")
			runs.Tell(t.Context(), g.hubs, g.Key)
			return runs
		}
		lock := func(runs *unlock.Runs) {
			word := share.Locked{Home: g.hubs.Home, Spell: g.request.Spell.Name(), Ended: runs.End()}
			o.Check(g.hubs.Report(t.Context(), share.Sign(word, g.Key)))
		}
		want := func(state string) {
			t.Helper()
			if l := must.Get(o.Admin.Locking.Locks(t.Context(), "ann", ""))[0]; l.State != state {
				t.Fatal(l.Summary)
			}
		}
		start().End() // with no network
		lock(start())
		want(admin.Locked)

		runs := start()
		o.Hubs[0].Stop() // It misses the end, and is no keeper by the next start.
		lock(runs)
		restart(o, o.Hubs[0])
		g.addKeepers(3)
		lock(start())
		lock(start())
		want(admin.Locked)

		start() // and never ends
		for range 10 {
			lock(start())
		}
		want(admin.Unknown)
		o.Evict("ann", "laptop")
		must.Get(must.Get(o.Admin.Fleet.Audit(t.Context())).Check(o.Admin.Hubs().Root))
	})
}

func TestAContactFromTheFutureHidesNoTrueOne(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		device, root, now := o.Circle("ann", "laptop")[0], o.Admin.Hubs().Root, time.Now()
		at := func(when time.Time, version string) *dossier.Update {
			condition := &dossier.Condition{Version: version, System: "linux", Stamp: when.UnixNano()}
			contact := dossier.Contact{Device: device.ID, Time: when.Unix(), Condition: condition}
			return &dossier.Update{Records: device.Log().Since(nil), Contacts: []dossier.Contact{contact}}
		}
		future := at(now.AddDate(1, 0, 0), "old")
		d, _, _ := dossier.New(device.Log().ID()).Merge(root, *future) // while the clock is wrong
		d, _, _ = d.AsOf(now).Merge(root, *at(now, "new"))
		d, _, _ = d.Merge(root, future.AsOf(now))
		if c := d.Contact(device.ID); c.Time != now.Unix() || c.Condition.Version != "new" {
			t.Errorf("the contact is %+v", c)
		}
	})
}
