package locking

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
)

func TestAStolenDiskAndItsSecretOpenNothing(t *testing.T) {
	t.Parallel()
	backUp := func(o *office) {
		if _, born, _ := disk.ReadWithBirth(disk.Dir(o.laptop.Home), "hubs"); born == 0 {
			o.t.Skip("this file system keeps no birth times")
		}
		for _, hub := range o.Hubs {
			o.copy(hub.Home, hub.Home+".backup")
		}
	}
	restore := func(o *office, hubs ...*node) {
		for _, hub := range hubs {
			o.replace(hub, hub.Home+".backup")
		}
		o.start(hubs...)
	}
	// Each evicts the laptop, and returns the hubs that it leaves stopped.
	for name, scene := range map[string]func(o *office) []*node{
		"up": func(o *office) []*node {
			o.evict()
			o.awaitPieces(0)
			return nil
		},
		"up, and the owner evicts": func(o *office) []*node {
			o.desktop.Up()
			o.desktop.Run("evict", "laptop", "--yes")
			o.awaitPieces(0)
			o.desktop.Stop()
			return nil
		},
		"down": func(o *office) []*node {
			o.evict()
			o.stop(o.Hubs...)
			return o.Hubs
		},
		"emptied": func(o *office) []*node {
			o.evict()
			o.stop(o.Hubs...)
			for _, hub := range o.Hubs {
				o.replace(hub, "")
			}
			o.start(o.Hubs...)
			return nil
		},
		"one missed it and is alone": func(o *office) []*node {
			o.Hubs[0].Pause()
			o.evict()
			o.stop(o.Hubs[1:]...)
			o.Hubs[0].Resume()
			return o.Hubs[1:]
		},
		"one missed it and one is restored": func(o *office) []*node {
			backUp(o)
			o.stop(o.Hubs[0])
			o.evict()
			o.stop(o.Hubs[1:]...)
			o.start(o.Hubs[0])
			restore(o, o.Hubs[1])
			return o.Hubs[2:]
		},
		"all are restored": func(o *office) []*node {
			backUp(o)
			o.evict()
			o.stop(o.Hubs...)
			restore(o, o.Hubs...)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOffice(t, 3)
			thief := o.steal()
			o.desktop.Stop() // It would tell the hubs of the eviction.
			down := scene(o)
			o.opensNothing(thief)
			o.start(down...)
			o.Eventually("shares are restored", func() error { return o.Admin.Machine.Run("admin", "restore-shares") })
			o.opensNothing(thief)

			o.desktop.Up()
			o.Eventually("the desktop unlocks", func() error {
				o.Admin.Run("admin", "restore-shares")
				return o.desktop.Machine.Run("unlock")
			})
			o.ownerGetsIn()
			o.opensNothing(thief) // The release was for one unlock.
		})
	}
}

