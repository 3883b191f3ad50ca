package mount_test

import (
	"fmt"
	"testing"
)

// inEachMode runs a test with the pragmas for each kind of log, with and without fsync.
func inEachMode(t *testing.T, test func(t *testing.T, pragmas string)) {
	t.Parallel()
	for _, mode := range []string{"delete", "persist", "wal", "memory"} {
		for _, level := range []string{"full", "off"} {
			t.Run(mode+"/"+level, func(t *testing.T) { test(t, fmt.Sprintf("pragma journal_mode=%s; pragma synchronous=%s", mode, level)) })
		}
	}
}

func TestABackupThatIsRestoredLeavesAnotherDevicesCommits(t *testing.T) {
	inEachMode(t, func(t *testing.T, pragmas string) {
		a, b := pair(t, "sqlite3")
		backup := a.world.Path("backup")
		a.sh(`sqlite3 n.db "$1; $2" ".backup '$3'"`, pragmas, fillTable, backup)
		sync(a, b)
		b.sh(`sqlite3 n.db "update t set v = 1; insert into t select id + 2000, v, pad from t"`)
		sync(b, a)
		a.sh(`sqlite3 n.db "$1" ".restore '$2'" "update t set v = 2"`, pragmas, backup)
		sync(a, b)
		b.expectDatabases(values, "1", "2")
		if got := b.sh(`sqlite3 n.db "$1"`, values); got != "2\n" {
			t.Errorf("the database that has the name gives %q", got)
		}
	})
}

func TestADatabaseThatWasKeptInMemoryLeavesAnotherDevicesCommits(t *testing.T) {
	a, b := pair(t, "sqlite3")
	a.sh(`sqlite3 n.db "pragma journal_mode=wal; create table t(v); insert into t values('old')"`)
	s := session{a.start(`exec sqlite3 -bail -cmd ".restore n.db"`)}
	s.run(`update t set v = 'a'`)
	sync(a, b)
	b.sh(`sqlite3 n.db "update t set v = 'b'"`)
	sync(b, a)
	s.run(".backup n.db\nselect 1")
	a.kill()
	a.up()
	sync(a, b)
	b.expectDatabases(values, "a", "b")
}

func TestWorkByTurnsOnADatabaseLeavesNoCopy(t *testing.T) {
	inEachMode(t, func(t *testing.T, pragmas string) {
		a, b := pair(t, "sqlite3")
		a.sh(`sqlite3 n.db "$1; create table t(v); insert into t values(0), (1), (2), (3)"`, pragmas)
		for _, work := range []string{
			"update t set v = v + 1", "delete from t where v = 1", "vacuum", "delete from t where v = 2; vacuum",
			"create table u(x); create index i on t(v)", "drop table u",
		} {
			sync(a, b)
			a, b = b, a
			a.sh(`sqlite3 n.db "$1; $2"`, pragmas, work)
			a.expectConflicts()
		}
		sync(a, b)
		b.expectDatabases(values, "3,4")
	})
}
