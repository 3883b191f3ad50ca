package mount_test

import (
	"errors"
	"strings"
	"testing"
)

// dieInTransaction leaves a database half written, with the journal that rolls it back.
const dieInTransaction = `sqlite3 "$1" 'pragma cache_size=5; begin; update t set v = 9, pad = pad || pad' '.shell kill -9 $PPID' || test -s "$1-journal"`

// copyOfDatabase returns a local copy of the folder, which has one database.
func copyOfDatabase(t *testing.T, mode string) (a, b *device, local string) {
	t.Helper()
	a, b = pair(t, "sqlite3")
	local = a.world.Path("local")
	a.sh(`sqlite3 n.db "pragma journal_mode=$1; $2"`, mode, fillTable)
	a.Run("get", "/", local)
	sync(a, b)
	return a, b, local
}

func wantLocalValues(d *device, db, want string) {
	d.t.Helper()
	if got := d.sh(`sqlite3 "$1" "$2; pragma integrity_check"`, db, values); got != want+"\nok\n" {
		d.t.Errorf("%s gives %q, and not %s", db, got, want)
	}
}

func TestPutRollsBackALargeDatabase(t *testing.T) {
	a, b, local := copyOfDatabase(t, "delete")
	a.sh(`sqlite3 "$1" 'update t set pad = hex(randomblob(400))'; `+dieInTransaction, local+"/n.db")
	a.Run("put", local, "/")
	a.Run("put", local, "/")
	sync(a, b)
	b.expectDatabases(values, "0")
}

func TestPutRevivesNoSpentJournal(t *testing.T) {
	for _, args := range [][2]string{{"", "/"}, {"/n.db", "n.db"}} {
		t.Run(args[0]+" "+args[1], func(t *testing.T) {
			a, _, local := copyOfDatabase(t, "delete")
			a.sh(dieInTransaction, "n.db")
			a.Run("sync")
			a.Run("get", "/", local)
			a.sh(rewrite, "n.db")
			a.Run("sync")
			a.Run("put", local+args[0], args[1])
			a.expectDatabases(values, "2")
		})
	}
}

func TestGetOfADatabaseHasAllItsCommits(t *testing.T) {
	for mode, leave := range map[string]string{"wal": leaveInLog, "delete": `sqlite3 "$1" 'update t set v = 1'; ` + dieInTransaction} {
		t.Run(mode, func(t *testing.T) {
			a, _, _ := copyOfDatabase(t, mode)
			a.sh(leave, "n.db")
			a.Run("sync")
			a.Run("get", "n.db", a.world.Path("other.db"))
			wantLocalValues(a, a.world.Path("other.db"), "1")
		})
	}
}

func TestPutOfADatabaseDeletesNoLogThatItsCopyNeverHad(t *testing.T) {
	a, _, local := copyOfDatabase(t, "wal")
	a.sh(leaveInLog, "n.db")
	a.Run("sync")
	a.Run("get", "/", local+"-backup")
	a.sh(rewrite, local+"/n.db")
	a.Run("put", local+"/n.db", "n.db")
	a.expectDatabases(values, "1", "2")
}

func TestGetLeavesNoOutdatedLog(t *testing.T) {
	for _, args := range [][2]string{{"/", ""}, {"n.db", "/n.db"}} {
		t.Run(args[0]+" "+args[1], func(t *testing.T) {
			a, _, local := copyOfDatabase(t, "wal")
			a.sh(leaveInLog, "n.db")
			a.Run("sync")
			a.Run("get", "/", local)
			a.sh(rewrite, "n.db")
			a.Run("sync")
			a.Run("get", args[0], local+args[1])
			wantLocalValues(a, local+"/n.db", "2")
		})
	}
}

func TestCommitsInALogOutliveTheirDatabasesRemoval(t *testing.T) {
	for removal, want := range map[string][]string{"rm n.db": {"1"}, "mv n.db other.db": {"1"}} {
		t.Run(removal, func(t *testing.T) {
			a, b, local := copyOfDatabase(t, "wal")
			b.sh(removal)
			sync(b, a)
			a.sh(leaveInLog, local+"/n.db")
			a.Run("put", local, "/")
			a.expectDatabases(values, want...)
		})
	}
}

func TestGetGivesNoLogWithAnotherDatabase(t *testing.T) {
	a, b, local := copyOfDatabase(t, "wal")
	apart(b, a, func() { b.sh(rewrite, "n.db") }, func() {
		a.sh(leaveInLog, local+"/n.db")
		a.Run("put", local, "/", "--wait", "saved")
	})
	a.Run("get", "/", local)
	a.on(local).expectDatabases(values, "1", "2")
}

func TestPutWithAnUntouchedLogSetsTheFoldersAside(t *testing.T) {
	a, _, local := copyOfDatabase(t, "wal")
	a.sh(`: > "$1"`, local+"/n.db-wal")
	a.Run("put", local, "/")
	a.sh(leaveInLog, "n.db")
	a.Run("sync")
	a.sh(rewrite+`; : > "$1-wal"`, local+"/n.db")
	a.Run("put", local, "/")
	a.expectDatabases(values, "1", "2")
}

func TestPutTakesNoLogFromARunningProgram(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	theirs := b.world.Path("theirs")
	b.Run("get", "/", theirs)
	s := a.session(`update t set v = 1`)
	sync(a, b)
	b.sh(rewrite, theirs+"/n.db")
	b.Run("put", theirs, "/")
	sync(b, a)
	s.run(`pragma wal_checkpoint; update t set v = 3`)
	sync(a, b)
	b.Run("get", "n.db", b.world.Path("last.db"))
	wantLocalValues(b, b.world.Path("last.db"), "3")
}

func TestFilesThatOnlyHaveALogsNameAreLeftAlone(t *testing.T) {
	a, b, local := copyOfDatabase(t, "delete")
	a.sh(`echo mine > "$1/n.db-journal"; mkdir "$1/n.db-wal"; echo one > script; echo two > script-wal; echo diary > n.db-journal`, local)
	sync(a, b)
	b.sh(load + `load script; echo edited > script`)
	sync(b, a)
	a.Run("get", "n.db", local)
	a.Run("get", "n.db", local+"/"+strings.Repeat("n", 250))
	a.Run("get", "/", local+"-all")
	a.Run("put", "--replace", local+"/n.db", "n.db")
	got := a.sh(`cat "$1/n.db-journal" n.db-journal "$1-all/script-wal"; ls | xargs`, local)
	if want := "mine\ndiary\ntwo\nn.db n.db-journal script script-wal\n"; got != want {
		t.Errorf("got %q, and not %q", got, want)
	}
}

func TestExportOfARemovedHomeHasBothSidesOfADatabase(t *testing.T) {
	a, b, local := copyOfDatabase(t, "wal")
	apart(b, a, func() { b.sh(rewrite, "n.db") }, func() {
		a.sh(leaveInLog, local+"/n.db")
		a.Run("put", local, "/", "--wait", "saved")
	})
	b.Run("evict", a.Name, "--yes", "--wait")
	a.world.Eventually("it hears", func() error {
		if a.Try(nil, "ls").Status == 0 {
			return errors.New("it still lists the folder")
		}
		return nil
	})
	a.Stop()
	a.Run("export", local+"-out")
	b.on(local+"-out").expectDatabases(values, "1", "2")
}

// on returns d with a local directory in place of its mount.
func (d *device) on(local string) *device {
	other := *d
	other.dir = local
	return &other
}
