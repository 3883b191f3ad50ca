package locking

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/internal/rules/share"
	"lockbox/test/proctest"
)

// rotate returns the new root key. The status is 3 if a hub is down.
func (o *office) rotate(status int) string {
	o.t.Helper()
	var rotation admin.Rotation
	r := o.Admin.Try(nil, "--json", "admin", "root", "rotate", "--yes")
	if r.Status != status || json.Unmarshal([]byte(r.Stdout), &rotation) != nil {
		o.t.Fatalf("the rotation gave %+v", r)
	}
	return rotation.Root
}

func (o *office) awaitOldShares(want int) (roots admin.Roots) {
	o.t.Helper()
	o.Eventually(fmt.Sprint("an earlier root key opens ", want, " shares"), func() error {
		roots = admin.Roots{}
		if o.Admin.JSON(&roots, "admin", "root"); roots.OldShares != want {
			return fmt.Errorf("it opens %d", roots.OldShares)
		}
		return nil
	})
	return roots
}

func (o *office) generation() (latest share.Generation) {
	for _, hub := range o.holders() {
		dir := o.t.TempDir()
		o.copy(hub.Home+"/shares", dir+"/shares")
		e, err := o.entry(dir)
		must(o.t, err)
		ticket, err := e.Ticket.Open()
		must(o.t, err)
		latest = max(latest, ticket.Generation)
	}
	return latest
}

func hasRoot(n *node, root string) error {
	list, err := admin.ReadHubs(n.Home)
	if err == nil && list.CurrentRoot().String() != root {
		return fmt.Errorf("%s has the root key %v, want %s", n.Name, list.CurrentRoot(), root)
	}
	return err
}

// rekeyHubs gives each hub a new key, as the manual says.
func (o *office) rekeyHubs() {
	for _, hub := range o.Hubs {
		config := o.Path(hub.Name + ".new")
		o.Admin.Run("admin", "hubs", "replace", hub.Addr, hub.Addr)
		o.Admin.Run("admin", "hub-config", hub.Addr, "--out", config)
		hub.Stop()
		hub.RunHub(config)
		o.Eventually("the hubs are ready", func() error { return o.Admin.Machine.Run("admin", "hubs") })
		o.Admin.Run("admin", "restore-shares")
	}
}

func TestALaptopSleepsThroughTwoRotationsAndNewKeysForEveryHub(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	before, old := o.generation(), o.Node("old")
	o.Admin.Run("admin", "audit", "--out", o.Path("before.csv"))
	o.copy(o.Admin.Home, old.Home)
	o.laptop.Run("lock")
	o.stop(o.Hubs[2])
	backup := o.copy(o.Hubs[2].Home, o.Path("backup"))
	o.rotate(3)
	o.start(o.Hubs[2])
	root := o.rotate(0)
	o.awaitOldShares(1)

	for i, disk := range []string{backup, ""} {
		hub := o.Hubs[2-i]
		o.stop(hub)
		o.replace(hub, disk)
		o.start(hub)
		o.Eventually("the hub has heard from the others", func() error {
			if err := hasRoot(hub, root); err != nil {
				return err
			}
			return o.Admin.Machine.Run("admin", "restore-shares")
		})
	}
	refuses(t, old, "revoked", "admin", "evict", "ana", "desktop", "--yes")
	refuses(t, old, "has been replaced", "admin", "policy", "--unlock", "local")
	o.rekeyHubs()

	o.unlocks(o.laptop)
	if roots := o.awaitOldShares(0); roots.Key != root || len(roots.Earlier) != 2 || roots.OldHubs != nil || o.generation() <= before {
		t.Fatalf("got %+v, and generation %d after %d", roots, o.generation(), before)
	}
	o.awaitSeal(admin.Sealed)
	thief := o.steal()
	o.evict()
	o.opensNothing(thief)
	o.ownerGetsIn()

	o.Admin.Run("admin", "audit", "--out", o.Path("after.csv"))
	o.desktop.Run("admin", "check-audit", o.Path("after.csv"), "--root", root)
	refuses(t, o.desktop, "the key of its time", "admin", "check-audit", o.Path("before.csv"), "--root", root)
	if said := o.Admin.Run("admin", "check-audit", o.Path("before.csv")); !strings.Contains(said, "has been replaced") {
		t.Errorf("the check of an earlier report says %q", said)
	}
}

