package mount_test

import (
	"bytes"
	"os"
	"testing"
)

func TestChangeOfAttributesHidesNoJournal(t *testing.T) {
	for _, change := range []string{"chmod 600 n.db", "touch n.db", "rm n.db"} {
		t.Run(change, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, "delete")
			a.sh(`mkdir d; cp n.db d; `+dieInTransaction, "d/n.db") // B's mount has yet to look in there.
			sync(a, b)
			if b.sh("cd d; " + change); change == "rm n.db" {
				b.Run("restore", "d/n.db")
			}
			sync(b, a)
			wantLocalValues(b, "d/n.db", "0")
		})
	}
}

func TestJournalThatWasSeenBeforeItWasSpentUndoesNothing(t *testing.T) {
	a, b, local := copyOfDatabase(t, "delete")
	a.sh(dieInTransaction+"; ls -l", "n.db")
	sync(a, b)
	b.sh(rewrite, local+"/n.db")
	db, err := os.ReadFile(local + "/n.db")
	must(t, err)
	if b.Try(bytes.NewReader(db), "put", "-", "n.db").Status != 0 {
		t.Fatal("the put fails")
	}
	sync(b, a)
	a.expectDatabases(values, "2")
}

func TestRestoredDatabaseHasItsOwnLog(t *testing.T) {
	for mode, leave := range map[string]string{"wal": leaveInLog, "delete": `sqlite3 "$1" 'update t set v = 1'; ` + dieInTransaction} {
		t.Run("deleted/"+mode, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, mode)
			a.sh(leave, "n.db")
			for range 2 {
				sync(a, b)
				a.sh(`rm n.db*`)
				a.Run("restore", "n.db")
			}
			sync(a, b)
			b.expectDatabases(values, "1")
		})
		for then, want := range map[string][]string{"": {"0"}, "undone": {"1"}} {
			t.Run("back/"+mode+"/"+then, func(t *testing.T) {
				a, b, _ := copyOfDatabase(t, mode)
				first := a.version("n.db")
				a.sh(rewrite+"; "+leave, "n.db")
				sync(a, b)
				last := a.version("n.db")
				switch a.Run("restore", "n.db", "--version", first); then {
				case "undone":
					a.Run("restore", "n.db", "--version", last)
				}
				sync(a, b)
				b.expectDatabases(values, want...)
			})
		}
	}
}

// version returns the id of the file at a path.
func (d *device) version(path string) string {
	var history []struct{ Version string }
	d.JSON(&history, "history", path)
	return history[0].Version
}

func TestRestoreTakesNoOtherFileForALog(t *testing.T) {
	a, _ := pair(t)
	a.sh(`for i in 1 2; do head -c 512 /dev/urandom > travel; sync travel; done; echo 'the first day' > travel-journal`)
	a.Run("sync")
	a.Run("restore", "travel")
	a.expect("travel-journal", "the first day\n")
}

func TestCommitsInALogBeatARemovalMadeApart(t *testing.T) {
	for removal, want := range map[string][]string{
		"rm n.db": {"1"}, "mv n.db other.db": {"1"},
		"mv n.db other.db; sqlite3 other.db 'update t set v = 2'":              {"1", "2"},
		"mv n.db other.db; sqlite3 n.db 'create table t as select 3 as v'; ls": {"1", "3"},
	} {
		t.Run(removal, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, "wal")
			apart(a, b, func() { a.sh(leaveInLog, "n.db") }, func() { b.sh(removal) })
			a.expectDatabases(values, want...)
		})
	}
}

func TestLogsThatAreWrittenApartEachKeepADatabase(t *testing.T) {
	for _, first := range []string{":", rewrite} {
		t.Run(first[:1], func(t *testing.T) {
			a, b, local := copyOfDatabase(t, "wal")
			apart(a, b, func() { a.sh(leaveInLog, "n.db") }, func() {
				b.sh(first+`; sqlite3 "$1" ".dbconfig no_ckpt_on_close on" "update t set v = 3"`, "n.db")
			})
			a.Run("get", "/", local)
			a.on(local).expectDatabases(values, "1", "3")
			a.expectDatabases(values, "1", "3")
		})
	}
}

