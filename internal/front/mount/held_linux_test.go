package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
	"lockbox/internal/rules/folder"
	"lockbox/test/proctest"
)

func (d *device) eventually(name, want string) {
	d.t.Helper()
	d.world.Eventually(fmt.Sprintf("%s has the new %s", d.Name, name), func() error {
		if got, err := os.ReadFile(d.path(name)); string(got) != want {
			return fmt.Errorf("it holds %.80q, %w", got, err)
		}
		return nil
	})
}

// drafts returns those that are durable.
func (d *device) drafts() []string {
	return slices.DeleteFunc(d.allDrafts(), func(name string) bool { return strings.HasSuffix(name, "-unsynced") })
}

// allDrafts has those too that were never synced, which a kill also leaves.
func (d *device) allDrafts() []string {
	all, _ := filepath.Glob(filepath.Join(d.Home, "drafts-1", "*"))
	return slices.DeleteFunc(all, func(name string) bool { return strings.Contains(filepath.Base(name), ".") })
}

func TestOpenDatabaseStaysSound(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"wal", "delete", "persist"} {
		t.Run(mode, func(t *testing.T) {
			a, b := pair(t, "sqlite3")
			rows := func() (all []string) {
				copies, _ := filepath.Glob(b.path("*.db"))
				for _, db := range copies {
					all = append(all, b.sh(`sqlite3 "$1" "pragma integrity_check; select group_concat(x) from t"`, db))
				}
				return slices.Sorted(slices.Values(all))
			}
			sqlite := a.start(`exec sqlite3 n.db`)
			run := func(sql string) {
				fmt.Fprintln(sqlite.in, sql+"; select 'done';")
				sqlite.await("done")
			}
			run(`pragma journal_mode=` + mode + `; create table t(x); insert into t values('a1')`)
			sync(a, b)
			b.sh(`sqlite3 n.db "insert into t values('b1'); create table filler as select randomblob(50000)"`)
			sync(b, a)
			run(`insert into t values('a2')`)
			sync(a, b)
			want := []string{"ok\na1,a2\n", "ok\na1,b1\n"}
			b.sh(`mkdir "$1"; cp n.db* "$1"`, b.world.Path("meanwhile"))
			if got := b.sh(`sqlite3 "$1/n.db" "pragma integrity_check; select group_concat(x) from t"`, b.world.Path("meanwhile")); got != want[0] {
				t.Errorf("while A has it open, B's database says %q", got)
			}
			sqlite.finish()
			sync(a, b)
			if got := rows(); !slices.Equal(got, want) {
				t.Errorf("the copies say %q", got)
			}
		})
	}
}

func TestDatabaseOpenOnBothDevices(t *testing.T) {
	a, b := pair(t, "sqlite3")
	var sessions [2]*program
	for i, sql := range []string{
		`pragma journal_mode=wal; create table t(x); insert into t values('a1')`,
		`insert into t values('b1')`, `insert into t values('a2')`, `insert into t values('b2')`,
	} {
		if i < 2 {
			sessions[i] = []*device{a, b}[i].start(`exec sqlite3 n.db`)
		}
		fmt.Fprintln(sessions[i%2].in, sql+"; select 'done';")
		sessions[i%2].await("done")
		sync(a, b)
	}
	sessions[0].finish()
	sync(a, b)
	const read = `for db in *.db; do sqlite3 "$db" "pragma integrity_check; select group_concat(x) from t"; done`
	if got := a.sh(`cp n.db* "$1"; cd "$1"; `+read, t.TempDir()); got != "ok\na1,b1,b2\n" { // B has committed last.
		t.Errorf("once A has closed it, its database says %q", got)
	}
	sessions[1].finish()
	sync(b, a)
	if got := a.sh(read); got != "ok\na1,a2\nok\na1,b1,b2\n" {
		t.Errorf("the copies say %q", got)
	}
}

