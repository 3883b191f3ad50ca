//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// moment returns the present as an argument for --since.
func moment() string { return time.Now().Format(time.RFC3339Nano) }

// everywhere saves a file, and waits until every online member has it.
func everywhere(t *testing.T, n *node, path, content string) {
	t.Helper()
	_, err := n.API.Change(api.Wait{Level: api.All, Timeout: new(proctest.Patience)}).Put(t.Context(), path, strings.NewReader(content))
	must(t, err)
}

// versionsOf lists the versions that history has of a file, newest first.
func versionsOf(n *node, path string) (revisions []api.Revision) {
	n.JSON(&revisions, "history", path)
	return slices.DeleteFunc(revisions, func(r api.Revision) bool { return r.Type != "file" })
}

// past returns what each version of a file held, newest first. It is only for
// a history that nothing is thinning, since it reads after it has listed.
func past(n *node, path string) (versions []string) {
	for _, r := range versionsOf(n, path) {
		versions = append(versions, n.Run("cat", path, "--version", r.Version))
	}
	return versions
}

// wantPast checks what the versions of a file held.
func wantPast(t *testing.T, n *node, path string, want ...string) {
	t.Helper()
	if got := past(n, path); !slices.Equal(got, want) {
		t.Fatalf("the history of %s has %q, want %q", path, got, want)
	}
}

func TestNoCommandGuessesBetweenNamesakes(t *testing.T) {
	w, a, lost := pair(t)
	a.Put("report", "good")
	since, lostID := moment(), lost.Status().Device
	lost.Put("report", "thief")
	lost.Stop()
	a.Run("evict", "beta", "--yes")
	replacement := w.Node("replacement")
	replacement.Run("join", a.Invite(), "--name", "beta")
	replacement.Up()
	w.Settle(a, replacement)
	replacement.Put("chapter", "work")

	wantFailure(t, a.Try(nil, "restore", "--device=beta", "--since", since), 1, lostID[:12]+" (evicted")
	wantFailure(t, a.Try(nil, "evict", "beta", "--yes"), 1, "give the id")
	if _, err := a.API.Evict(t.Context(), "beta", "any phrase"); !api.HasCode(err, api.CodeBadRequest) {
		t.Errorf("the API answered %v", err)
	}
	a.Run("restore", "--device", lostID[:8], "--since", since, patient)
	w.Settle(a, replacement)
	wantFiles(t, map[string]string{"report": "good", "chapter": "work"}, a, replacement)
}

func TestLaterUndoFinishesTheJob(t *testing.T) {
	w, a, b, lost := trio(t)
	want := map[string]string{}
	for _, name := range []string{"report", "deleted", "moved", "dir/f", "mine", "under", "over"} {
		want[name] = "good " + name
		everywhere(t, a, name, want[name])
	}
	var times []string
	for i := range 3 {
		times = append(times, moment())
		for _, name := range []string{"report", "ransom", "mine", "under"} {
			everywhere(t, lost, name, fmt.Sprint("thief ", i))
		}
		step := func(name string, i int) string { return name + strings.Repeat("+", i) }
		lost.Run("mv", step("moved", i), step("moved", i+1), patient)
		lost.Run("mv", step("dir", i), step("dir", i+1), patient)
		if i == 0 {
			lost.Run("rm", "deleted", patient)
		} else {
			everywhere(t, lost, "deleted", "thief")
		}
	}
	lost.Run("mv", "over", "under", patient)
	w.Settle(a, b, lost)
	lost.Stop()
	a.Run("evict", "gamma", "--yes")
	for i, n := range []*node{a, b, a} {
		n.Run("restore", "--device=gamma", "--since", times[2-i], patient)
		if i == 0 {
			want["mine"] = "edited since"
			n.Put("mine", want["mine"])
		}
		w.Settle(a, b)
	}
	wantFiles(t, want, a, b)
	var again api.Change
	if b.JSON(&again, "restore", "--device=gamma", "--since", times[0]); len(again.Undone) > 0 {
		t.Errorf("an undo that had nothing left to do reports %v", again.Undone)
	}
}

