package mount_test

import "testing"

func TestKillAfterAnUnsyncedCheckpointLeavesASoundDatabase(t *testing.T) {
	for _, checkpoint := range []string{"pragma wal_checkpoint", "pragma wal_checkpoint(truncate)"} {
		t.Run(checkpoint, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, "wal")
			s := a.session(`pragma synchronous=off; update t set v = 1`)
			sync(a, b)
			s.run(`update t set v = 2 where id <= 100; ` + checkpoint + `; update t set pad = 0 where id = 2000`)
			a.kill()
			a.up()
			a.world.Settle(a.Node, b.Node)
			sync(a, b)
			if got := b.sh(`sqlite3 n.db "pragma integrity_check; select count(*) from t where v = 2"`); got != "ok\n100\n" {
				t.Errorf("the database says %q", got)
			}
		})
	}
}

// Otherwise a draft of the database could outlive the log, and an older log be replayed into it.
func TestLogIsSavedBeforeItsCheckpoint(t *testing.T) {
	a, b, _ := copyOfDatabase(t, "wal")
	s := a.session(`pragma synchronous=off; update t set v = 1`)
	sync(a, b)
	s.run(`update t set v = 2; pragma wal_checkpoint`)
	if a.Cat("n.db-wal") != a.read("n.db-wal") {
		t.Error("the folder has an older log")
	}
}
