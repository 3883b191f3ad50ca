package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
)

func TestLeaveHandsOverEveryWriteThatSucceeded(t *testing.T) {
	t.Parallel()
	const commit = `db.execute("insert into t values(1)")`
	for name, c := range map[string]struct{ level, write, count string }{
		"synced commits":   {"full", commit, `sqlite3 n.db "select count(*) from t"`},
		"unsynced commits": {"off", commit, `sqlite3 n.db "select count(*) from t"`},
		"appends":          {"off", `os.write(log, b"\n")`, `wc -l < log`},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3", "sqlite3")
			p := a.start(`exec python3 -uc '
import os, sqlite3, sys, time
db, log, done = sqlite3.connect("n.db", isolation_level=None), os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 0
db.executescript("pragma locking_mode=exclusive; pragma journal_mode=wal; create table t(v); pragma synchronous=" + sys.argv[1])
try:
    while True:
        exec(sys.argv[2])
        if (done := done + 1) == 5: print("ready")
        time.sleep(done / 100 if sys.argv[1] == "full" else 0.0005)
except (OSError, sqlite3.Error):
    print(done, "refused", sep="\n")' "$1" "$2"`, c.level, c.write)
			p.await("ready")
			a.Run("leave", "--yes")
			// The call that failed may have been kept too.
			b.sh(`kept=$(`+c.count+`); echo "$kept of $1"; test $kept = $1 || test $kept = $(($1 + 1))`, p.await("refused")[0])
		})
	}
}

func TestMoreOpenFilesThanDescriptorsOutlastAKill(t *testing.T) {
	a, _ := pair(t, "python3", "prlimit")
	a.Stop()
	a.Wrapper = append(a.Wrapper, "prlimit", "--nofile=200:200")
	a.up()
	a.start(`exec python3 -uc '
import os
for i in range(300): os.write(os.open(str(i), os.O_WRONLY | os.O_CREAT), b"%d\n" % i)
print("done")
input()'`).await("done")
	a.kill()
	a.up()
	a.Run("sync", "--wait", "saved")
	a.expectOutput(`sort -u * | wc -l`, "300\n")
}

