package mount_test

import "testing"

// saveOften gives n.db's log more versions than its rival has. Both sides of their conflict then show this one's tie.
func (d *device) saveOften() {
	for range 6 {
		d.sh(leaveAfter, "update t set pad = randomblob(50) where id = 1")
		d.Run("sync", "--wait", "saved")
	}
}

func TestLogKeepsItsDatabaseWhenItsRivalIsRescued(t *testing.T) {
	for name, c := range map[string]struct{ onA, onB, want []string }{
		"the rival has checkpointed": {
			onA:  []string{"update t set v = 2", "delete from t where id > 900", "vacuum", "pragma wal_checkpoint", "update t set v = 3"},
			onB:  []string{"update t set v = 4"},
			want: []string{"2", "3", "4"},
		},
		"it has checkpointed": {
			onA:  []string{"update t set v = 3"},
			onB:  []string{"update t set v = 4", "pragma wal_checkpoint"},
			want: []string{"3", "4"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, _ := copyOfDatabase(t, "wal")
			a.sh(leaveInLog, "n.db")
			apart(a, b, func() {
				a.sh(leaveAfter, c.onA...)
				a.saveOften()
			}, func() { b.sh(leaveAfter, c.onB...) })
			a.sh(`ls`)
			sync(a, b)
			b.expectDatabases(values, c.want...)
		})
	}
}

// B's log gets its tie after its bytes, and needs it once another database has taken the name.
func TestLogThatWasCopiedInFirstKeepsItsDatabaseAgainstARival(t *testing.T) {
	a, b, local := copyOfDatabase(t, "wal")
	a.sh(`cd "$1"; cp n.db other.db; sqlite3 other.db "update t set v = 7"; sqlite3 n.db "update t set v = 5"
		sqlite3 n.db ".dbconfig no_ckpt_on_close on" "update t set v = 6 where id = 2000"`, local)
	a.sh(leaveInLog, "n.db")
	apart(a, b, a.saveOften, func() { b.sh(`cp "$1/n.db-wal" "$1/n.db" .`, local) })
	a.sh(`ls; cat n.db > /dev/null; cp "$1/other.db" n.db`, local)
	sync(a, b)
	b.sh(`rm -f *conflict*.db`)
	b.expectDatabases(values, "1", "5,6", "7")
}
