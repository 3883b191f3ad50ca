package mount_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// A session is a SQLite program that stays open.
type session struct{ *program }

func (d *device) session(setUp string) session {
	s := session{d.start(`exec sqlite3 -bail n.db`)}
	s.run(setUp)
	return s
}

func (s session) run(sql string) {
	s.t.Helper()
	fmt.Fprintln(s.in, sql+"; select 'done';")
	s.await("done")
}

// databases returns what a query gives in each database, once that has passed its own check.
func (d *device) databases(query string) (all []string) {
	d.t.Helper()
	names, _ := filepath.Glob(d.path("*.db")) // The pattern is valid.
	for _, name := range names {
		got, sound := strings.CutPrefix(d.sh(`sqlite3 "$1" "pragma integrity_check; $2"`, name, query), "ok\n")
		if all = append(all, strings.TrimSpace(got)); !sound {
			d.t.Errorf("on %s, %s says %s", d.Name, name, got)
		}
	}
	return slices.Sorted(slices.Values(all))
}

func (d *device) expectDatabases(query string, want ...string) {
	d.t.Helper()
	if got := d.databases(query); !slices.Equal(got, want) {
		d.t.Errorf("on %s the databases give %q, not %q, among %s", d.Name, got, want, d.Run("ls"))
	}
}

const (
	fillTable = `create table t(id integer primary key, v, pad); create index i on t(v, id);
		with recursive n(x) as (select 1 union all select x + 1 from n where x < 2000) insert into t select x, 0, hex(randomblob(50)) from n`
	values = `select group_concat(distinct v) from t not indexed`
)

// The small cache makes each transaction write to the database before it commits.
func TestOthersSeeOnlyCommittedTransactions(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"delete", "truncate", "persist", "wal"} {
		for _, level := range []string{"full", "off"} {
			for _, end := range []string{"commit", "program killed", "device killed", "device stopped"} {
				t.Run(mode+"/"+level+"/"+end, func(t *testing.T) {
					a, b := pair(t, "sqlite3")
					a.sh(`sqlite3 n.db "pragma journal_mode=$1; $2"`, mode, fillTable)
					s := a.session(fmt.Sprintf(`pragma journal_mode=%s; pragma synchronous=%s; pragma cache_size=5; update t set v = 1`, mode, level))
					s.run(`begin; update t set v = 2`)
					sync(a, b)
					b.expectDatabases(values, "1")
					want := "1"
					switch end {
					case "commit":
						s.run(`commit`)
						s.finish()
						want = "2"
					case "program killed":
						s.kill()
						_ = s.Wait() // It was killed.
					case "device killed":
						a.kill()
						b.expectDatabases(values, want)
						a.up()
					default:
						a.Stop()
						a.up()
					}
					a.world.Settle(a.Node, b.Node)
					sync(a, b)
					b.expectDatabases(values, want)
					sync(b, a)
					a.expectDatabases(values, want)
				})
			}
		}
	}
}

func TestReaderElsewhereUndoesNoCommit(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"delete", "persist", "wal"} {
		t.Run(mode, func(t *testing.T) {
			a, b := pair(t, "sqlite3")
			a.sh(`sqlite3 n.db "pragma journal_mode=$1; create table t(x)"`, mode)
			sync(a, b)
			stop := a.world.Path("stop")
			reader := b.start(`until [ -e "$1" ]; do sqlite3 n.db "select count(*) from t" > /dev/null 2>&1 || true; done`, stop)
			a.sh(`for i in $(seq 150); do sqlite3 n.db "pragma journal_mode=$1; insert into t values($i)"; done`, mode)
			must(t, os.WriteFile(stop, nil, 0o600))
			reader.finish()
			sync(a, b)
			b.expectDatabases(`select count(*) from t`, "150")
		})
	}
}

func TestLogIsNotReplayedIntoAnotherDevicesDatabase(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ mode, left string }{
		{"wal", `update t set v = 1`},
		{"delete", `pragma cache_size=5; begin; update t set v = 1`},
	} {
		t.Run(c.mode, func(t *testing.T) {
			a, b := pair(t, "sqlite3")
			a.sh(`sqlite3 n.db "pragma journal_mode=$1; $2"`, c.mode, fillTable)
			apart(a, b, func() {
				s := a.session(c.left)
				s.kill()
				_ = s.Wait() // It was killed.
			}, func() { b.sh(`sqlite3 n.db "update t set v = 2; delete from t where id > 900; vacuum"`) })
			if got := b.sh(`sqlite3 n.db "pragma integrity_check; $1"`, values); got != "ok\n2\n" {
				t.Errorf("B's database says %q", got)
			}
			if sync(b, a); c.mode == "wal" {
				a.expectDatabases(values, "1", "2")
			}
		})
	}
}