func TestNameLeadsToAFileOpenForWriting(t *testing.T) {
	a, b := pair(t)
	a.sh(`for f in edited deleted renamed; do printf original > $f; done`)
	sync(a, b)
	holder := a.start(`exec sh -e`)
	holder.do(`exec 3<> edited 4<> deleted 5<> renamed`)
	b.sh(load + `load edited renamed; printf B > edited; printf B2 > renamed; rm deleted`)
	sync(b, a)
	a.expectFiles(".", "original", "original", "original")
	a.sh(`mv renamed kept`)
	holder.finish()
	a.eventually("edited", "B")
	sync(a, b)
	b.expect("kept", "original")
	b.expectFiles(".", "B", "B2", "original")
	expectSameTree(t, a.dir, b.dir, false)
}

func TestWritesToOpenFilesSurviveAKill(t *testing.T) {
	a, b := pair(t, "dd")
	large := string(noise(300_000))
	a.write("updated", large)
	a.sh(`printf old > log; printf whole > rewritten.txt; printf whole > replaced; printf 0123456789 > shrunk`)
	sync(a, b)
	// Each has a process of its own, since a close by any would save the file.
	for _, writer := range []string{
		`of=log oflag=append conv=notrunc`, `of=new`, `of=rewritten.txt`, `of=updated seek=200000 conv=notrunc`,
		`of=shrunk seek=2`, `of=$(rm replaced; echo replaced)`,
	} {
		fmt.Fprint(a.start(`exec dd bs=1 `+writer).in, "half")
	}
	b.eventually("log", "oldhalf")
	b.awaitUnfinished("new", "half")
	b.awaitUnfinished("replaced", "half")
	b.awaitOutput(`cat rewritten\ * 2> /dev/null || true`, "half")
	a.world.Eventually("the other files have drafts", func() error {
		if n := len(a.drafts()); n != 5 {
			return fmt.Errorf("there are %d", n)
		}
		return nil
	})
	b.expectFiles(".", "oldhalf", "half", "half", "half", "whole", large, "0123456789")
	if a.DiskHolds([]byte("half"), []byte("rewritten")) {
		t.Error("a draft holds plaintext")
	}
	a.kill()
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	updated := large[:200_000] + "half" + large[200_004:]
	b.expect("updated", updated)
	b.expect("shrunk", "01half")
	b.expect("rewritten.txt", "whole")
	b.expectFiles(".", "oldhalf", "half", "whole", "half", updated, "01half", "half")
	if beside, _ := filepath.Glob(b.path("rewritten (unfinished *).txt")); len(beside) != 1 || len(a.allDrafts()) > 0 {
		t.Errorf("B has %q, and A still has the drafts %q", beside, a.allDrafts())
	}
}

func mapFile(d *device, name string, size int) []byte {
	f := d.open(name, os.O_RDWR)
	mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(d.t, errors.Join(err, f.Close()))
	return mapped
}

func TestMappedWritesSurviveAKill(t *testing.T) {
	a, _ := pair(t)
	a.write("f", "..........")
	mapped := mapFile(a, "f", 10)
	defer func() { must(t, unix.Munmap(mapped)) }()
	var size int64
	for i, part := range []string{"one", "two"} { // The second extends the draft.
		copy(mapped[3*i:], part)
		a.world.Eventually("the draft has grown", func() error {
			for _, name := range a.drafts() {
				if info, err := os.Stat(name); err == nil && info.Size() > size {
					size = info.Size()
					return nil
				}
			}
			return errors.New("it has not")
		})
	}
	a.kill()
	a.up()
	a.expectFiles(".", "onetwo....")
}

