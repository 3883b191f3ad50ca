//go:build linux

package migration

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAnUpgradeOnAFullDiskHidesNoCommitAndNoLink(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `make d; log d 1; git init -q r; cd r; seq 9 > f; git add f
		git -c user.name=u -c user.email=u@example.com commit -qm 1; cd ..; git clone -q r clone`)
	w.Settle(a, b)
	stop(a, b)
	upgrade()
	a.Run("export", "--path", "d/n.db", w.WriteFile("exported/d/n.db", ""))
	free := w.Disk(a.Home).Fill()
	a.Up("--mount", mountOf(w, a))
	must(t, os.MkdirAll(w.Path("got/d"), 0o700))
	a.Run("get", "d/n.db", w.Path("got/d/n.db"))
	w.WriteFile("printed/d/n.db", a.Cat("d/n.db"))
	for _, how := range []string{"exported", "got", "printed"} {
		wantDatabases(t, w.Path(how), map[string]string{"d": "1"})
	}
	read := func() error {
		data, err := os.ReadFile(mountOf(w, a) + "/d/n.db")
		if err == nil {
			w.WriteFile("mounted/d/n.db", string(data))
			wantDatabases(t, w.Path("mounted"), map[string]string{"d": "1"})
		}
		return err
	}
	_ = read() // It may need room.
	free()
	w.Eventually("the database opens", read)
	w.Eventually("a save fits", func() error { return os.WriteFile(mountOf(w, a)+"/later", []byte("1"), 0o600) })
	b.Up("--mount", mountOf(w, b))
	w.Settle(a, b)
	for _, n := range []*node{a, b, a} {
		n.Run("sync", "--wait=all")
	}
	for _, n := range []*node{a, b} {
		if out, err := exec.Command("git", "-C", mountOf(w, n)+"/clone", "fsck").CombinedOutput(); err != nil || strings.Contains(n.Run("ls", "-R"), "conflict") {
			t.Errorf("%s has a conflict, or a broken clone (%v): %s", n.Name, err, out)
		}
	}
}

func TestAnUntouchedCopyOfADatabaseAndItsLogRollsNothingBack(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `make d; log d 1`)
	w.Settle(a, b)
	b.Run("get", "d", w.Path("copy"))
	stop(a, b)
	upgrade()
	a.Up("--mount", mountOf(w, a))
	b.Up()
	onMount(t, w, a, `rewrite d 2`)
	w.Settle(a, b)
	b.Run("put", w.Path("copy"), "d")
	wantFolded(t, b, map[string]string{"d": "2"})
}
