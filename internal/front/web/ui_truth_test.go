package web

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

const headline = `"[" + (document.querySelector(".verdict h1")?.innerText ?? "") + "]"`

// onAHub returns a laptop that reaches only its personal hub, and that hub.
func onAHub(w *proctest.World, others ...string) (laptop, hub *proctest.Node) {
	devices, hub := w.Circle(append([]string{"laptop"}, others...)...), w.Node("hub")
	devices[0].Run("adopt", hub.RunPersonalHub())
	for _, d := range devices[1:] {
		d.Await("is on the hub", func(s api.Status) bool { return s.HubConnected })
		d.Stop()
	}
	devices[0].Await("is alone with the depot", func(s api.Status) bool { return s.PeersOnline == 0 && s.Depot == api.DepotReady })
	return devices[0], hub
}

func TestUIIsNotSafeOnADepotThatIsOff(t *testing.T) {
	t.Parallel()
	for name, removed := range map[string]bool{"off": false, "removed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := proctest.New(t)
			laptop, hub := onAHub(w, "desktop")
			laptop.Deposit("note", "x")
			b := browse(t, w, serve(t, laptop, "ui"))
			b.sees("Safe to close the lid", "here and in the depot")
			hub.Stop()
			b.sees("could be made: connection refused")
			b.lacks("dial tcp")
			if removed {
				check(t, os.RemoveAll(filepath.Join(hub.Home, "depot")))
			}
			hub.Up("--depot", "off")
			b.until(headline, "[Keep the lid open]")
			b.sees("1 file only on this device")
			b.lacks("ere and in the depot")
		})
	}
}

func TestUIStopsWarningOfARemovalOnceAHubHasIt(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop, hub := onAHub(w, "desktop", "lost")
	hub.Stop()
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Remove lost")
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()
	b.sees("The device is removed here", "Keep this one running")
	hub.Up()
	b.until(headline, "[Safe to close the lid]")
	b.lacks("heard yet", "Keep this")
}

func TestUISaysWhetherAPausedDeviceIsSafe(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop", "desktop")[0]
	laptop.Put("synced", "x")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Pause")
	b.until(headline, "[Paused, and safe to close the lid]")
	laptop.Save("note", "only here")
	b.until(headline, "[Paused, and not yet safe to close the lid]")
}

func TestUIKeepsARestoredNameFromAMemberThatReturns(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("home", "drawer", "stolen")
	home, drawer, stolen := devices[0], devices[1], devices[2]
	home.Put("edited", "mine")
	home.Put("replaced", "mine")
	w.Settle(devices...)
	since := nextSecond().Format("2006-01-02T15:04:05")
	stolen.Put("edited", "junk")
	stolen.Run("rm", "replaced")
	w.Settle(devices...)
	home.Stop()
	stolen.Put("edited", "more junk")
	stolen.Put("replaced", "junk")
	w.Settle(drawer, stolen)
	stolen.Stop()
	drawer.Stop()
	home.Up()

	b := browse(t, w, serve(t, home, "ui"))
	b.press("Remove stolen")
	b.fill("Owner phrase", home.Phrase)
	b.enter()
	b.open("undo?device=" + stolen.ID + "&since=" + since)
	b.press("Undo them")
	b.sees("The changes are undone")
	drawer.Up()
	b.sees("approval to delete 1 file (replaced). Only that device's versions go", "brought back")
	w.Settle(home, drawer)
	for _, d := range devices[:2] {
		wantContent(t, d, "edited", "mine")
		wantContent(t, d, "replaced", "mine")
	}
	b.press("Undo changes by stolen")
	b.sees("replaced (conflict from stolen", "1 change, with 1 deletion")
	b.press("Undo them")
	b.sees("The changes are undone")
	b.lacks("approval")
	if s := home.Status(); s.Files != 2 || s.Conflicts != 0 {
		t.Errorf("there are %d files and %d conflicts", s.Files, s.Conflicts)
	}
}

