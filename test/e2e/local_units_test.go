//go:build linux

package e2e

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// localSides describes each local directory whose name matches a pattern, by its files' names and bytes.
func localSides(t *testing.T, pattern string) (sides []string) {
	t.Helper()
	dirs, err := filepath.Glob(pattern)
	must(t, err)
	for _, dir := range dirs {
		var side []string
		must(t, filepath.WalkDir(dir, func(at string, e os.DirEntry, err error) error {
			if err == nil && e.Type().IsRegular() {
				var data []byte
				data, err = os.ReadFile(at)
				side = append(side, fmt.Sprintf("%s=%s", at[len(dir)+1:], data))
			}
			return err
		}))
		sides = append(sides, strings.Join(side, " "))
	}
	slices.Sort(sides)
	return sides
}

func wantLocalSides(t *testing.T, pattern string, want ...string) {
	t.Helper()
	if got := localSides(t, pattern); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("%s has %q, want %q", pattern, got, want)
	}
}

func TestGetReplacesAUnitWhateverElseFails(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("t/x.app/ref", "old")
	a.Put("t/x.app/loose", "old")
	w.WriteFile("t/notes/1", "no copy")
	a.Run("get", "t", w.Path("t"))
	a.Run("get", "t/x.app", w.Path("top"))
	a.Run("rm", "-r", "t/x.app/ref", "t/x.app/loose", patient)
	a.Put("t/x.app/ref/sub", "new")
	a.Put("t/notes", "a file")
	if r := a.Try(nil, "get", "t", w.Path("t")); r.Status == 0 {
		t.Errorf("a file has replaced a directory: %+v", r)
	}
	a.Run("get", "t/x.app", w.Path("top"))
	wantLocalSides(t, w.Path("t/*.app*"), "ref/sub=new")
	wantLocalSides(t, w.Path("top*"), "ref/sub=new")
}

func TestGetSetsAUnitAsideOnlyIfItWasChanged(t *testing.T) {
	w, a, _ := pair(t)
	for name, c := range map[string]struct {
		change func(dir string) error
		sides  int
	}{
		"time": {func(dir string) error { return os.Chtimes(dir+"/run", time.Time{}, time.Unix(1e9, 0)) }, 1},
		"mode": {func(dir string) error { return os.Chmod(dir+"/run", 0o711) }, 2},
		"link": {func(dir string) error { must(t, os.Remove(dir+"/link")); return os.Symlink("v2", dir+"/link") }, 2},
		"bytes": {func(dir string) error {
			info, err := os.Stat(dir + "/run")
			must(t, err)
			must(t, os.WriteFile(dir+"/run", []byte("y"), 0))
			return os.Chtimes(dir+"/run", time.Time{}, info.ModTime())
		}, 2},
	} {
		dir := filepath.Dir(w.WriteFile(name+"/x.app/run", "x"))
		must(t, os.Symlink("v1", dir+"/link"))
		putCopy(a, w.Path(name), name)
		must(t, c.change(dir))
		a.Run("get", name, w.Path(name))
		if got := localSides(t, dir+"*"); len(got) != c.sides {
			t.Errorf("after a change of %s there is %q", name, got)
		}
	}
}

func TestRepeatedExportSetsNoUnitAside(t *testing.T) {
	w, a, _ := pair(t)
	for _, night := range []string{"1", "2"} {
		a.Put("x.app/f", night)
		a.Stop()
		a.Run("export", w.Path("backup"))
		wantLocalSides(t, w.Path("backup/*"), "f="+night)
		a.Up()
	}
}

func TestPutKeepsTheSidesOfAUnitApart(t *testing.T) {
	w, a, _ := pair(t)
	a.Put(".lockboxignore", "ignored/\n")
	for dir, local := range map[string]string{"renamed": "work", "ignored": "own.scriv"} {
		a.Save(dir+"/n.scriv/text", "first")
		a.Save(dir+"/n.scriv/outline", "first")
		a.Run("get", dir+"/n.scriv", w.Path(local))
		a.Save(dir+"/n.scriv/outline", "theirs")
		sides := []string{"outline=theirs text=first"}
		for _, round := range []string{"untouched", "edited"} {
			a.Run("put", w.Path(local), dir+"/n.scriv", "--wait", "saved")
			a.Run("get", dir, w.Path(dir+round))
			wantLocalSides(t, w.Path(dir+round+"/*"), sides...)
			w.WriteFile(local+"/text", "ours")
			sides = append(sides, "outline=first text=ours")
		}
	}
}