func TestTheLastReleaseGoesOnAcrossRotations(t *testing.T) {
	released := lastRelease(t)
	w := proctest.New(t)
	current := w.Binary
	w.Binary = released
	o := &office{World: w, Org: w.Org(3), t: t}
	o.hire()
	o.policy("hub", o.laptop, o.desktop)
	o.awaitSeal(admin.Sealed)
	bobs, sam := o.Org.Circle("bob", "asleep", "upgraded", "lost", "mislaid"), o.Node("sam")
	o.stop(bobs...)
	sam.Program = cmp.Or(os.Getenv("LOCKBOX_031"), current) // The hubs serve no admin of 0.2.1.

	o.Admin.Program = current
	refuses(t, o.Admin, "upgrade the hubs first", "admin", "root", "rotate", "--yes")
	for _, hub := range o.Hubs {
		hub.Stop()
		hub.Program = current
		hub.Up()
	}
	o.rotate(0)
	o.Admin.Run("admin", "add", "sam", "--out", o.Path("sam.key"))
	sam.Run("admin", "accept", o.Path("sam.key"))
	root := o.rotate(0)
	sam.Run("admin", "evict", "bob", "lost", "--yes")
	o.Admin.Run("admin", "evict", "bob", "mislaid", "--yes")
	sam.Run("admin", "audit", "--out", o.Path("sam.csv"))
	o.Admin.Run("admin", "check-audit", o.Path("sam.csv"), "--root", root)
	o.rekeyHubs()

	bobs[1].Program = current
	o.start(bobs[:2]...)
	for _, n := range bobs[:2] {
		awaitAcrossLock(w, n, "has heard of both evictions", func(s api.Status) bool { return len(s.Members) == 2 })
		must(t, hasRoot(n, root))
	}
	o.awaitOldShares(0)
	o.laptop.Run("lock")
	o.unlocks(o.laptop)
	o.Org.Circle("cy", "newcomer")
}

func TestAnEarlierEnrolmentDoesNotBringBackTheOldKey(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := &office{World: w, Org: w.Org(1), t: t}
	laptop := o.Org.Circle("ana", "laptop")[0]
	o.Admin.Run("admin", "enrol", "bob", "--out", o.Path("bob.enrol"))
	root := o.rotate(0)
	o.Eventually("the laptop has heard", func() error { return hasRoot(laptop, root) })
	o.stop(laptop, o.Hubs[0])
	laptop.Init("--new-circle", "--enrol", o.Path("bob.enrol"))
	must(t, hasRoot(laptop, root))
}

// killRotation kills the command once it has made or renamed so many files in the home, and reports whether it got so far.
func (o *office) killRotation(changes int) bool {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	must(o.t, err)
	events := os.NewFile(uintptr(fd), "inotify")
	defer events.Close()
	for _, dir := range []string{"", "/ledger", "/register"} {
		_, err := unix.InotifyAddWatch(fd, o.Admin.Home+dir, unix.IN_CREATE|unix.IN_MOVED_TO)
		must(o.t, err)
	}
	cmd := o.Admin.Command(o.t.Context(), "admin", "root", "rotate", "--yes")
	must(o.t, cmd.Start())
	go func() {
		for buffer := make([]byte, 4096); changes > 0; {
			n, err := events.Read(buffer)
			if err != nil {
				return
			}
			for at := 0; at < n; changes-- {
				at += unix.SizeofInotifyEvent + int(binary.NativeEndian.Uint32(buffer[at+unix.SizeofInotifyEvent-4:]))
			}
		}
		_ = cmd.Process.Kill() // It may have ended.
	}()
	err = cmd.Wait()
	if err != nil && cmd.ProcessState.Exited() {
		o.t.Fatalf("the rotation failed by itself: %v", err)
	}
	return err != nil
}

