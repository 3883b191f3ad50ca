package mount_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/test/proctest"
)

// onOwnDisk returns a lone device, and the disk of its home.
func onOwnDisk(t *testing.T, name string) (*device, *proctest.Disk) {
	t.Parallel()
	need(t, "python3", "mkfs.ext4")
	if err := unix.Access("/dev/loop-control", unix.W_OK); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and loop devices")
	}
	d := newDevice(t, proctest.New(t), name)
	d.Init()
	disk := d.world.Disk(d.Home)
	d.up()
	d.write("f", "old old")
	d.Run("sync", "--wait", "saved")
	return d, disk
}

// cutAfterSyncfs runs some Python, which then calls syncfs and freezes the device at once.
func (d *device) cutAfterSyncfs(disk *proctest.Disk, code string) {
	d.t.Helper()
	d.start(`exec python3 -uc "$1" "$2"`, `
import ctypes, mmap, os, signal, sqlite3, sys, threading, time
root = os.open(".", os.O_RDONLY)
def syncfs(): assert ctypes.CDLL(None).syncfs(root) == 0
def save(name, text):
    with open(name, "w") as f: f.write(text)
`+code+`
syncfs()
os.kill(int(sys.argv[1]), signal.SIGSTOP)
print("done")
input()`, fmt.Sprint(d.PID())).await("done")
	disk.CutPower(d.Node)
	d.up()
	d.awaitDrafts(0)
}

func TestSyncfsSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ code, check, want string }{
		"an update":        {`os.write(os.open("f", os.O_WRONLY), b"new")`, `cat f`, "new old"},
		"after a change":   {`f = os.open("f", os.O_WRONLY); os.mkdir("d"); os.write(f, b"new")`, `cat d/../f`, "new old"},
		"an open new file": {`os.write(os.open("g", os.O_WRONLY | os.O_CREAT), b"new")`, `cat g*`, "new"},
		"closed files": {`
for i in range(50): save(f"n{i}", "x")
os.rename("f", "g")`, `cat g n*`, "old old" + strings.Repeat("x", 50)},
		"called by many": {`
f = os.open("f", os.O_WRONLY)
def work(at):
    for digit in b"0123456789": syncfs(); os.pwrite(f, bytes([digit]), at)
threads = [threading.Thread(target=work, args=(at,)) for at in range(7)]
for t in threads: t.start()
for t in threads: t.join()`, `cat f`, "9999999"},
		"a mapping": {`
m = mmap.mmap(os.open("f", os.O_RDWR), 0)
time.sleep(1.5) # Longer than a change keeps the bell set.
m[:3] = b"new"`, `cat f`, "new old"},
		"a mapping of many": {`
m = mmap.mmap(os.open("f", os.O_RDWR), 0)
def work(at):
    for digit in b"0123456789": syncfs(); m[at] = digit
threads = [threading.Thread(target=work, args=(at,)) for at in range(7)]
for t in threads: t.start()
for t in threads: t.join()`, `cat f`, "9999999"},
		"a large mapping": {`
f = os.open("f", os.O_RDWR)
os.ftruncate(f, 4 << 20)
m = mmap.mmap(f, 0)
for byte in b"a", b"b": syncfs(); m[::8192] = byte * 512`, `tr -cd ab < f`, strings.Repeat("b", 512)},
		"commits": {`
db = sqlite3.connect("db", isolation_level=None)
db.executescript("pragma journal_mode=wal; pragma synchronous=off; create table t(n)")
for n in range(20): db.execute("insert into t values(?)", (n,))`,
			`python3 -c 'import sqlite3; print(*sqlite3.connect("db").execute("select count(*) from t").fetchone())'`, "20\n"},
	} {
		for _, kind := range []string{"laptop", "desktop"} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				d, disk := onOwnDisk(t, kind)
				d.cutAfterSyncfs(disk, c.code)
				if got := d.sh(c.check); got != c.want {
					t.Errorf("the cut has left %q, want %q", got, c.want)
				}
			})
		}
	}
}

func TestACloseJustAfterSyncfsUndoesNothing(t *testing.T) {
	d, disk := onOwnDisk(t, "laptop")
	d.cutAfterSyncfs(disk, `
f = os.open("f", os.O_WRONLY)
os.write(f, b"new")
syncfs()
for i in range(5): os.mkdir(str(i)) # In a run, the store puts off its fsync.
os.close(f)
def syncfs(): pass`)
	d.expect("f", "new old")
}

func TestSyncfsIsHeardAfterItsHelperAndTheKernelsCachesHaveGone(t *testing.T) {
	d, disk := onOwnDisk(t, "laptop")
	for _, id := range inThreads("children", fmt.Sprint(d.PID())) {
		pid, err := strconv.Atoi(id)
		must(t, err)
		_ = syscall.Kill(pid, syscall.SIGKILL) // It may have ended.
	}
	forgetAll(d.dir)
	d.cutAfterSyncfs(disk, `os.mkdir("d"); os.write(os.open("f", os.O_WRONLY), b"new")`)
	d.expect("f", "new old")
}
