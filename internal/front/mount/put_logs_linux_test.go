package mount_test

import (
	"bytes"
	"os"
	"testing"
)

func TestPutFromAnotherPlaceLeavesNoOutdatedLog(t *testing.T) {
	a, local := putOpenDatabase(t)
	a.sh(`mv "$1" "$1-moved"`, local)
	a.Run("put", local+"-moved", "p")
	wantClosedDatabase(t, a)
}

func TestPutWithAClashLeavesNoOutdatedLog(t *testing.T) {
	a, local := putOpenDatabase(t)
	a.sh(`cd "$1"; rm note; mkdir note`, local)
	if a.Try(nil, "put", local, "p").Status == 0 {
		t.Error("a directory was put over a file")
	}
	wantClosedDatabase(t, a)
}

// putOpenDatabase puts a database with its log, and then lets the local one grow and close.
func putOpenDatabase(t *testing.T) (a *device, local string) {
	t.Helper()
	a, _ = pair(t, "sqlite3")
	local = a.world.Path("local")
	a.sh(`mkdir "$1"; cd "$1"; echo x > note; sqlite3 db 'pragma journal_mode=wal; create table t(x)'
		sqlite3 db '.dbconfig no_ckpt_on_close on' 'insert into t values(0)'; test -s db-wal`, local)
	a.Run("put", local, "p")
	a.sh(`cd "$1"; sqlite3 db 'insert into t values(randomblob(30000))'; test ! -e db-wal`, local)
	return a, local
}

func wantClosedDatabase(t *testing.T, a *device) {
	t.Helper()
	got := a.sh(`cd p; ls | xargs; sqlite3 db 'select count(*) from t; pragma integrity_check'`)
	if want := "db note\n2\nok\n"; got != want {
		t.Errorf("the folder gives %q, and not %q", got, want)
	}
}

func TestPutOfADatabaseAloneLeavesNoOutdatedLog(t *testing.T) {
	a, local := putOpenDatabase(t)
	a.Run("put", local+"/db", "p/db")
	wantClosedDatabase(t, a)
}

func TestPutOfADatabaseOrItsLogSavesBoth(t *testing.T) {
	for _, name := range []string{"db", "db-wal"} {
		t.Run(name, func(t *testing.T) {
			a, local := putOpenDatabase(t)
			a.sh(`cd "$1"; sqlite3 db '.dbconfig no_ckpt_on_close on' 'insert into t values(1)'`, local)
			a.Run("put", local+"/"+name, "p/")
			if got := a.sh(`sqlite3 p/db 'select count(*) from t; pragma integrity_check'`); got != "3\nok\n" {
				t.Errorf("the folder gives %q", got)
			}
		})
	}
}

const (
	leaveInLog = `sqlite3 "$1" ".dbconfig no_ckpt_on_close on" "update t set v = 1"`
	rewrite    = `sqlite3 "$1" "update t set v = 2; delete from t where id > 900; vacuum"`
)

func TestLogThatIsPutLaterStaysWithItsDatabase(t *testing.T) {
	for _, writer := range []string{"another device", "another device apart", "this device"} {
		for what, args := range map[string][2]string{"log": {"/n.db-wal", "n.db-wal"}, "directory": {"", "/"}} {
			t.Run(writer+"/"+what, func(t *testing.T) {
				a, b := pair(t, "sqlite3")
				local := a.world.Path("local")
				a.sh(`sqlite3 n.db "pragma journal_mode=wal; $1"`, fillTable)
				a.Run("get", "/", local)
				a.sh(leaveInLog, local+"/n.db")
				put := func() { a.Run("put", local+args[0], args[1], "--wait", "saved") }
				if writer == "another device apart" {
					apart(b, a, func() { b.sh(rewrite, "n.db") }, put)
				} else {
					sync(a, b)
					map[string]*device{"another device": b, "this device": a}[writer].sh(rewrite, "n.db")
					sync(b, a)
					put()
				}
				for range 2 {
					sync(a, b)
					b.sh(`ls`)
					b.expectDatabases(values, "1", "2")
					sync(b, a)
					put()
				}
			})
		}
	}
}

func TestPutOverADatabaseSetsTheMountsLogAside(t *testing.T) {
	a, _ := pair(t, "sqlite3")
	local := a.world.Path("local.db")
	a.sh(`sqlite3 n.db "pragma journal_mode=wal; $1"`, fillTable)
	a.Run("get", "n.db", local)
	a.sh(leaveInLog, "n.db")
	a.sh(rewrite, local)
	a.Run("sync")
	a.Run("put", local, "n.db")
	a.expectDatabases(values, "1", "2")
}

// The other device's database is the earlier, so by their times the log would pass for its own.
func TestLogFromAnywhereStaysWithTheDatabaseThatItWasSavedBeside(t *testing.T) {
	for _, how := range []string{"put -", "put", "cp"} {
		t.Run(how, func(t *testing.T) {
			a, b, local := copyOfDatabase(t, "wal")
			a.sh(leaveInLog+`; mv "$1-wal" "$1.log"`, local+"/n.db")
			log, err := os.ReadFile(local + "/n.db.log")
			must(t, err)
			apart(b, a, func() { b.sh(rewrite, "n.db") }, func() {
				switch how {
				case "put":
					a.Run("put", local+"/n.db.log", "n.db-wal", "--wait", "saved")
				case "cp":
					a.sh(`cp "$1" n.db-wal`, local+"/n.db.log")
				default:
					if a.Try(bytes.NewReader(log), "put", "-", "n.db-wal", "--wait", "saved").Status != 0 {
						t.Fatal("the put fails")
					}
				}
			})
			b.sh(`ls`)
			b.expectDatabases(values, "1", "2")
		})
	}
}