func TestPutLeavesAnIgnoredFileOfASyncedUnitAlone(t *testing.T) {
	w, a, _ := pair(t)
	a.Put(".lockboxignore", "secret\n")
	a.Put("t/.lockboxunit", "")
	a.Save("t/secret", "first")
	a.Run("get", "t", w.Path("t"))
	a.Save("t/secret", "newer")
	a.Run("put", w.Path("t"), "t", "--wait", "saved")
	if got := a.Run("cat", "t/secret"); got != "newer" {
		t.Errorf("it has %q", got)
	}
}

func TestPutOfAnUntouchedUnitChangesNothing(t *testing.T) {
	w, a, b := pair(t)
	for i := range 8 { // Some note comes after its bundle, whatever the disk's order.
		a.Put(fmt.Sprintf("t/%d.scriv/chapter", i), "first")
		a.Put(fmt.Sprint("t/note", i), "note")
	}
	a.Put("u/x.app/hook", "first")
	a.Put("v/x.app/f", "first")
	for _, name := range []string{"t", "u", "v"} {
		a.Run("get", name, w.Path(name))
	}
	must(t, os.Rename(w.Path("v"), w.Path("moved")))
	w.Settle(a, b)
	for i := range 8 {
		b.Run("mv", fmt.Sprint("t/note", i), fmt.Sprintf("t/%d.scriv/", 7-i), patient)
	}
	b.Run("get", "u", w.Path("b's"))
	must(t, os.Chmod(w.Path("b's/x.app/hook"), 0o711))
	must(t, os.Chmod(w.Path("b's/x.app"), 0o711))
	putCopy(b, w.Path("b's"), "u")
	b.Put("v/x.app/f", "second")
	w.Settle(a, b)
	before := contents(t, a)
	for range 2 {
		for local, name := range map[string]string{"t": "t", "u": "u", "moved": "v"} {
			putCopy(a, w.Path(local), name)
		}
	}
	if after := contents(t, a); !maps.Equal(after, before) {
		t.Errorf("the folder had %q, and has %q", before, after)
	}
	a.Run("get", "u", w.Path("fresh"))
	for _, name := range []string{"fresh/x.app", "fresh/x.app/hook"} {
		if info, err := os.Stat(w.Path(name)); err != nil || info.Mode().Perm() != 0o711 {
			t.Errorf("%s has lost its mode: %v", name, err)
		}
	}
}

func TestPutSavesNoneOfAUnitThatItCannotSaveWhole(t *testing.T) {
	w, a, _ := pair(t)
	odd := w.WriteFile("t/n.scriv/one", "one")
	w.WriteFile("t/n.scriv/two", "two")
	putCopy(a, w.Path("t"), "t")
	w.WriteFile("t/n.scriv/two", "edited")
	w.WriteFile("t/plain", "plain")
	must(t, unix.UtimesNano(odd, []unix.Timespec{{Sec: 1e10}, {Sec: 1e10}}))
	if r := a.Try(nil, "put", w.Path("t"), "t"); r.Status == 0 || !strings.Contains(r.Stderr, "n.scriv/one") {
		t.Errorf("the put gives %+v", r)
	}
	wantVersions(t, contents(t, a), "one", "two", "plain")
}

func TestPutLeavesOutTheLockOfAUnitInsideAnother(t *testing.T) {
	w, a, _ := pair(t)
	for _, name := range []string{".lockboxunit", ".git/HEAD", ".git/index.lock"} {
		w.WriteFile("t/"+name, name)
	}
	putCopy(a, w.Path("t"), "t")
	wantVersions(t, contents(t, a), ".lockboxunit", ".git/HEAD")
}

func TestPutOfAMovedUnitKeepsItsDeletion(t *testing.T) {
	w, a, b := pair(t)
	b.Put("d.pages/text", "words")
	b.Put("d.pages/picture", "pixels")
	w.Settle(a, b)
	a.Run("get", "d.pages", w.Path("copy.pages"))
	must(t, os.Rename(w.Path("copy.pages"), w.Path("moved.pages")))
	must(t, os.Remove(w.Path("moved.pages/picture")))
	putCopy(a, w.Path("moved.pages"), "d.pages")
	if got := contents(t, a); got["d.pages/text"] != "words" || got["d.pages/picture"] != "" {
		t.Errorf("the folder has %q", got)
	}
}

func TestPutOfAMovedUnitKeepsItsNewDirectory(t *testing.T) {
	w, a, b := pair(t)
	b.Put("d.pages/text", "words")
	w.Settle(a, b)
	a.Run("get", "d.pages", w.Path("copy.pages"))
	must(t, os.Rename(w.Path("copy.pages"), w.Path("moved.pages")))
	must(t, os.Mkdir(w.Path("moved.pages/new"), 0o700))
	putCopy(a, w.Path("moved.pages"), "d.pages")
	a.Run("get", "d.pages", w.Path("again.pages"))
	_, err := os.Stat(w.Path("again.pages/new"))
	must(t, err)
}
