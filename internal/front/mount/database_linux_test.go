package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/test/proctest"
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

// expectNames checks what the folder has, which is not all that the mount shows.
func (d *device) expectNames(want ...string) {
	d.t.Helper()
	var entries []struct{ Path string }
	var names []string
	d.JSON(&entries, "ls")
	for _, e := range entries {
		names = append(names, e.Path)
	}
	if !slices.Equal(names, want) {
		d.t.Errorf("%s's folder has %q, not %q", d.Name, names, want)
	}
}

// versionsOf returns what a query gives in each version of a database, oldest first.
func (d *device) versionsOf(name, query string) (all []string) {
	d.t.Helper()
	var history []struct{ Version string }
	d.JSON(&history, "history", name)
	for _, v := range slices.Backward(history) {
		local := filepath.Join(d.t.TempDir(), "db")
		must(d.t, os.WriteFile(local, []byte(d.Run("cat", name, "--version", v.Version)), 0o600))
		got, sound := strings.CutPrefix(d.sh(`sqlite3 "$1" "pragma integrity_check; $2"`, local, query), "ok\n")
		if all = append(all, strings.TrimSpace(got)); !sound {
			d.t.Errorf("a version of %s says %s", name, got)
		}
	}
	return all
}

func TestEachSyncedCommitIsAVersionAndSurvivesAKill(t *testing.T) {
	t.Parallel()
	for _, pragmas := range []string{
		"journal_mode=delete", "journal_mode=truncate", "journal_mode=persist; pragma synchronous=normal",
		"locking_mode=exclusive", "journal_mode=wal; pragma wal_autocheckpoint=100",
		"locking_mode=exclusive; pragma journal_mode=wal; pragma journal_size_limit=0; pragma wal_autocheckpoint=1",
	} {
		t.Run(pragmas, func(t *testing.T) {
			a, b := pair(t, "sqlite3")
			a.sh(`sqlite3 "$1" "pragma $2; $3"; cp "$1" n.db`, a.world.Path("first"), pragmas, fillTable)
			s, want := a.session(`pragma cache_size=5; pragma `+pragmas), []string{"0"}
			for v := 1; v <= 6; v++ {
				s.run(fmt.Sprint(`update t set v = `, v))
				want = append(want, fmt.Sprint(v))
			}
			s.run(`begin; update t set v = -1`)
			a.kill()
			a.up()
			sync(a, b)
			b.expectNames("n.db")
			b.expectDatabases(values, "6")
			if got := a.versionsOf("n.db", values); !slices.Equal(got, want) {
				t.Errorf("the versions have %q", got)
			}
		})
	}
}

func TestUnsyncedCommitsAreSavedWhileTheirProgramRuns(t *testing.T) {
	a, _, _ := copyOfDatabase(t, "wal")
	first := a.version("n.db")
	s := a.session(`pragma synchronous=off; update t set v = 1`)
	a.world.Eventually("the commit is saved", func() error { return errIf(a.version("n.db") == first, "it is not") })
	s.run(`update t set v = 2; pragma wal_checkpoint; update t set pad = 0 where id = 2000`)
	a.Save("later", "so that what the mount has saved is on the disk")
	a.kill()
	a.up()
	a.expectDatabases(values, "2")
}

func TestReaderKeepsItsSnapshotWhileCommitsAreSaved(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	reader := a.session(`pragma cache_size=0; begin; select v from t limit 1`)
	a.sh(`sqlite3 n.db 'update t set v = 1; pragma wal_checkpoint'`)
	sync(a, b)
	b.expectDatabases(values, "1")
	forgetAll(a.dir)
	fmt.Fprintln(reader.in, values+"; select 'done';")
	if got := reader.await("done"); !slices.Equal(got, []string{"0"}) {
		t.Errorf("the reader sees %q", got)
	}
}

func TestReadingADatabaseMakesNoVersion(t *testing.T) {
	for mode, leave := range map[string]string{"wal": leaveInLog, "delete": dieInTransaction} {
		t.Run(mode, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, mode)
			a.sh(leave, "n.db")
			sync(a, b)
			before := a.version("n.db")
			for _, d := range []*device{b, a} {
				d.sh(`ls -l; sqlite3 n.db "$1"; sqlite3 -readonly n.db "$1"; sqlite3 n.db "pragma locking_mode=exclusive; $1"`, values)
				sync(a, b)
				if d.expectNames("n.db"); d.version("n.db") != before {
					t.Errorf("%s has made a version", d.Name)
				}
			}
		})
	}
}

