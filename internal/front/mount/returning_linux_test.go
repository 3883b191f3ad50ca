package mount_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// fromBackup runs lost on a, and takes its home back to before that. It runs then before the two meet again.
func fromBackup(a, b *device, lost, then func()) {
	backup := a.world.Path("backup")
	a.Stop()
	must(a.t, exec.Command("cp", "-a", a.Home, backup).Run())
	a.up()
	sync(a, b)
	lost()
	sync(a, b)
	a.Stop()
	b.Stop()
	must(a.t, os.RemoveAll(a.Home))
	must(a.t, os.Rename(backup, a.Home))
	a.up()
	then()
	b.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
}

// joinAgain runs away on a and then meanwhile on b, while they are apart. It evicts a, which joins again.
func joinAgain(a, b *device, away, meanwhile func()) {
	sync(a, b)
	b.Stop()
	away()
	a.Stop()
	b.up()
	meanwhile()
	b.Run("evict", a.Name, "--yes")
	a.Join(b.Node)
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
}

func TestRestoredHomePutsNoLogIntoAnotherDatabase(t *testing.T) {
	for name, steps := range map[string][2]string{"its own log": {rewrite, leaveInLog}, "the lost log": {leaveInLog, rewrite}} {
		t.Run(name, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, "wal")
			fromBackup(a, b, func() { a.sh(steps[0], "n.db") }, func() { a.sh(steps[1], "n.db") })
			b.sh(`ls`)
			b.expectDatabases(values, "1", "2")
		})
	}
}

func TestRestoredHomeRollsBackNoOtherDatabase(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "delete")
	fromBackup(a, b, func() { a.sh(dieInTransaction, "n.db") }, func() { a.sh(rewrite, "n.db") })
	b.expectDatabases(values, "2")
}

func TestLogOfADeviceThatJoinsAgainChangesNoDatabase(t *testing.T) {
	for _, c := range []struct {
		name, away, meanwhile string
		want                  string
	}{
		{"the log alone", leaveInLog, ":", "0"},
		{"the database too", rewrite + "; " + leaveInLog, ":", "0"},
		{"deleted", leaveInLog, "rm n.db", "1"},
		{"a new database", "mv n.db old; cat old > n.db; rm old; " + rewrite + "; " + leaveInLog, "rm n.db", "1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, "wal")
			joinAgain(a, b, func() { a.sh(c.away, "n.db") }, func() { b.sh(c.meanwhile) })
			if got := b.sh(`ls > /dev/null; test ! -e n.db || sqlite3 n.db "$1"`, values); strings.TrimSpace(got) != c.want {
				t.Errorf("the database has %q, and not %q", got, c.want)
			}
			a.sh(`ls`)
			if got := a.databases(values); !slices.Contains(got, "1") {
				t.Errorf("no database has the commit: they give %q, among %s", got, a.Run("ls"))
			}
		})
	}
}

func TestLogThatLosesToAClosedOneKeepsADatabase(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	s := a.session(`select count(*) from t`)
	sync(a, b)
	b.sh(leaveInLog, "n.db")
	sync(b, a)
	s.run(`update t set v = 2`)
	sync(a, b)
	s.run(".open :memory:\nselect 1")
	sync(a, b)
	b.sh(`ls`)
	b.expectDatabases(values, "1", "2")
}

func TestLockFileOutsideARepositoryIsSaved(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p dir/HEAD dir/objects dir/refs/main file/refs/main; echo 1 > file/HEAD
		for d in dir file; do echo saved > $d/refs/main/Cargo.lock; echo saved > $d/index.lock; done`)
	sync(a, b)
	for _, dir := range []string{"dir", "file"} {
		b.expect(dir+"/refs/main/Cargo.lock", "saved\n")
		b.expect(dir+"/index.lock", "saved\n")
	}
}
