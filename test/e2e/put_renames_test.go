//go:build linux

package e2e

import (
	"maps"
	"os"
	"strings"
	"testing"
)

func TestPutFollowsARename(t *testing.T) {
	w, a, b := pair(t)
	tree := w.Path("tree")
	must(t, os.MkdirAll(tree+"/dir", 0o700))
	for _, name := range []string{"untouched", "edited", "both", "clash", "dir/f"} {
		w.WriteFile("tree/"+name, name)
	}
	a.Run("put", tree, "t")
	a.Run("put", w.WriteFile("scan", "first"), "inbox")
	a.Put("lone", "lone")
	a.Run("get", "lone", w.Path("lone"))
	w.Settle(a, b)
	for _, name := range []string{"t/untouched", "t/edited", "t/both", "t/clash", "t/dir", "inbox", "lone"} {
		b.Run("mv", name, name+"2")
	}
	b.Put("t/both2", "theirs")
	w.Settle(a, b)
	for _, name := range []string{"edited", "both", "clash", "clash2"} {
		w.WriteFile("tree/"+name, "my "+name)
	}
	for range 2 {
		a.Run("put", tree, "t")
		a.Run("put", w.WriteFile("scan", "second"), "inbox")
		a.Run("put", w.WriteFile("lone", "my lone"), "lone")
		w.Settle(a, b)
		got := agreed(t, a, b)
		for path, want := range map[string]string{
			"t/untouched2": "untouched", "t/edited2": "my edited", "t/both2": "my both", "t/dir2/f": "dir/f",
			"inbox2": "first", "inbox": "second", "lone2": "my lone",
		} {
			if got[path] != want {
				t.Errorf("%s has %q, want %q", path, got[path], want)
			}
			delete(got, path)
		}
		// If the disk lists clash2 first, nothing has yet said that the file which it displaces was edited here.
		for path, text := range got {
			if text == "clash" && strings.Contains(path, "(conflict from") {
				delete(got, path)
				break
			}
		}
		wantVersions(t, got, "my clash", "my clash2", "theirs")
	}
}

func TestPutTakesNewFilesToARenamedDirectory(t *testing.T) {
	w, a, b := pair(t)
	a.Put("got/dir/old", "old")
	a.Run("get", "got", w.Path("got"))
	must(t, os.MkdirAll(w.Path("sent/dir"), 0o700))
	w.WriteFile("sent/dir/old", "old")
	a.Run("put", w.Path("sent"), "sent")
	w.Settle(a, b)
	b.Run("mv", "got", "got2")
	b.Run("mv", "sent/dir", "sent/dir2")
	w.Settle(a, b)
	for top, there := range map[string]string{"got": "got2/dir/", "sent": "sent/dir2/"} {
		put := func(want map[string]string) {
			t.Helper()
			a.Run("put", w.Path(top), top)
			w.Settle(a, b)
			got := agreed(t, a, b)
			maps.DeleteFunc(got, func(path, _ string) bool { return !strings.HasPrefix(path, top) })
			for name, text := range want {
				if got[there+name] != text {
					t.Errorf("%s has %q, want %q", there+name, got[there+name], text)
				}
				delete(got, there+name)
			}
			wantVersions(t, got, "in the folder", "in the copy")
			if a.Try(nil, "ls", top+"/dir").Status == 0 {
				t.Errorf("%s/dir has come back", top)
			}
		}
		a.Put(there+"clash", "in the folder")
		must(t, os.Mkdir(w.Path(top+"/dir/sub"), 0o700))
		w.WriteFile(top+"/dir/clash", "in the copy")
		w.WriteFile(top+"/dir/sub/deep", "deep")
		must(t, os.Link(w.WriteFile(top+"/dir/new", "new"), w.Path(top+"/dir/link")))
		for range 2 {
			put(map[string]string{"old": "old", "new": "new", "link": "new", "sub/deep": "deep"})
		}
		b.Run("rm", there+"sub/deep")
		w.Settle(a, b)
		w.WriteFile(top+"/dir/new", "edited")
		put(map[string]string{"old": "old", "new": "edited", "link": "edited"})
	}
}

