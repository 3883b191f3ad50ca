package mount_test

import "testing"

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