// Each script starts with a database whose program has died, and which is whole only with its log.
func TestDatabaseThatIsLeftWithItsLogIsMovedAndCopiedWhole(t *testing.T) {
	for mode, leave := range map[string]string{"wal": leaveInLog, "delete": `sqlite3 "$1" 'update t set v = 1'; ` + dieInTransaction} {
		t.Run(mode, func(t *testing.T) {
			a, b, local := copyOfDatabase(t, mode)
			for i, script := range []string{
				`mv n.db m.db`,
				`for f in n.db*; do mv $f m${f#n}; done`,
				`for f in $(ls -r); do mv $f m${f#n}; done`,
				`for f in n.db*; do cp $f m${f#n}; done; rm n.db*`,
				`for f in $(ls -r); do cp $f m${f#n}; cmp $f m${f#n}; done; rm n.db*`,
				`for f in n.db*; do cp $f tmp; mv tmp m${f#n}; done; rm n.db*`,
				`for f in $(ls -r); do cp $f tmp; mv tmp m${f#n}; done; rm n.db*`,
				`mkdir "$1"; mv n.db* "$1"; for f in $(ls "$1"); do mv "$1/$f" m${f#n}; done`,
				`for f in n.db*; do ln $f m${f#n}; done; rm n.db*`,
				`rm n.db-*; cp n.db m.db; rm n.db`,
			} {
				dir := fmt.Sprint(i)
				a.sh(`mkdir $1; cp n.db $1; cd $1; set n.db; `+leave, dir)
				a.Run("sync")
				a.sh(`cd $2; `+script, local+dir, dir)
				sync(a, b)
				if got := b.Run("ls", dir); strings.Count(got, "\n") != 1 {
					t.Errorf("after %s the folder has %s", script, got)
				}
				wantLocalValues(b, dir+"/m.db", "1")
				wantLocalValues(a, dir+"/m.db", "1")
				a.sh(`rm -r $1`, dir)
			}
		})
	}
}

func TestLogThatIsLeftMeetsNoOtherDatabase(t *testing.T) {
	for name, replace := range map[string]func(a, b *device, other string){
		"cp":             func(a, _ *device, other string) { a.sh(`cp "$1" n.db`, other) },
		"cp and rm":      func(a, _ *device, other string) { a.sh(`cp "$1" n.db; rm n.db-wal`, other) },
		"mv":             func(a, _ *device, other string) { a.sh(`cp "$1" tmp; mv tmp n.db`, other) },
		"put":            func(a, _ *device, other string) { a.Run("put", "--replace", other, "n.db") },
		"another device": func(_, b *device, other string) { b.Run("put", "--replace", other, "n.db") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b, local := copyOfDatabase(t, "wal")
			a.sh(`sqlite3 "$1" 'update t set v = 0.5 where id = 1'`, local+"/n.db")
			a.sh(leaveAfter, `update t set v = 1 where id = 2000`)
			sync(a, b)
			replace(a, b, local+"/n.db")
			sync(b, a, b)
			a.expectDatabases(values, "0.5,0")
			b.expectDatabases(values, "0.5,0")
			a.Run("restore", "n.db")
			sync(a, b)
			b.expectNames("n.db")
			b.expectDatabases(values, "0,1")
		})
	}
}

func TestLogWithoutItsDatabaseIsKept(t *testing.T) {
	for how, save := range map[string]func(d *device, from, to string){
		"cp":  func(d *device, from, to string) { d.sh(`cp "$1" "$2"`, from, to) },
		"put": func(d *device, from, to string) { d.Run("put", from, to) },
	} {
		t.Run(how, func(t *testing.T) {
			a, b, local := copyOfDatabase(t, "wal")
			a.backUp(local, "1")
			a.sh(`mv "$1/1/n.db-wal" "$1/log"`, local)
			save(a, local+"/log", "n.db-wal")
			save(a, local+"/log", "m.db-wal")
			sync(a, b)
			b.sh(`cmp "$1" m.db-wal; cmp "$1" n.db-wal.unmatched-*`, local+"/log")
			a.expectDatabases(values, "0")

			b.sh(`cp n.db m.db`) // Another device's log is not for this one.
			sync(b, a)
			b.Run("get", "/", local+"-out")
			wantLocalValues(b, local+"-out/m.db", "0")
			a.expectDatabases(values, "0", "0")
			b.expectDatabases(values, "0", "0")
		})
	}
}

func TestLogThatWasCopiedSlowlyDoesNotComeBackAfterAKill(t *testing.T) {
	a, _, local := copyOfDatabase(t, "wal")
	a.sh(leaveInLog, local+"/n.db")
	copier := a.start(`exec perl -e 'open F, ">n.db-wal"; truncate F, 8; local $/; open L, shift; syswrite F, <L>; <STDIN>' "$1"`, local+"/n.db-wal")
	a.awaitDrafts(1)
	copier.finish()
	a.Run("sync")
	a.kill()
	a.up()
	a.expectNames("n.db")
	a.expectDatabases(values, "1")
}

func TestFilesThatOnlyHaveALogsNameSync(t *testing.T) {
	a, b := pair(t)
	a.sh(`head -c 512 /dev/urandom > travel; exec 3<> travel 4<> travel-journal 5<> travel-wal; echo notes >&4; : > none-shm`)
	sync(a, b)
	b.expectNames("none-shm", "travel", "travel-journal", "travel-wal")
	b.expect("travel-journal", "notes\n")
}

