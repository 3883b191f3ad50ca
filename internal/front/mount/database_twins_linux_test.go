package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// These tests compare the folder with what SQLite reads on a plain disk.

// twins does the same random work on two databases, and stops after each transaction.
const twins = `
import random, sqlite3, sys
r = random.Random(int(sys.argv[1]))
both, readers = ([sqlite3.connect(name, isolation_level=None) for name in sys.argv[2:]] for _ in "wr")
def run(sql, on=both):
    for db in on: db.execute(sql).fetchall()
def change(most):
    n, salt = r.randint(1, most), r.randint(1, 99999)
    run(r.choice(3 * [f"with recursive n(x) as (select 1 union all select x + 1 from n where x < {n}) insert into t select x * {salt} % 9973, printf('%0300d', x) from n"]
        + [f"update t set v = v + 1 where rowid % 300 < {n}", f"delete from t where (rowid + {salt}) % 600 < {n}"]))
run("pragma page_size=" + r.choice(["1024", "4096"]))
run("pragma journal_mode=wal"), run("pragma cache_size=10"), run("pragma synchronous=" + r.choice(["off", "normal", "full"]))
run("create table t(v, pad)"), run("create index i on t(v)")
while True:
    run("begin")
    for _ in range(r.randint(1, 2)):
        run("savepoint s"), change(1500), run(r.choice(["rollback to s"] * 3 + ["release s"])), change(r.choice([3, 300]))
    run(r.choice(["commit"] * 5 + ["rollback"]))
    if r.random() < 0.5: change(3)
    if r.random() < 0.3: run("rollback" if readers[0].in_transaction else "begin", readers), run("select count(*) from t", readers)
    if r.random() < 0.3: run("pragma wal_checkpoint")
    print(*both[1].execute("select count(*) || ' ' || total(v) from t").fetchone(), "done", sep="\n")
    if not sys.stdin.readline(): break
for db in readers + both: db.close()`

func TestDatabaseHasWhatItsTwinOnAPlainDiskHas(t *testing.T) {
	t.Parallel()
	const digest = `select count(*) || ' ' || total(v) from t`
	for seed := range 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			a, b := pair(t, "python3", "sqlite3")
			plain, want := a.world.Path("plain.db"), ""
			p := a.start(`exec python3 -uc "$1" "$2" n.db "$3"`, twins, fmt.Sprint(seed), plain)
			for step := 0; step < 6 && !t.Failed(); step++ {
				if step > 0 {
					fmt.Fprintln(p.in)
				}
				want = p.await("done")[0]
				a.Run("put", plain, "put.db")
				sync(a, b)
				b.expectDatabases(digest, want, want)
			}
			p.finish()
			sync(a, b)
			a.expectDatabases(digest, want, want)
			b.expectDatabases(digest, want, want)
		})
	}
}

func TestPartlyCheckpointedDatabaseTakesItsLog(t *testing.T) {
	a, b := pair(t, "python3", "sqlite3")
	local := a.world.Path("n.db")
	a.sh(`python3 -c "$1" "$2"`, `
import os, sqlite3, sys
writer, reader = (sqlite3.connect(sys.argv[1], isolation_level=None) for _ in "wr")
writer.executescript("pragma journal_mode=wal; pragma synchronous=off; create table t(v, pad)")
for i in range(100): writer.execute("insert into t values(0, randomblob(1000))")
reader.executescript("begin; select count(*) from t")
writer.executescript("update t set v = 1 where rowid = 100; pragma wal_checkpoint")
os._exit(0)`, local)
	a.Run("put", local, "put.db")
	a.sh(`mv "$1"* .`, local)
	sync(a, b)
	b.expectDatabases(values, "0,1", "0,1")
}

func TestPutOfALinkToADatabaseTakesItsLog(t *testing.T) {
	a, b, local := copyOfDatabase(t, "wal")
	a.sh(leaveInLog, local+"/n.db")
	must(t, os.Symlink(local+"/n.db", local+"-link"))
	a.Run("put", local+"-link", "put.db")
	sync(a, b)
	b.expectDatabases(values, "0", "1")
}

