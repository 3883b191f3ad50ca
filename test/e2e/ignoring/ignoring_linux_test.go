package ignoring

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
	_ "lockbox/internal/front/cli" // so that a change to the program reruns the tests
	"lockbox/test/proctest"
)

func TestMain(m *testing.M) { proctest.Main(m) }

type node = proctest.Node

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pair returns two devices whose folder has the given rules.
func pair(t *testing.T, rules string) (w *proctest.World, a, b *node) {
	t.Parallel()
	w = proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	devices[0].Put(".lockboxignore", rules)
	w.Settle(devices...)
	return w, devices[0], devices[1]
}

// mount starts a stopped device with a mount, and returns a shell that runs there.
func mount(t *testing.T, w *proctest.World, n *node) (sh func(script string) string) {
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil {
		t.Skipf("/dev/fuse: %v", err)
	}
	n.Up("--mount", w.Path("mount"))
	return func(script string) string {
		t.Helper()
		out, err := exec.Command("sh", "-ec", `cd "$1"; `+script, "sh", w.Path("mount")).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", script, err, out)
		}
		return string(out)
	}
}

// listing has each path but the rules', with "!" before those that are ignored.
func listing(n *node) (paths []string) {
	var entries []api.Entry
	n.JSON(&entries, "ls", "-R")
	for _, e := range entries {
		if e.Ignored {
			paths = append(paths, "!"+e.Path)
		} else if filepath.Base(e.Path) != ".lockboxignore" {
			paths = append(paths, e.Path)
		}
	}
	return paths
}

func lists(t *testing.T, n *node, want ...string) {
	t.Helper()
	if got := listing(n); !slices.Equal(got, want) {
		t.Fatalf("%s lists %q, want %q", n.Name, got, want)
	}
}

func says(t *testing.T, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Fatalf("got %q, want %q in it", got, want)
	}
}

func TestNothingButLitterIsIgnoredByDefault(t *testing.T) {
	w, a, b := pair(t, "")
	a.Put("node_modules/.env", "1")
	w.Settle(a, b)
	lists(t, b, "node_modules", "node_modules/.env")
	if _, err := os.Stat(filepath.Join(a.Home, "ignored")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the home has a store for ignored files: %v", err)
	}
}

func TestRulesHoldFromTheStartOfARun(t *testing.T) {
	w := proctest.New(t)
	a := w.Circle("laptop")[0]
	a.Save("deep/down/.lockboxignore", "*.log")
	a.Stop()
	a.Up()
	a.Save("deep/down/a.log", "")
	lists(t, a, "deep", "deep/down", "!deep/down/a.log")
}

func TestCommandsSayWhatIsIgnored(t *testing.T) {
	w, a, b := pair(t, "*.log\n")
	local := w.WriteFile("local", "text")
	var change api.Change
	if a.JSON(&change, "put", local, "a.log"); change.Level != api.Saved || change.Ignored != 1 {
		t.Errorf("put gave %+v", change)
	}
	for _, source := range []string{local, "-"} {
		if r := a.Try(strings.NewReader("text"), "put", "--wait", "synced", source, "b.log"); r.Status != 3 {
			t.Errorf("a wait for an ignored file gave %+v", r)
		} else {
			says(t, r.Stderr, ".lockboxignore")
		}
	}
	says(t, a.Cat("b.log"), "text")
	says(t, a.Run("ls", "-l"), "ignored")
	says(t, a.Run("sync"), "apart from 2 ignored files")
	says(t, a.Run("status"), "2 ignored files")
	a.Run("mv", "b.log", "c.log")
	a.Run("rm", "c.log")
	a.Save("a.log", "again")
	var history []api.Revision
	if a.JSON(&history, "history", "a.log"); len(history) != 1 || a.Try(nil, "restore", "c.log").Status == 0 {
		t.Errorf("ignored files have a history: %+v", history)
	}
	if s := a.Status(); s.Ignored != 1 || s.Unsynced != 0 {
		t.Errorf("the status is %+v", s)
	}
	lists(t, b)

	says(t, a.Try(nil, "leave", "--yes").Stderr, "1 ignored file")
	a.Stop()
	a.Run("export", w.Path("all"))
	says(t, string(w.ReadFile("all/a.ignored-here-backup.log")), "again")
}

func TestPutOfATreeObeysItsRules(t *testing.T) {
	w, a, b := pair(t, "")
	w.WriteFile("p/.lockboxignore", ".*.env\nmods/\n")
	w.WriteFile("p/.a.env", "secret")
	w.WriteFile("p/mods/large", proctest.Random(3<<20))
	w.WriteFile("p/main.c", "code")
	says(t, a.Run("put", "--wait", "synced", w.Path("p"), "p"), "synced, apart from 2 ignored files")
	w.Settle(a, b)
	lists(t, b, "p", "p/main.c")
	if got := a.Tree("p"); len(got) != len(w.ReadTree(w.Path("p"))) {
		t.Errorf("get gave %d entries", len(got))
	}
}

