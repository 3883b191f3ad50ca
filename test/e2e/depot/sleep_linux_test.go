package depot

import (
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/internal/shell/device"
	"lockbox/test/proctest"
)

const typed = "half a sentence"

// typeInto starts the laptop, and leaves a new file open on its mount, so that only a warning saves it.
func typeInto(t *testing.T, h home) (name string) {
	name = rand.Text()
	dir := h.Path("folder")
	h.laptop.Up("--mount", dir)
	h.laptop.Await("is alone with the depot", alone)
	// Not in this process, since each of its children would close the file, and so save it.
	editor := exec.CommandContext(t.Context(), "sh", "-c", `exec >"$0"; printf %s "$1"; exec sleep infinity`, filepath.Join(dir, name), typed)
	if err := editor.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = editor.Wait(), syscall.Unmount(dir, syscall.MNT_DETACH) }) // Both may have been killed.
	h.laptop.Await("has the open file", func(api.Status) bool {
		info, err := os.Stat(filepath.Join(dir, name))
		return err == nil && info.Size() == int64(len(typed))
	})
	return name
}

// readsTyped checks that a device has the open file, under its name or beside it.
func readsTyped(t *testing.T, n *node, name string) {
	t.Helper()
	var listed []struct{ Path string }
	n.JSON(&listed, "ls")
	for _, e := range listed {
		if strings.HasPrefix(e.Path, name+" (unfinished ") {
			name = e.Path
		}
	}
	reads(t, n, name, typed)
}

func TestAWarningOfSleepDepositsAnOpenFile(t *testing.T) {
	h := newHome(t)
	h.laptop.Stop()
	name := typeInto(t, h)
	if s := h.laptop.Sleep(); !s.Safe {
		t.Fatalf("the status is %+v", s)
	}
	h.laptop.Kill()
	arrive(h.desktop)
	readsTyped(t, h.desktop, name)
}

func TestLogindsWarningDepositsAnOpenFile(t *testing.T) {
	h := newHome(t)
	h.laptop.Stop()
	logind := h.Logind()
	h.laptop.Env = append(h.laptop.Env, logind.Env)
	depositsInTime(t, h, func() bool {
		released, warned := logind.Inhibited("Sending the last changes"), time.Now()
		logind.Announce(true)
		released()
		defer h.laptop.Kill() // which may cut its log short
		return time.Since(warned) < api.SleepWarning
	})
}

func TestAStopDepositsAnOpenFile(t *testing.T) {
	h := newHome(t)
	h.laptop.Stop()
	depositsInTime(t, h, closing(h.laptop, h.laptop.Stop))
}

func TestALaptopDepositsBeforeItLocksForASleep(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	o.Admin.Run("admin", "policy", "--unlock=hub")
	devices, logind := o.Circle("ada", "laptop", "desktop"), w.Logind()
	h := home{w, o.Hubs[0], devices[0], devices[1]}
	h.desktop.Stop()
	h.laptop.Stop()
	h.laptop.Env = append(h.laptop.Env, logind.Env)
	depositsInTime(t, h, closing(h.laptop, func() {
		released := logind.Inhibited("Locking the folder")
		logind.Announce(true)
		released()
		h.laptop.Await("is locked", func(s api.Status) bool { return s.State == api.StateLocked })
		h.laptop.Kill()
	}))
}

// closing has a step that closes a device report whether that had time to spare.
func closing(n *node, step func()) func() bool {
	return func() bool {
		before := len(n.Log())
		step()
		return !strings.Contains(n.Log()[before:], device.LogOutOfTime)
	}
}

// depositsInTime checks that a laptop which ends before its time is up has deposited its open file.
// On a busy machine that time can run out, which shows nothing, so the laptop then gets a new file.
func depositsInTime(t *testing.T, h home, end func() (early bool)) {
	var name string
	h.Eventually("the laptop ends with time to spare", func() error {
		if name = typeInto(t, h); !end() {
			return errors.New("it took all its time")
		}
		return nil
	})
	arrive(h.desktop)
	readsTyped(t, h.desktop, name)
}