func TestAKilledRotationIsFinishedByASecondRun(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := &office{World: w, Org: w.Org(2), t: t}
	o.hire()
	resumed := 0
	for pass := 0; pass < 20 && resumed == 0; pass++ { // On a busy machine the command can outrun its kills.
		for changes := 1; o.killRotation(changes); changes++ {
			var r admin.Rotation
			if o.Admin.JSON(&r, "admin", "root", "rotate", "--yes"); r.Resumed {
				resumed++
			}
			t.Logf("killed after %d changes: %+v", changes, r)
			for _, hub := range o.Hubs {
				o.Eventually(hub.Name+" has the new key", func() error { return hasRoot(hub, r.Root) })
			}
		}
	}
	if resumed == 0 {
		t.Error("no kill fell between the making of the key and the end")
	}
	o.evict()
	o.desktop.Await("has heard of the eviction", func(s api.Status) bool { return len(s.Members) == 1 })
}

func TestASleeperDrawsANewShareWhateverIsSignedAfterTheRotation(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	o.Admin.Run("admin", "enrol", "bob", "--out", o.Path("bob.enrol"))
	o.laptop.Run("lock")
	before := o.generation()
	o.rotate(0)
	o.awaitOldShares(1)
	o.desktop.Stop()
	o.rekeyHubs()
	o.policy("local")
	o.policy("hub")
	o.awaitOldShares(1)
	o.unlocks(o.laptop)
	if o.awaitOldShares(0); o.generation() <= before {
		t.Error("the laptop has kept a share that the old root key opens")
	}
	o.Node("bob").Init("--enrol", o.Path("bob.enrol"))
}

// emptyHubs has every hub lose its disk.
func (o *office) emptyHubs() {
	o.stop(o.Hubs...)
	for _, hub := range o.Hubs {
		o.replace(hub, "")
	}
	nextSecond()
	o.start(o.Hubs...)
	o.Eventually("the hubs are ready", func() error { return o.Admin.Machine.Run("admin", "hubs") })
}

// evictAsSam has a new admin evict the laptop while no device runs.
func (o *office) evictAsSam() {
	sam := o.Node("sam")
	o.Admin.Run("admin", "add", "sam", "--out", o.Path("sam.key"))
	sam.Run("admin", "accept", o.Path("sam.key"))
	o.stop(o.laptop, o.desktop)
	sam.Run("admin", "evict", "ana", "laptop", "--yes")
}

func TestARotationKeepsTheEvictionsOfTheAdminsThatItRevokes(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	old := o.Node("old")
	o.copy(o.Admin.Home, old.Home)
	o.evictAsSam()
	o.replace(o.Admin, old.Home)
	o.rotate(0)
	refuses(t, old, "has been replaced", "admin", "add", "kim", "--out", o.Path("kim.key"))
	refuses(t, old, "revoked", "admin", "status")

	o.emptyHubs()
	o.Admin.Run("admin", "refill")
	refuses(t, o.laptop, "has been removed", "export", o.Path("loot"))
}

func TestARotationHidesNoEarlierLoss(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	o.evictAsSam()
	o.emptyHubs()
	o.start(o.laptop)
	nextSecond()
	o.rotate(3) // Sam has yet to refill the hub.
	var roots admin.Roots
	if r := o.Admin.Try(nil, "--json", "admin", "root"); json.Unmarshal([]byte(r.Stdout), &roots) != nil || roots.OldShares != 2 {
		t.Errorf("with the desktop's ticket lost, `admin root` gives %+v", r)
	}
	refuses(t, o.Admin, "may lack some of their evictions", "admin", "revoke", "sam")
	refuses(t, o.Admin, "sam (who is revoked", "admin", "restore-shares")
}
