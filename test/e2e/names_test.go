//go:build linux

package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/test/proctest"
)

func TestNamesThatADiskMightFoldStayDistinct(t *testing.T) {
	w, a, b := pair(t)
	a.Put("Notes", "1")
	a.Run("mv", "Notes", "notes", patient)
	want := map[string]string{"X": "2", "x": "3", "\u00e9": "4", "e\u0301": "5"}
	for name, content := range want {
		a.Put(name, content)
	}
	want["notes"] = "1"
	w.Settle(a, b)
	for name := range want {
		wantFiles(t, want, b)
		locally(b, "rm", name)
		delete(want, name)
	}
	wantFiles(t, want, b)
}

func TestOddNamesSyncUnchangedAndStayText(t *testing.T) {
	w, a, b := pair(t)
	want := map[string]string{}
	for _, name := range []string{
		" two  words ", `"quoted" 'twice'`, "new\nline", "\x1b[2J\x1b]0;title\a", "<script>alert(1)<\\script>", "-rf",
		"\xff\xfe", "100%2F?#&=+", "a,b", "...", "~", "$HOME", "\u202etxt.exe",
	} {
		want[name+"/"+name] = name
		w.WriteFile("tree/"+name+"/"+name, name)
	}
	a.Run("put", w.Path("tree"), "/", patient)
	w.Settle(a, b)
	wantFiles(t, want, b)
	wantTree(t, b.Tree(""), w.ReadTree(w.Path("tree")))

	shown := b.Run("ls", "-Rl")
	for path := range want {
		b.Run("mv", "--wait=saved", "--", path, path+"\xfd")
		shown += b.Run("history", "--", path+"\xfd") + b.Try(nil, "cat", "--", path).Stderr
	}
	if strings.ContainsAny(shown, "\x1b\a\u202e\ufffd") || strings.Contains(shown, "new\nline") {
		t.Errorf("names reached the terminal as they are: %q", shown)
	}
}

func TestNothingLeadsOutOfTheFolderOrTheTarget(t *testing.T) {
	w, a, b := pair(t)
	for _, name := range []string{"..", "../x", "d/../../x", strings.Repeat("x", 256)} {
		if r := a.Try(strings.NewReader("x"), "put", "-", name); r.Status != 1 {
			t.Errorf("put %q: %+v", name, r)
		}
	}
	if _, err := a.API.Change(saved).Put(t.Context(), "nul\x00", strings.NewReader("x")); err == nil {
		t.Error("a name with a NUL was saved")
	}

	// One device makes a link to outside, and the other a directory of that name.
	outside := w.Path("outside")
	must(t, errors.Join(os.Mkdir(outside, 0o700), os.Mkdir(w.Path("links"), 0o700), os.Symlink(outside, w.Path("links/d"))))
	locally(a, "put", w.Path("links"), "/")
	w.Settle(a, b)
	b.Run("get", "/", w.Path("target"))
	apart(w, a, b, func() { locally(a, "rm", "d"); a.Save("d/evil", "x") }, func() {})
	b.Run("get", "/", w.Path("target"))
	if info, err := os.Lstat(w.Path("target/d")); err != nil || !info.IsDir() {
		t.Errorf("the copy of the link has not made way: %v, %v", info, err)
	}
	// A link that the user has made is neither followed nor replaced, in a copy or elsewhere.
	must(t, errors.Join(os.RemoveAll(w.Path("target/d")), os.Symlink(outside, w.Path("target/d"))))
	wantFailure(t, b.Try(nil, "get", "/", w.Path("target")), 1, "in the way")
	must(t, errors.Join(os.Mkdir(w.Path("other"), 0o700), os.Symlink(outside, w.Path("other/d"))))
	wantFailure(t, b.Try(nil, "get", "/", w.Path("other")), 1, "in the way")
	if got := w.ReadTree(outside); len(got) > 0 {
		t.Errorf("get wrote %q outside its target", got)
	}
}

func TestEveryKindOfFileArrives(t *testing.T) {
	w, a, b := pair(t)
	tool := w.WriteFile("tree/bin/tool", "#!/bin/sh\n")
	w.WriteFile("tree/empty", "")
	w.WriteFile("tree/large", proctest.Random(3<<20))
	must(t, errors.Join(
		os.Chmod(tool, 0o755), os.Chtimes(tool, time.Time{}, time.Unix(1e9, 123456789)),
		os.Mkdir(w.Path("tree/nothing"), 0o750), os.Symlink("../nowhere", w.Path("tree/link"))))
	hasXattrs := unix.Setxattr(tool, "user.colour", []byte("blue\x00"), 0) == nil
	want := w.ReadTree(w.Path("tree"))

	must(t, unix.Mkfifo(w.Path("tree/pipe"), 0o600))
	wantFailure(t, a.Try(nil, "put", w.Path("tree"), "tree", patient), 1, "pipe: only files")
	w.Settle(a, b)
	b.Run("get", "tree", w.Path("got"))
	wantTree(t, w.ReadTree(w.Path("got")), want)
	if value := make([]byte, 16); hasXattrs {
		n, err := unix.Getxattr(w.Path("got/bin/tool"), "user.colour", value)
		if err != nil || string(value[:n]) != "blue\x00" {
			t.Errorf("the attribute is %q: %v", value, err)
		}
	}
}

func TestHomeWithALongPath(t *testing.T) {
	t.Parallel()
	n := proctest.New(t).Node("deep")
	n.Home += strings.Repeat("/"+strings.Repeat("x", 100), 5)
	n.Init()
	n.Up()
	n.Save("f", "1")
	wantFiles(t, map[string]string{"f": "1"}, n)
	if info, err := os.Stat(n.Home + "/api.sock"); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the socket is %v: %v", info, err)
	}
}
