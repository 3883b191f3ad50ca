package mount_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
	"lockbox/internal/front/mount"
	"lockbox/test/proctest"
)

func TestAKillKeepsWritesToOpenFiles(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ open, sync, file, want string }{
		"update":   {`3<> f`, `true`, "f", "new old"},
		"append":   {`3>> f`, `true`, "f", "old oldnew"},
		"new file": {`3> g`, `sync -f .`, "g (unfinished *", "new"},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := pair(t, "python3")
			a.Put("f", "old old")
			const write = `import os, sys; os.write(3, b"new"); print("done", flush=True); sys.stdin.read()`
			a.start(`exec python3 -c "$1" `+c.open, write).await("done")
			a.sh(c.sync)
			a.kill()
			a.up()
			a.awaitDrafts(0)
			a.expectOutput(`find . -name "`+c.file+`" -exec cat {} +`, c.want)
		})
	}
}

func TestAKillKeepsWhatANewOrRewrittenFileHadBesideItsName(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"f", "new"} {
		t.Run(name, func(t *testing.T) {
			a, _ := pair(t, "python3")
			a.Put("f", "old")
			const write = `import os, sys; print("ready", flush=True); input()
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b"half"); print("done", flush=True); sys.stdin.read()`
			writer := a.start(`exec python3 -c "$1" "$2"`, write, name)
			writer.await("ready")
			began := time.Now()
			fmt.Fprintln(writer.in)
			writer.await("done")
			a.kill()
			mayHaveItsName := name == "new" && time.Since(began) >= mount.KeepAfter
			a.up()
			a.awaitDrafts(0)
			a.expectFiles(".", "old", "half")
			if got, _ := os.ReadFile(a.path(name)); !mayHaveItsName || string(got) != "half" {
				a.sh(`grep half "$1 (unfinished"*`, name)
			}
		})
	}
}

func TestStopAndLockKeepWhatAMountedImageHolds(t *testing.T) {
	t.Parallel()
	if err := unix.Access("/dev/loop-control", unix.W_OK); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and loop devices")
	}
	for name, restart := range map[string]func(*device){
		"stop": func(d *device) { d.Stop(); d.up() },
		"lock": func(d *device) { d.Run("lock"); d.Run("unlock") },
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := pair(t, "mkfs.ext4", "debugfs")
			inside := a.world.Path("inside")
			t.Cleanup(func() { _ = unix.Unmount(inside, unix.MNT_DETACH) })
			a.sh(`truncate -s 8M img; mkfs.ext4 -q img; mkdir "$1"; mount -o loop img "$1"; echo saved > "$1/f"`, inside)
			restart(a)
			a.sh(`cp img "$1"; e2fsck -fy "$1" || true; debugfs -R 'cat f' "$1" | grep saved`, a.world.Path("copy"))
		})
	}
}

func TestACommandShowsOnceItHasAnswered(t *testing.T) {
	a, _ := pair(t)
	for size := range 300 {
		text := strings.NewReader(strings.Repeat("x", size))
		_, err := a.API.Change(api.Wait{Level: api.Saved}).Put(t.Context(), "f", text)
		must(t, err)
		if info, err := os.Stat(a.path("f")); err != nil || info.Size() != int64(size) {
			t.Fatalf("after a save of %d bytes, stat gives %v, %v", size, info, err)
		}
	}
}

func TestTheChangeTimeIsThatOfArrival(t *testing.T) {
	a, b := pair(t)
	b.Stop()
	a.write("f", "written on the train")
	a.Stop()
	b.up()
	backup := time.Now()
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	var first, again unix.Stat_t
	must(t, unix.Stat(b.path("f"), &first))
	b.Stop()
	b.up()
	must(t, unix.Stat(b.path("f"), &again))
	if first.Ctim.Nano() < backup.UnixNano() || again.Ctim != first.Ctim {
		t.Errorf("it came after %d, and has the change time %v, and then %v", backup.UnixNano(), first.Ctim, again.Ctim)
	}
}

func TestADirectoryThatHasJustAppearedKeepsItsPath(t *testing.T) {
	onEachKindOfMount(t, []string{"python3"}, func(a *device) {
		p := a.start(`exec python3 -uc '
import os, sys, time
for line in sys.stdin:
    os.chdir(line.split(";")[0])
    end = time.time() + 0.2
    while time.time() < end: os.getcwd()
    print("done")'`)
		for i := range 10 {
			a.Save(fmt.Sprint(i, "/sub/f"), "text")
			p.do(a.path(fmt.Sprint(i, "/sub")))
		}
	})
}

