//go:build linux

package e2e

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/test/proctest"
)

func TestPutOfAMovedUntouchedCopyKeepsAnothersEdit(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("t/f", "base")
	for _, name := range []string{"edited", "untouched"} {
		a.Run("get", "t", w.Path("got"))
		must(t, os.Rename(w.Path("got"), w.Path(name)))
	}
	w.WriteFile("edited/f", "edit")
	putCopy(a, w.Path("edited"), "t")
	putCopy(a, w.Path("untouched"), "t")
	wantVersions(t, contents(t, a), "edit")
}

func TestPutOfAMovedOldUnitKeepsWhatWasGotSince(t *testing.T) {
	w, a, b := pair(t)
	must(t, os.Mkdir(w.Path("u.photoslibrary"), 0o700))
	then := time.Now().Add(-time.Hour)
	must(t, os.Chtimes(w.WriteFile("u.photoslibrary/head", "one"), then, then))
	putCopy(b, w.Path("u.photoslibrary"), "u.photoslibrary")
	w.Settle(a, b)
	a.Run("get", "u.photoslibrary", w.Path("first.photoslibrary"))
	must(t, os.Rename(w.Path("first.photoslibrary"), w.Path("moved.photoslibrary")))
	b.Put("u.photoslibrary/object", "new")
	b.Put("u.photoslibrary/head", "two")
	w.Settle(a, b)
	a.Run("get", "u.photoslibrary", w.Path("second.photoslibrary"))
	putCopy(a, w.Path("moved.photoslibrary"), "u.photoslibrary")
	wantVersions(t, contents(t, a), "new", "two")
}

func TestGetKeepsEditsThatWereNeverPut(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("t/.lockboxignore", "key\n")
	for _, name := range []string{"t/edited", "t/untouched", "t/put", "lone", "other"} {
		a.Put(name, "base "+name)
	}
	a.Run("put", w.WriteFile("source", "key"), "t/key")
	a.Run("get", "t", w.Path("t"))
	w.WriteFile("t/put", "was put")
	putCopy(a, w.Path("t"), "t")
	w.WriteFile("t/edited", "edit")
	w.WriteFile("t/key", "secret")
	for _, name := range []string{"t/untouched", "t/put", "t/new"} {
		a.Put(name, "later")
	}
	w.WriteFile("t/new", "no copy")
	must(t, os.Mkdir(w.Path("one"), 0o700))
	for range 2 {
		a.Run("get", "t", w.Path("t"))
		a.Run("get", "other", w.Path("one/lone"))
		a.Run("get", "lone", w.Path("one"))
	}
	w.WriteFile("one/lone", "lone edit")
	a.Run("get", "lone", w.Path("one"))
	for pattern, want := range map[string]string{
		"t/edited": "base t/edited", "t/edited (*": "edit", "t/key.ignored-here-*": "secret", "t/untouched*": "later",
		"t/put*": "later", "t/new": "later", "t/new.ignored-here-*": "no copy", "one/lone": "base lone", "one/lone (*": "lone edit",
	} {
		if names, _ := filepath.Glob(w.Path(pattern)); len(names) != 1 {
			t.Errorf("%s matches %q", pattern, names)
		} else if data, _ := os.ReadFile(names[0]); string(data) != want {
			t.Errorf("%s has %q", names[0], data)
		}
	}
}

func TestPutOfAnUntouchedCopyNeedsNoNote(t *testing.T) {
	w, a, b := pair(t)
	b.Put("f", "base")
	b.Run("get", "f", w.Path("copy"))
	b.Put("f", "edit")
	w.Settle(a, b)
	putCopy(a, w.Path("copy"), "f")
	wantVersions(t, contents(t, a), "edit")
}