// fill leaves the disk of a device from onSmallDisk no room.
func (d *device) fill() {
	d.world.Eventually("the disk is full", func() error {
		var space unix.Statfs_t
		must(d.t, unix.Statfs(d.Home, &space))
		return unix.Mount("", d.Home, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", space.Blocks-space.Bfree))
	})
}

func (d *device) killAndMakeRoom() {
	d.kill()
	must(d.t, unix.Mount("", d.Home, "", unix.MS_REMOUNT, "size=200m"))
	d.up()
	d.Run("sync", "--wait", "saved")
}

func TestWritesThatSucceedOnAFullDiskOutlastAKill(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	a := onSmallDisk(t)
	a.sh(`: > log; sync log`)
	a.fill()
	written := a.start(`exec python3 -uc '
import os
log, done = os.open("log", os.O_WRONLY | os.O_APPEND), 0
try:
    while True: done += os.write(log, os.urandom(1000))
except OSError:
    print(done, "full", sep="\n")
input()'`).await("full")[0]
	a.killAndMakeRoom()
	a.expectOutput(`stat -c %s log* | sort -n | tail -1`, written+"\n")
}

func TestMappingOfAClosedFileOutlastsAFullDiskAndAKill(t *testing.T) {
	a := onSmallDisk(t) // not parallel: another test's child would close the file too
	want := noise(16 << 20)
	a.sh(`truncate -s 16M f; sync f`)
	mapped := mapFile(a, "f", len(want))
	a.fill()
	copy(mapped, want)
	must(t, unix.Munmap(mapped))
	a.Await("names the file", func(s api.Status) bool { return strings.Contains(fmt.Sprint(s.Problems), "(f) cannot be saved") })
	if r := a.Try(nil, "sync", "--wait", "saved"); r.Status != 1 { // It waits for the last pages.
		t.Errorf("sync gave %+v", r)
	}
	if a.killAndMakeRoom(); !bytes.Equal([]byte(a.read("f")), want) {
		t.Errorf("the writes are not in f, among %s", a.Run("ls"))
	}
}

func TestClosingAMappedFileFailsWithoutRoomForIt(t *testing.T) {
	a := onSmallDisk(t)
	a.sh(`truncate -s 100M f`)
	f := a.open("f", os.O_RDWR)
	mapped, err := unix.Mmap(int(f.Fd()), 0, 100<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer func() { must(t, unix.Munmap(mapped)) }()
	if err := f.Close(); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("closing gave %v", err)
	}
}

func TestAnAppendThatFailsOnAFullDiskChangesNothing(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	for _, c := range [][]string{{"10", "O_WRONLY"}, {"100000", "O_WRONLY"}, {"10", "O_RDWR"}} {
		a := onSmallDisk(t)
		a.sh(`echo whole > log; touch -d @1000 log; sync log`)
		before := a.Run("history", "log")
		program := a.start(`exec python3 -uc '
import os, sys
log = os.open("log", getattr(os, sys.argv[2]) | os.O_APPEND)
input("open\n")
try: os.write(log, os.urandom(int(sys.argv[1])))
except OSError: input("full\n")
os.close(log)' "$@"`, c...)
		program.await("open")
		a.fill()
		fmt.Fprintln(program.in)
		program.await("full")
		must(t, unix.Mount("", a.Home, "", unix.MS_REMOUNT, "size=200m"))
		fmt.Fprintln(program.in)
		program.finish()
		a.Run("sync", "--wait", "saved")
		a.expectOutput(`ls; cat log; stat -c %Y log`, "log\nwhole\n1000\n")
		if after := a.Run("history", "log"); strings.Count(after, "\n") != strings.Count(before, "\n") {
			t.Errorf("the history has become\n%s", after)
		}
	}
}

func TestAnUpdateThatFailsOnAFullDiskChangesNothing(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	for _, size := range []string{"10", "100000"} {
		a, old := onSmallDisk(t), string(noise(50_000))
		a.write("f", old)
		a.Run("sync", "--wait", "saved")
		program := a.start(`exec python3 -uc '
import os, sys
f = os.open("f", os.O_RDWR)
input("open\n")
try: os.pwrite(f, bytes(int(sys.argv[1])), 0)
except OSError: input("full\n")
os.close(f)' "$1"`, size)
		program.await("open")
		a.fill()
		fmt.Fprintln(program.in)
		program.await("full")
		must(t, unix.Mount("", a.Home, "", unix.MS_REMOUNT, "size=200m"))
		fmt.Fprintln(program.in)
		program.finish()
		a.Run("sync", "--wait", "saved")
		if a.Cat("f") != old {
			t.Errorf("a failed write of %s bytes has changed the file", size)
		}
	}
}

func TestStatusCountsAWriteThroughAMapping(t *testing.T) {
	a, b := serialPair(t) // not parallel: another test's child would close the file too
	a.sh(`truncate -s 4096 f`)
	sync(a, b)
	mapped := mapFile(a, "f", 4096)
	defer func() { must(t, unix.Munmap(mapped)) }()
	copy(mapped, "new")
	if s := a.Status(); s.Safe && !strings.HasPrefix(b.Cat("f"), "new") {
		t.Errorf("it says %q", s.Verdict)
	}
}

func TestWhatASyncHasSavedOfAFileOutlastsItsFailedWrite(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	for _, name := range []string{"new", "old"} {
		a := onSmallDisk(t)
		a.write("old", "whole")
		program := a.start(`exec python3 -uc '
import os, sys
f = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.write(f, b"confirmed")
input("written\n")
try: os.write(f, os.urandom(100000))
except OSError: input("full\n")
try: os.close(f)
except OSError: pass' "$1"`, name)
		program.await("written")
		a.Run("sync", "--wait", "saved")
		a.sh(`ls`) // The kernel keeps a listing, which leaves the copy out.
		a.fill()
		fmt.Fprintln(program.in)
		program.await("full")
		must(t, unix.Mount("", a.Home, "", unix.MS_REMOUNT, "size=200m"))
		fmt.Fprintln(program.in)
		program.finish()
		a.sh(`timeout 120 sh -c 'until ls | grep -q unfinished; do sleep 0.02; done'`) // The kernel ends the handle after close returns.
		a.Run("sync", "--wait", "saved")
		a.expectOutput(`cat old `+name+`\ \(unfinished*`, "wholeconfirmed")
	}
}
