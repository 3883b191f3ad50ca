package mount_test

import (
	"os"
	"strings"
	"testing"
)

func TestUnsyncedCommitOutlastsAKillJustAfterItsCheckpoint(t *testing.T) {
	t.Parallel()
	for _, checkpoint := range []string{"passive", "truncate"} {
		for _, next := range []string{"select 1", "update t set pad = 0 where id = 2000"} {
			t.Run(checkpoint+"/"+next, func(t *testing.T) {
				a, b, _ := copyOfDatabase(t, "wal")
				s := a.session(`pragma synchronous=off; update t set v = 1`)
				sync(a, b)
				s.run(`update t set v = 2 where id <= 100; pragma wal_checkpoint(` + checkpoint + `); ` + next)
				a.kill()
				a.up()
				sync(a, b)
				b.expectDatabases(`select count(*) from t where v = 2`, "100")
			})
		}
	}
}

// The commit deletes the super-journal, and then each database's own. Its program is stopped after a call.
func TestTransactionOverAttachedDatabasesIsKeptInAllOrNone(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, inject, want string }{
		{"before the commit", "error=EIO:when=1", "0"},
		{"after the commit", "when=1", "1"},
		{"between the journals", "when=2", "1"},
	} {
		for _, killed := range []string{"device", "program"} {
			t.Run(c.name+"/"+killed, func(t *testing.T) {
				need(t, "strace")
				a, b, _ := copyOfDatabase(t, "delete")
				a.sh(`cp n.db o.db`)
				trace := a.world.Path("trace")
				p := a.start(`exec strace -D -o "$1" -e trace=/^unlink -e inject=/^unlink:signal=STOP:$2 sqlite3 n.db "$3"`,
					trace, c.inject, `attach 'o.db' as o; begin; update t set v = 1; update o.t set v = 1; commit`)
				a.world.Eventually("the program stops", func() error {
					said, _ := os.ReadFile(trace) // It may not be there yet.
					return errIf(!strings.Contains(string(said), "stopped by"), "it has not")
				})
				if killed == "device" {
					a.kill()
				}
				p.kill()
				_ = p.Wait() // It was killed.
				if killed == "device" {
					a.up()
				}
				a.world.Settle(a.Node, b.Node)
				sync(a, b)
				b.expectDatabases(values, c.want, c.want)
			})
		}
	}
}

func TestDatabaseWithNoLogIsNotSavedInATransaction(t *testing.T) {
	t.Parallel()
	for _, pragmas := range []string{"journal_mode=memory", "journal_mode=off; pragma synchronous=off"} {
		for _, end := range []string{"commit", "device killed", "device stopped"} {
			t.Run(pragmas+"/"+end, func(t *testing.T) {
				a, b, _ := copyOfDatabase(t, "delete")
				s := a.session(`pragma ` + pragmas + `; pragma cache_size=5; update t set v = 1`)
				sync(a, b)
				s.run(`begin; update t set v = 2`)
				if before := a.version("n.db"); a.Try(nil, "sync").Status == 0 || a.version("n.db") != before {
					t.Error("sync has not refused to save a part of a transaction")
				}
				want := "1"
				switch end {
				case "commit":
					s.run(`commit`)
					want = "2"
				case "device killed":
					a.sh(`sync -f .`)
					a.kill()
					a.up()
				default:
					a.Stop()
					a.up()
				}
				a.world.Settle(a.Node, b.Node)
				sync(a, b)
				wantLocalValues(b, "n.db", want)
			})
		}
	}
}

func TestUnsyncedCommitsWithNoLogAreKeptApartFromTheNextTransaction(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"kill", "stop"} {
		t.Run(end, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, "delete")
			a.session(`pragma journal_mode=off; pragma synchronous=off; pragma cache_size=5; update t set v = 1; begin; update t set v = 2`)
			if a.Try(nil, "sync").Status == 0 {
				t.Error("sync has not refused to save a part of a transaction")
			}
			if end == "kill" {
				a.kill()
			} else {
				a.Stop()
			}
			a.up()
			a.world.Settle(a.Node, b.Node)
			sync(a, b)
			wantLocalValues(b, "n.db", "1")
		})
	}
}

