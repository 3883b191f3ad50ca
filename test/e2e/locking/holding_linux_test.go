package locking

import (
	"slices"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestALockEndsTheAskingOfHubs(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	needles := secrets(t, o.World, o.laptop)
	o.laptop.Stop()
	o.stop(o.Hubs...)
	o.laptop.Up()
	if s := o.laptop.Status(); s.State != api.StateLocked || s.HubError == "" {
		t.Fatalf("with no hub it says %q", s.Verdict)
	}
	if said := o.laptop.Run("lock"); !strings.Contains(said, "until `lockbox unlock`") {
		t.Errorf("lock said %q", said)
	}
	if found := inMemory(t, o.laptop.PID(), needles); len(found) > 0 {
		t.Errorf("the locked device has %q in memory", found)
	}
	o.start(o.Hubs...)
	o.unlocks(o.laptop)
}

func TestSleepStillLocksAfterTheBusRestarts(t *testing.T) {
	t.Parallel()
	need(t, "dbus-daemon")
	o := newOffice(t, 1)
	logind := o.Logind()
	o.laptop.Stop()
	o.laptop.Env = append(o.laptop.Env, logind.Env)
	o.laptop.Up()
	logind.Inhibited("Locking the folder")
	warns := func(s api.Status) bool {
		return slices.ContainsFunc(slices.Concat(s.Problems, s.Notes), func(line string) bool { return strings.Contains(line, "before a sleep") })
	}

	logind.Stop()
	o.laptop.Await("says that it no longer locks", warns)
	logind = o.Logind()
	released := logind.Inhibited("Locking the folder")
	o.laptop.Await("takes that back", func(s api.Status) bool { return !warns(s) })
	logind.Announce(true)
	released()
	awaitLocked(o.World, o.laptop)
}

func TestALockedDeviceSaysSoOfTheTopOfItsFolder(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	laptop.Run("lock")
	refuses(t, laptop, "this device is locked", "ls")
	refuses(t, laptop, "this device is locked", "get", ".", w.Path("out"))
}
