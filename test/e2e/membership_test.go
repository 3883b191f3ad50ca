//go:build linux

package e2e

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

const year = 365 * 24 * time.Hour

func TestEvictionSurvivesAbsenceAndRestarts(t *testing.T) {
	w, a, b, c := trio(t)
	a.Put("f", "1")
	b.Stop()
	c.Stop()
	a.Run("evict", c.Name, "--yes", "--wait")
	b.Up()
	w.Settle(a, b)
	a.Kill()
	b.Kill()
	for _, n := range []*node{c, b, a} {
		n.Up()
	}
	w.Settle(a, b)
	c.Await("is out", evicted)
	if online := c.Status().PeersOnline; online != 0 {
		t.Errorf("the evicted device counts %d peers online", online)
	}
	wantSealed(t, 1, a, b)
	wantFailure(t, c.Try(nil, "cat", "f"), 1, "no longer a member")
	wantFailure(t, c.Try(strings.NewReader("x"), "put", "-", "g"), 1, "no longer a member")
}

func TestEvictionWithNoDaemonRunning(t *testing.T) {
	w, a, b, c := trio(t)
	a.Stop()
	a.Run("evict", c.Name, "--yes", "--wait")
	a.Up()
	w.Settle(a, b)
	if got := b.Status().Members; !slices.Equal(got, proctest.IDs(a, b)) {
		t.Fatalf("the members are %.8s", got)
	}
}

func TestRemovingTheOnlyHolderIsAnnouncedFirst(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	org := w.Org(1)
	org.Admin.Run("admin", "policy", "--depot-size", "0") // A deposited file would have a second copy.
	a, b := org.Circle("ada", "alpha")[0], w.Node("beta")
	a.Save("only-here", "1")
	b.Join(a)

	wantFailure(t, a.Try(nil, "leave", "--yes"), 1, "no other member")
	wantFailure(t, a.Try(nil, "evict", a.Name), 2, "only alpha")
	a.Stop()
	b.Up()
	wantFailure(t, b.Try(nil, "evict", a.Name), 2, "on alpha alone")

	r := org.Admin.Try(nil, "admin", "evict", "ada", a.Name, "--yes")
	wantFailure(t, r, 0, "file")
	b.Await("has heard", func(s api.Status) bool { return len(s.Members) == 1 })
}

func TestLeavingHandsOverAndReturningKeepsFiles(t *testing.T) {
	w, a, b := pair(t)
	b.Save("f", "1")
	b.Run("leave", "--yes")
	wantFiles(t, map[string]string{"f": "1"}, a)
	if state := b.Status().State; state != "left" {
		t.Fatalf("the state is %s", state)
	}
	b.Stop()
	before := b.ID
	b.Join(a)
	b.Up()
	w.Settle(a, b)
	wantFiles(t, map[string]string{"f": "1"}, a, b)
	if b.ID == before {
		t.Error("the device returned with its old key")
	}
}

func TestRemovedHomeStillGivesUpItsFiles(t *testing.T) {
	w, a, b := pair(t)
	source := w.MakeTree("tree", 20, 100)
	a.Run("put", source, "/", patient)
	w.Settle(a, b)
	a.Run("evict", b.Name, "--yes")
	b.Await("is out", evicted)
	b.Stop()

	b.Run("export", w.Path("exported"))
	wantTree(t, w.ReadTree(w.Path("exported")), w.ReadTree(source))
	b.Init()
	b.Up()
	wantTree(t, b.Tree(""), w.ReadTree(source))
}

func TestNewPhraseReplacesTheOld(t *testing.T) {
	w, a, b := pair(t)
	var replaced struct{ Phrase string }
	a.JSON(&replaced, "phrase")
	w.Settle(a, b)
	wantFailure(t, b.Try(nil, "invite"), 1, "phrase")
	b.UsePhrase(replaced.Phrase)
	b.Invite()
}

func TestRestoredBackupLosesNoEdit(t *testing.T) {
	w, a, b := pair(t)
	a.Put("f", "0")
	a.Pause()
	copyDir(t, a.Home, w.Path("backup"))
	a.Resume()
	a.Put("f", "after the backup")
	a.Stop()
	b.Stop()
	putBack(t, w.Path("backup"), a.Home)
	a.Up()
	a.Save("f", "after the restore")
	b.Up()
	w.Settle(a, b)
	wantVersions(t, agreed(t, a, b), "after the backup", "after the restore")
}

