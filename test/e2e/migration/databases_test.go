//go:build linux

package migration

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// sqliteTools are shell functions on the database n.db in a directory.
const sqliteTools = `set -e
	make() { mkdir $1; sqlite3 $1/n.db "pragma journal_mode=${2:-wal}; create table t(id integer primary key, v, pad);
		create index i on t(v); insert into t select value, 0, randomblob(100) from generate_series(1, 2000)"; }
	log() { sqlite3 $1/n.db ".dbconfig no_ckpt_on_close on" "update t set v = $2" "$3"; }
	rewrite() { sqlite3 $1/n.db "update t set v = $2; delete from t where id > 900; vacuum"; }
	die() { sqlite3 $1/n.db 'pragma cache_size=5; begin; update t set v = 9' '.shell kill -9 $PPID' || test -s $1/n.db-journal; }
`

func mountOf(w *proctest.World, n *node) string { return w.Path(n.Name + "-mount") }

func onMount(t *testing.T, w *proctest.World, n *node, script string) {
	t.Helper()
	shell(t, "sh", "-c", sqliteTools+`cd "$0"; `+script, mountOf(w, n))
	n.Run("sync", "--wait", "saved")
}

// wantDatabases checks that each file under a local directory is a sound database, and the values in those of each directory.
func wantDatabases(t *testing.T, top string, want map[string]string) {
	t.Helper()
	names, _ := filepath.Glob(top + "/*/*") // The pattern is valid.
	values := map[string][]string{}
	for _, name := range names {
		if _, err := os.Stat(name); err != nil { // It was the log of the one before.
			continue
		}
		said, _ := exec.Command("sqlite3", name, "pragma integrity_check(1); select group_concat(distinct v) from t").CombinedOutput()
		dir := path.Base(path.Dir(name))
		values[dir] = append(values[dir], strings.TrimSpace(strings.TrimPrefix(string(said), "ok\n")))
	}
	got := map[string]string{}
	for dir, all := range values {
		got[dir] = strings.Join(slices.Sorted(slices.Values(all)), " ")
	}
	wantSame(t, path.Base(top), got, want)
}

func wantFolded(t *testing.T, n *node, want map[string]string) {
	t.Helper()
	for _, e := range list(n) {
		if strings.Contains(e.Path, ".db-") {
			t.Errorf("%s still has %s", n.Name, e.Path)
		}
	}
	out := filepath.Join(t.TempDir(), n.Name)
	n.Run("get", "/", out)
	wantDatabases(t, out, want)
}

func oldCircle(t *testing.T) (w *proctest.World, a, b *node, upgrade func()) {
	return mountedCircleOf(t, *format3)
}

func mountedCircleOf(t *testing.T, release string) (w *proctest.World, a, b *node, upgrade func()) {
	if _, err := exec.LookPath("sqlite3"); release == "" || err != nil {
		t.Skip("only with that format's program, and sqlite3")
	}
	t.Parallel()
	w = proctest.New(t)
	current := w.Binary
	w.Binary = release
	all := w.Circle("a", "b")
	for _, n := range all {
		n.Stop()
		n.Up("--mount", mountOf(w, n))
	}
	return w, all[0], all[1], func() { all[0].Program, all[1].Program = current, current }
}

func TestDevicesThatUpgradeApartFoldTheirDatabasesAlike(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `echo 'private/*' > .lockboxignore; echo plans > travel; echo notes > travel-journal
		for d in logged checkpointed edited removed rivals astray deleted behind closed private; do make $d; done
		for d in logged edited removed behind closed private; do log $d 1; done
		log checkpointed 1 'pragma wal_checkpoint'; make hot delete; die hot; make torn delete`)
	w.Settle(a, b)
	b.Stop()
	onMount(t, w, a, `log rivals 1; log astray 1; log deleted 1; log behind 2; rewrite closed 2; rewrite torn 1; die torn`)
	a.Stop()
	b.Up("--mount", mountOf(w, b))
	onMount(t, w, b, `log rivals 2; rewrite astray 2; rm deleted/n.db; for v in 4 3 2; do rewrite torn $v; done`)
	b.Stop()

	upgrade()
	a.Up("--mount", mountOf(w, a))
	onMount(t, w, a, `rewrite edited 2; rm removed/n.db`)
	a.Kill()
	shell(t, "fusermount3", "-uz", mountOf(w, a))
	b.Up()
	a.Up()
	w.Settle(a, b)
	want := map[string]string{
		"logged": "1", "checkpointed": "1", "hot": "0", "edited": "2", "behind": "2", "closed": "2",
		"rivals": "1 2", "astray": "1 2", "deleted": "1", "torn": "1 2",
	}
	wantFolded(t, b, want)
	want["private"] = "1"
	wantFolded(t, a, want)
	if b.Cat("travel-journal") != "notes\n" {
		t.Error("a plain file has changed")
	}
}

