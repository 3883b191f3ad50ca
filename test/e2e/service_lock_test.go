//go:build linux

package e2e

import (
	"os"
	"os/exec"
	"slices"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestOnlyItsUserUndoesAServicesLock(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("laptop")
	n.Env = slices.Concat(n.Env, session.env)
	session.env = n.Env
	n.Init()
	n.Run("service", "install", "--no-lan", "--no-notify", "--listen", n.Addr)
	restart := func(wantLocked bool) (kill func()) {
		t.Helper()
		kill = background(t, session.command(w.Binary, "up", "--home="+n.Home, "--listen="+n.Addr, "--no-lan=true", "--no-notify=true"))
		w.Eventually("the service answers", func() error {
			_, err := n.API.Status(t.Context())
			return err
		})
		if state := n.Status().State; (state == api.StateLocked) != wantLocked {
			t.Fatalf("the service is %s", state)
		}
		return kill
	}
	kill := restart(false)
	n.Run("lock")
	kill()
	kill = restart(true)
	n.Run("unlock")
	kill()
	kill = restart(false)
	n.Run("lock")
	kill()
	n.Up()
	n.Save("f", "1")
	n.Stop()
	restart(false)()

	n.Up() // The service waits behind this one.
	n.Run("lock")
	wantFailure(t, n.Try(nil, "up", "--no-lan", "--listen", n.Addr), 1, "another lockbox")
	n.Stop()
	restart(true)()

	must(t, os.RemoveAll(n.Home)) // The lock was another device's.
	n.Init()
	restart(false)
}

func TestADeviceLocksThoughItsProgramIsGone(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	n := w.Node("laptop")
	n.Init()
	n.Program = w.Path("old-release")
	must(t, exec.Command("cp", w.Binary, n.Program).Run())
	n.Up()
	must(t, os.Remove(n.Program))
	n.Program = w.Binary
	n.Run("lock")
	n.Run("unlock")
}

func TestADeviceLocksAndStartsOnAFullXFS(t *testing.T) {
	if _, err := exec.LookPath("mkfs.xfs"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and mkfs.xfs")
	}
	t.Parallel()
	w := proctest.New(t)
	n := w.Node("laptop")
	disk := w.XFS(n.Home)
	n.Init()
	n.Up()
	n.Save("f", "1")
	disk.Fill()
	n.Run("lock")
	n.Run("unlock")
	n.Stop()
	if n.Up(); n.Cat("f") != "1" {
		t.Error("the file has changed")
	}
}
