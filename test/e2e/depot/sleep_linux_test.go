package depot

import (
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/front/api"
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

func TestAWarningOfSleepDepositsAnOpenFile(t *testing.T) {
	h := newHome(t)
	h.laptop.Stop()
	name := typeInto(t, h)
	if s := h.laptop.Sleep(); !s.Safe {
		t.Fatalf("the status is %+v", s)
	}
	h.laptop.Kill()
	arrive(h.desktop)
	reads(t, h.desktop, name, typed)
}

func TestLogindsWarningDepositsAnOpenFile(t *testing.T) {
	h := newHome(t)
	h.laptop.Stop()
	logind := h.Logind()
	h.laptop.Env = append(h.laptop.Env, logind.Env)
	depositsWithin(t, h, api.SleepWarning, func() {
		released := logind.Inhibited("Sending the last changes")
		logind.Announce(true)
		released()
		h.laptop.Kill()
	})
}

func TestAStopDepositsAnOpenFile(t *testing.T) {
	h := newHome(t)
	h.laptop.Stop()
	depositsWithin(t, h, 2*time.Second, h.laptop.Stop)
}

// depositsWithin checks that a laptop which ends before its time is up has deposited its open file.
// On a busy machine that time can run out, which shows nothing, so the laptop then gets a new file.
func depositsWithin(t *testing.T, h home, limit time.Duration, end func()) {
	var name string
	h.Eventually("the laptop ends with time to spare", func() error {
		name = typeInto(t, h)
		start := time.Now()
		if end(); time.Since(start) >= limit {
			return errors.New("it took all its time")
		}
		return nil
	})
	arrive(h.desktop)
	reads(t, h.desktop, name, typed)
}