func TestALateUpgradeOfAUnitWithALogIsMerelyBehind(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `for d in edited idle apart; do make $d.photoslibrary; log $d.photoslibrary 1; done`)
	w.Settle(a, b)
	a.Run("sync", "--wait=all")
	a.Stop()
	onMount(t, w, b, `log apart.photoslibrary 3`)
	b.Stop()

	upgrade()
	a.Up("--mount", mountOf(w, a))
	onMount(t, w, a, `rewrite edited.photoslibrary 2; rewrite apart.photoslibrary 2`)
	b.Up()
	for _, n := range []*node{a, b, a, b} {
		n.Run("sync", "--wait=all")
	}
	for _, n := range []*node{a, b} {
		out := w.Path(n.Name + "-out")
		n.Run("get", "/", out)
		var got []string
		names, _ := filepath.Glob(out + "/*/*") // The pattern is valid.
		for _, name := range names {
			said, _ := exec.Command("sqlite3", name, "select distinct v from t").CombinedOutput()
			got = append(got, strings.TrimSpace(path.Base(path.Dir(name))[:4]+"="+string(said)))
		}
		if slices.Sort(got); !slices.Equal(got, []string{"apar=2", "apar=3", "edit=2", "idle=1"}) {
			t.Errorf("%s has %q", n.Name, got)
		}
	}
}

func TestADeviceThatSleptThroughADeletionFoldsNothingBack(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `for d in deleted logged rewritten restored; do make $d; log $d 1; done`)
	w.Settle(a, b)
	a.Run("sync", "--wait=all")
	b.Stop()
	onMount(t, w, a, `rm */n.db*`)
	locally(a, "restore", "restored")
	a.Stop()
	b.Up("--mount", mountOf(w, b))
	onMount(t, w, b, `log logged 2; rewrite rewritten 2`)
	b.Stop()

	upgrade()
	a.Up()
	b.Up()
	for _, n := range []*node{a, b, a, b} {
		n.Run("sync", "--wait=all")
	}
	for _, n := range []*node{a, b} {
		wantFolded(t, n, map[string]string{"logged": "2", "rewritten": "2", "restored": "1"})
	}
}

func TestUpgradeFoldsTheSidesOfAConflict(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `for d in rivals astray rescued both; do make $d; done; make torn delete`)
	w.Settle(a, b)
	b.Stop()
	onMount(t, w, a, `for d in rivals astray rescued; do log $d 1; done; rewrite both 3; log both 1; rewrite torn 1; die torn`)
	a.Stop()
	b.Up("--mount", mountOf(w, b))
	onMount(t, w, b, `log rivals 2; rewrite astray 2; rewrite rescued 2; rewrite both 4; log both 2
		for v in 4 3 2; do rewrite torn $v; done`)
	a.Up()
	w.Settle(a, b)
	onMount(t, w, b, `ls rescued`)
	w.Settle(a, b)
	stop(a, b)

	upgrade()
	want := map[string]string{"rivals": "1 2", "astray": "1 2", "rescued": "1 2", "both": "1 2", "torn": "1 2"}
	a.Up()
	wantFolded(t, a, want)
	a.Stop()
	b.Up()
	a.Up()
	w.Settle(a, b)
	wantFolded(t, b, want)
}