func TestClonedHomeLosesNoEdit(t *testing.T) {
	w, a, b := pair(t)
	a.Put("f", "0")
	a.Stop()
	b.Stop()
	clone := w.Node("clone")
	copyDir(t, a.Home, clone.Home)
	a.Up()
	clone.Up()
	a.Save("f", "on the original")
	clone.Save("f", "on the clone")
	b.Up()
	b.Await("has both edits", func(s api.Status) bool { return s.Files == 2 && s.Conflicts == 1 })
	clone.Stop()
	w.Settle(a, b)
	wantVersions(t, agreed(t, a, b), "on the original", "on the clone")
}

func TestErasedStoreRefills(t *testing.T) {
	for name, erased := range map[string][]string{
		"content":           {"store/chunks"},
		"content and index": {"store"},
		"store and log":     {"store", "identity/log"},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := pair(t)
			source := w.MakeTree("tree", 20, 100_000)
			a.Run("put", source, "tree", patient)
			w.Settle(a, b)
			a.Stop()
			for _, name := range erased {
				must(t, os.RemoveAll(a.Home+"/"+name))
			}

			a.Up("--download-limit=20kB")
			b.Await("no longer counts the erased copies", func(s api.Status) bool { return s.Unsynced > 10 })
			b.Stop()
			if r := a.Try(nil, "cat", "tree/"+proctest.TreeFile(19)); strings.Contains(r.Stderr, "no such file") {
				t.Errorf("a device that is refilling said %q", r.Stderr)
			}
			a.Stop()

			a.Up()
			b.Up()
			w.Settle(a, b)
			wantTree(t, b.Tree("tree"), w.ReadTree(source))
			b.Stop()
			wantTree(t, a.Tree("tree"), w.ReadTree(source))
		})
	}
}

func TestExportSaysThatAHomeHadNotCaughtUp(t *testing.T) {
	w, a, b := pair(t)
	a.Put("synced", "1")
	w.Settle(a, b)
	a.Stop()
	b.Stop()
	must(t, os.RemoveAll(a.Home+"/store"))
	a.Up()
	a.Try(strings.NewReader("2"), "put", "-", "later", "--wait", "saved")
	a.Stop()
	wantFailure(t, a.Try(nil, "export", w.Path("part")), 1, "had not caught up")
	if got := string(w.ReadFile("part/later")); got != "2" {
		t.Errorf("what it does have came out as %q", got)
	}
	b.Run("export", w.Path("whole"))
	info, err := os.Stat(w.Path("whole"))
	if must(t, err); info.Mode().Perm() != 0o700 {
		t.Errorf("the exported folder is %v, and should be as private as the mount", info.Mode())
	}
}

func TestVanishedDiskStopsTheDevice(t *testing.T) {
	_, a, b := pair(t)
	a.Put("f", "1")
	a.Pause()
	must(t, os.RemoveAll(a.Home))
	a.Resume()
	if status := a.Exited(); status != 1 || !regexp.MustCompile("lockbox: .*(vanished|no such file)").MatchString(a.Log()) {
		t.Errorf("it exited %d, and logged %q", status, a.Log())
	}
	wantFiles(t, map[string]string{"f": "1"}, b)
}

func TestDeletionOutlastsYearsOfAbsence(t *testing.T) {
	w, a, b := pair(t)
	a.Put("deleted", "0")
	w.Settle(a, b)
	b.Stop()
	locally(a, "rm", "deleted")
	a.Stop()
	b.Up()
	b.Save("unsynced", "1")
	b.Stop()

	upWithClock(t, w, a, 2*year)
	upWithClock(t, w, b, 2*year)
	w.Settle(a, b)
	wantFiles(t, map[string]string{"unsynced": "1"}, a, b)
}

func TestWrongClockChangesNothing(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"ahead": 20 * year, "behind": -20 * year} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := trio(t)
			a.Stop()
			b.Run("evict", c.Name, "--yes")
			upWithClock(t, w, a, ahead)
			w.Settle(a, b)
			for i, n := range []*node{b, a, b, a} {
				n.Put("f", strings.Repeat("x", i))
				w.Settle(a, b)
			}
			wantFiles(t, map[string]string{"f": "xxx"}, a, b)
			wantSealed(t, 1, a, b)
		})
	}
}