// Its commits and the pages that overflow its cache make the same calls.
func TestDatabaseWithNoLogThatStaysLockedIsSavedWhenItIsSyncedOrClosed(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "delete")
	s := a.session(`pragma journal_mode=off; pragma locking_mode=exclusive; pragma cache_size=5; update t set v = 1`)
	sync(a, b)
	s.run(`pragma synchronous=off; update t set v = 2; begin; update t set v = 3`)
	if a.Try(nil, "sync").Status == 0 {
		t.Error("sync has not refused to save a part of a transaction")
	}
	b.expectDatabases(values, "1")
	s.run(`commit`)
	s.finish()
	sync(a, b)
	b.expectDatabases(values, "3")
}

func TestARapidRunOfUnsyncedCommitsOutlastsAKill(t *testing.T) {
	t.Parallel()
	for _, before := range []string{"pass", `i % 100 == 99 and os.mkdir(str(i))`} {
		t.Run(before, func(t *testing.T) {
			a, _ := pair(t, "python3", "sqlite3")
			a.start(`exec python3 -uc '
import os, sqlite3, sys
db = sqlite3.connect("n.db", isolation_level=None)
db.executescript("pragma journal_mode=wal; pragma synchronous=off; pragma wal_autocheckpoint=0; create table t(v)")
for i in range(500):
    exec(sys.argv[1])
    db.execute("insert into t values(randomblob(9000))")
print("done")
input()' "$1"`, before).await("done")
			a.kill()
			a.up()
			a.awaitDrafts(0)
			a.expectDatabases(`select count(*) from t`, "500")
		})
	}
}

func TestUnsyncedCommitsOutlastAKillOrAnEviction(t *testing.T) {
	t.Parallel()
	for _, before := range []string{"select 1", "update t set pad = 1", "update t set pad = 1; pragma wal_checkpoint"} {
		for _, end := range []string{"kill", "eviction"} {
			t.Run(before+"/"+end, func(t *testing.T) {
				a, b, local := copyOfDatabase(t, "wal")
				s := a.session(`pragma synchronous=normal; ` + before)
				sync(a, b)
				s.run(`update t set v = 1, pad = randomblob(9000) where id <= 10`)
				if end == "kill" {
					a.kill()
					a.up()
					a.world.Settle(a.Node, b.Node)
					sync(a, b)
					b.expectDatabases(values, "1,0")
					return
				}
				s.run(`update t set v = 2, pad = randomblob(3000) where id > 10`)
				b.Run("evict", a.Name, "--yes")
				a.world.Eventually("the mount ends", func() error {
					_, err := os.Stat(a.path("n.db"))
					return errIf(err == nil, "it has not")
				})
				a.Stop()
				a.Run("export", local+"-out")
				wantLocalValues(b, local+"-out/n.db", "1,2")
			})
		}
	}
}

// The system's list of all locks is read in pieces, and loses lines if it changes meanwhile.
func TestOtherProgramsLocksHideNoTransaction(t *testing.T) {
	need(t, "python3")
	a, b, _ := copyOfDatabase(t, "delete")
	s := a.session(`pragma journal_mode=off; pragma synchronous=off; pragma cache_size=5; update t set v = 1`)
	sync(a, b)
	s.run(`begin; update t set v = 2`)
	a.start(`exec python3 -c "$1" "$2"`, `
import fcntl, os, sys
cpus, f = os.sched_getaffinity(0), open(sys.argv[1], "w")
print("locking", flush=True)
while True:
    for cpu in cpus:
        os.sched_setaffinity(0, [cpu])
        for _ in range(20):
            for i in range(40):
                fcntl.lockf(f, fcntl.LOCK_EX, 1, 2 * i)
            fcntl.lockf(f, fcntl.LOCK_UN)`, a.world.Path("locked")).await("locking")
	before := a.version("n.db")
	for range 4 {
		if a.Try(nil, "sync").Status == 0 || a.version("n.db") != before {
			t.Fatal("sync has not refused to save a part of a transaction")
		}
	}
}