func TestMappedWritesWaitForRoom(t *testing.T) {
	t.Parallel()
	need(t)
	disk := t.TempDir()
	if err := unix.Mount("tmpfs", disk, "tmpfs", 0, "size=200m,mode=700"); err != nil {
		t.Skipf("making a small disk: %v", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	a := newDevice(t, proctest.New(t), "laptop")
	must(t, os.Symlink(disk, a.Home))
	a.Init()
	a.up()
	want := noise(20 << 20) // more than the editor keeps in memory
	a.sh(`mkdir d; truncate -s 20M d/f; sync d/f`)
	var space unix.Statfs_t
	must(t, unix.Statfs(disk, &space))
	must(t, unix.Mount("", disk, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", space.Blocks-space.Bfree)))
	file := a.open("d/f", os.O_RDWR)
	mapped, err := unix.Mmap(int(file.Fd()), 0, len(want), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	if err := file.Close(); !errors.Is(err, unix.ENOSPC) { // The program goes on regardless.
		t.Errorf("closing gave %v", err)
	}
	copy(mapped, want)
	must(t, unix.Munmap(mapped))
	a.Await("names the file", func(s api.Status) bool { return strings.Contains(fmt.Sprint(s.Problems), "(d/f) cannot be saved") })
	if r := a.Try(nil, "sync", "--wait", "saved"); r.Status != 1 {
		t.Errorf("sync gave %+v", r)
	}
	f := a.open("d/f", os.O_RDONLY)
	must(t, errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()))
	a.expect("d/f", string(want))
	must(t, unix.Mount("", disk, "", unix.MS_REMOUNT, "size=200m"))
	a.Await("has saved it", func(s api.Status) bool { return len(s.Unsaved) == 0 })
	if !bytes.Equal([]byte(a.Cat("d/f")), want) {
		t.Error("the saved file differs")
	}
}

func TestClosingTheTerminalSavesOpenFiles(t *testing.T) {
	a, _ := pair(t, "dd")
	a.Stop()
	a.Wrapper = append(a.Wrapper, "env", "--default-signal=HUP") // The tests may be running under nohup.
	a.up()
	a.write("f", "old")
	fmt.Fprint(a.start(`exec dd bs=1 of=f`).in, "new")
	a.eventually("f", "new")
	must(t, syscall.Kill(a.PID(), syscall.SIGHUP))
	_ = syscall.Kill(a.PID(), syscall.SIGHUP) // The shell sends one too.
	if status := a.Exited(); status != 0 || a.mounted() {
		t.Errorf("it exited with %d, or left its mount", status)
	}
	a.up()
	a.awaitDrafts(0)
	a.expect("f", "old") // Its program had not closed it.
	a.expectFiles(".", "new", "old")
}

func TestLimitsAreRefusedAtOnce(t *testing.T) {
	a, _ := serialPair(t) // another test's child would wait for the file too
	dir, err := unix.Open(a.dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	must(t, err)
	for range folder.MaxDepth {
		must(t, unix.Mkdirat(dir, "d", 0o700))
		next, err := unix.Openat(dir, "d", unix.O_PATH|unix.O_CLOEXEC, 0)
		must(t, errors.Join(err, unix.Close(dir)))
		dir = next
	}
	defer unix.Close(dir)
	_, err = unix.Openat(dir, "f", unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	for _, err := range []error{err, unix.Mkdirat(dir, "d", 0o700), unix.Symlinkat("x", dir, "link")} {
		if !errors.Is(err, unix.ENAMETOOLONG) {
			t.Errorf("one level too deep gave %v", err)
		}
	}

	f := a.open("sparse", os.O_CREATE|os.O_RDWR)
	_, err = f.WriteAt([]byte("x"), 1<<62)
	if !errors.Is(err, unix.EFBIG) || !errors.Is(f.Truncate(1<<62), unix.EFBIG) {
		t.Errorf("a file past the limit gave %v", err)
	}
	// Each of these would take days, at a cost in step with the size.
	overdue := time.AfterFunc(proctest.Patience, func() { _ = syscall.Kill(a.PID(), syscall.SIGKILL) })
	defer overdue.Stop()
	_, err = f.WriteAt([]byte("start"), 1<<20)
	must(t, errors.Join(err, f.Truncate(1<<50), f.Sync()))
	_, err = f.WriteAt([]byte("end"), 1<<50)
	must(t, errors.Join(err, unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 1<<20+2, 1<<50-1<<20-1), f.Close()))
	if got := a.sh(`dd status=none bs=1 count=5 skip=$((1<<20)) if=sparse; tail -c3 sparse`); got != "st\x00\x00\x00\x00nd" {
		t.Errorf("around the hole there is %q", got)
	}
}
