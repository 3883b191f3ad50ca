//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func wantHeld(t *testing.T, n *node, data string) {
	t.Helper()
	all := contents(t, n)
	for _, held := range all {
		if held == data {
			return
		}
	}
	t.Errorf("no file has %q: %v", data, all)
}

func TestPutKeepsACopyOfAnIgnoredFileFromItsNamesake(t *testing.T) {
	t.Parallel()
	for _, top := range []string{"plain", "unit"} {
		t.Run(top, func(t *testing.T) {
			w, a, b := pair(t)
			must(t, os.Mkdir(w.Path(top), 0o700))
			if top == "unit" {
				w.WriteFile("unit/.lockboxunit", "")
			}
			w.WriteFile(top+"/.lockboxignore", ".env\n")
			w.WriteFile(top+"/example", "TOKEN=")
			w.WriteFile(top+"/.env", "TOKEN=")
			putCopy(a, w.Path(top), top)
			w.Settle(a, b)
			b.Run("mv", top+"/example", top+"/.env", patient)
			w.Settle(a, b)
			for _, data := range []string{"secret 1", "secret 2"} {
				w.WriteFile(top+"/.env", data)
				putCopy(a, w.Path(top), top)
				wantHeld(t, a, data)
			}
			a.Run("put", w.WriteFile(top+"/.env", "secret 3"), top+"/.env", "--replace")
			wantHeld(t, a, "secret 3")
			w.Settle(a, b)
			wantNoSecret(t, b)
		})
	}
}

func TestPutOfABackupSendsNothingThatWasIgnored(t *testing.T) {
	w, a, b := pair(t)
	a.Put(".lockboxignore", ".env\nsent\n*.photoslibrary\n")
	a.Put("p/main", "code")
	for _, name := range []string{"p/.env", "p/keys.photoslibrary/key"} {
		a.Run("put", w.WriteFile("source", "secret"), name)
	}
	a.Run("put", w.WriteFile("source", "first"), "sent")
	a.Put(".lockboxignore", "*.log\n")
	a.Run("get", "/", w.Path("backup"))
	a.Run("unignore", "sent", patient)
	w.WriteFile("backup/sent", "second")
	a.Run("rm", "-r", "p")
	putCopy(a, w.Path("backup"), "/")
	a.Run("rm", "-r", "p")
	must(t, os.Rename(w.Path("backup"), w.Path("moved")))
	a.Run("put", "--replace", w.Path("moved"), "/", patient)
	w.Settle(a, b)
	wantVersions(t, contents(t, a), "*.log\n", "code", "second", "secret", "secret")
	wantVersions(t, contents(t, b), "*.log\n", "code", "second")
}

func TestAUnitKeepsTheFoldersRulesThroughAConflictByPut(t *testing.T) {
	t.Parallel()
	for _, rules := range []string{"none", "stale"} {
		t.Run(rules, func(t *testing.T) {
			w, a, b := pair(t)
			must(t, os.Mkdir(w.Path("u"), 0o700))
			w.WriteFile("u/.lockboxunit", "")
			if w.WriteFile("u/f", "base"); rules == "stale" {
				w.WriteFile("u/.lockboxignore", "*.log\n")
			}
			putCopy(a, w.Path("u"), "u")
			w.Settle(a, b)
			b.Put("u/.lockboxignore", "*.key\n")
			b.Put("u/f", "B's")
			w.Settle(a, b)
			w.WriteFile("u/f", "A's")
			if change := putCopy(a, w.Path("u"), "u"); change.Conflicts != 1 {
				t.Errorf("the first put reports %+v", change)
			}
			w.WriteFile("u/f", "A's next")
			w.WriteFile("u/my.key", "secret")
			if change := putCopy(a, w.Path("u"), "u"); change.Conflicts != 0 {
				t.Errorf("the second put reports %+v", change)
			}
			w.Settle(a, b)
			wantNoSecret(t, b)
			wantHeld(t, a, "secret")
		})
	}
}

func TestRulesThatGetHasSetAsideStillCoverWhatIsPut(t *testing.T) {
	w, a, b := pair(t)
	w.WriteFile("source/plain/.lockboxignore", "*.log\n")
	w.WriteFile("source/linked/.gitignore", "*.log\n")
	must(t, os.Symlink(".gitignore", w.Path("source/linked/.lockboxignore")))
	putCopy(b, w.Path("source"), "t")
	w.Settle(a, b)
	a.Run("get", "t", w.Path("got"))
	must(t, os.Rename(w.Path("got"), w.Path("moved")))
	a.Run("get", "t", w.Path("got"))
	for _, top := range []string{"got", "moved"} {
		for _, rules := range []string{"/plain/.lockboxignore", "/linked/.gitignore"} {
			w.WriteFile(top+rules, "*.log\n"+top+".key\n")
			w.WriteFile(filepath.Dir(top+rules)+"/d/"+top+".key", "secret")
			w.WriteFile(filepath.Dir(top+rules)+"/d/"+top+".txt", "shared")
		}
		a.Run("get", "t", w.Path(top))
		putCopy(a, w.Path(top), "t")
	}
	w.Settle(a, b)
	for _, name := range []string{"t/plain/d/got", "t/plain/d/moved", "t/linked/d/got", "t/linked/d/moved"} {
		if b.Try(nil, "cat", name+".key").Status == 0 || a.Cat(name+".key") != "secret" || b.Cat(name+".txt") != "shared" {
			t.Errorf("%s.key has been sent, or a file is missing", name)
		}
	}
}

