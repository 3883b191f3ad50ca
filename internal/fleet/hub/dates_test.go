package hub_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub/wal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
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

func TestADateFromTheFutureIsNotBelievedAfterItsTime(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		device, hub, future := o.Circle("ann", "laptop")[0], o.Hubs[0], time.Now().Add(10*time.Minute)
		device.Stop()
		hub.Stop()
		log, _, err := wal.Open(hub.Disk, func([]byte, bool) error { return nil })
		o.Check(err)
		wrong := dossier.Update{Circle: device.Log().ID(), Contacts: []dossier.Contact{{Device: device.ID, Time: future.Unix()}}}
		log.Append(wire.Encode(0, &wire.Push{Update: wrong}))
		ended, end := context.WithCancel(t.Context())
		end()
		o.Check(log.Run(ended, nil))

		hub.Start()
		o.Pass(11 * time.Minute)
		hub.Stop()
		hub.Start()
		o.Pass(time.Minute)
		if heard := must.Get(o.Admin.Fleet.Devices(t.Context(), "ann"))[0].LastContact; heard.Unix() >= future.Unix() {
			t.Errorf("the laptop, which stayed off, was last heard at %v", heard)
		}
	})
}

// storeAsEarlier gives a stopped hub the store of a release that noted no arrivals. Each entry is what a log added to the last.
func storeAsEarlier(t *testing.T, o *hubtest.Org, hub *hubtest.Hub, arrived []int64, logs ...*circle.Log) {
	hub.Empty()
	store, _, err := wal.Open(hub.Disk, func([]byte, bool) error { return nil })
	o.Check(err)
	var heads []circle.RecordID
	for i, log := range logs {
		store.Append(wire.Encode(uint64(arrived[i]), &wire.Push{Update: dossier.Update{Circle: log.ID(), Records: log.Since(heads)}}))
		heads = log.Heads()
	}
	ended, end := context.WithCancel(t.Context())
	end()
	o.Check(store.Run(ended, nil))
}

func TestAnUpgradeMakesNoOldJoinLookLate(t *testing.T) {
	for _, history := range []string{"compacted", "refilled", "entry by entry"} {
		t.Run(history, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				began := time.Now().Unix()
				laptop := must.Get(hubtest.FoundAt(began, "laptop", must.Get(o.Admin.Staff.Enrol("ann"))))
				must.Get(laptop.Admit("desktop"))
				before := laptop.Log()
				o.Pass(time.Minute)
				lost := time.Now()
				o.Pass(time.Minute)
				must.Get(laptop.Admit("backdated"))
				var want []string
				for _, hub := range o.Hubs {
					hub.Stop()
				}
				for _, hub := range o.Hubs[:2] {
					switch history {
					case "compacted":
						storeAsEarlier(t, o, hub, []int64{time.Now().Unix()}, laptop.Log())
					case "refilled":
						storeAsEarlier(t, o, hub, []int64{0}, laptop.Log())
					default:
						storeAsEarlier(t, o, hub, []int64{began, time.Now().Unix()}, before, laptop.Log())
						want = []string{"backdated"}
					}
					hub.Start()
				}
				o.Pass(time.Minute)
				o.Hubs[2].Start()
				o.Pass(time.Minute)
				var got []string
				for _, s := range must.Get(o.Admin.Evictor.Identify(t.Context(), admin.Clue{User: "ann", Device: "laptop", Since: lost})).Suspects {
					got = append(got, s.Label)
				}
				if !slices.Equal(got, want) {
					t.Errorf("the suspects are %q, want %q", got, want)
				}
			})
		})
	}
}
