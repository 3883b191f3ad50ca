//go:build linux

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

// onDisk runs a script in a world's directory.
func onDisk(t *testing.T, w *proctest.World, script string) {
	t.Helper()
	cmd := exec.Command("sh", "-ec", `git() { command git -c user.name=a -c user.email=a@example.com "$@"; }; `+script)
	cmd.Dir = w.Dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

func TestGetKeepsAUnitWhosePutWasLost(t *testing.T) {
	w, a, b := pair(t)
	onDisk(t, w, `mkdir x.app; printf 1 > x.app/f`)
	a.Run("put", w.Path("x.app"), "x.app", patient)
	w.Settle(a, b)
	b.Stop()
	w.WriteFile("x.app/f", "22")
	a.Run("put", w.Path("x.app"), "x.app", "--wait=saved")
	a.Stop()
	must(t, os.RemoveAll(a.Home+"/store"))
	b.Up()
	a.Up()
	w.Settle(a, b)
	a.Run("get", "x.app", w.Path("x.app"))
	wantLocalSides(t, w.Path("x.app*"), "f=1", "f=22")
}

func TestGetOfAUnitLeavesAnotherDirectoryAlone(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("x.pages/text", "1")
	onDisk(t, w, `mkdir papers; printf 2 > papers/cv`)
	for range 2 {
		if r := a.Try(nil, "get", "x.pages", w.Path("papers")); r.Status == 0 {
			t.Errorf("it is not refused: %+v", r)
		}
	}
	wantLocalSides(t, w.Path("papers*"), "cv=2")
}

func TestAnIgnoredUnitThatGetSetsAsideStaysIgnored(t *testing.T) {
	w, a, b := pair(t)
	onDisk(t, w, `mkdir -p p/x.app; echo x.app/ > p/.lockboxignore; printf secret > p/x.app/f`)
	a.Run("put", w.Path("p"), "p", patient)
	w.WriteFile("p/x.app/f", "secret too")
	a.Run("get", "p", w.Path("p"))
	wantLocalSides(t, w.Path("p/x*"), "f=secret", "f=secret too")
	a.Run("put", w.Path("p"), "p", patient)
	if w.Settle(a, b); strings.Contains(fmt.Sprint(b.Tree("/")), "conflict from get") {
		t.Errorf("the other device has %v", b.Tree("/"))
	}
}

func TestALookInsideAMarkedCopyIsNoEdit(t *testing.T) {
	w, a, b := pair(t)
	onDisk(t, w, `git init -q theirs; cd theirs; touch .lockboxunit; echo 1 > f; git add .; git commit -qm 1`)
	b.Run("put", w.Path("theirs"), "g", patient)
	w.Settle(a, b)
	a.Run("get", "g", w.Path("ours"))
	onDisk(t, w, `git -C ours status; cd theirs; echo 2 > f; git commit -qam 2`)
	b.Run("put", w.Path("theirs"), "g", patient)
	w.Settle(a, b)
	if a.Run("put", w.Path("ours"), "g", patient); a.Cat("g/f") != "2\n" {
		t.Error("the untouched copy has taken the name")
	}
}

func TestAUnitWithRulesIsPutWhole(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size           int
		edited, byself bool
	}{"small": {2, true, false}, "large": {400, true, false}, "untouched": {2, false, false}, "deleted here": {2, false, true}} {
		t.Run(name, func(t *testing.T) {
			w, a, b := pair(t)
			onDisk(t, w, fmt.Sprintf(`mkdir p; cd p; echo .env > .lockboxignore; touch .lockboxunit .env $(seq %d)`, c.size))
			a.Run("put", w.Path("p"), "p", patient)
			a.Run("get", "p", w.Path("p"))
			w.Settle(a, b)
			map[bool]*proctest.Node{true: a, false: b}[c.byself].Run("rm", "-r", "p", patient)
			if w.Settle(a, b); c.edited {
				w.WriteFile("p/1", "edited")
			}
			a.Run("put", w.Path("p"), "p", patient)
			want := 0
			if w.Settle(a, b); c.edited || c.byself {
				want = c.size + 2
			}
			if s := b.Status(); s.Files != want || s.Conflicts > 0 {
				t.Errorf("the other device has %d files, want %d, and %d conflict copies", s.Files, want, s.Conflicts)
			}
		})
	}
}

func TestAPutThatConflictsKeepsItsRulesAndIgnoredFiles(t *testing.T) {
	w, a, b := pair(t)
	onDisk(t, w, `mkdir -p p/sub; cd p; touch .lockboxunit sub/g; echo .env > .lockboxignore; printf secret | tee .env sub/.env; echo 1 > f`)
	a.Run("put", w.Path("p"), "p", patient)
	for round := range 8 {
		w.Settle(a, b)
		b.Put("p/f", fmt.Sprint("theirs", round))
		w.Settle(a, b)
		w.WriteFile("p/f", fmt.Sprint("ours", round))
		a.Run("put", w.Path("p"), "p", patient)
		if got, want := a.Tree("p"), w.ReadTree(w.Path("p")); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("round %d: the folder has %v, want %v", round, got, want)
		}
	}
	if w.Settle(a, b); strings.Contains(fmt.Sprint(b.Tree("/")), ".env") {
		t.Errorf("the other device has %v", b.Tree("/"))
	}
}
