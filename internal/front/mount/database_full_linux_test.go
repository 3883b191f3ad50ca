package mount_test

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/test/proctest"
)

// commitUntilFull waits for a line, prints how many commits have succeeded, and keeps the database open.
const commitUntilFull = `exec python3 -uc '
import sqlite3, sys
db = sqlite3.connect("n.db", isolation_level=None)
db.executescript("pragma locking_mode=%s; pragma journal_mode=wal; create table t(v); pragma synchronous=%s" % (sys.argv[2], sys.argv[1]))
print("ready")
input()
done = 0
try:
    while True:
        db.execute("insert into t values(randomblob(20000))")
        done += 1
except sqlite3.OperationalError:
    print(done, "full", sep="\n")
input()' "$1" "$2"`

func TestAFullDiskKeepsJustTheCommitsThatSucceeded(t *testing.T) {
	t.Parallel()
	for _, c := range []string{"off stop", "normal stop", "full stop", "off room", "normal room", "full room", "full room exclusive", "full stop exclusive"} {
		t.Run(c, func(t *testing.T) {
			t.Parallel()
			synchronous, first, _ := strings.Cut(c, " ")
			first, locking, _ := strings.Cut(first, " ")
			need(t, "sqlite3", "python3")
			disk := t.TempDir()
			if err := unix.Mount("tmpfs", disk, "tmpfs", 0, "size=200m,mode=700"); err != nil {
				t.Skipf("making a small disk: %v", err)
			}
			t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
			a := newDevice(t, proctest.New(t), "laptop")
			must(t, os.Symlink(disk, a.Home))
			a.Init()
			a.up()
			p := a.start(commitUntilFull, synchronous, cmp.Or(locking, "normal"))
			p.await("ready")
			a.world.Eventually("the disk is full", func() error {
				var space unix.Statfs_t
				must(t, unix.Statfs(disk, &space))
				return unix.Mount("", disk, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", space.Blocks-space.Bfree))
			})
			fmt.Fprintln(p.in)
			succeeded := p.await("full")[0]
			if first == "stop" {
				must(t, a.Signal(unix.SIGTERM))
				a.Exited() // It may say that the disk is full.
			}
			must(t, unix.Mount("", disk, "", unix.MS_REMOUNT, "size=200m"))
			if first == "stop" {
				a.up()
			}
			a.world.Eventually("the commits are saved", func() error {
				return errIf(a.Try(nil, "sync", "--wait", "saved").Status != 0, "they are not")
			})
			a.kill()
			a.up()
			a.expectDatabases("select count(*) from t", succeeded)
		})
	}
}
