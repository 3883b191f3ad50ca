//go:build linux

package e2e

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/front/demo/machine"
)

// tryIn runs a command in a directory. The shell enters it, since a child that does so
// before its exec would hold up this process while the mount answers.
func tryIn(n *node, dir, before string, args ...string) machine.Result {
	m := *n.Machine
	m.Wrapper = []string{"sh", "-c", `cd "$0" && ` + before + `exec "$@"`, dir}
	return m.Try(nil, args...)
}

func TestCommandsTakePathsAsOtherProgramsDo(t *testing.T) {
	w, a, b := pair(t)
	top := w.Path("Lockbox")
	a.Stop()
	a.Up("--mount", top)
	for _, text := range []string{"old", "new"} {
		for _, path := range []string{"README.md", "project/README.md", "photos/p.jpg"} {
			a.Put(path, text+" "+path)
		}
	}
	project := filepath.Join(top, "project")
	must(t, os.Symlink("../photos", filepath.Join(project, "pictures")))
	must(t, os.Symlink(project, w.Path("shortcut")))
	run := func(dir string, args ...string) string {
		t.Helper()
		r := tryIn(a, dir, "", args...)
		if r.Status != 0 {
			t.Fatalf("%q in %s: %+v", args, dir, r)
		}
		return r.Stdout
	}

	for _, c := range []struct{ dir, typed, want string }{
		{project, "README.md", "project/README.md"},
		{project, "../README.md", "README.md"},
		{project, "/README.md", "README.md"},
		{project, "pictures/p.jpg", "photos/p.jpg"},
		{project, "../../Lockbox/photos/p.jpg", "photos/p.jpg"},
		{w.Path("shortcut"), "README.md", "project/README.md"},
		{w.Dir, "README.md", "README.md"},
		{w.Dir, "shortcut/README.md", "project/README.md"},
		{"/", filepath.Join(project, "README.md"), "project/README.md"},
	} {
		if got := run(c.dir, "cat", c.typed); got != "new "+c.want {
			t.Errorf("cat %s in %s prints %q, want that of %s", c.typed, c.dir, got, c.want)
		}
	}
	if got := run(project, "ls"); got != "/project/README.md\n/project/pictures\n" {
		t.Errorf("ls prints %q", got)
	}
	if got := run(project, "complete", "--", "rm", "pi"); got != "pictures\n" {
		t.Errorf("completion offers %q", got)
	}

	run(project, "pin", ".")
	if entryAt(a, "photos/p.jpg").Pinned || !entryAt(a, "project/README.md").Pinned {
		t.Error("pin . did not pin just the current directory")
	}
	run(project, "restore", "README.md")
	run(project, "mkdir", "-p", "a/b")
	run(project, "mv", "README.md", "a/b")
	run(filepath.Join(project, "a"), "put", w.WriteFile("note", "note"), ".")
	run(project, "rm", "-r", "a/b")
	run(project, "restore", "a/b/README.md")
	run(project, "history", "--purge", ".", "--yes")
	want := map[string]string{
		"README.md": "new README.md", "photos/p.jpg": "new photos/p.jpg",
		"project/a/b/README.md": "old project/README.md", "project/a/note": "note",
	}
	if got := contents(t, a); !maps.Equal(got, want) {
		t.Errorf("the folder has %q, want %q", got, want)
	}
	if history := run("/", "history", filepath.Join(top, "photos/p.jpg")); strings.Count(history, "p.jpg") != 2 {
		t.Errorf("the history outside the purged directory is now:\n%s", history)
	}

	a.Put("Lockbox/README.md", "nested")
	want["Lockbox/README.md"] = "nested"
	w.Settle(a, b)
	wantFailure(t, tryIn(a, w.Dir, "", "rm", "Lockbox/README.md"), 1, "could mean /readme.md or /lockbox/readme.md")
	wantFailure(t, tryIn(a, project, "", "rm", "../../README.md"), 1, "leads out of the folder")
	wantFailure(t, tryIn(a, project, "", "rm", "none/../../README.md"), 1, "does not exist")
	wantFailure(t, tryIn(b, project, "", "rm", "README.md"), 1, "another home")
	if r := tryIn(b, project, "", "status"); !strings.Contains(r.Stderr, "another home") {
		t.Errorf("in another home's folder, status gives %+v", r)
	}
	wantFailure(t, tryIn(a, project, "mkdir gone && cd gone && rmdir ../gone && ", "rm", "README.md"), 1, "has been removed")
	if got := agreed(t, a, b); !maps.Equal(got, want) {
		t.Errorf("after the refusals the folder has %q, want %q", got, want)
	}
}

func TestMoveFollowsAnAbsoluteLinkToADirectory(t *testing.T) {
	w, a, _ := pair(t)
	top := w.Path("Lockbox")
	a.Stop()
	a.Up("--mount", top)
	for _, name := range []string{"one", "two", "three", "four", "five", "six", "dir/other", "dir/sub/other"} {
		a.Put(name, name)
	}
	a.Run("sync", "--wait=saved")
	for name, target := range map[string]string{"in": filepath.Join(top, "dir"), "out": w.Dir, "dead": filepath.Join(top, "none"), "via": "in", "below": "via/sub"} {
		must(t, os.Symlink(target, filepath.Join(top, name)))
	}
	a.Run("sync", "--wait=saved")
	if r := a.Try(nil, "mv", "one", "out"); r.Status != 1 {
		t.Errorf("a move out of the folder gives %+v", r)
	}
	a.Run("mv", "one", "in")
	a.Run("mv", "two", "three", "in")
	a.Run("mv", "four", "dead")
	a.Run("mv", "five", "via")
	a.Run("mv", "six", "below")
	for at, want := range map[string]string{"dir/one": "one", "dir/two": "two", "dir/three": "three", "dead": "four", "dir/five": "five", "dir/sub/six": "six"} {
		if got := a.Cat(at); got != want {
			t.Errorf("%s has %q", at, got)
		}
	}
}