// killInTransfer kills a transaction over the databases $1 and $2, before its deletion number $3. The first commits it.
const killInTransfer = `! strace -o /dev/null -e trace=/^unlink -e inject=/^unlink:error=EIO:signal=KILL:when=$3 \
	sqlite3 "$1" "attach '$2' as o; begin; update t set v = 1; update o.t set v = 1; commit"`

func TestCopiedJournalCountsOnlyWithItsSuperJournal(t *testing.T) {
	t.Parallel()
	for when, want := range map[string]string{"1": "0", "2": "1", "3": "1"} {
		t.Run(when, func(t *testing.T) {
			need(t, "strace")
			a, b, local := copyOfDatabase(t, "delete")
			a.sh(`mv n.db "$2"; `+killInTransfer, local+"/n.db", local+"/o.db", when)
			a.Run("put", local, "put")
			a.sh(`cp -r "$1" copied; mv "$1" moved`, local)
			sync(a, b)
			for _, dir := range []string{"put", "copied", "moved"} {
				wantLocalValues(b, dir+"/n.db", want)
				wantLocalValues(b, dir+"/o.db", want)
			}
		})
	}
}

// bound returns another path to the mount, as a container has.
func (d *device) bound() string {
	dir := d.t.TempDir()
	if err := unix.Mount(d.dir, dir, "", unix.MS_BIND, ""); err != nil {
		d.t.Skipf("binding the mount: %v", err)
	}
	d.t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }) // The test may have.
	return dir
}

func TestKilledTransactionIsKeptInAllOrNoneUnderAnyPath(t *testing.T) {
	t.Parallel()
	for when, want := range map[string]string{"1": "0", "3": "1"} {
		for _, where := range []string{"outside", "bound", "hidden"} {
			t.Run(where+"/"+when, func(t *testing.T) {
				need(t, "strace", "unshare")
				a, b, local := copyOfDatabase(t, "delete")
				switch where {
				case "outside":
					a.sh(killInTransfer, local+"/n.db", "n.db", when)
				case "bound":
					dir := a.bound()
					a.sh(`cp n.db "$1"; `+killInTransfer, dir+"/main", dir+"/n.db", when)
				default: // Only the next SQLite can tell.
					a.sh(`unshare -m sh -ec "$1" - "$2/n.db" n.db "$3"`,
						`mount -t tmpfs none "$(dirname "$1")"; cp n.db "$1"; `+killInTransfer+`; sqlite3 n.db "select count(*) from t"`, local, when)
				}
				sync(a, b)
				b.expectDatabases(values, want)
				a.expectDatabases(values, want)
				sync(a, b)
				a.expectDatabases(values, want)
			})
		}
	}
}

func TestKillOfTheDeviceCommitsNothingThroughABindMount(t *testing.T) {
	need(t, "strace")
	a, b, _ := copyOfDatabase(t, "delete")
	a.sh(`cp n.db o.db`)
	dir, trace := a.bound(), a.world.Path("trace")
	p := a.start(`cd "$1"; exec strace -D -o "$2" -P "$1/o.db" -e trace=pwrite64 -e inject=pwrite64:signal=STOP sqlite3 n.db "$3"`,
		dir, trace, `attach 'o.db' as o; begin; update t set v = 1; update o.t set v = 1; commit`)
	a.world.Eventually("the program stops", func() error {
		said, _ := os.ReadFile(trace) // It may not be there yet.
		return errIf(!strings.Contains(string(said), "stopped by"), "it has not")
	})
	a.kill()
	p.kill()
	_ = p.Wait() // It was killed.
	must(t, unix.Unmount(dir, unix.MNT_DETACH))
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	b.expectDatabases(values, "0", "0")
}

