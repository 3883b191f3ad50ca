package mount_test

import "testing"

func TestPutFromAnotherPlaceLeavesNoOutdatedLog(t *testing.T) {
	a, local := putOpenDatabase(t)
	a.sh(`mv "$1" "$1-moved"`, local)
	a.Run("put", local+"-moved", "p")
	wantClosedDatabase(t, a)
}

func TestPutWithAClashLeavesNoOutdatedLog(t *testing.T) {
	a, local := putOpenDatabase(t)
	a.sh(`cd "$1"; rm note; mkdir note`, local)
	if a.Try(nil, "put", local, "p").Status == 0 {
		t.Error("a directory was put over a file")
	}
	wantClosedDatabase(t, a)
}

// putOpenDatabase puts a database with its log, and then lets the local one grow and close.
func putOpenDatabase(t *testing.T) (a *device, local string) {
	t.Helper()
	a, _ = pair(t, "sqlite3")
	local = a.world.Path("local")
	a.sh(`mkdir "$1"; cd "$1"; echo x > note; sqlite3 db 'pragma journal_mode=wal; create table t(x)'
		sqlite3 db '.dbconfig no_ckpt_on_close on' 'insert into t values(0)'; test -s db-wal`, local)
	a.Run("put", local, "p")
	a.sh(`cd "$1"; sqlite3 db 'insert into t values(randomblob(30000))'; test ! -e db-wal`, local)
	return a, local
}

func wantClosedDatabase(t *testing.T, a *device) {
	t.Helper()
	got := a.sh(`cd p; ls | xargs; sqlite3 db 'select count(*) from t; pragma integrity_check'`)
	if want := "db note\n2\nok\n"; got != want {
		t.Errorf("the folder gives %q, and not %q", got, want)
	}
}