func TestHasItBeenUnlockedSince(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	expect := func(lost time.Time, answer, state string) {
		t.Helper()
		if l := o.lock(lost); l.UnlockedSince != answer || l.State != state {
			t.Fatalf("want %s and %s, got %+v", answer, state, l)
		}
	}
	running := time.Now()
	o.Eventually("it has stayed online", func() error {
		if l := o.lock(running); l.UnlockedSince == "unknown" {
			return errors.New(l.Answer)
		}
		return nil
	})
	expect(running, "yes", admin.Unconfirmed)
	refuses(t, o.Admin, "has yet to come", "admin", "locks", "ana", "laptop", "--since", time.Now().Add(time.Hour).Format(time.RFC3339))
	nextSecond()
	thief := o.steal()
	o.awaitLock(admin.Locked)
	lost := time.Now()
	expect(running, "yes", admin.Locked)
	expect(lost, "no", admin.Locked)

	o.stop(o.Hubs[0])
	expect(lost, "unknown", admin.Unknown)
	o.replace(o.Hubs[0], "")
	o.start(o.Hubs[0])
	o.Eventually("the shares are back", func() error { return o.Admin.Machine.Run("admin", "restore-shares") })
	expect(lost, "no", admin.Locked) // Any unlock would be on one of the other two.
	o.stop(o.Hubs[1])
	o.replace(o.Hubs[1], o.copy(o.Hubs[1].Home, o.Path("backup")))
	o.start(o.Hubs[1])
	expect(lost, "unknown", admin.Locked)

	thief.Up()
	o.unlocks(thief)
	expect(lost, "yes", admin.Unconfirmed)
	thief.Stop()
	expect(lost, "yes", admin.Unconfirmed) // A copy cannot speak for the laptop.
	o.laptop.Run("unlock")
	o.laptop.Run("lock")
	o.evict()
	expect(lost, "yes", admin.Locked)
	refuses(t, o.Admin, "has not asked", "admin", "release", "ana", "laptop", "--yes")
	refuses(t, o.Admin, "is a member", "admin", "release", "ana", "desktop", "--yes")
	refuses(t, o.laptop, "admin release", "unlock")
	refuses(t, o.Admin, "--yes", "admin", "release", "ana", "laptop")
	o.Admin.Run("admin", "release", "ana", "laptop", "--yes")

	report := o.Path("audit.csv")
	o.Admin.Run("admin", "audit", "--out", report)
	o.Admin.Run("admin", "check-audit", report)
	rows, err := os.ReadFile(report)
	must(t, err)
	for _, want := range []string{"\npolicy,", "\nrelease,ana,", "\nlock,ana,laptop,", "has been locked from then on", "was refused at", admin.NotCovered} {
		if !strings.Contains(string(rows), want) {
			t.Errorf("the audit lacks %q", want)
		}
	}
	o.laptop.Run("unlock")
	o.laptop.Run("lock")
	refuses(t, o.laptop, "admin release", "unlock")
}

func TestAnOfflineAllowance(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	refuses(t, o.laptop, "90 days", "unlock", "--offline-for=91d")
	refuses(t, o.laptop, "90 days", "unlock", "--offline-for=-1h")
	o.laptop.Run("unlock", "--offline-for=1h")
	o.laptop.Run("lock")
	if l := o.lock(time.Now()); l.State != admin.Offline || l.UnlockedSince != "unknown" || time.Until(l.OfflineUntil) < 50*time.Minute {
		t.Fatalf("the admin sees %+v", l)
	}
	o.stop(o.Hubs...)
	o.laptop.Run("unlock")
	refuses(t, o.laptop, "needs its share", "unlock", "--offline-for=9h") // No hub would know.
	o.start(o.Hubs...)
	o.Eventually("the allowance is cut short", func() error { return o.laptop.Machine.Run("unlock", "--offline-for=3s") })
	o.laptop.Run("lock")
	o.stop(o.Hubs...)
	o.Eventually("the share is off the disk", func() error {
		if _, err := os.Stat(o.laptop.Home + "/identity/offline"); err == nil {
			return errors.New("it is there")
		}
		return nil
	})
	refuses(t, o.laptop, "needs its share", "unlock")

	// Started with no hub in reach, it unlocks when they are back.
	o.laptop.Stop()
	o.laptop.Up()
	awaitLocked(o.World, o.laptop)
	o.start(o.Hubs...)
	awaitAcrossLock(o.World, o.laptop, "unlocks", func(s api.Status) bool { return s.State == "member" })
	o.awaitSeal(admin.Sealed) // by new keys, since the old share may be in a free block
	o.laptop.Run("lock")
	o.awaitLock(admin.Locked)
}

func TestABlackout(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	sleeper := o.Org.Circle("ben", "tablet")[0]
	sleeper.Save("plans", o.secret)
	sleeper.Await("follows the policy", func(s api.Status) bool { return s.Unlock == "hub" })
	sleeper.Run("lock")
	o.stop(o.Hubs...)
	for _, hub := range o.Hubs {
		o.replace(hub, "")
	}
	o.start(o.Hubs...)
	o.awaitPieces(3) // with no admin's help
	o.laptop.Run("lock")
	o.unlocks(o.laptop)

	refuses(t, sleeper, "restore-shares", "unlock")
	var restored struct{ Restored int }
	if o.Admin.JSON(&restored, "admin", "restore-shares"); restored.Restored == 0 {
		t.Error("no share was restored")
	}
	o.unlocks(sleeper)
}