func TestFloodPushesNothingOutOfHistory(t *testing.T) {
	for name, flags := range map[string][]string{"by default": nil, "at the bound": {"--history-size=200kB"}} {
		t.Run(name, func(t *testing.T) {
			_, a, lost := pair(t)
			a.Stop()
			a.Up(flags...)
			for _, content := range []string{"draft", "FINAL"} {
				everywhere(t, lost, "thesis", content)
				everywhere(t, lost, "notes", content)
			}
			since := moment()
			for _, path := range []string{"junk", "thesis", "notes"} {
				for i := range 300 {
					everywhere(t, lost, path, fmt.Sprint("junk ", i))
				}
			}
			lost.Stop()
			a.Stop()
			a.Up(flags...) // a start thins history
			if flags != nil {
				a.Await("says that history is at its bound", func(s api.Status) bool {
					return slices.ContainsFunc(s.Notes, func(note string) bool { return strings.Contains(note, "at its bound for what beta wrote") })
				})
			}
			a.Run("evict", "beta", "--yes", "--wait")
			locally(a, "restore", "--device=beta", "--since", since)
			wantFiles(t, map[string]string{"thesis": "FINAL", "notes": "FINAL"}, a)
		})
	}
}

func TestUndoFailsUnlessItIsDone(t *testing.T) {
	w, a, lost := pair(t)
	a.Put("report", "good")
	since := moment()
	lost.Put("report", "thief")
	lost.Put("ransom", "pay")
	lost.Stop()
	a.Run("evict", "beta", "--yes")
	a.Stop()
	const days = 24 * time.Hour
	clock := upWithClock(t, w, a, 0)
	a.Run("history", "--purge", "ransom", "--yes") // This has it look at its clock, and frees nothing.
	clock.Store(int64(31 * days))
	a.Run("history", "--purge", "ransom", "--yes")
	w.Eventually("history has expired", func() error {
		if versions := versionsOf(a, "report"); len(versions) > 1 {
			return fmt.Errorf("it has %+v", versions)
		}
		return nil
	})
	wantPast(t, a, "report", "thief")
	undo := func(since string, flags ...string) proctest.Result {
		return a.Try(nil, append([]string{"restore", "--device=beta", "--wait=saved", "--since", since}, flags...)...)
	}
	in := func(span time.Duration) string { return time.Now().Add(span).UTC().Format(time.RFC3339) }
	wantFailure(t, undo(in(40*days)), 1, "+00:00 is in the future")
	wantFailure(t, undo(in(days)), 1, "after the eviction of beta")
	wantFailure(t, undo(since, "--dry-run"), 1, "incomplete")
	wantFailure(t, undo(since), 1, "(report)")
	wantFiles(t, map[string]string{"report": "thief"}, a)
}

func TestZeroDaysKeepsADayOfHistoryUnlessItIsPurged(t *testing.T) {
	w, a, b := pair(t)
	a.Stop()
	a.Up("--history-days=0")
	a.Put("video", proctest.Random(40<<20))
	a.Put("note", "1")
	b.Run("rm", "video", patient)
	b.Put("note", "2")
	a.Stop()
	a.Up() // A start thins history.
	a.Run("sync")
	wantPast(t, a, "note", "2", "1")
	wantFailure(t, a.Try(nil, "restore", "/", "--at", "25h"), 1, "history")
	a.Run("history", "--purge", "--yes")
	w.Eventually("history and its space are gone", func() error {
		var used int64
		_ = filepath.WalkDir(a.Home, func(_ string, d fs.DirEntry, _ error) error {
			if info, err := d.Info(); err == nil { // or the daemon has removed it
				used += info.Size()
			}
			return nil
		})
		if versions := versionsOf(a, "note"); used > 20<<20 || len(versions) > 1 {
			return fmt.Errorf("the home has %d bytes, and the versions %+v", used, versions)
		}
		return nil
	})
	wantPast(t, a, "note", "2")
}

func TestNewCircleKeepsNamesAndHistory(t *testing.T) {
	w, a, b := pair(t)
	for i := range 20 {
		b.Put("dir/essay", fmt.Sprint(i))
	}
	a.Put("gone/letter", "dear")
	b.Run("rm", "-r", "gone", patient)
	apart(w, a, b, func() { a.Save("plan", "a") }, func() { b.Save("plan", "b") })
	loser := map[string]string{"a": "b", "b": "a"}[a.Cat("plan")]
	a.Run("rm", "plan", patient)
	a.Run("mv", "dir/essay", "dir/thesis", patient)
	before := past(a, "dir/thesis")
	a.Stop()
	b.Stop()

	a.Init("--new-circle")
	for range 2 { // each start thins history
		a.Up()
		w.Settle(a)
		files := contents(t, a)
		wantVersions(t, files, "19", loser)
		if _, taken := files["plan"]; taken {
			t.Errorf("a conflict copy has taken a deleted file's name: %q", files)
		}
		if after := past(a, "dir/thesis"); len(after) < 20 || !slices.Equal(after, before) {
			t.Errorf("history was %q, and is %q", before, after)
		}
		a.Stop()
	}
	a.Up()
	locally(a, "restore", "gone")
	newcomer := w.Node("newcomer")
	newcomer.Join(a)
	newcomer.Up()
	w.Settle(a, newcomer)
	wantVersions(t, agreed(t, a, newcomer), "19", loser, "dear")
}