func TestUIKeepsBothSidesOfARepository(t *testing.T) {
	t.Parallel()
	needMount(t)
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip(err)
	}
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	git := func(d *proctest.Node, dir string, args ...string) string {
		t.Helper()
		cmd := exec.Command("git", append([]string{"-c", "user.name=A", "-c", "user.email=a@example.com"}, args...)...)
		cmd.Dir, cmd.Env = w.Path(d.Name+"-mount/"+dir), append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull)
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("git %q: %v: %s", args, err, out)
		}
		return string(out)
	}
	commit := func(d *proctest.Node, name string) {
		w.WriteFile(d.Name+"-mount/project/"+name, name)
		git(d, "project", "add", name)
		git(d, "project", "commit", "-m", "by "+name)
	}
	settle := func() {
		for _, d := range devices {
			d.Run("sync")
		}
		w.Settle(devices...)
	}
	for _, d := range devices {
		d.Stop()
		d.Up("--mount", w.Path(d.Name+"-mount"))
	}
	laptop := devices[0]
	git(laptop, "", "init", "project")
	commit(laptop, "first")
	git(laptop, "project", "gc")
	w.WriteFile("laptop-mount/project/draft", "x")
	laptop.Run("sync")
	check(t, os.Remove(w.Path("laptop-mount/project/draft")))
	settle()

	b := browse(t, w, serve(t, laptop, "ui"))
	b.sees("Safe to close the lid")
	b.lacks("ignored file")
	b.press("Deleted")
	b.sees("project/draft")
	b.lacks(".git")
	b.press("Files")
	b.press("project/")
	b.press(".git/")
	b.press("What was deleted from here")
	b.sees("project/.git/")

	laptop.Run("pause")
	for _, d := range devices {
		commit(d, d.Name)
	}
	laptop.Run("resume")
	settle()
	b.reloadsTo("conflicts", "Keep both")
	b.lacks("Drop the copy", "Use the copy", "0 B")
	b.inspect("unit-conflict")
	b.press("Keep both sides of project/.git")
	b.sees("Resolved", "No conflicts")
	settle()
	for _, d := range devices {
		apart, _ := filepath.Glob(w.Path(d.Name + "-mount/project.git (from *)"))
		if len(apart) != 1 || d.Status().Conflicts != 0 {
			t.Fatalf("%s has %q, and %d conflicts", d.Name, apart, d.Status().Conflicts)
		}
		var logs string
		for _, dir := range []string{"project/.git", filepath.Base(apart[0])} {
			git(d, "", "--git-dir", dir, "fsck", "--full")
			logs += git(d, "", "--git-dir", dir, "log", "--format=%s")
		}
		if !strings.Contains(logs, "by laptop") || !strings.Contains(logs, "by desktop") {
			t.Errorf("%s has the commits %q", d.Name, logs)
		}
	}
}

func TestUISaysWhereAnUploadGoes(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	laptop := devices[0]
	laptop.Put(".lockboxignore", "*.key\n")
	laptop.Put("old/f", "x")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Files")
	b.choose(w.WriteFile("up/secret.key", "x"))
	b.press("Upload")
	b.sees("stays on this device alone")
	b.lacks("when it is synced")
	b.press("History of secret.key")
	b.choose(w.WriteFile("up/secret.key", "y"))
	b.press("Upload a new version")
	b.sees("stays on this device alone")

	b.press("Files")
	b.press("old/")
	w.Settle(devices...)
	devices[1].Run("mv", "old", "new")
	w.Settle(devices...)
	b.choose(w.WriteFile("up/report", "x"))
	b.press("Upload")
	b.sees("moved or deleted")
	if listed := laptop.Run("ls"); strings.Contains(listed, "old") {
		t.Errorf("the folder has %q", listed)
	}
}

func TestUIUploadsNothingToAFullDisk(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	laptop.Save("kept", "x")
	laptop.Stop()
	disk := w.Disk(laptop.Home)
	laptop.Up()
	defer laptop.Stop()
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Files")
	free, large := disk.Fill(), proctest.Random(3<<20)
	b.choose(w.WriteFile("up/large", large))
	b.press("Upload")
	b.sees("The upload stopped at large", "disk is full")
	b.until(rowNames, "[kept]")
	free()
	laptop.Await("has room", func(s api.Status) bool { return !s.DiskFull })
	b.choose(w.Path("up/large"))
	b.press("Upload")
	b.sees("Uploaded to this device")
	wantContent(t, laptop, "large", large)
}

func TestUIReadsATimeAsTheClocksThenWere(t *testing.T) {
	t.Parallel()
	if _, err := time.LoadLocation("Europe/Berlin"); err != nil {
		t.Skip(err)
	}
	w := proctest.New(t)
	company := w.Org(1)
	laptop := company.Circle("ana", "laptop")[0]
	company.Admin.Run("admin", "policy", "--unlock", "hub")
	awaitDevice(w, company, laptop, isSealed)
	company.Admin.Env = append(company.Admin.Env, "TZ=Europe/Berlin")
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	for typed, read := range map[string]string{
		"2025-01-10T12:00": "10 Jan 2025, 12:00:00 CET", "2025-07-10T12:00": "10 Jul 2025, 12:00:00 CEST",
		"2025-10-26T02:30": "26 Oct 2025, 02:30:00 CEST", // the first of two
	} {
		b.open("unlocked?user=ana&device=" + laptop.ID + "&lost=" + typed)
		b.sees("CET or CEST", "That is the answer for "+read)
	}
}

// Nothing but heartbeats passes between idle devices.
func TestAnIdleMemberWasHeardFromUntilItFroze(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	laptop.Put("f", "x")
	w.Settle(devices...)
	idle := time.Now().Add(20 * time.Second)
	laptop.Await("has heard from the idle desktop", func(s api.Status) bool { return s.LastHeard.After(idle) })
	desktop.Pause()
	defer desktop.Resume()
	frozen := time.Now()
	b := browse(t, w, serve(t, laptop, "ui"))
	b.sees("which is offline and was last heard from")
	if heard := laptop.Status().LastHeard; heard.Before(idle) || heard.After(frozen.Add(10*time.Second)) {
		t.Errorf("it froze at %v, and was last heard from at %v", frozen, heard)
	}
}

// A restart ends an invite just as its ten minutes do.
func TestUIWithdrawsACodeThatNoLongerWorks(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Add a device")
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()
	code := b.eval(`document.getElementById("code").innerText`)
	laptop.Stop()
	laptop.Up()
	b.sees("This code no longer works")
	b.lacks(code)
}