func TestPutThatReplacesAnEqualDatabaseClearsItsLog(t *testing.T) {
	for _, args := range [][2]string{{"", "/"}, {"/n.db", "n.db"}} {
		t.Run(args[0]+" "+args[1], func(t *testing.T) {
			a, b, local := copyOfDatabase(t, "wal")
			b.sh(leaveInLog, "n.db")
			sync(b, a)
			a.Run("put", "--replace", local+args[0], args[1])
			a.expectDatabases(values, "0")
		})
	}
}

func TestConflictCopyIsNeverTorn(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "delete")
	apart(a, b, func() { a.sh(`sqlite3 n.db 'update t set v = 1'; `+dieInTransaction, "n.db") }, func() {
		b.sh(rewrite+`; sqlite3 n.db 'update t set v = 3'; sqlite3 n.db 'update t set v = 2'`, "n.db")
	})
	b.expectDatabases(values, "1", "2")
}

func TestRestoreBringsBackNoOtherFileForALog(t *testing.T) {
	a, _ := pair(t)
	a.sh(`head -c 1024 /dev/urandom > plan; sync plan; echo 'the first day' > plan-journal; sync plan-journal`)
	a.Run("sync")
	a.Run("rm", "plan")
	a.Run("rm", "plan-journal")
	a.Run("restore", "plan")
	if a.Try(nil, "cat", "plan-journal").Status == 0 {
		t.Error("plan-journal is back")
	}
}

func TestDatabaseThatIsBroughtBackTakesNoLaterLog(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	sync(a, b)
	first := b.version("n.db")
	apart(a, b, func() { a.sh(rewrite+"; "+leaveInLog, "n.db") }, func() {
		b.sh(`rm n.db`)
		b.Run("restore", "n.db", "--version", first, "--wait", "saved")
	})
	b.expectDatabases(values, "0", "1")
}

func TestRivalsOfASyncedLogEachKeepADatabase(t *testing.T) {
	for _, order := range []string{"checkpoint first", "checkpoint last"} {
		t.Run(order, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, "wal")
			a.sh(leaveInLog, "n.db")
			const leave = `sqlite3 n.db ".dbconfig no_ckpt_on_close on" "$@"`
			first := []string{"update t set v = 2", "delete from t where id > 900", "vacuum", "pragma wal_checkpoint", "update t set v = 3"}
			last := []string{"update t set v = 4"}
			if order == "checkpoint last" {
				first, last = last, first
			}
			apart(a, b, func() { a.sh(leave, first...) }, func() { b.sh(leave, last...) })
			b.sh(`ls`)
			sync(b, a)
			a.expectDatabases(values, "3", "4")
		})
	}
}

func TestSpentJournalThatIsNotHereUndoesNothing(t *testing.T) {
	a, b, local := copyOfDatabase(t, "delete")
	a.sh(`sqlite3 n.db 'update t set pad = randomblob(1500)'; `+dieInTransaction, "n.db")
	sync(a, b)
	b.sh(rewrite, local+"/n.db")
	db, err := os.ReadFile(local + "/n.db")
	must(t, err)
	if b.Try(bytes.NewReader(db), "put", "-", "n.db").Status != 0 {
		t.Fatal("the put fails")
	}
	sync(b, a)
	c := newDevice(t, a.world, "small")
	c.Join(a.Node)
	c.Up("--mount", c.dir, "--cache-size", "1MiB")
	c.Run("sync")
	c.expectDatabases(values, "2")
}

func TestRestoreAfterAConflictReplaysNoFoldedLog(t *testing.T) {
	for i, who := range []string{"a", "b"} {
		t.Run(who, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, "wal")
			first := a.version("n.db")
			apart(a, b, func() { a.sh(`sqlite3 n.db "update t set v = 1"`) }, func() { b.sh(`sqlite3 n.db "update t set v = 2"`) })
			[]*device{a, b}[i].Run("restore", "n.db", "--version", first)
			sync(a, b)
			sync(b, a)
			wantLocalValues(b, "n.db", "0")
		})
	}
}

func TestRestoreOfAnOddSizedDatabaseReplaysNoFoldedLog(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	first := a.version("n.db")
	a.sh(`sqlite3 n.db ".filectrl chunk_size 1000000" "update t set v = 1"`)
	sync(a, b)
	a.Run("restore", "n.db", "--version", first)
	sync(a, b)
	wantLocalValues(b, "n.db", "0")
}
