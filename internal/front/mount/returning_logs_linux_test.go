package mount_test

import "testing"

const leaveAfter = `sqlite3 n.db ".dbconfig no_ckpt_on_close on" "$@"`

func TestRestoredHomesCheckpointStrandsNoSyncedLog(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	fromBackup(a, b, func() { a.sh(leaveInLog, "n.db") }, func() { a.sh(leaveAfter, "update t set v = 2", "pragma wal_checkpoint") })
	b.sh(`ls`)
	b.expectDatabases(values, "1", "2")
}

func TestLogThatComesBackAtAJoinGetsItsDatabaseUnlisted(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	joinAgain(a, b, func() { a.sh(leaveInLog, "n.db") }, func() {})
	a.expectDatabases(values, "0", "1")
}

// forget purges a version of n.db, which is the last but one.
func (d *device) forget(version string) {
	d.Run("history", "--purge", "n.db", "--yes")
	if d.Try(nil, "cat", "n.db", "--version", version).Status == 0 {
		d.t.Fatal("the log's database is still there")
	}
}

func TestReadThatARestoredHomeHasLostMakesNoConflict(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	a.sh(leaveInLog, "n.db")
	first := a.version("n.db")
	fromBackup(a, b, func() { a.sh(`sqlite3 n.db "$1"`, values) }, func() { a.sh(leaveAfter, "update t set v = 2 where id < 9") })
	b.forget(first)
	b.sh(`sqlite3 n.db "$1"`, values)
	b.expectDatabases(values, "2,1")
}

func TestRestoredHomeAwaitsNoForgottenDatabase(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	first := a.version("n.db")
	fromBackup(a, b, func() { a.sh(rewrite, "n.db") }, func() { a.sh(leaveInLog, "n.db") })
	a.forget(first)
	a.sh(`sqlite3 n.db "$1"`, values)
	a.expectDatabases(values, "1", "2")
}

func TestCacheOpensADatabaseWhoseLogIsAstray(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	a.sh(`sqlite3 n.db 'update t set pad = randomblob(400)'`)
	fromBackup(a, b, func() { a.sh(rewrite, "n.db") }, func() { a.sh(leaveInLog, "n.db") })
	c := newDevice(t, a.world, "small")
	c.Join(a.Node)
	c.Up("--mount", c.dir, "--cache-size", "1")
	c.Run("sync")
	c.sh(`sqlite3 n.db "$1"`, values)
	c.expectDatabases(values, "1", "2")
}