func TestGetKeepsEditsAfterARenameInTheFolder(t *testing.T) {
	w, a, b := pair(t)
	a.Put("up/t/.lockboxignore", "key\n")
	for _, name := range []string{"up/t/edited", "up/t/untouched", "lone"} {
		a.Put(name, "base")
	}
	a.Run("put", w.WriteFile("source", "key"), "up/t/key")
	a.Run("get", "up/t", w.Path("t"))
	a.Run("get", "lone", w.Path("lone"))
	w.WriteFile("t/edited", "edit")
	w.WriteFile("t/key", "secret")
	w.WriteFile("lone", "lone edit")
	w.Settle(a, b)
	b.Put("up/t/untouched", "later")
	for _, move := range [][2]string{{"up/t", "up/u"}, {"up", "over"}, {"lone", "single"}} {
		b.Run("mv", move[0], move[1])
	}
	w.Settle(a, b)
	for range 2 {
		a.Run("get", "over/u", w.Path("t"))
		a.Run("get", "single", w.Path("lone"))
	}
	wantLocal(t, w, map[string]string{
		"t/edited": "base", "t/edited (*": "edit", "t/key.ignored-here-*": "secret", "t/untouched*": "later", "lone": "base", "lone (*": "lone edit",
	})
}

// wantLocal checks that each pattern matches one local file, with some text.
func wantLocal(t *testing.T, w *proctest.World, texts map[string]string) {
	t.Helper()
	for pattern, want := range texts {
		if names, _ := filepath.Glob(w.Path(pattern)); len(names) != 1 {
			t.Errorf("%s matches %q", pattern, names)
		} else if data, _ := os.ReadFile(names[0]); string(data) != want {
			t.Errorf("%s has %q", names[0], data)
		}
	}
}

func TestGetFollowsAFileThatBecomesADirectoryAndBack(t *testing.T) {
	w, a, _ := pair(t)
	for _, name := range []string{"t/edited", "t/untouched", "t/doc.app", "t/dir/f"} {
		a.Put(name, "base")
	}
	a.Run("get", "t", w.Path("t"))
	w.WriteFile("t/edited", "edit")
	w.WriteFile("t/dir/f", "edit within")
	w.WriteFile("t/foreign", "no copy")
	a.Run("rm", "-r", "t/edited", "t/untouched", "t/doc.app", "t/dir")
	for _, name := range []string{"t/edited/f", "t/untouched/f", "t/doc.app/f", "t/dir"} {
		a.Put(name, "new")
	}
	for range 2 {
		a.Run("get", "t", w.Path("t"))
	}
	a.Put("t/foreign/f", "new")
	wantFailure(t, a.Try(nil, "get", "t", w.Path("t")), 1, "in the way")
	wantLocal(t, w, map[string]string{
		"t/edited/f": "new", "t/edited (*": "edit", "t/untouched/f": "new", "t/untouched*": "", "t/doc.app/f": "new", "t/doc*": "",
		"t/dir": "new", "t/dir.ignored-here-*/f": "edit within", "t/foreign": "no copy",
	})
}

func TestExportKeepsEditsToAnEarlierCopy(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("t/edited", "base")
	a.Put("t/untouched", "base")
	a.Stop()
	a.Run("export", w.Path("out"))
	a.Run("export", w.Path("lone"), "--path", "t/untouched")
	w.WriteFile("out/t/edited", "edit")
	a.Up()
	a.Put("t/untouched", "later")
	a.Stop()
	for range 2 {
		a.Run("export", w.Path("out"))
		a.Run("export", w.Path("lone"), "--path", "t/untouched")
	}
	wantLocal(t, w, map[string]string{"out/t/edited": "base", "out/t/edited.ignored-here-* (*": "edit", "out/t/untouched*": "later", "lone*": "later"})
}

