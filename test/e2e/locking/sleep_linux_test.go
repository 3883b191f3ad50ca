package locking

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestKeysAreErasedBeforeTheHubsHaveAnswered(t *testing.T) {
	t.Parallel()
	need(t, "dbus-daemon")
	o := newOffice(t, 1)
	logind := o.Logind()
	o.laptop.Stop()
	o.laptop.Env = append(o.laptop.Env, logind.Env)
	o.laptop.Up()
	needles, released := secrets(t, o.World, o.laptop), logind.Inhibited("Locking the folder")
	o.Hubs[0].Pause()
	logind.Allow(time.Second)
	logind.Announce(true)
	released()
	if found := inMemory(t, o.laptop.PID(), needles); len(found) > 0 {
		t.Errorf("the machine sleeps with %q in memory", found)
	}
	if s := o.laptop.Status(); s.State != api.StateLocked {
		t.Errorf("the machine sleeps in the state %s", s.State)
	}
	o.Eventually("it says that no hub knows", func() error {
		return errUnless(o.laptop.Status().Verdict, "No hub confirmed the lock")
	})
	o.Hubs[0].Resume()
	logind.Announce(false)
	o.Eventually("the hub hears later", func() error { return errUnless(o.lock(time.Now()).Summary, "It confirmed") })
}

func errUnless(said, want string) error {
	if !strings.Contains(said, want) {
		return errors.New(said)
	}
	return nil
}

func TestAServerIsUnlockedWithTheSecretThatSystemdGaveIt(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	n := w.Node("server")
	n.Init()
	env := n.Env
	credential := w.WriteFile("credentials/unlock", string(w.ReadFile("unlock")))
	for dir, opens := range map[string]bool{filepath.Dir(credential): true, "": false} {
		n.Env = append(env, "CREDENTIALS_DIRECTORY="+dir, "LOCKBOX_UNLOCK_FILE="+credential)
		n.Up()
		n.Run("lock")
		n.Env = append(env, "LOCKBOX_UNLOCK_FILE=")
		if r := n.Try(nil, "unlock"); (r.Status == 0) != opens {
			t.Errorf("with credentials in %q, unlock gives %+v", dir, r)
		}
		n.Stop()
	}
}

func TestAnUnlockThatEndsAfterASleepIsAnnouncedLocksAgain(t *testing.T) {
	t.Parallel()
	need(t, "dbus-daemon")
	o := newOffice(t, 1)
	logind := o.Logind()
	o.laptop.Stop()
	o.laptop.Env = append(o.laptop.Env, logind.Env)
	o.laptop.Up()
	o.laptop.Run("lock")
	logind.Announce(true)
	o.laptop.Try(nil, "unlock")
	o.Eventually("it is locked for the sleep", func() error { return errUnless(o.laptop.Try(nil, "status").Stdout, "went to sleep") })
}