func TestOneKeeperIsDownOrRestored(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	for _, hub := range o.Hubs {
		o.laptop.Run("lock")
		hub.Pause()
		o.laptop.Run("unlock")
		hub.Resume()
	}
	// Once the others have vouched for a restored keeper, it counts again.
	o.laptop.Run("lock")
	o.stop(o.Hubs[0])
	o.replace(o.Hubs[0], o.copy(o.Hubs[0].Home, o.Path("backup")))
	_, err := o.entry(o.Hubs[0].Home) // Later looks then write nothing.
	must(t, err)
	o.start(o.Hubs[0])
	o.Eventually("the doubt is settled", func() error {
		if e, _ := o.entry(o.Hubs[0].Home); e == nil || e.Doubted {
			return errors.New("it is not")
		}
		return nil
	})
	o.stop(o.Hubs[1])
	o.unlocks(o.laptop)
}

func TestSharesFollowTheHubs(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	o.laptop.Run("lock") // It sleeps through it all, with a list that goes stale.
	first := o.Hubs[0]
	for i := range 5 {
		hub := o.Node(fmt.Sprint("added", i))
		o.Admin.Run("admin", "hubs", "add", hub.Addr)
		o.Admin.Run("admin", "hub-config", hub.Addr, "--out", hub.Home+".config")
		hub.RunHub(hub.Home + ".config")
		o.Hubs = append(o.Hubs, hub)
	}
	for range 2 {
		leaving := o.holders()
		leaving = slices.DeleteFunc(leaving, func(n *node) bool { return n == first })
		o.Eventually("a keeper is removed", func() error { return o.Admin.Machine.Run("admin", "hubs", "remove", leaving[0].Addr) })
		o.Eventually("it erases its piece", func() error {
			if slices.Contains(o.holders(), leaving[0]) {
				return errors.New("it has one")
			}
			return nil
		})
		leaving[0].Stop()
		o.Hubs = slices.DeleteFunc(o.Hubs, func(n *node) bool { return n == leaving[0] })
	}
	o.awaitPieces(3)
	o.unlocks(o.laptop)
	o.desktop.Run("lock")
	o.unlocks(o.desktop)
	thief := o.steal()
	o.evict()
	o.awaitPieces(0)
	o.opensNothing(thief)
}

func TestOnlyKeepersAcceptAnEviction(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 5)
	down := o.holders()[:2]
	o.stop(down...)
	var e admin.Eviction
	r := o.Admin.Try(nil, "--json", "admin", "evict", "ana", "laptop", "--yes")
	if err := json.Unmarshal([]byte(r.Stdout), &e); err != nil || e.State != admin.Pending || r.Status != 3 {
		t.Fatalf("with two keepers down, evict gave %+v", r)
	}
	o.start(down...)
	o.awaitPieces(0)
}

func TestOneOfTwoHubsIsEnough(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 2)
	o.laptop.Run("lock")
	o.Hubs[0].Pause()
	o.unlocks(o.laptop)
	o.Hubs[0].Resume()
	thief := o.steal()
	o.evict()
	o.opensNothing(thief)
	o.ownerGetsIn()
	o.opensNothing(thief)
}

func TestTurningThePolicyOff(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	o.laptop.Run("lock")
	o.policy("local", o.desktop)
	o.unlocks(o.laptop) // It slept through the change.
	o.laptop.Await("follows the policy", func(s api.Status) bool { return s.Unlock == "local" })
	o.awaitPieces(3) // Its backups need them.
	o.laptop.Run("lock")
	if l := o.lock(time.Now()); l.UnlockedSince != "unknown" {
		t.Errorf("the admin sees %+v", l)
	}
	o.stop(o.Hubs...)
	o.unlocks(o.laptop)
}
