package mount_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestAWakingFollowsNoOldSymbolicLink(t *testing.T) {
	wakeAfter(t, `ln -s 1 current`, `ln -sfn 2 current`, "cat current/d/f")
}

func TestAWakingGoesThroughNoMovedDirectory(t *testing.T) {
	wakeAfter(t, `mv 1 current`, `mv current last; mv 2 current`,
		"cat current/d/f", "cat current/d/unused", "cat current/d/link", "ls current/d/names")
}

// wakeAfter has a device sleep through a change of what "current" is. Each script must then print "new".
func wakeAfter(t *testing.T, before, change string, scripts ...string) {
	a, b := pair(t)
	a.sh(`fill() { mkdir -p $1/d/names; echo $2 | tee $1/d/f $1/d/unused $1/d/names/$2; ln -s unused $1/d/link; }; fill 1 old; fill 2 new; ` + before)
	sync(a, b)
	a.Stop()
	b.sh(`grep old current/d/f; test -L current/d/link; test -d current/d/names`)
	b.Pause()
	a.up()
	a.sh(change)
	a.Stop()
	b.Resume()

	woke := time.Now()
	must(t, b.API.Wake(t.Context()))
	var readers errgroup.Group
	for _, script := range scripts {
		readers.Go(func() error {
			// A device that reaches nobody for ten seconds gives what it has.
			if got, err := b.shell(script).CombinedOutput(); string(got) != "new\n" && time.Since(woke) < 10*time.Second {
				t.Errorf("%s gives %q, %v", script, got, err)
			}
			return nil
		})
	}
	a.up()
	must(t, readers.Wait())
}

// The kernel must have forgotten its answers by the end of the shortest gap that counts as a sleep.
func TestAWakingGivesNoOldSize(t *testing.T) {
	const shortestSleep = 9 * time.Second
	a, b := pair(t)
	a.write("f", "old")
	sync(a, b)
	a.Stop()
	b.expectOutput(`stat -c %s f`, "3\n")
	b.Pause()
	slept := time.After(shortestSleep)
	a.Up()
	a.Run("put", "--replace", "--wait", "saved", a.world.WriteFile("new", "the new text"), "f")
	<-slept
	b.Resume()
	woke := time.Now()
	// A device that reaches nobody for ten seconds gives what it has.
	if size := b.sh(`stat -c %s f`); size != "12\n" && time.Since(woke) < 10*time.Second {
		t.Errorf("the size is %s", size)
	}
}

func TestASignalThatAProgramSurvivesFailsNoLookup(t *testing.T) {
	a, b := pair(t, "python3")
	a.write("f", "text")
	sync(a, b)
	b.Stop()
	p := a.start(`exec python3 -uc '
import ctypes, signal
libc = ctypes.CDLL(None, use_errno=True)
signal.signal(signal.SIGALRM, lambda *_: None)
input("ready\n")
signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
found = libc.access(b"missing", 0), ctypes.get_errno(), libc.access(b"f", 0)
signal.setitimer(signal.ITIMER_REAL, 0)
print(*found, "\ndone")'`)
	p.await("ready")
	must(t, a.API.Wake(t.Context()))
	fmt.Fprintln(p.in)
	if said := p.await("done")[0]; said != fmt.Sprintf("-1 %d 0 ", syscall.ENOENT) {
		t.Errorf("the calls gave %q", said)
	}
}