func TestPutToARenamedDirectoryObeysTheRulesOfBothNames(t *testing.T) {
	w, a, b := pair(t)
	must(t, os.MkdirAll(w.Path("t/dir"), 0o700))
	w.WriteFile("t/dir/.lockboxignore", "*.env\n")
	w.WriteFile("t/dir/old.env", "secret")
	a.Run("put", w.Path("t"), "t")
	w.Settle(a, b)
	b.Run("mv", "t/dir", "t/dir2")
	w.Settle(a, b)
	w.WriteFile("t/dir/new.env", "secret")
	w.WriteFile("t/dir/large.env", strings.Repeat("secret", 1<<19)) // It has a request of its own.
	for _, rules := range []string{"", "/dir/key\n", ""} {
		if rules != "" {
			w.WriteFile("t/.lockboxignore", rules)
			w.WriteFile("t/dir/key", "secret")
		}
		a.Run("put", w.Path("t"), "t")
		w.Settle(a, b)
		wantNoSecret(t, b)
	}
	a.Run("cat", "t/dir2/new.env")
}

func TestPutObeysTheRulesOfACopyThatFollowsNoRename(t *testing.T) {
	w, a, b := pair(t)
	tops := []string{"plain", "linked", "retaken"}
	for _, top := range tops {
		must(t, os.Mkdir(w.Path(top), 0o700))
		w.WriteFile(top+"/old.env", "secret")
		if top == "linked" {
			w.WriteFile("linked/.gitignore", "*.env\n")
			must(t, os.Symlink(".gitignore", w.Path("linked/.lockboxignore")))
		} else {
			w.WriteFile(top+"/.lockboxignore", "*.env\n")
		}
		a.Run("put", w.Path(top), top)
	}
	a.Run("get", "retaken", w.Path("retaken"))
	w.Settle(a, b)
	for _, top := range tops {
		b.Run("mv", top, top+"2")
	}
	b.Put("retaken/other", "other")
	w.Settle(a, b)
	for _, top := range tops {
		w.WriteFile(top+"/new.env", "secret")
		a.Run("put", w.Path(top), top)
		a.Run("cat", top+"/new.env")
	}
	w.Settle(a, b)
	wantNoSecret(t, b)
}

func wantNoSecret(t *testing.T, n *node) {
	t.Helper()
	for path, text := range contents(t, n) {
		if strings.HasPrefix(text, "secret") {
			t.Errorf("%s has been sent", path)
		}
	}
}

func TestPutTakesUnitsToARenamedDirectory(t *testing.T) {
	w, a, b := pair(t)
	write := func(unit, text string) {
		must(t, os.MkdirAll(w.Path("t/dir/"+unit), 0o700))
		w.WriteFile("t/dir/"+unit+"/.lockboxunit", "")
		w.WriteFile("t/dir/"+unit+"/f", text)
	}
	for _, unit := range []string{"mine", "theirs", "both"} {
		write(unit, "old")
	}
	write("private", "secret")
	write("anchored", "secret")
	w.WriteFile("t/dir/.lockboxignore", "private/\n")
	w.WriteFile("t/.lockboxignore", "/dir/anchored/\n")
	w.WriteFile("t/dir/mine/.lockboxignore", "key\n")
	w.WriteFile("t/dir/mine/key", "secret")
	a.Run("put", w.Path("t"), "t")
	w.Settle(a, b)
	b.Run("mv", "t/dir", "t/dir2")
	b.Put("t/dir2/theirs/f", "theirs")
	b.Put("t/dir2/both/f", "their side")
	w.Settle(a, b)
	for _, unit := range []string{"mine", "both", "new"} {
		write(unit, "my "+unit)
	}
	w.WriteFile("t/.lockboxignore", "/dir/anchored/\n/dir/mine/token\n")
	w.WriteFile("t/dir/mine/token", "secret")
	for range 2 {
		a.Run("put", w.Path("t"), "t")
		w.Settle(a, b)
		wantNoSecret(t, b)
		got := contents(t, b)
		maps.DeleteFunc(got, func(path, _ string) bool { return !strings.HasSuffix(path, "/f") })
		wantVersions(t, got, "my mine", "theirs", "their side", "my both", "my new")
		if b.Try(nil, "ls", "t/dir").Status == 0 {
			t.Error("t/dir has come back")
		}
	}
	before := contents(t, b)
	write("../dir2/mine", "a second one")
	if a.Try(nil, "put", w.Path("t"), "t").Status == 0 {
		t.Error("two units have been put at one path")
	}
	w.Settle(a, b)
	wantFiles(t, before, b)
}