func TestClosingADatabaseKeepsAnotherDevicesLog(t *testing.T) {
	a, b := pair(t, "sqlite3")
	a.sh(`sqlite3 n.db "pragma journal_mode=wal; create table t(x)"`)
	sync(a, b)
	here, there := a.session(`select * from t`), b.session(`select * from t`)
	here.run(`insert into t values('row of A')`)
	sync(a, b)
	there.run(`insert into t values('row of B')`)
	sync(b, a)
	here.finish()
	if found := a.sh(`grep -l 'row of B' * || true`); found == "" {
		t.Errorf("B's commit is in none of %s", a.Run("ls"))
	}
}

func TestIndexNeverOvertakesItsLog(t *testing.T) {
	a, b := serialPair(t) // another test's child would close the files too
	a.write("data", "one\n")
	_, err := a.open("data", os.O_WRONLY|os.O_APPEND).WriteString("two\n")
	must(t, err)
	a.write("index", "2")
	b.eventually("index", "2")
	b.expect("data", "one\ntwo\n")
}

// O_PATH stands for the lookup that the kernel makes just before an open.
func TestReaderFoldsInNoLogThatWasDeletedAsItWasOpened(t *testing.T) {
	a, b := pair(t, "sqlite3")
	a.sh(`sqlite3 n.db "pragma journal_mode=wal; $1"`, fillTable)
	a.sh(leaveInLog, "n.db")
	sync(a, b)
	found := b.open("n.db-wal", unix.O_PATH)
	a.sh(rewrite, "n.db")
	sync(a, b)
	b.sh(`test ! -e n.db-wal`)
	log, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", found.Fd()), os.O_RDWR, 0)
	must(t, err)
	defer log.Close()
	b.open("n.db-shm", os.O_RDWR|os.O_CREATE)
	db := b.open("n.db", os.O_RDWR)
	if _, err = db.WriteAt(make([]byte, 4096), 4096); err == nil {
		err = db.Sync()
	}
	if !errors.Is(err, unix.EBUSY) {
		t.Errorf("the checkpoint gives %v", err)
	}
}

func TestLogOfADatabaseThatIsLockedExclusivelyIsTied(t *testing.T) {
	a, b := pair(t, "sqlite3")
	a.sh(`sqlite3 n.db "pragma journal_mode=wal; $1"`, fillTable)
	s := a.session(`pragma locking_mode=exclusive; update t set v = 5; pragma wal_checkpoint`)
	sync(a, b)
	s.run(`pragma synchronous=off; update t set v = 1`) // It writes the log again from its start, which only a draft keeps.
	a.awaitDrafts(1)
	a.kill()
	b.sh(rewrite, "n.db")
	b.Run("sync", "--wait", "saved")
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	if got := fmt.Sprint(a.databases(values)); got != "[1 2]" && got != "[2 5]" { // The draft may be from the middle of the update.
		t.Errorf("the databases give %s", got)
	}
}

func TestExclusiveReaderFoldsInNoLogOfAnotherDevice(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	a.sh(leaveInLog+`; rm n.db-shm`, "n.db")
	sync(a, b)
	before := b.version("n.db")
	b.sh(`sqlite3 n.db "pragma locking_mode=exclusive; $1"`, values)
	if b.version("n.db") != before {
		t.Error("the reader has changed the database")
	}
}

func TestReaderDeletesNoCommitThatHasComeMeanwhile(t *testing.T) {
	a, b, local := copyOfDatabase(t, "wal")
	a.sh(leaveInLog+`; head -c 32 "$1-wal" > n.db-wal`, local+"/n.db")
	sync(a, b)
	reader := b.session(values)
	a.sh(leaveInLog, "n.db")
	sync(a, b)
	reader.finish()
	sync(b, a)
	for _, d := range []*device{b, a} {
		wantLocalValues(d, "n.db", "1")
	}
	sync(a, b)
	if names := a.sh(`ls`); strings.Contains(names, "-wal") {
		t.Errorf("the folder has %s", names)
	}
}

func TestRefusedCheckpointLeavesNoPageInTheCache(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	a.session(`update t set v = 1`)
	sync(a, b)
	b.sh(`sqlite3 n.db "$1"`, values)
	if b.read("n.db") != b.Cat("n.db") {
		t.Error("the mount shows bytes that the folder does not have")
	}
}

func TestProgramDeletesAnotherDevicesLogThatItHasOpen(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	a.sh(`mkdir d; cp n.db d; `+leaveInLog, "d/n.db")
	sync(a, b)
	for _, name := range []string{"d/n.db", "d/n.db-wal"} {
		f, err := os.OpenFile(b.path(name), os.O_RDWR, 0)
		must(t, err)
		defer f.Close()
		_, err = f.Read(make([]byte, 32))
		must(t, err)
	}
	must(t, os.Remove(b.path("d/n.db-wal")))
	if names := b.Run("ls", "d"); strings.Contains(names, "-wal") {
		t.Errorf("the folder has %s", names)
	}
}