func TestUpgradeKeepsCommitsThatAreOnlyInADraft(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `make d`)
	w.Settle(a, b)
	program := exec.Command("sqlite3", mountOf(w, a)+"/d/n.db")
	in, err := program.StdinPipe()
	must(t, err)
	must(t, program.Start())
	defer func() { _, _ = program.Process.Kill(), program.Wait() }()
	fmt.Fprintf(in, "pragma synchronous=off; update t set v = 1;\n.system touch %s\n", w.Path("committed"))
	w.Eventually("the commit is in a draft", func() error {
		if drafts, _ := filepath.Glob(a.Home + "/drafts-1/*[A-Z0-9]"); drafts == nil { // The pattern is valid.
			return os.ErrNotExist
		}
		_, err := os.Stat(w.Path("committed"))
		return err
	})
	a.Kill()
	shell(t, "fusermount3", "-uz", mountOf(w, a))
	b.Stop()

	upgrade()
	a.Run("export", w.Path("exported"))
	wantDatabases(t, w.Path("exported"), map[string]string{"d": "1"})
	b.Up()
	a.Up()
	w.Settle(a, b)
	wantFolded(t, b, map[string]string{"d": "1"})
}

func TestLogOfAnEvictedHomeIsFoldedWhenItJoinsAgain(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `make same; make changed`)
	w.Settle(a, b)
	a.Stop()
	onMount(t, w, b, `log same 1; log changed 1; make new; log new 1`)
	b.Stop()
	a.Up("--mount", mountOf(w, a))
	onMount(t, w, a, `rewrite changed 2`)
	a.Run("evict", "b", "--yes")
	b.Join(a)
	a.Stop()

	upgrade()
	a.Up()
	b.Up()
	w.Eventually("the logs are folded", func() error {
		_, err := os.Stat(b.Home + "/databases-folded")
		return err
	})
	w.Settle(a, b)
	wantFolded(t, a, map[string]string{"same": "0 1", "changed": "1 2", "new": "1"})
}

func TestLogFromBeforeTheUpgradeIsFoldedWhenItIsRestored(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `for d in whole named alone replaced spent upgraded; do make $d; log $d 1; done
		rm alone/*; echo junk > replaced/n.db; rm replaced/n.db-*; sqlite3 spent/n.db 'select count(*) from t'`)
	a.Run("rm", "-r", "whole", "named/n.db", "named/n.db-wal", "named/n.db-shm")
	stop(a, b)

	upgrade()
	a.Up()
	b.Up()
	for _, path := range []string{"whole", "named/n.db", "named/n.db-wal"} {
		a.Run("restore", path)
	}
	for _, dir := range []string{"alone", "replaced", "spent", "upgraded"} {
		a.Run("restore", dir+"/n.db")
	}
	w.Settle(a, b)
	wantFolded(t, b, map[string]string{
		"whole": "1", "named": "1", "alone": "1", "replaced": "1", "spent": "0", "upgraded": "0",
	})
}

func TestEachVersionFromBeforeTheUpgradeHasItsOwnLog(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `for d in read restored timed; do make $d; log $d 1; done`)
	versions := map[string]string{}
	for _, e := range list(a) {
		versions[e.Path] = e.Version
	}
	then := time.Now().Format(time.RFC3339Nano)
	onMount(t, w, a, `for d in read restored; do rm $d/*; make new; cp new/n.db $d; rm -r new; log $d 2; done
		rewrite timed 2; log timed 3`)
	stop(a, b)

	upgrade()
	a.Up()
	b.Up()
	w.Settle(a, b)
	must(t, os.MkdirAll(w.Path("out/read"), 0o700))
	must(t, os.WriteFile(w.Path("out/read/n.db"), []byte(a.Run("cat", "read/n.db", "--version", versions["read/n.db"])), 0o600))
	wantDatabases(t, w.Path("out"), map[string]string{"read": "1"})
	a.Run("restore", "restored/n.db", "--version", versions["restored/n.db"])
	a.Run("restore", "timed/n.db", "--at", then)
	wantFolded(t, a, map[string]string{"read": "2", "restored": "1", "timed": "1"})
}