func TestPutFollowsARenamedUnitThatWasGot(t *testing.T) {
	w, a, b := pair(t)
	want := map[string]string{"new/.lockboxunit": "", "new/.lockboxignore": "key\n", "new/f": "old", "new/g": "old"}
	for path, text := range want {
		a.Put("old"+path[3:], text)
	}
	a.Run("get", "old", w.Path("unit"))
	w.Settle(a, b)
	b.Run("mv", "old", "new")
	w.Settle(a, b)
	w.WriteFile("unit/key", "secret")
	for _, text := range []string{"old", "edited", "edited again"} {
		w.WriteFile("unit/f", text)
		a.Run("put", w.Path("unit"), "old")
		w.Settle(a, b)
		want["new/f"] = text
		wantFiles(t, want, b)
	}
}

func TestPutObeysACopysRulesThatTheFolderHasLost(t *testing.T) {
	w, a, b := pair(t)
	for _, dir := range []string{"plain", "linked", "changed"} {
		must(t, os.MkdirAll(w.Path("t/"+dir+"/sub"), 0o700))
	}
	w.WriteFile("t/.lockboxignore", "*.log\n")
	w.WriteFile("t/plain/.lockboxignore", strings.Repeat("# It is not read ahead.\n", 12000)+"*.env\n/sub/\n")
	w.WriteFile("t/linked/.gitignore", "*.env\n")
	must(t, os.Symlink(".gitignore", w.Path("t/linked/.lockboxignore")))
	w.WriteFile("t/changed/.lockboxignore", "*.env\n")
	a.Run("put", w.Path("t"), "t")
	w.Settle(a, b)
	b.Run("rm", "-r", "t/plain")
	b.Run("rm", "-r", "t/linked")
	b.Put("t/changed/.lockboxignore", "other\n")
	w.Settle(a, b)
	for _, name := range []string{"plain/a.env", "plain/a.env~", "plain/sub/key", "linked/sub/a.env"} {
		w.WriteFile("t/"+name, "secret")
	}
	w.WriteFile("t/plain/large.env", strings.Repeat("secret", 1<<19))
	w.WriteFile("t/plain/notes", "notes")
	w.WriteFile("t/changed/a.env", "by the new rules")
	a.Run("put", w.Path("t"), "t")
	w.Settle(a, b)
	wantFiles(t, map[string]string{
		"t/.lockboxignore": "*.log\n", "t/plain/notes": "notes",
		"t/changed/.lockboxignore": "other\n", "t/changed/a.env": "by the new rules",
	}, b)
	a.Run("cat", "t/plain/a.env")
}

func TestPutObeysACopysRulesInAFolderThatHasNoneLeft(t *testing.T) {
	w, a, b := pair(t)
	must(t, os.Mkdir(w.Path("t"), 0o700))
	w.WriteFile("t/.lockboxignore", "*.env\n")
	a.Run("put", w.Path("t"), "t")
	w.Settle(a, b)
	b.Run("rm", "-r", "t")
	w.Settle(a, b)
	a.Stop()
	a.Up()
	w.Settle(a, b)
	w.WriteFile("t/a.env", "secret")
	a.Run("put", w.Path("t"), "t")
	w.Settle(a, b)
	wantNoSecret(t, b)
}

func TestPutFollowsAUnitThatWasRenamedInItsTree(t *testing.T) {
	w, a, b := pair(t)
	must(t, os.MkdirAll(w.Path("t/old"), 0o700))
	w.WriteFile("t/old/.lockboxunit", "")
	w.WriteFile("t/old/f", "first")
	a.Run("put", w.Path("t"), "t")
	w.Settle(a, b)
	b.Run("mv", "t/old", "t/new")
	w.Settle(a, b)
	for _, text := range []string{"first", "second", "third"} {
		w.WriteFile("t/old/f", text)
		a.Run("put", w.Path("t"), "t")
		w.Settle(a, b)
		wantFiles(t, map[string]string{"t/new/.lockboxunit": "", "t/new/f": text}, a, b)
	}
	b.Run("rm", "-r", "t/new")
	w.Settle(a, b)
	w.WriteFile("t/old/f", "last")
	a.Run("put", w.Path("t"), "t")
	wantFiles(t, map[string]string{"t/old/.lockboxunit": "", "t/old/f": "last"}, a)
}

func TestANewFileReplacesNoneThatAnotherDeviceHasMovedToItsName(t *testing.T) {
	w, a, b := pair(t)
	a.Put("draft", "thesis")
	w.Settle(a, b)
	b.Run("mv", "draft", "article")
	w.Settle(a, b)
	a.Run("put", w.WriteFile("article", "unrelated"), "article")
	w.Settle(a, b)
	wantVersions(t, agreed(t, a, b), "thesis", "unrelated")
}