func TestOneCommandUndoesAThief(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"true clock": 0, "back-dated": -year} {
		t.Run(name, func(t *testing.T) {
			w, a, b, thief := trio(t)
			want := map[string]string{"edited": "1", "deleted": "2", "dir/inside": "3", "moved": "4"}
			for path, content := range want {
				a.Put(path, content)
			}
			want["own"] = "from before the theft"
			thief.Put("own", want["own"])
			w.Settle(a, b, thief)
			thief.Stop()

			since := "--since=" + time.Now().Format(time.RFC3339Nano)
			upWithClock(t, w, thief, ahead)
			thief.Put("edited", "ransom")
			thief.Put("edited", "more ransom")
			thief.Put("planted", "ransom")
			locally(thief, "rm", "-r", "deleted", "dir")
			locally(thief, "mv", "moved", "elsewhere")
			w.Settle(a, b, thief)

			wantFailure(t, a.Try(nil, "evict", thief.Name, "--yes"), 0, "lockbox restore --device")
			stolen := contents(t, a)
			if plan := a.Run("restore", "--device", thief.Name, since, "--dry-run"); !strings.Contains(plan, "dir/inside") {
				t.Errorf("the dry run says %q", plan)
			}
			wantFiles(t, stolen, a)
			a.Run("restore", "--device", thief.Name, since, patient)
			w.Settle(a, b)
			wantFiles(t, want, a, b)
		})
	}
}

func TestWakingOnANewAddressHearsOfAnEvictionFirst(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	devices := w.Circle("desktop", "sleeper", "lost")
	desktop, sleeper, lost := devices[0], devices[1], devices[2]
	sleeper.Stop()
	sleeper.Up("--listen=:7700")
	w.Settle(devices...)
	sleeper.Pause()
	w.Partition([]*node{desktop}, []*node{lost})
	sleeper.Move()
	desktop.Run("evict", "lost", "--yes")
	asleep := len(sleeper.Log())
	sleeper.Resume()
	sleeper.Save("f", "1")
	w.Settle(desktop, sleeper)
	wantFiles(t, map[string]string{"f": "1"}, desktop)
	wantSealed(t, 1, desktop, sleeper)
	if refused := desktop.Status().PushesRefused; refused > 0 {
		t.Errorf("it pushed %d times before it had heard", refused)
	}
	lost.Stop()
	lost.Run("export", w.Path("loot"))
	// A device asks for half a second at most, which a stalled machine can outlast.
	log := sleeper.Log()[asleep:]
	if loot := w.ReadTree(w.Path("loot")); len(loot) > 0 &&
		loggedAt(t, log, "members=2").Sub(loggedAt(t, log, `msg=connected peer="`+lost.Name)) < 400*time.Millisecond {
		t.Errorf("the lost device got %q", loot)
	}
}

// What reached a device as it fell asleep is read as it wakes, and is no sign that it is in touch.
func TestOldFramesDoNotExcuseAMovedDeviceFromAsking(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	devices := w.Circle("desktop", "sleeper", "lost")
	desktop, sleeper, lost := devices[0], devices[1], devices[2]
	sleeper.Stop()
	sleeper.Up("--listen=:7700")
	w.Settle(devices...)
	sleeper.Pause()
	lost.Put("unread", "1")
	w.Partition([]*node{desktop}, []*node{lost})
	sleeper.Move()
	desktop.Pause() // So its dial neither connects nor fails.
	asleep := len(sleeper.Log())
	sleeper.Resume()
	_, err := sleeper.API.Change(api.Wait{Timeout: new(proctest.Patience)}).Put(t.Context(), "f", strings.NewReader("1"))
	must(t, err)
	if waited := time.Since(loggedAt(t, sleeper.Log()[asleep:], `msg=connected peer="`+lost.Name)); waited < 400*time.Millisecond {
		t.Errorf("a file was synced %v after it met one member, without waiting for the other", waited)
	}
}

// loggedAt returns the time of the first line that has some text.
func loggedAt(t *testing.T, log, text string) time.Time {
	t.Helper()
	line := regexp.MustCompile(`time=(\S+) .*` + text).FindStringSubmatch(log)
	if line == nil {
		t.Fatalf("%q was not logged", text)
	}
	at, err := time.Parse(time.RFC3339, line[1])
	must(t, err)
	return at
}
