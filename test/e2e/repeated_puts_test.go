//go:build linux

package e2e

import (
	"os"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

func TestRepeatedPutOfOneFileKeepsEditsMadeInTheFolder(t *testing.T) {
	w, a, _ := pair(t)
	local := w.WriteFile("list", "first")
	putCopy(a, local, "list")
	a.Put("list", "edited in the folder")
	for range 2 {
		if change := putCopy(a, local, "list"); change.Skipped != 1 || a.Cat("list") != "edited in the folder" {
			t.Fatalf("an untouched file gives %+v", change)
		}
	}
	if change := putCopy(a, w.WriteFile("list", "second"), "list"); change.Conflicts != 1 {
		t.Errorf("an edited file gives %+v", change)
	}
	one, two := w.WriteFile("one", "1"), w.WriteFile("two", "2")
	for _, local := range []string{one, two, one, two} {
		if putCopy(a, local, "turns"); a.Cat("turns") != map[string]string{one: "1", two: "2"}[local] {
			t.Errorf("%s did not get its turn", local)
		}
	}
}

func TestPutThatWasSyncedLaterIsNotSavedAgain(t *testing.T) {
	w, a, b := pair(t)
	a.Put("t/edited", "old")
	a.Put("t/untouched", "old")
	a.Run("get", "t", w.Path("t"))
	w.WriteFile("t/edited", "new")
	a.Run("put", w.Path("t"), "t", "--wait=saved")
	w.Settle(a, b)
	b.Run("mv", "t/edited", "t/one", patient)
	b.Run("mv", "t/untouched", "t/two", patient)
	w.Settle(a, b)
	putCopy(a, w.Path("t"), "t")
	wantFiles(t, map[string]string{"t/one": "new", "t/two": "old"}, a)
}

func TestPutSavesNothingUnderRulesThatItCannotSave(t *testing.T) {
	w, a, _ := pair(t)
	w.WriteFile("t/.lockboxignore", ".env\n")
	w.WriteFile("t/.env", "secret")
	a.Put("taken/.lockboxignore/notes", "x")
	if r := a.Try(nil, "put", w.Path("t"), "taken", patient); r.Status != 1 {
		t.Errorf("put gives %+v", r)
	}
	wantFiles(t, map[string]string{"taken/.lockboxignore/notes": "x"}, a)

	// Rules whose directory has no place stop nothing else.
	w.WriteFile("u/a/.lockboxignore", ".env\n")
	w.WriteFile("u/z/f", "saved")
	a.Put("u/a", "a file")
	if r := a.Try(nil, "put", w.Path("u"), "u", patient); !strings.Contains(r.Stderr, "the rest is saved") || a.Cat("u/z/f") != "saved" {
		t.Errorf("put gives %+v", r)
	}
}

func TestChmodOfADirectoryThatGetFoundIsPut(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("d/f", "x")
	must(t, os.Mkdir(w.Path("d"), 0o750))
	a.Run("get", "d", w.Path("d"))
	must(t, os.Chmod(w.Path("d"), 0o700))
	putCopy(a, w.Path("d"), "d")
	a.Run("get", "d", w.Path("again"))
	if info, err := os.Stat(w.Path("again")); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("the folder's directory is %v, %v", info.Mode(), err)
	}
}

func TestMoveFollowsEachLinkBeforeDotDot(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a := w.Circle("alpha")[0]
	for _, name := range []string{"real/sub/keep", "real/t/keep", "t/y", "y", "z"} {
		w.WriteFile("top/"+name, name)
	}
	for link, target := range map[string]string{"s": "real/sub", "l": "s/../t/", "loop": "loop"} {
		must(t, os.Symlink(target, w.Path("top/"+link)))
	}
	a.Run("put", w.Path("top"), "/", "--wait=saved")
	a.Run("mv", "y", "l", "--wait=saved")
	a.Run("mv", "z", "loop", "--wait=saved")
	for name, want := range map[string]string{"t/y": "t/y", "real/t/y": "y", "loop": "z"} {
		if got := a.Cat(name); got != want {
			t.Errorf("%s has %q", name, got)
		}
	}
}