func TestAKillKeepsNoUpdateWithoutItsJournal(t *testing.T) {
	a, _ := pair(t, "python3")
	a.Put("f", "old")
	a.start(`exec python3 -uc '
import os, sys
os.write(os.open("undo", os.O_WRONLY | os.O_CREAT), b"old")
os.write(os.open("f", os.O_WRONLY), b"new")
print("done")
sys.stdin.read()'`).await("done")
	a.kill()
	a.up()
	a.Run("sync")
	a.sh(`grep -q old f || grep -q old undo`)
}

// The last has more than a draft holds before it gives way to the store.
func TestAKillKeepsEveryAnsweredWrite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, writes, size string }{
		"one large":          {"pass", "1", "5100000"},
		"many small":         {"pass", "3000", "10"},
		"after a change":     {`os.mkdir("d"); f = os.open("old", os.O_WRONLY)`, "1", "10"},
		"after another file": {`os.write(f, b"undo"); f = os.open("old", os.O_WRONLY)`, "1", "10"},
		"a long copy":        {"pass", "70", "1000000"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			need(t, "python3")
			a := newDevice(t, proctest.New(t), "laptop")
			a.Init()
			a.up()
			a.write("old", "old")
			a.Run("sync", "--wait", "saved")
			sum := a.start(`exec python3 -uc '
import hashlib, os, sys
f, sum = os.open("new", os.O_WRONLY | os.O_CREAT), hashlib.sha256()
exec(sys.argv[1])
for _ in range(int(sys.argv[2])):
    data = os.urandom(int(sys.argv[3]))
    sum.update(data[:os.write(f, data)])
print(sum.hexdigest(), "done", sep="\n")
input()' "$@"`, c.first, c.writes, c.size).await("done")[0]
			a.kill()
			a.up()
			a.awaitDrafts(0)
			if sums := a.sh(`find . -type f -exec sha256sum {} +`); !strings.Contains(sums, sum) {
				t.Errorf("no file has all the writes:\n%s", a.sh(`ls -l`))
			}
		})
	}
}

func TestAKillKeepsHalfAFileOutsideItsUnit(t *testing.T) {
	t.Parallel()
	for name, kept := range map[string]string{"old": "old", "new": "new", "new.secret": "ignored-here"} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3")
			a.sh(`echo '*.secret' > .lockboxignore; mkdir -p unit/sub; echo > unit/.lockboxunit; printf old > unit/sub/old`)
			sync(a, b)
			const write = `import os, sys; os.write(3, b"half"); print("done", flush=True); sys.stdin.read()`
			a.start(`exec python3 -c "$1" 3> "unit/sub/$2"`, write, name).await("done")
			a.kill()
			a.up()
			a.awaitDrafts(0)
			// A new file takes its name, if the kill came seconds late.
			a.sh(`grep -s half unit/sub/new unit/sub/new.secret *"$1"* -q; ! ls -R unit | grep unfinished`, kept)
			sync(a, b)
			b.expect("unit/sub/old", "old")
			if sent := b.sh(`grep -rl half . || true`); (sent == "") != (name == "new.secret") {
				t.Errorf("the other device has the writes in %q", sent)
			}
		})
	}
}

// killAfter is dieAfter and a start.
func (d *device) killAfter(code string) {
	d.t.Helper()
	d.dieAfter(code)
	d.up()
	d.awaitDrafts(0)
}

// dieAfter runs some Python, which then freezes the device itself, so that no time passes before the kill.
func (d *device) dieAfter(code string) {
	d.t.Helper()
	d.start(`exec python3 -uc "$1" "$2"`, "import os, signal, sys\n"+code+`
os.kill(int(sys.argv[1]), signal.SIGSTOP)
print("done")
input()`, fmt.Sprint(d.PID())).await("done")
	d.kill()
}

func TestAKillKeepsTheLastFilesOfARapidRun(t *testing.T) {
	a, _ := pair(t, "python3")
	a.killAfter(`
for i in range(100):
    with open(str(i), "w") as f: f.write(str(i) * (1 + i % 2 * 50000))`)
	for i := range 100 {
		a.eventually(fmt.Sprint(i), strings.Repeat(fmt.Sprint(i), 1+i%2*50000))
	}
}

// sync(2) hands the pages over in the same way, but does not wait for that.
func TestAKillKeepsMappedPagesThatTheKernelHasHandedOver(t *testing.T) {
	a, _ := pair(t, "python3")
	a.Put("f", "old old")
	a.killAfter(`
import ctypes, mmap
f = os.open("f", os.O_RDWR)
pages = mmap.mmap(f, 0)
pages[:3] = b"new"
assert ctypes.CDLL(None).sync_file_range(f, ctypes.c_int64(0), ctypes.c_int64(0), 7) == 0
pages[:3] = b"new" # Older kernels wait for a page only when it is written again.`)
	a.eventually("f", "new old")
}
