package mount_test

import (
	"syscall"
	"testing"

	"lockbox/internal/shell/files"
)

func TestUntiedLogIsNotReplayedIntoANewerDatabase(t *testing.T) {
	a, b := pair(t, "sqlite3")
	a.sh(`sqlite3 n.db "pragma journal_mode=wal; $1"`, fillTable)
	copied := a.world.Path("copied.db")
	a.sh(`cp n.db "$1"; sqlite3 "$1" ".dbconfig no_ckpt_on_close on" "update t set v = 1"`, copied)
	apart(a, b, func() {
		a.sh(`mv "$1-wal" "$1.log"`, copied)
		a.Run("put", copied+".log", "n.db-wal", "--wait", "saved")
		// 0.2.0 sets no tie. A bare system call may be interrupted.
		a.world.Eventually("the tie is removed", func() error { return syscall.Removexattr(a.path("n.db-wal"), files.TieAttr) })
	},
		func() { b.sh(`sqlite3 n.db "update t set v = 2; delete from t where id > 900; vacuum"`) })
	if got := b.sh(`sqlite3 n.db "pragma integrity_check; $1"`, values); got != "ok\n2\n" {
		t.Errorf("B's database says %q", got)
	}
	sync(b, a)
	a.expectDatabases(values, "1", "2")
}

func TestExportHasADraftUnderEachLink(t *testing.T) {
	a, b := pair(t, "dd")
	old := string(noise(300_000))
	a.write("f", old)
	a.sh(`ln f link`)
	sync(a, b)
	want := a.update("f", old)
	b.Run("evict", a.Name, "--yes")
	a.world.Eventually("it has unmounted", func() error { return errIf(a.mounted(), "it has not") })
	a.Stop()
	out := &device{Node: a.Node, t: t, dir: a.world.Path("out")}
	a.Run("export", out.dir)
	out.expect("f", want)
	out.expect("link", want)
}