func TestNewCircleNeverDropsTheEnrolmentUnasked(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	org := w.Org(1)
	a := org.Circle("ann", "alpha")[0]
	a.Save("f", "kept")
	a.Stop()
	wantFailure(t, a.Try(nil, "init", "--new-circle", "--name=alpha"), 1, "--enrol file")
	enrolment := w.Path("again.enrolment")
	org.Admin.Run("admin", "enrol", "ann", "--out", enrolment)
	a.Init("--new-circle", "--enrol", enrolment)
	a.Up()
	a.Await("is on a hub", func(s api.Status) bool { return s.HubConnected && s.State == "member" })
	wantFiles(t, map[string]string{"f": "kept"}, a)
	a.Stop()
	a.Init("--new-circle", "--no-enrol")
}

func TestUndoGoesOnWhenAnAbsentDeviceBringsMore(t *testing.T) {
	w, a, away, lost := trio(t)
	everywhere(t, a, "report", "good")
	everywhere(t, a, "letter", "good")
	since := moment()
	everywhere(t, lost, "letter", "thief")
	a.Stop()
	lost.Put("report", "thief")
	lost.Put("ransom", "pay")
	lost.Stop()
	away.Stop()
	a.Up()
	a.Run("evict", "gamma", "--yes")
	locally(a, "restore", "--device=gamma", "--since", since)
	a.Kill()
	a.Up()
	away.Up()
	approveLateUndo(t, w, a)
	w.Settle(a, away)
	wantFiles(t, map[string]string{"report": "good", "letter": "good"}, a, away)
}

func TestUndoGoesOnWhenAFrozenDeviceWakes(t *testing.T) {
	w, a, away, lost := trio(t)
	everywhere(t, a, "report", "good")
	since := moment()
	a.Stop()
	lost.Put("report", proctest.Random(8<<20)) // Its header comes long before it takes effect.
	lost.Put("ransom", "pay")
	lost.Stop()
	away.Pause()
	a.Up()
	a.Run("evict", "gamma", "--yes")
	locally(a, "restore", "--device=gamma", "--since", since)
	away.Resume()
	approveLateUndo(t, w, a)
	w.Settle(a, away)
	wantFiles(t, map[string]string{"report": "good"}, a, away)
}

func TestUndoNamesChangesWhoseDatesItCannotTrust(t *testing.T) {
	w, a, lost := pair(t)
	lost.Put("honest", "seen in time")
	a.Stop()
	lost.Save("late", "the owner's, or back-dated")
	since := moment()
	lost.Save("ransom", "pay")
	a.Up()
	w.Settle(a, lost)
	var change api.Change
	a.JSON(&change, "restore", "--device=beta", "--since", since, patient)
	if !slices.Equal(change.Unsure, []string{"late"}) || len(change.Undone) != 1 {
		t.Errorf("undid %v, and is unsure of %q", change.Undone, change.Unsure)
	}
	wantFiles(t, map[string]string{"honest": "seen in time", "late": "the owner's, or back-dated"}, a)
}

// approveLateUndo waits until an undo has brought back "report" by itself and asks about
// "ransom", and then runs the command that the status gives.
func approveLateUndo(t *testing.T, w *proctest.World, a *node) {
	t.Helper()
	var said string
	w.Eventually("the status tells of the undo", func() error {
		s := a.Status()
		said = strings.Join(slices.Concat(s.Problems, s.Notes), "\n")
		if !strings.Contains(said, "delete 1 file (ransom)") || !strings.Contains(said, "brought back 1 file (report)") {
			return errors.New(said)
		}
		return nil
	})
	if a.Cat("report") != "good" || a.Cat("ransom") != "pay" {
		t.Fatalf("the status is wrong: %s", said)
	}
	_, command, _ := strings.Cut(said, "`lockbox restore --device")
	command, _, _ = strings.Cut(command, "`")
	a.Run(strings.Fields("restore --device" + command)...)
	w.Eventually("the undo has ended", func() error {
		if s := a.Status(); len(s.UndosWaiting) > 0 || strings.Contains(strings.Join(s.Problems, "\n"), "undo") {
			return fmt.Errorf("it still waits: %q", s.Problems)
		}
		return nil
	})
}