func TestWhatAnExportSetsAsideOfIgnoredFilesIsNeverSent(t *testing.T) {
	w, a, b := pair(t)
	a.Put(".lockboxignore", "/key\n/doc.app/key\n")
	a.Put("doc.app/f", "plain")
	for _, text := range []string{"secret", "another secret"} {
		a.Put("key", text)
		a.Put("doc.app/key", text)
		a.Stop()
		a.Run("export", w.Path("out"))
		a.Up()
	}
	a.Run("put", "--replace", w.Path("out"), "/", patient)
	w.Settle(a, b)
	b.Run("get", "/", w.Path("theirs"))
	for name, text := range w.ReadTree(w.Path("theirs")) {
		if strings.Contains(text, "secret") {
			t.Errorf("the other device has %s", name)
		}
	}
	wantLocal(t, w, map[string]string{"out/key*(*": "secret", "out/doc*(*/key*": "secret"})
}

func TestExportSetsNoEmptyFileAside(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("f", "text")
	a.Stop()
	a.Run("export", w.WriteFile("made", ""), "--path", "f")
	wantLocal(t, w, map[string]string{"made*": "text"})
}

func TestGetKeepsTheEditsOfACopyThatHasBeenMoved(t *testing.T) {
	w, a, _ := pair(t)
	for _, name := range []string{"edited", "untouched"} {
		a.Put("t/"+name, "base")
	}
	a.Run("get", "t", w.Path("one"))
	must(t, os.Rename(w.Path("one"), w.Path("two")))
	w.WriteFile("two/edited", "edit")
	w.WriteFile("two/empty", "")
	for _, name := range []string{"untouched", "empty"} {
		a.Put("t/"+name, "later")
	}
	a.Run("get", "t", w.Path("two"))
	got := map[string]string{}
	for name := range w.ReadTree(w.Path("two")) {
		got[name] = string(w.ReadFile("two/" + name))
	}
	wantVersions(t, got, "base", "edit", "later", "later")
}

func TestEachOfSeveralEditedCopiesIsKeptThoughItHasBeenMoved(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("t/f", "base")
	names := []string{"stays", "one", "two"}
	for _, name := range names {
		a.Run("get", "t", w.Path(name))
	}
	for i, name := range names {
		if i > 0 {
			must(t, os.Rename(w.Path(name), w.Path(name+" moved")))
			name += " moved"
		}
		w.WriteFile(name+"/f", names[i])
		putCopy(a, w.Path(name), "t")
	}
	wantVersions(t, contents(t, a), names...)

	for _, name := range []string{"first", "second", "third"} { // A new local file replaces what has just been read.
		putCopy(a, w.WriteFile(name, name), "t/f")
		a.Cat("t/f")
	}
	if all := slices.Collect(maps.Values(contents(t, a))); slices.Contains(all, "first") || slices.Contains(all, "second") {
		t.Errorf("the folder has %q", all)
	}
}

func TestEachOfSeveralEditedCopiesIsKeptThoughNoCommandMadeThem(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("f", "base")
	a.Cat("f")
	for _, name := range []string{"one", "two", "three"} {
		putCopy(a, w.WriteFile(name, name), "f")
	}
	wantVersions(t, contents(t, a), "one", "two", "three")

	// A copy that is edited again drops no other's edit.
	a.Put("g", "base")
	a.Cat("g")
	putCopy(a, w.WriteFile("first", "first"), "g")
	putCopy(a, w.WriteFile("second", "second"), "g")
	putCopy(a, w.WriteFile("first", "first again"), "g")
	if all := slices.Collect(maps.Values(contents(t, a))); !slices.Contains(all, "second") || !slices.Contains(all, "first again") {
		t.Errorf("the folder has %q", all)
	}
}

func TestNewLocalFilesTakeTurnsAtAPathThatIsNeverOrAlwaysRead(t *testing.T) {
	w, a, _ := pair(t)
	for _, name := range []string{"one", "two", "three"} {
		putCopy(a, w.WriteFile(name, name), "never")
		putCopy(a, w.Path(name), "always")
		a.Cat("always")
	}
	wantFiles(t, map[string]string{"never": "three", "always": "three"}, a)
}
