package mount_test

import "testing"

// backUp makes a copy of the database in local, in a directory there, and gives it the value v in its log alone.
func (d *device) backUp(local, v string) {
	d.sh(`cd "$1"; mkdir $2; cp n.db $2; cd $2
		sqlite3 n.db "update t set v = -1, pad = randomblob(20 * $2); delete from t where id > 300 * $2; vacuum"
		sqlite3 n.db ".dbconfig no_ckpt_on_close on" "update t set v = $2"`, local, v)
}

func TestLogsThatAreCopiedInFirstEachKeepTheirDatabase(t *testing.T) {
	for how, script := range map[string]string{
		"one cp":  `cp "$1/n.db-wal" "$1/n.db" .`,
		"two cps": `cp -p "$1/n.db-wal" .; cp -p "$1/n.db" .`,
		"tar":     `tar cC "$1" n.db-wal n.db | tar x`,
	} {
		t.Run(how, func(t *testing.T) {
			a, b, local := copyOfDatabase(t, "wal")
			a.backUp(local, "1")
			a.backUp(local, "2")
			apart(a, b, func() { a.sh(script, local+"/1") }, func() { b.sh(script, local+"/2") })
			want := []string{"1", "2"}
			if how == "tar" { // On the desktop it has deleted the laptop's version unread, and then taken its name.
				want = []string{"0", "1", "2"}
			}
			b.expectDatabases(values, want...)
		})
	}
}

func TestChangeOfAttributesPartsNoLogFromItsDatabase(t *testing.T) {
	a, b, local := copyOfDatabase(t, "wal")
	a.backUp(local, "1")
	a.backUp(local, "2")
	for _, v := range []string{"1", "2", "1"} {
		a.sh(`cp "$1/n.db-wal" "$1/n.db" .`, local+"/"+v)
		sync(a, b)
	}
	a.sh(`chmod g+w n.db n.db-wal`)
	sync(a, b)
	b.sh(`ls`)
	b.expectDatabases(values, "1")
}

func TestRestoreFindsALogThatWasCopiedInFirst(t *testing.T) {
	a, b, local := copyOfDatabase(t, "wal")
	a.backUp(local, "1")
	a.sh(`cp "$1/n.db-wal" "$1/n.db" .`, local+"/1")
	sync(a, b)
	a.sh(`rm n.db n.db-wal`)
	a.Run("restore", "n.db")
	sync(a, b)
	b.sh(`ls`)
	b.expectDatabases(values, "1")
}

func TestLogThatFollowedItsDatabaseIsNotFoldedIntoTheNext(t *testing.T) {
	a, b, local := copyOfDatabase(t, "wal")
	a.backUp(local, "1")
	a.backUp(local, "2")
	a.sh(`cp "$1/1/n.db" "$1/1/n.db-wal" .`, local)
	sync(a, b)
	a.sh(`cp "$1/2/n.db" .`, local)
	sync(a, b)
	b.expectDatabases(values, "-1")
}
