package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lockbox/test/proctest"
)

// ringer returns the helper that has the hidden file open, or 0.
func (d *device) ringer() int {
	for _, id := range inThreads("children", fmt.Sprint(d.PID())) {
		files, _ := filepath.Glob("/proc/" + id + "/fd/*") // The pattern is valid.
		if slices.ContainsFunc(files, func(file string) bool {
			target, _ := os.Readlink(file) // It may have been closed.
			return filepath.Base(target) == "bell"
		}) {
			pid, err := strconv.Atoi(id)
			must(d.t, err)
			return pid
		}
	}
	return 0
}

func (d *device) awaitRinger() (pid int) {
	d.world.Eventually("a helper has the hidden file", func() error {
		pid = d.ringer()
		return errIf(pid == 0, "none has")
	})
	return pid
}

func (d *device) keepWriting() {
	d.start(`exec 3<> f; echo began; while echo x >&3; do sleep 0.01; done 2> /dev/null`).await("began")
}

func TestAStoppedHelperHoldsUpNeitherSyncfsNorTheEnd(t *testing.T) {
	t.Parallel()
	need(t)
	d := newDevice(t, proctest.New(t), "laptop")
	d.Init()
	d.up()
	d.keepWriting()
	for _, next := range []func(){func() { d.start(`sync -f .; echo done`).await("done") }, d.Stop} {
		helper := d.awaitRinger()
		must(t, syscall.Kill(helper, syscall.SIGSTOP))
		next()
		d.world.Eventually("the helper has gone", func() error { return errIf(syscall.Kill(helper, 0) == nil, "it is there") })
	}
}

func TestTheHiddenFileIsClosedBeforeSleep(t *testing.T) {
	need(t, "dbus-daemon") // not parallel: this process must not get paused too
	w := proctest.New(t)
	d, logind := newDevice(t, w, "laptop"), w.Logind()
	d.Env = append(d.Env, logind.Env)
	d.Init()
	d.up()
	d.keepWriting()
	for range 2 {
		released := logind.Inhibited("Pausing the programs that use the folder")
		d.awaitRinger()
		logind.Announce(true)
		if released(); d.ringer() != 0 {
			t.Error("the helper has yet to close its file, for which it needs the device")
		}
		logind.Announce(false)
	}
}

// syncfsAtALine opens f for an update, and calls syncfs for each line that it reads.
const syncfsAtALine = `
import ctypes, errno, os, sys
root, f = os.open(".", os.O_RDONLY), os.open("f", os.O_RDWR)
for line in sys.stdin:
    if line == "write\n": os.write(f, b"new")
    elif ctypes.CDLL(None, use_errno=True).syncfs(root): print(errno.errorcode[ctypes.get_errno()])
    print("done")`

func (p *program) answerTo(line string) string {
	p.t.Helper()
	fmt.Fprintln(p.in, line)
	return strings.Join(p.await("done"), " ")
}

func TestSyncfsFailsIfTheDiskHas(t *testing.T) {
	t.Parallel()
	for name, stops := range map[string]bool{"the device runs": false, "the device has stopped": true} {
		t.Run(name, func(t *testing.T) {
			d, disk := onOwnDisk(t, "laptop")
			p := d.start(`exec python3 -uc "$1"`, syncfsAtALine)
			p.answerTo("write")
			if got := p.answerTo("syncfs"); got != "" {
				t.Fatalf("with a sound disk, syncfs gives %s", got)
			}
			p.answerTo("write")
			disk.Fail()
			if stops {
				d.Try(strings.NewReader("bytes"), "put", "-", "g", "--wait", "saved")
				d.world.Eventually("the folder is unmounted", func() error { return errIf(d.mounted(), "it is there") })
			}
			if got := p.answerTo("syncfs"); got != "EIO" {
				t.Errorf("with a failed disk, syncfs gives %q", got)
			}
			_ = d.Signal(os.Kill) // It ends by itself a moment after its disk has failed.
			d.Exited()
			d.unmountAtTheEnd()
		})
	}
}
