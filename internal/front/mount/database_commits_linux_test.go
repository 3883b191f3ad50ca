package mount_test

import (
	"fmt"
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

func TestSyncSavesADatabaseWithNoLogThatStaysLocked(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "delete")
	s := a.session(`pragma journal_mode=off; pragma synchronous=off; pragma locking_mode=exclusive`)
	for v := range 3 {
		s.run(fmt.Sprint(`update t set v = 2 + `, v))
		sync(a, b)
		b.expectDatabases(values, fmt.Sprint(2+v))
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
				s.run(`update t set v = 2, pad = randomblob(3000) where id > 10`) // too much to be drafted at once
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