func TestCacheThatUpgradesFirstGetsTheFoldedDatabase(t *testing.T) {
	w, a, cache, upgrade := oldCircle(t)
	cache.Stop()
	cache.Up("--cache-size", "1")
	onMount(t, w, a, `make d; sqlite3 d/n.db 'update t set pad = randomblob(2000)'; log d 1`)
	w.Eventually("the cache lists the log", func() error {
		if !strings.Contains(cache.Run("ls", "-R"), "n.db-wal") {
			return os.ErrNotExist
		}
		return nil
	})
	stop(a, cache)

	upgrade()
	cache.Up("--cache-size", "1")
	a.Up()
	w.Settle(a, cache)
	wantFolded(t, cache, map[string]string{"d": "1"})
}

// With two other members, the cache has neither the database nor its log, and so cannot fold them.
func TestTheMountOpensNoDatabaseWhoseLogIsYetToBeFolded(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `make d; sqlite3 d/n.db 'update t set pad = randomblob(2000)'; log d '1, pad = randomblob(2000)'`)
	w.Settle(a, b)
	a.Run("sync", "--wait", "all")
	cache := w.Node("cache")
	cache.Join(a)
	cache.Up("--cache-size", "1")
	cache.Await("lacks both", func(s api.Status) bool { return s.State == "member" && s.Absent >= 2 })
	w.Settle(a, b, cache)
	stop(a, b, cache)

	upgrade()
	cache.Program = a.Program
	cache.Up("--cache-size", "1", "--mount", mountOf(w, cache))
	db := mountOf(w, cache) + "/d/n.db"
	w.Eventually("the mount lists the database", func() error { _, err := os.Stat(db); return err })
	if f, err := os.Open(db); err == nil {
		f.Close()
		t.Error("it was opened without its log")
	}
}

// Release 0.2.0 sets no tie. Here the log's author has also written a later database, which it had forgotten.
func TestUntiedLogOfARestoredHomeIsFoldedIntoItsOwnDatabase(t *testing.T) {
	w, a, b, upgrade := oldCircle(t)
	onMount(t, w, a, `make d`)
	w.Settle(a, b)
	a.Stop()
	shell(t, "cp", "-a", a.Home, w.Path("backup"))
	a.Up("--mount", mountOf(w, a))
	onMount(t, w, a, `rewrite d 2`)
	w.Settle(a, b)
	stop(a, b)
	must(t, os.RemoveAll(a.Home))
	must(t, os.Rename(w.Path("backup"), a.Home))
	a.Up("--mount", mountOf(w, a))
	onMount(t, w, a, `log d 1`)
	w.Eventually("the tie is removed", func() error { // A bare system call may be interrupted.
		return syscall.Removexattr(mountOf(w, a)+"/d/n.db-wal", "user.lockbox.database")
	})
	b.Up()
	w.Settle(a, b)
	stop(a, b)

	upgrade()
	b.Run("export", w.Path("exported"))
	wantDatabases(t, w.Path("exported"), map[string]string{"d": "1 2"})
	b.Up()
	a.Up()
	w.Settle(a, b)
	wantFolded(t, b, map[string]string{"d": "1 2"})
}

func TestDatabasesOfTheFirstFormatsAreFolded(t *testing.T) {
	for name, release := range map[string]string{"1": *format1, "2": *format2} {
		t.Run(name, func(t *testing.T) {
			w, a, b, upgrade := mountedCircleOf(t, release)
			onMount(t, w, a, `for d in logged rivals deleted; do make $d; done; log logged 1; log deleted 1
				make hot delete; die hot`)
			onMount(t, w, a, `rm deleted/*`)
			w.Settle(a, b)
			b.Stop()
			onMount(t, w, a, `log rivals 1`)
			a.Stop()
			b.Up("--mount", mountOf(w, b))
			onMount(t, w, b, `log rivals 2`)
			b.Stop()

			upgrade()
			a.Up()
			b.Up()
			w.Settle(a, b)
			a.Run("restore", "deleted/n.db")
			w.Settle(a, b)
			wantFolded(t, b, map[string]string{"logged": "1", "rivals": "1 2", "deleted": "1", "hot": "0"})
		})
	}
}
