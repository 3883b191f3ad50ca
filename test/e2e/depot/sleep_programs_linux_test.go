package depot

import (
	"context"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

const sending, locking = "Sending the last changes", "Locking the folder"

// newOffice is newHome under the hub policy.
func newOffice(t *testing.T) home {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	o.Admin.Run("admin", "policy", "--unlock=hub")
	devices := o.Circle("ada", "laptop", "desktop")
	devices[1].Stop()
	return home{w, o.Hubs[0], devices[0], devices[1]}
}

// withLogind starts the laptop again, with a mount and a login manager that lets a sleep be delayed for some time.
func withLogind(t *testing.T, h home, limit time.Duration) *proctest.Logind {
	logind := h.Logind()
	logind.Allow(limit)
	h.laptop.Stop()
	h.laptop.Env = append(h.laptop.Env, logind.Env)
	t.Cleanup(func() { _ = syscall.Unmount(h.Path("folder"), syscall.MNT_DETACH) }) // It may have been killed.
	h.laptop.Up("--mount", h.Path("folder"))
	h.laptop.Await("is alone with the depot", alone)
	return logind
}

func TestAProgramThatSavesAtTheWarningFinishes(t *testing.T) {
	for why, begin := range map[string]func(*testing.T) home{sending: newHome, locking: newOffice} {
		t.Run(why, func(t *testing.T) {
			h := begin(t)
			logind := withLogind(t, h, time.Hour)
			released, finish := logind.Inhibited(why), logind.Hold("a password manager")
			logind.Announce(true)
			logind.AwaitPolling()
			ctx, cancel := context.WithTimeout(t.Context(), proctest.Patience)
			defer cancel()
			saver := exec.CommandContext(ctx, "sh", "-c", `cd "$0" && printf saved >new && mv new vault`, h.Path("folder"))
			if err := saver.Run(); err != nil {
				t.Fatal(err)
			}
			h.laptop.Run("sync", "--wait=deposited", patience) // The last deposit has only seconds, which a busy machine may use up.
			finish()
			released()
			h.laptop.Kill()
			arrive(h.desktop)
			reads(t, h.desktop, "vault", "saved")
		})
	}
}

func TestAProgramThatNeverFinishesDoesNotKeepALaptopUnlocked(t *testing.T) {
	h := newOffice(t)
	logind := withLogind(t, h, time.Second)
	released := logind.Inhibited(locking)
	logind.Hold("a program that hangs")
	logind.Announce(true)
	released()
	h.laptop.Await("is locked", func(s api.Status) bool { return s.State == api.StateLocked })
}

func TestWhatASleepLeavesBehindIsToldOnWaking(t *testing.T) {
	for why, c := range map[string]struct {
		begin func(*testing.T) home
		told  string
	}{
		sending: {newHome, "had taken 1 change."},
		locking: {newOffice, "had taken 1 change. No hub confirmed the lock before the sleep."},
	} {
		t.Run(why, func(t *testing.T) {
			h := c.begin(t)
			desktop := h.Desktop()
			desktop.LogIn()
			h.laptop.Env = append(h.laptop.Env, desktop.Env...)
			logind := withLogind(t, h, 5*time.Second)
			released := logind.Inhibited(why)
			h.hub.Kill()
			h.laptop.Save("late", "work")
			logind.Announce(true)
			released()
			logind.Announce(false)
			if n := desktop.Next(); !strings.Contains(n.Title, "slept") || !strings.Contains(n.Body, c.told) {
				t.Errorf("the notice is %+v", n)
			}
			if s := h.laptop.Status(); why == locking && !strings.Contains(s.Verdict, c.told) {
				t.Errorf("the verdict is %q", s.Verdict)
			}
		})
	}
}
