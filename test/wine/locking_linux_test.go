package wine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// scan returns once a scanner is at work on the laptop's home.
func (l laptop) scan() {
	ctx, cancel := context.WithTimeout(context.Background(), 3*proctest.Patience)
	scanner := exec.CommandContext(ctx, "wine", filepath.Join(built, "scanner.exe"), dos(l.Home))
	in, inErr := scanner.StdinPipe()
	out, outErr := scanner.StdoutPipe()
	l.t.Cleanup(cancel)
	must(l.t, errors.Join(inErr, outErr, scanner.Start()))
	l.t.Cleanup(func() { _, _ = in.Close(), scanner.Wait() })
	var held int
	if _, err := fmt.Fscan(out, &held); held == 0 {
		l.t.Fatalf("the scanner holds no files: %v", err)
	}
}

func TestAScannedLaptopIsSealedAndLocksForASleepAndAnEviction(t *testing.T) {
	w := newWorld(t)
	org, l := w.Org(1), newLaptop(t, w, "laptop")
	desktop := org.Circle("ana", "desktop")[0]
	l.join(desktop)
	l.scan()
	l.Put("plans", "secret")
	org.Admin.Run("admin", "policy", "--unlock", "hub")
	w.Eventually("both devices are sealed", func() error {
		var devices []admin.Device
		err := org.Admin.Machine.JSON(&devices, "admin", "devices", "ana")
		if err == nil && (len(devices) != 2 || devices[0].Seal != admin.Sealed || devices[1].Seal != admin.Sealed) {
			err = fmt.Errorf("they are %+v", devices)
		}
		return err
	})
	l.await("runs under its new keys", inState("member"))

	lid := w.WriteFile("laptop.asleep", "")
	l.await("has locked for the sleep", func(s api.Status) bool { return s.State == api.StateLocked && strings.Contains(s.Verdict, "sleep") })
	must(t, os.Remove(lid))
	l.Run("unlock")
	arrives(w, l.Node, "plans", "secret")

	org.Admin.Run("admin", "evict", "ana", "laptop", "--yes")
	l.await("has locked for its eviction", inState(api.StateLocked))
	if r := l.Try(nil, "unlock"); r.Status == 0 {
		t.Error("the evicted laptop unlocks")
	}
	l.down()
	if log := l.Log(); strings.Contains(log, "without being zeroed") {
		t.Error("its memory was not zeroed")
	}
}

func TestTheProcessThatWasStartedOutlastsALock(t *testing.T) {
	w := newWorld(t)
	l := newLaptop(t, w, "laptop")
	l.Init()
	l.Up()
	l.Save("f", "kept")
	if r := l.Try(nil, "up", "--no-lan"); r.Status != 1 || strings.Count(r.Stderr, "another lockbox is running") != 1 {
		t.Errorf("a second up gives %+v", r)
	}
	l.Run("lock")
	contains(t, l.Try(nil, "cat", "f").Stderr, "locked")
	l.Run("unlock")
	contains(t, l.Cat("f"), "kept")
	l.Run("lock")
	must(t, l.Signal(syscall.Signal(0)))
	l.down()
}
