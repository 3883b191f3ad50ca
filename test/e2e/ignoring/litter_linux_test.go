package ignoring

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

// unruled returns two devices whose folder has never had rules, a shell in the first one's mount, and a way to sync them.
func unruled(t *testing.T) (w *proctest.World, a, b *node, sh func(string) string, sync func()) {
	t.Parallel()
	w = proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	a, b = devices[0], devices[1]
	a.Stop()
	sh = mount(t, w, a)
	w.Settle(a, b)
	return w, a, b, sh, func() {
		a.Run("sync")
		w.Settle(a, b)
	}
}

func TestLitterStaysOnItsDeviceAndGoesWithItsDirectory(t *testing.T) {
	w, a, b, sh, sync := unruled(t)
	sh(`mkdir -p d/sub kept; echo 1 > d/x.docx; echo mine > kept/desktop.ini; printf '\0\5\26\7' > d/._x.docx
		printf '\0\0\0\1Bud1' > d/.DS_Store; : > d/sub/Thumbs.db; printf '\1A\1\0A\0' > 'd/~$x.docx'`)
	w.WriteFile("tree/desktop.ini", "[ViewState]")
	a.Run("put", w.Path("tree"), "d/put")
	sync()
	lists(t, b, "d", "d/put", "d/sub", "d/x.docx", "kept")
	if status := a.Run("status"); a.Status().Ignored != 6 || strings.Contains(status, "unignore") {
		t.Fatalf("the laptop lists %q, and says %s", listing(a), status)
	}
	b.Run("rm", "-r", "d", "kept")
	sync()
	if got := sh(`find . -mindepth 1 | sort`); got != "./kept\n./kept/desktop.ini\n" {
		t.Errorf("these are left: %s", got)
	}
}

func TestRuleTakesLitterBackAndSyncedLitterStaysSo(t *testing.T) {
	_, a, b, sh, sync := unruled(t)
	sh(`echo 1 > desktop.ini`)
	a.Put(".lockboxignore", "!desktop.ini\n!Thumbs.db\n")
	sh(`echo 1 > Thumbs.db; echo 1 > .DS_Store`)
	a.Run("unignore", "/")
	a.Run("rm", ".lockboxignore")
	sync()
	sh(`echo 2 > desktop.ini; echo 3 > new; mv new Thumbs.db`)
	sync()
	lists(t, b, "Thumbs.db", "desktop.ini")
	says(t, b.Cat("desktop.ini")+b.Cat("Thumbs.db"), "2\n3\n")
}

func TestWorkingTreeThatTracksLitterIsWhole(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip(err)
	}
	w, a, b, sh, sync := unruled(t)
	sh(`commit() { git init -q --template= "$1"; git -C "$1" add -f .; git -C "$1" -c maintenance.auto=false -c user.name=n -c user.email=n@example.com commit -qm one; }
		for dir in ../source late loose; do mkdir -p $dir/sub; echo 1 > $dir/sub/.DS_Store; done
		commit ../source; commit late; git clone -q --template= ../source clone; mv loose clone
		mkdir copy; cp -a ../source/sub ../source/.git copy; mkdir -p x.app/sub; echo 1 > x.app/sub/.DS_Store`)
	if said := a.Run("put", w.Path("source"), "put"); strings.Contains(said, "ignored") {
		t.Errorf("put says %s", said)
	}
	sync()
	there := listing(b)
	for _, dir := range []string{"late", "clone", "clone/loose", "copy", "x.app", "put"} {
		if !slices.Contains(there, dir+"/sub/.DS_Store") {
			t.Errorf("%s is not whole", dir)
		}
	}
}

func TestASyncedFileMovedOverLitterStaysSynced(t *testing.T) {
	_, a, b, sh, sync := unruled(t)
	sh(`echo view > desktop.ini; : > Thumbs.db; echo 1 > one; echo 2 > two`)
	sync()
	sh(`mv one desktop.ini`)
	a.Run("mv", "two", "Thumbs.db")
	sync()
	lists(t, b, "Thumbs.db", "desktop.ini")
	says(t, b.Cat("desktop.ini")+b.Cat("Thumbs.db"), "1\n2\n")
	says(t, sh(`cat desktop.ini Thumbs.db; ls -A | wc -l`), "1\n2\n2\n")
}
