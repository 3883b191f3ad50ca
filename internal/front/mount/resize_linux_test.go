package mount_test

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAKillKeepsALoneChangeOfSize(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ call, want string }{
		"shorter":   {`os.ftruncate(f, 3)`, "old"},
		"longer":    {`os.ftruncate(f, 9)`, "old old\x00\x00"},
		"allocated": {`assert fallocate(0, 4, 5) == 0`, "old old\x00\x00"},
		"punched":   {`assert fallocate(3, 1, 2) == 0`, "o\x00\x00 old"},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := pair(t, "python3")
			a.Put("f", "old old")
			a.killAfter(`
from ctypes import CDLL, c_int64
f = os.open("f", os.O_RDWR)
def fallocate(mode, at, size): return CDLL(None).fallocate(f, mode, c_int64(at), c_int64(size))
` + c.call)
			a.eventually("f", c.want)
			a.expectFiles(".", c.want)
		})
	}
}

func TestAKillJustAfterAFileIsEmptiedLeavesItWhole(t *testing.T) {
	a, _ := pair(t, "python3")
	a.Put("f", "old")
	a.killAfter(`os.ftruncate(os.open("f", os.O_RDWR), 0)`)
	a.expect("f", "old")
}

// The second descriptor holds back the file's release, as a kill may.
func TestAKillKeepsAnEmptyFileThatWasClosed(t *testing.T) {
	a, b := pair(t, "python3")
	a.write(".lockboxignore", "*.key\n")
	sync(a, b)
	a.killAfter(`
os.mkdir("d")
for name in "d/kept", "d/ignored.key", "d/removed", "d/moved":
    f = os.open(name, os.O_WRONLY | os.O_CREAT, 0o600)
    os.dup(f)
    os.close(f)
os.remove("d/removed")
os.rename("d/moved", "d/renamed")`)
	sync(a, b)
	a.awaitOutput(`echo $(stat -c %n:%s:%a d/*) | tr -d '\n'`, "d/ignored.key:0:600 d/kept:0:600 d/renamed:0:600")
	b.awaitOutput(`echo d/* | tr -d '\n'`, "d/kept d/renamed")
}

func TestAChangeOfSizeThatFailsChangesNothing(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	for _, call := range []string{`os.ftruncate, f, 3`, `os.ftruncate, f, 99`, `os.posix_fallocate, f, 0, 99`} {
		a := onSmallDisk(t)
		a.write("f", "old old")
		a.Run("sync", "--wait", "saved")
		p := a.python(`import unittest; f = os.open("f", os.O_RDWR)`)
		a.fill()
		p.exec(`unittest.TestCase().assertRaises(OSError, ` + call + `)`)
		must(t, unix.Mount("", a.Home, "", unix.MS_REMOUNT, "size=200m"))
		p.finish()
		a.Run("sync", "--wait", "saved")
		a.expect("f", "old old")
	}
}