func TestBuildOnTheMountSendsNothing(t *testing.T) {
	w, a, b := pair(t, "build/\n*.tmp\n")
	a.Stop()
	sh := mount(t, w, a)
	w.Settle(a, b)
	source, before := w.MakeTree("source", 1000, 4<<10), a.Status().BytesSent
	sh(`mkdir build; cp -r ` + source + ` build/tree; diff -r ` + source + ` build/tree
		echo telltale-content > build/telltale-name; echo more >> build/telltale-name; chmod 700 build/telltale-name
		ln -s tree build/link; mv build/tree/d1 build/moved; rm -r build/tree/d2; sync build/telltale-name`)
	a.Run("sync")
	// A header alone is over 100 bytes.
	if s := a.Status(); s.BytesSent-before > 8<<10 || s.Ignored != 902 {
		t.Errorf("%d bytes were sent for %d ignored files", s.BytesSent-before, s.Ignored)
	}
	if a.DiskHolds([]byte("telltale")) {
		t.Error("the home has an ignored file in the clear")
	}
	lists(t, b)

	sh(`mkdir build/site; echo page > build/site/index; mv build/site site; echo app > app.tmp; mv app.tmp app
		exec 3> log.tmp; echo one >&3; mv log.tmp log; echo two >&3; exec 3>&-`)
	a.Run("sync")
	w.Settle(a, b)
	lists(t, b, "app", "log", "site", "site/index")
	if got := b.Cat("site/index") + b.Cat("app") + b.Cat("log"); got != "page\napp\none\ntwo\n" {
		t.Errorf("the peer has %q", got)
	}
	says(t, sh(`cat build/telltale-name; rm -r build; ls`), "telltale-content\nmore\napp\nlog\nsite\n")
}

