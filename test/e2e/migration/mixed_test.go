//go:build linux

package migration

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestOldAndNewSayWhichToUpgrade(t *testing.T) {
	needFormat1(t)
	h := thaw(t, archive)
	desktop, laptop := h.nodes["desktop"], h.nodes["laptop"]
	laptop.Program = *format1
	laptop.Up()
	desktop.Up()
	const advice = "laptop runs an older Lockbox"
	desktop.Await("names the old device", func(s api.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p string) bool { return strings.Contains(p, advice) })
	})
	if r := desktop.Try(nil, "doctor"); r.Status == 0 || !strings.Contains(r.Stdout, advice) {
		t.Errorf("doctor gives %+v", r)
	}
	h.Eventually("both logs say so", func() error {
		if !strings.Contains(desktop.Log(), "until it is upgraded") || !strings.Contains(laptop.Log(), "upgrade this device") {
			return errors.New("one does not")
		}
		return nil
	})
	for _, n := range []*node{desktop, laptop} {
		if r := n.Try(strings.NewReader("new"), "put", "-", n.Name, "--timeout=2s"); r.Status == 0 || n.Status().Safe {
			t.Errorf("%s takes the other for a copy: %+v", n.Name, r)
		}
	}

	laptop.Stop()
	laptop.Program = h.Binary
	laptop.Up()
	h.settle(desktop, laptop)
	if s := desktop.Status(); desktop.Cat("laptop") != "new" || laptop.Cat("desktop") != "new" || strings.Contains(strings.Join(s.Problems, ""), advice) {
		t.Errorf("after the upgrade: %+v", s)
	}
}

func TestAnOldDeviceHearsOfEvictionsFromANewHub(t *testing.T) {
	needFormat1(t)
	w := proctest.New(t)
	fresh := w.Binary
	w.Binary = *format1
	org := w.Org(1)
	devices := org.Circle("user", "old", "lost")
	devices[1].Stop()
	hub := org.Hubs[0]
	hub.Stop()
	hub.Program, org.Admin.Program = fresh, fresh
	devices[0].Await("has lost the old hub", func(s api.Status) bool { return !s.HubConnected })
	hub.Up()
	devices[0].Await("has dialled the new hub", func(s api.Status) bool { return s.HubConnected })
	before := devices[0].Status().Epoch
	org.Admin.Run("admin", "evict", "user", "lost", "--yes", "--wait")
	if devices[0].Status().Epoch == before {
		t.Error("the old device has not heard")
	}
}

func TestOldAndNewTellEachOtherOfEvictionsWithNoHub(t *testing.T) {
	needFormat1(t)
	w := proctest.New(t)
	fresh := w.Binary
	w.Binary = *format1
	devices := w.Circle("new", "old", "first", "second")
	upgraded, old := devices[0], devices[1]
	for _, n := range []*proctest.Node{upgraded, devices[2], devices[3]} {
		n.Stop()
	}
	upgraded.Program = fresh
	upgraded.Up()
	for i, evicts := range []*proctest.Node{upgraded, old} {
		evicts.Try(nil, "evict", devices[2+i].Name, "--yes")
		for _, n := range devices[:2] {
			n.Await("has heard", func(s api.Status) bool { return len(s.Members) == 3-i })
		}
	}
}

func TestTheOldProgramOpensWhatTheNewHasOnlyRead(t *testing.T) {
	needFormat1(t)
	h := thaw(t, archive)
	laptop := h.nodes["laptop"]
	laptop.Run("export", h.Path("exported"))
	laptop.Program = *format1
	wantView(t, h.up("laptop")[0], view{Entries: h.Views["laptop"].Entries}) // It thins its history as time passes.
	laptop.Stop()

	laptop.Program = h.Binary
	stop(h.up("laptop")...)
	laptop.Program = *format1
	if r := laptop.Try(nil, "export", h.Path("again")); r.Status == 0 || !strings.Contains(r.Stderr, "upgrade this one") {
		t.Errorf("on a migrated home the old program gives %+v", r)
	}
}

func TestOnlyLogsPassToAnEarlierFormatUntilItIsUpgraded(t *testing.T) {
	for flag, release := range map[string]string{"format2": *format2, "format3": *format3} {
		t.Run(flag, func(t *testing.T) {
			if release == "" {
				t.Skip("only with -" + flag)
			}
			t.Parallel()
			w := proctest.New(t)
			program := w.Binary
			w.Binary = release
			all := w.Circle("new", "old", "lost")
			upgraded, old := all[0], all[1]
			stop(upgraded, all[2])
			old.Save("from-old", "1")
			upgraded.Program = program
			upgraded.Up()
			upgraded.Await("says which to upgrade", func(s api.Status) bool {
				return strings.Contains(strings.Join(s.Problems, ""), "old runs an older Lockbox")
			})
			upgraded.Save("from-new", "2")
			upgraded.Run("evict", "lost", "--yes")
			old.Await("has heard", func(s api.Status) bool { return len(s.Members) == 2 })
			w.Eventually("the old device says so too", func() error {
				if log := old.Log(); !strings.Contains(log, "upgrade this device") {
					return errors.New(log)
				}
				return nil
			})
			if len(list(old)) != 1 || len(list(upgraded)) != 1 {
				t.Errorf("files have passed: the old device has %v, and the new %v", contents(old), contents(upgraded))
			}

			upgraded.Stop()
			upgraded.Program = release
			r := upgraded.Try(nil, "up", "--no-lan", "--listen", upgraded.Addr)
			if r.Status == 0 || !strings.Contains(r.Stderr, "newer Lockbox") {
				t.Errorf("on the upgraded home, the old program gave %+v", r)
			}

			old.Stop()
			for _, n := range all[:2] {
				n.Program = program
				n.Up()
			}
			w.Settle(upgraded, old)
			for _, n := range all[:2] {
				wantSame(t, n.Name, contents(n), map[string]string{"from-old": "1", "from-new": "2"})
			}
		})
	}
}