// While the device is down, a rollback of the main database deletes the super-journal just as a commit does.
func TestAMissingSuperJournalOutsideTheFolderProvesNoCommit(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]string{"rolled back": "error=EIO:when=1", "committed": "when=1"} {
		t.Run(name, func(t *testing.T) {
			need(t, "strace")
			a, b, local := copyOfDatabase(t, "delete")
			trace := a.world.Path("trace")
			p := a.start(`exec strace -D -o "$1" -e trace=/^unlink -e inject=/^unlink:signal=STOP:$2 sqlite3 "$3/n.db" "$4"`,
				trace, inject, local, `attach '`+a.path("n.db")+`' as o; begin; update t set v = 1; update o.t set v = 1; commit`)
			a.world.Eventually("the program stops", func() error {
				said, _ := os.ReadFile(trace) // It may not be there yet.
				return errIf(!strings.Contains(string(said), "stopped by"), "it has not")
			})
			a.kill()
			p.kill()
			_ = p.Wait() // It was killed.
			must(t, exec.Command("sqlite3", local+"/n.db", "select count(*) from t").Run())
			a.up()
			a.world.Settle(a.Node, b.Node)
			sync(a, b)
			wantLocalValues(b, "n.db", "0")
			b.expectOutput(`sqlite3 n*unfinished*.db "select distinct v from t"`, "1\n")
		})
	}
}

// commitUnsummed commits 300 rows, in frames that an old SQLite gives no checksums.
const commitUnsummed = `pragma journal_mode=wal; pragma cache_size=10; create table t(v, pad); create index i on t(v);
	begin; savepoint s; insert into t select value * 7919 % 9973, zeroblob(300) from generate_series(1, 3000);
	rollback to s; insert into t select value * 7919 % 9973, zeroblob(300) from generate_series(1, 300); commit`

// An old SQLite that recovers such a log leaves out commits, which have been called synced.
func TestUnsummedCommitsOutlastTheirProgram(t *testing.T) {
	a, b := pair(t, "sqlite3")
	s := a.session(commitUnsummed)
	sync(a, b)
	s.kill()
	_ = s.Wait() // It was killed.
	a.world.Eventually("the mount has let go of the log", func() error {
		_, err := a.shell(`cp n.db* "$1"; test "$(sqlite3 "$1/n.db" "select count(*) from t")" = 300`, t.TempDir()).Output()
		return err
	})
	a.sh(`sqlite3 n.db "insert into t values(1, 1)"`)
	sync(a, b)
	b.expectDatabases(`select count(*) from t`, "301")
}

func TestDatabaseWithNoLogKeepsItsNameOnlyIfItsDeadProgramLeftItSound(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ last, files string }{
		"torn":      {`pragma cache_size=5; begin; update t set v = 2, pad = randomblob(900)`, "2"},
		"committed": {`pragma locking_mode=exclusive; update t set v = 3; pragma synchronous=off; update t set v = 1`, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, "delete")
			s := a.session(`pragma journal_mode=off; update t set v = 1; ` + c.last)
			s.kill()
			_ = s.Wait() // It was killed.
			sync(a, b)
			b.expectOutput(`ls | wc -l`, c.files+"\n")
			wantLocalValues(b, "n.db", "1")
			a.world.Eventually("the name leads to the last version", func() error { return errIf(a.read("n.db") != b.read("n.db"), "it does not") })
		})
	}
}

// With exclusive locking there is no index to say which frames are committed.
func TestPutLeavesOutNoCommitOfAnExclusiveDatabase(t *testing.T) {
	a, b := pair(t, "sqlite3")
	local := a.world.Path("n.db")
	s := session{a.start(`exec sqlite3 -bail "$1"`, local)}
	s.run(`pragma locking_mode=exclusive;` + commitUnsummed)
	if a.Try(nil, "put", local, "n.db").Status != 0 {
		s.finish()
		a.Run("put", local, "n.db")
	}
	sync(a, b)
	b.expectDatabases(`select count(*) from t`, "300")
}
