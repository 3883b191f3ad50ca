package mount_test

import (
	"strings"
	"testing"
)

// cipherTools leave an encrypted database in a directory, with a commit in its write-ahead log or a hot journal.
const cipherTools = `sql() { sqlcipher "$1/n.db" "pragma key='secret'; pragma kdf_iter=1; $2" "${3:-select 1 where 0}"; }
	leave() { mkdir "$1"; sql "$1" "pragma journal_mode=$2; ` + fillTable + `"
		sql "$1" "pragma cache_size=5; update t set v = 1; create table u(x); begin; update t set v = 2" '.shell kill -9 $PPID' || true; }
`

func TestEncryptedDatabaseIsFoldedWhenItIsCopiedIn(t *testing.T) {
	t.Parallel()
	for mode, log := range map[string]string{"wal": "n.db-wal", "delete": "n.db-journal"} {
		t.Run(mode, func(t *testing.T) {
			a, b := pair(t, "sqlcipher")
			local := a.world.Path("local")
			a.sh(cipherTools+`leave "$1" $2; mkdir after ahead; cp "$1/n.db" "$1/$3" after; cp "$1/$3" "$1/n.db" ahead`, local, mode, log)
			a.Run("put", local, "put")
			sync(a, b)
			for _, dir := range []string{"after", "ahead", "put"} {
				got := b.sh(cipherTools+`ls $1; sql $1 "pragma integrity_check; $2"`, dir, values)
				if strings.ReplaceAll(got, "ok\n", "") != "n.db\n1\n" {
					t.Errorf("%s gives %q", dir, got)
				}
			}
		})
	}
}

func TestEncryptedDatabaseTakesNoLogWithAnotherSalt(t *testing.T) {
	a, b := pair(t, "sqlcipher")
	one, other := a.world.Path("one"), a.world.Path("other")
	a.sh(cipherTools+`leave "$1" wal; leave "$2" wal; cp "$1/n.db" "$2/n.db-wal" .`, one, other)
	sync(a, b)
	b.sh(`cmp n.db "$1/n.db"; cmp n.db-wal.unmatched-* "$2/n.db-wal"`, one, other)
}
