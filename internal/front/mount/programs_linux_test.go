package mount_test

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
)

func (d *device) historyLength(name string) int {
	var history []any
	d.JSON(&history, "history", name)
	return len(history)
}

func TestEditorsKeepHistory(t *testing.T) {
	a, b := pair(t, "vim")
	const vim = `vim -u NONE -i NONE -N -es -c "set writebackup backupskip= backupcopy=%s" -c s/one/two/ -c wq "$1"`
	for name, save := range map[string]string{
		"vim moving the old file aside": fmt.Sprintf(vim, "no"),
		"vim writing in place":          fmt.Sprintf(vim, "yes"),
		"sed renaming over it":          `sed -i s/one/two/ "$1"`,
	} {
		b.write(name, "one\n")
		sync(b, a)
		a.sh(save, name)
		sync(a, b)
		b.expect(name, "two\n")
		if n := b.historyLength(name); n < 2 {
			t.Errorf("%s left %d versions", name, n)
		}
	}
	b.expectFiles(".", "two\n", "two\n", "two\n")
}

func TestShellRedirectionMakesOneVersion(t *testing.T) {
	a, b := pair(t)
	a.sh(`echo one > f; echo two > f; : > empty`)
	sync(a, b)
	b.expectFiles(".", "two\n", "")
	if n := b.historyLength("f"); n != 2 {
		t.Errorf("two saves made %d versions", n)
	}
}