func TestCommitToALargeDatabaseSendsLittle(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	s := a.session(`update t set pad = randomblob(10000)`) // 20 MB
	sync(a, b)
	before := a.Status().BytesSent
	for i := range 5 {
		s.run(fmt.Sprint(`pragma wal_checkpoint; update t set v = 1 where id = `, 400*i+2))
		sync(a, b)
	}
	if sent := a.Status().BytesSent - before; sent > 5<<20 { // Far above the usual, since the cuts are random.
		t.Errorf("five commits sent %d bytes", sent)
	}
	b.expectDatabases(values, "0,1")
}

func TestUndoBringsBackCommitsThatWereInALog(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	a.sh(leaveInLog+`; echo notes > travel-journal`, "n.db")
	sync(a, b)
	b.Put("n.db", proctest.Random(8192))
	b.Put("travel-journal", "junk")
	sync(b, a)
	a.sh(`ls -l; head -c 512 /dev/urandom > travel`)
	a.Run("restore", "--device", b.Name, "--since", "1h")
	sync(a, b)
	b.expectDatabases(values, "1")
	b.expect("travel-journal", "notes\n")
}

func TestCommitsInALogOutlastAFullDisk(t *testing.T) {
	t.Parallel()
	need(t, "sqlite3")
	disk := t.TempDir()
	if err := unix.Mount("tmpfs", disk, "tmpfs", 0, "size=200m,mode=700"); err != nil {
		t.Skipf("making a small disk: %v", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	a := newDevice(t, proctest.New(t), "laptop")
	must(t, os.Symlink(disk, a.Home))
	a.Init()
	a.up()
	a.sh(`sqlite3 n.db "pragma journal_mode=wal; $1"`, fillTable)
	s := a.session(`update t set v = 1; pragma synchronous=off; update t set v = 2`)
	var space unix.Statfs_t
	a.world.Eventually("the disk is full", func() error {
		must(t, unix.Statfs(disk, &space))
		return unix.Mount("", disk, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", space.Blocks-space.Bfree))
	})
	fmt.Fprintln(s.in, ".dbconfig no_ckpt_on_close on\nupdate t set v = 3, pad = randomblob(20000);\n.quit")
	if s.Wait() == nil {
		t.Fatal("a commit of 40 MB has found room")
	}
	must(t, unix.Mount("", disk, "", unix.MS_REMOUNT, "size=200m"))
	a.world.Eventually("the commits are saved", func() error {
		return errIf(a.Try(nil, "sync", "--wait", "saved").Status != 0, "they are not")
	})
	a.kill()
	a.up()
	a.expectDatabases(values, "2")
}

func TestLogThatIsLeftInAUnitHoldsNoChangeBack(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	a.sh(`mkdir u; touch u/.lockboxunit; cp n.db u; `+leaveInLog, "u/n.db")
	sync(a, b)
	b.sh(rewrite+`; echo later > u/note`, "u/n.db")
	a.eventually("u/note", "later\n")
	wantLocalValues(a, "u/n.db", "2")
}

func TestAnotherDevicesLogIsNotReplayedIntoAnIgnoredDatabase(t *testing.T) {
	a, b, local := copyOfDatabase(t, "wal")
	a.Put(".lockboxignore", "own.db\n")
	sync(a, b)
	b.sh(`cp n.db own.db`)
	a.sh(leaveInLog+`; cp "$1-wal" log`, local+"/n.db")
	sync(a, b)
	a.Run("mv", "log", "own.db-wal")
	sync(a, b)
	b.Run("get", "/", local+"-out")
	wantLocalValues(b, local+"-out/own.db", "0")
	wantLocalValues(b, "own.db", "0")
	sync(b, a)
	a.sh(`cmp "$1" own.db-wal`, local+"/n.db-wal")
}

func TestAnOpenDatabaseKeepsItsLogThroughAUnitsConflict(t *testing.T) {
	a, b := pair(t, "sqlite3")
	const db = "x.photoslibrary/sub/n.db"
	a.sh(`mkdir -p x.photoslibrary/sub; sqlite3 "$1" 'pragma journal_mode=wal; create table t(k)'`, db)
	sync(a, b)
	first := session{a.start(`exec sqlite3 -bail "$PWD/` + db + `"`)}
	first.run(`select * from t`)
	b.sh(`sqlite3 "$1" 'insert into t values(0)'`, db)
	sync(b)
	first.run(`insert into t values(1)`)
	sync(a, b)
	a.awaitOutput(`ls | wc -l`, "2\n")
	a.expectOutput(`sqlite3 `+db+` 'insert into t values(2); select * from t'`, "1\n2\n")
	first.run(`insert into t values(3)`)
	first.finish()
	sync(a, b)
	b.awaitOutput(`ls | wc -l`, "2\n")
	b.expectOutput(`for f in */sub/n.db; do sqlite3 "$f" 'select group_concat(k) from t'; done | sort`, "0\n1,2,3\n")
}