func TestChangingTheRulesDeletesNothing(t *testing.T) {
	w, a, b := pair(t, "*.log\n")
	a.Put("notes", "1")
	a.Save("a.log", "mine")
	a.Stop()
	sh := mount(t, w, a)
	open, err := os.OpenFile(w.Path("mount/a.log"), os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer open.Close()

	b.Put(".lockboxignore", "notes\n")
	w.Settle(a, b)
	lists(t, b, "notes")
	says(t, a.Run("status"), "No rule covers 1 ignored file (a.log)")
	says(t, a.Run("status"), "matches 1 synced file (notes)")
	says(t, a.Run("unignore", "/", "--wait", "all"), "1 file")
	lists(t, b, "a.log", "notes")
	_, err = open.WriteString(" too")
	must(t, errors.Join(err, open.Close()))
	sh(`mv notes notes~; echo 2 > notes; rm notes~`)
	a.Run("sync")
	w.Settle(a, b)
	lists(t, a, "a.log", "notes")
	says(t, b.Cat("a.log")+b.Cat("notes"), "mine too2\n")
}

func TestMountKeepsBothFilesOfOnePath(t *testing.T) {
	w, a, b := pair(t, "*.env\n")
	a.Stop()
	sh := mount(t, w, a)
	sh(`mkdir p; echo mine > p/x.env; cat p/x.env`)
	a.Run("sync")
	w.Settle(a, b)
	b.Put("x", "theirs\n")
	b.Run("mv", "x", "p/x.env")
	b.Run("mv", "p", "q")
	a.Run("sync")
	says(t, sh(`ls; cat q/x.env q/x.ignored-here-*.env`), "q\ntheirs\nmine\n")
	b.Run("rm", "-r", "q")
	a.Run("sync")
	says(t, sh(`cat q/*; rm -r q; ls; echo end`), "mine\nend")
	w.Settle(a, b)
	lists(t, b)
}

func TestIgnoredFilesOutlastTheStoreAndAnEviction(t *testing.T) {
	w, a, b := pair(t, "*.log\n")
	a.Save("d/a.log", "kept")
	a.Kill()
	must(t, os.RemoveAll(filepath.Join(a.Home, "store")))
	a.Up()
	w.Settle(a, b)
	says(t, a.Cat("d/a.log"), "kept")
	var stored api.Inspection
	if a.JSON(&stored, "inspect", "d/a.log"); !slices.Equal(stored.Recipients, proctest.IDs(a)) {
		t.Errorf("it is sealed to %q", stored.Recipients)
	}

	a.Stop()
	b.Stop()
	b.Up()
	r := b.Try(nil, "evict", "laptop", "--yes")
	says(t, r.Stdout+r.Stderr, "laptop has 1 ignored file")
	a.Join(b)
	for range 2 { // The second start has only the new keys.
		a.Up()
		w.Settle(a, b)
		says(t, a.Cat("d/a.log"), "kept")
		a.Stop()
	}
	if slices.Contains(listing(b), "d/a.log") {
		t.Error("the file was sent")
	}
}

func TestEmptiedDeviceNeitherSendsNorListsByItsIgnoredFilesAlone(t *testing.T) {
	w, a, b := pair(t, "*.log\n")
	a.Put("d/shared", "1")
	a.Save("d/a.log", "kept")
	a.Stop()
	b.Stop()
	must(t, os.RemoveAll(filepath.Join(a.Home, "store")))
	a.Up()
	says(t, a.Try(nil, "ls", "d").Stderr, "catching up")
	says(t, a.Try(strings.NewReader("private"), "put", "-", "d/b.log", "--wait=saved").Stderr, "catching up")
	says(t, a.Cat("d/a.log"), "kept")
	b.Up()
	w.Settle(a, b)
	if got := listing(b); slices.Contains(got, "d/b.log") {
		t.Errorf("the other device has %q", got)
	}
}

func TestDeviceThatHasIgnoredNothingTakesNoNewFileBeforeItsRules(t *testing.T) {
	w, a, b := pair(t, "*.log\n")
	c := w.Node("new")
	c.Join(b)
	a.Stop()
	b.Stop()
	must(t, os.RemoveAll(filepath.Join(a.Home, "store")))
	w.WriteFile("tree/b.log", "private")
	for _, n := range []*node{a, c} {
		n.Up()
		says(t, n.Try(strings.NewReader("private"), "put", "-", "a.log", "--wait=saved").Stderr, "catching up")
		says(t, n.Try(nil, "put", w.Path("tree"), "tree", "--wait=saved").Stderr, "catching up")
		n.Stop()
	}
	for _, n := range []*node{b, a, c} {
		n.Up()
	}
	w.Settle(a, b, c)
	c.Save("a.log", "private")
	lists(t, c, "!a.log")
}

func TestNewDeviceSavesOfflineInAFolderWithNoRules(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a, b := w.Circle("laptop")[0], w.Node("new")
	b.Join(a)
	a.Stop()
	b.Up()
	b.Save("note", "1")
}

// packs returns the files that hold the content of a device's ignored files, and their size.
func packs(t *testing.T, n *node) (paths []string, size int64) {
	paths, err := filepath.Glob(filepath.Join(n.Home, "ignored/store/chunks/*.pack"))
	must(t, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil { // It may have just been collected.
			size += info.Size()
		}
	}
	return paths, size
}

func TestDeletingAnIgnoredFileFreesItsSpace(t *testing.T) {
	w, a, _ := pair(t, "*.bin\n")
	a.Save("large.bin", proctest.Random(100<<20))
	a.Run("rm", "large.bin")
	w.Eventually("the space is free", func() error {
		if _, size := packs(t, a); size > 1<<20 {
			return fmt.Errorf("%d bytes are left", size)
		}
		return nil
	})
}

func TestDamageToAnIgnoredFileIsNamedAndHoldsUpNothing(t *testing.T) {
	w, a, b := pair(t, "*.bin\n")
	a.Save("bad.bin", proctest.Random(20<<10))
	a.Stop()
	paths, _ := packs(t, a)
	data, err := os.ReadFile(paths[0])
	must(t, err)
	data[len(data)/2]++
	must(t, os.WriteFile(paths[0], data, 0o600))
	a.Up()
	w.Settle(a, b)
	a.Save("good.bin", "whole")
	r := a.Try(nil, "verify")
	says(t, r.Stdout+r.Stderr, "bad.bin")
	a.Run("sync")

	a.Put(".lockboxignore", "")
	says(t, a.Try(nil, "unignore", "/").Stderr, "bad.bin")
	a.Run("rm", "bad.bin")
	a.Run("sync")
	w.Settle(a, b)
	lists(t, b, "good.bin")
}

func TestNoFileIsIgnoredForGoodWhileTheRulesAreDamaged(t *testing.T) {
	w, a, b := pair(t, "*.tmp\n")
	a.Stop()
	lost, err := filepath.Glob(filepath.Join(a.Home, "store/chunks/*.pack"))
	must(t, err)
	a.Up()
	a.Put("other", proctest.Random(200<<10))
	w.Settle(a, b)
	b.Stop()
	a.Stop()
	for _, pack := range lost {
		must(t, os.Remove(pack))
	}
	a.Up()
	if r := a.Try(strings.NewReader("work"), "put", "-", "report", "--wait", "saved"); r.Status == 0 {
		t.Errorf("a file was judged without the rules: %v", listing(a))
	}
	b.Up()
	w.Eventually("the rules are mended", func() error { return a.Machine.Run("cat", ".lockboxignore") })
	a.Put("report", "work")
	says(t, b.Cat("report"), "work")
}