func TestPutOfAnExportSendsNothingThatWasIgnored(t *testing.T) {
	w, a, b := pair(t)
	secrets := []string{"above.key", "cache/d/f", "d/odd [1]*\n .key", "no rule now", "still.log"}
	a.Put(".lockboxignore", "*.key\ncache/\n")
	a.Put("t/.lockboxignore", "no rule now\n*.log\n")
	a.Put("t/d/shared", "shared")
	for _, name := range secrets {
		a.Run("put", w.WriteFile("secret", "secret"), "t/"+name)
	}
	a.Put("t/.lockboxignore", "*.log\n")
	a.Stop()
	for range 2 {
		a.Run("export", w.Path("true"), "--path", "t", "--true-names")
		a.Run("export", w.Path("marked"), "--path", "t")
	}
	if list := string(w.ReadFile("true/.lockboxignore.ignored-here-export")); strings.Count(list, "\n") != 4 {
		t.Errorf("the list is %q", list)
	}
	a.Up()
	b.Run("rm", ".lockboxignore", patient)
	for _, top := range []string{"true", "marked"} {
		putCopy(b, w.Path(top), top)
		w.Settle(a, b)
		for _, name := range secrets {
			if name = top + "/" + name; a.Try(nil, "cat", name).Status == 0 || b.Cat(name) != "secret" {
				t.Errorf("%q has been sent, or is missing", name)
			}
		}
		if a.Cat(top+"/d/shared") != "shared" {
			t.Error("a synced file has not been sent")
		}
	}
}

func TestPutOfAPartOfAnExportHeedsItsList(t *testing.T) {
	w, a, b := pair(t)
	a.Put(".lockboxignore", "*.key\ncache/\n")
	a.Put("t/d/e/shared", "shared")
	for _, name := range []string{"d/e/a.key", "cache/d/f"} {
		a.Run("put", w.WriteFile("secret", "secret"), "t/"+name)
	}
	a.Stop()
	a.Run("export", w.Path("out"), "--path", "t", "--true-names")
	a.Up()
	b.Run("rm", ".lockboxignore", patient)
	for _, part := range []string{"d", "d/e", "d/e/a.key", "cache", "cache/d", "cache/d/f"} {
		putCopy(b, w.Path("out/"+part), strings.ReplaceAll(part, "/", "-"))
	}
	must(t, os.Symlink(w.Path("out/d"), w.Path("link")))
	putCopy(b, w.Path("link"), "linked")
	w.Settle(a, b)
	for _, name := range []string{"d/e/a.key", "d-e/a.key", "d-e-a.key", "cache/d/f", "cache-d/f", "cache-d-f", "linked/e/a.key"} {
		if a.Try(nil, "cat", name).Status == 0 || b.Cat(name) != "secret" {
			t.Errorf("%q has been sent, or is missing", name)
		}
	}
	if a.Cat("d/e/shared") != "shared" || a.Cat("d-e/shared") != "shared" {
		t.Error("a synced file has not been sent")
	}
}

func TestAnIgnoredRepositoryIsExportedTwiceAndPutBackWhole(t *testing.T) {
	w, a, b := pair(t)
	a.Put(".lockboxignore", "mine/\n")
	files := []string{"mine/p/.git/HEAD", "mine/p/.git/objects/ab/cd", "mine/p/.git/refs/heads/main", "mine/p/.lockboxignore", "mine/.lockboxignore", "mine/key"}
	for _, name := range files {
		w.WriteFile("source/"+name, "secret")
	}
	putCopy(a, w.Path("source"), "t")
	a.Stop()
	for range 2 {
		a.Run("export", w.Path("out"), "--path", "t")
	}
	a.Run("export", w.Path("")+"/", "--path", "t/mine/key")
	a.Up()
	b.Run("rm", ".lockboxignore", patient)
	putCopy(b, w.Path("out"), "again")
	putCopy(b, w.Path("key.ignored-here-backup"), "again/lone")
	putCopy(b, w.Path("out/mine/p.ignored-here-backup/.git/HEAD"), "again/picked")
	w.Settle(a, b)
	for _, name := range append(files, "lone", "picked") {
		if a.Try(nil, "cat", "again/"+name).Status == 0 || b.Cat("again/"+name) != "secret" {
			t.Errorf("%q has been sent, or is missing", name)
		}
	}
	if listing := b.Run("ls", "-R", "again"); strings.Contains(listing, "ignored-here") {
		t.Errorf("a mark or a spare copy has come back:\n%s", listing)
	}
}

func TestARepeatedExportRestoresTodaysIgnoredFilesUnderTheirOwnNames(t *testing.T) {
	w, a, b := pair(t)
	long := strings.Repeat("n", 250)
	names := []string{".env", ".env.ignored-here-backup", "build/out", "build/d/f", "caf\xe9.key", long + ".key", "build/" + long + "/f"}
	a.Put(".lockboxignore", ".env\nbuild/\n*.key\n")
	export := func(night string, flags ...string) {
		for _, name := range names {
			a.Run("put", "--replace", w.WriteFile("secret", night+name), "t/"+name)
		}
		a.Stop()
		a.Run(append([]string{"export", w.Path("out"), "--path", "t"}, flags...)...)
		a.Run(append([]string{"export", w.Path("lone") + "/", "--path", "t/.env"}, flags...)...)
		a.Up()
	}
	restore := func(night string) {
		t.Helper()
		putCopy(b, w.Path("out"), night)
		putCopy(b, w.Path("lone"), night+"/lone")
		w.Settle(a, b)
		for _, name := range append(names, "lone/.env") {
			at := night + "/" + name
			if got := b.Cat(at); got != night+strings.TrimPrefix(name, "lone/") || a.Try(nil, "cat", at).Status == 0 {
				t.Errorf("%.40q has been sent, or has %.40q", at, got)
			}
		}
	}
	export("first", "--true-names") // as 0.4.0 did
	export("second")
	restore("second")
	export("third", "--true-names")
	export("fourth")
	restore("fourth")
}