func TestGitSurvivesACutLink(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -q "$1"; (cd "$1"; seq 50 | split -l1; git add .; git commit -qm first); git clone -q "$1" repo`, a.world.Path("origin"))
	sync(a, b)
	work := a.shell(`cd repo; for i in 1 2 3 4; do seq ${i}000 ${i}099 | split -l1 - $i; git add .; git commit -qm $i; done; git gc -q --prune=now`)
	var out strings.Builder
	work.Stdout, work.Stderr = &out, &out
	must(t, work.Start())
	done := make(chan struct{})
	go func() { defer close(done); _ = work.Wait() }()
	for _, files := range []int{200, 450, 700} {
		b.Await("has more files", func(s api.Status) bool {
			select {
			case <-done:
				return true
			default:
				return s.Files >= files
			}
		})
		// B keeps what it had when the link went, and hears no more.
		b.Stop()
		a.Pause()
		b.up()
		b.sh(`git -C repo fsck`)
		a.Resume()
	}
	if <-done; !work.ProcessState.Success() {
		t.Fatalf("git failed: %s", &out)
	}
	a.world.Settle(a.Node, b.Node)
	if got := b.sh(`cd repo; git fsck --strict; git status --short; git rev-list --count HEAD`); got != "5\n" {
		t.Fatalf("git on B says %q", got)
	}
}

func TestGitSurvivesACutWhileCatchingUp(t *testing.T) {
	a, b := pair(t, "git")
	const commit = `seq ${1}000 ${1}099 | split -l1 - $1; git add .; git commit -qm $1`
	a.sh(`git init -q; `+commit, "1")
	sync(a, b)
	files := b.Status().Files
	b.Stop()
	a.sh(commit, "2")
	b.Up("--mount", b.dir, "--download-limit", "100kB")
	b.Await("has some of the commit", func(s api.Status) bool { return s.Files >= files+120 })
	b.Stop()
	a.Stop()
	b.up()
	b.sh(`git fsck`)
}

func TestOpenSQLiteDatabaseSyncs(t *testing.T) {
	a, b := pair(t, "sqlite3")
	sqlite := a.shell(`exec sqlite3 db`)
	in, err := sqlite.StdinPipe()
	must(t, err)
	out, err := sqlite.StdoutPipe()
	must(t, err)
	must(t, sqlite.Start())
	defer func() { _, _ = sqlite.Process.Kill(), sqlite.Wait() }()
	// At this setting a commit calls no fsync, so it is saved only after a second.
	fmt.Fprintln(in, `pragma journal_mode=wal; pragma synchronous=normal; create table t(v);
		insert into t select randomblob(3000) from generate_series(1, 2000);
		insert into t values ('last'); select 'committed';`)
	for lines := bufio.NewScanner(out); lines.Text() != "committed"; {
		if !lines.Scan() {
			t.Fatal("sqlite3 stopped")
		}
	}
	if a.Status().Unsynced > 0 { // Otherwise it must be safe to close the lid.
		a.Run("sync")
	}
	a.kill()
	if got := b.sh(`sqlite3 db "pragma integrity_check; select count(*) from t; select v from t where rowid = 2001"`); got != "ok\n2001\nlast\n" {
		t.Fatalf("on B the database says %q", got)
	}
}

func TestMappedWritesSync(t *testing.T) {
	a, b := pair(t)
	a.write("f", "..........")
	f := a.open("f", os.O_RDWR)
	mapped, err := unix.Mmap(int(f.Fd()), 0, 10, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	must(t, f.Close())
	arrives := func(want string) {
		a.world.Eventually("B has the bytes", func() error {
			if got, err := os.ReadFile(b.path("f")); string(got) != want {
				return fmt.Errorf("it has %q, %w", got, err)
			}
			return nil
		})
	}
	copy(mapped, "msync")
	must(t, unix.Msync(mapped, unix.MS_SYNC))
	arrives("msync.....")
	copy(mapped[5:], "unmap")
	must(t, unix.Munmap(mapped))
	arrives("msyncunmap")
}

func TestGoBuild(t *testing.T) {
	a, b := pair(t, "go")
	a.write("go.mod", "module hello\n")
	a.write("main.go", `package main; func main() { println("hello") }`)
	if out := a.sh(`mkdir tmp; GOTMPDIR="$PWD/tmp" go build -buildvcs=false; ./hello`); out != "hello\n" {
		t.Fatalf("the build printed %q", out)
	}
	sync(a, b)
	if out := b.sh(`./hello`); out != "hello\n" {
		t.Fatalf("on B the program printed %q", out)
	}
}

func TestRsyncAndTar(t *testing.T) {
	a, b := pair(t, "rsync", "tar")
	source := a.world.Path("source")
	// Times are old because rsync does not set one that is right to the second.
	a.sh(`mkdir -p "$1/empty" "$1/sub/deep"; cd "$1"; seq 40 | split -l1; : > nothing; seq 300000 > sub/deep/large
		echo 'echo hi' > run; chmod 750 run; chmod 400 xaa; ln -s ../run sub/link; ln -s /nowhere dangling
		n=100; for f in $(find .); do n=$((n+1)); touch -h -d "@981173$n.123456$n" "$f"; done
		touch -d 1969-01-01 xab; chmod 700 sub`, source)
	if out := a.sh(`rsync -a "$1/" rsync; rsync -ai "$1/" rsync; cp -a "$1" cp
		mkdir tar; tar -C "$1" -c --format=posix --owner=1234 . | tar -C tar -x --warning=no-timestamp`, source); out != "" {
		t.Fatalf("the copies printed %q", out)
	}
	sync(a, b)
	for _, copied := range []string{"rsync", "tar", "cp"} {
		expectSameTree(t, a.path(copied), source, true)
		expectSameTree(t, b.path(copied), source, true)
	}
	if out := a.sh(`rsync -a "$1/sub/" .; tar -cf /dev/zero .; rm -rf ./*; ls -A`, source); out != "" {
		t.Fatalf("using the root printed %q", out)
	}
	sync(a, b)
	if left, _ := filepath.Glob(b.path("*")); left != nil {
		t.Fatalf("B still has %q", left)
	}
}

func TestSmallEditOfALargeFileSendsLittle(t *testing.T) {
	a, b := pair(t)
	a.sh(`{ head -c 6000000 /dev/urandom; printf '\n777777\n'; head -c 6000000 /dev/urandom; } > f`)
	sync(a, b)
	for _, edit := range []string{
		`printf x | dd of=f bs=1 seek=5000000 conv=notrunc`,
		`(printf inserted; cat f) > "$1"; cp "$1" f`,
		`sed -i 's/^777777$/renamed over/' f`,
	} {
		before := a.Status().BytesSent
		a.sh(edit, a.world.Path("outside"))
		sync(a, b)
		// Far above the usual 80 kB, since the cuts are random and may be slow to meet.
		if sent := a.Status().BytesSent - before; sent > 3<<20 {
			t.Errorf("%s sent %d bytes", edit, sent)
		}
		expectSameTree(t, b.dir, a.dir, false)
	}
}

func TestChildProcessDoesNotEndASave(t *testing.T) {
	a, _ := pair(t)
	for name, access := range map[string]int{"written": os.O_WRONLY, "updated": os.O_RDWR} {
		a.write(name, "old")
		f := a.open(name, access|os.O_TRUNC)
		_, err := f.WriteString("first half, ")
		must(t, err)
		a.sh(`true`)
		_, err = f.WriteString("second half")
		must(t, errors.Join(err, f.Close()))
		if n := a.historyLength(name); n != 2 || a.Cat(name) != "first half, second half" {
			t.Errorf("two saves of %s made %d versions", name, n)
		}
	}
}

func TestProgramsThatWriteInTurnMakeOneVersion(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf old > f; printf half > half; { cat half; cat half; cat half; } > f`)
	sync(a, b)
	if b.expect("f", "halfhalfhalf"); b.historyLength("f") != 2 {
		t.Errorf("two saves made %d versions", b.historyLength("f"))
	}
}
