//go:build linux

package e2e

import (
	"strings"
	"testing"

	"lockbox/test/proctest"
)

func TestDownReturnsOnceTheHomeIsFree(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	n := w.Circle("laptop")[0]
	down := func(state string) {
		t.Helper()
		if said := n.Run("down"); !strings.Contains(said, "has stopped") {
			t.Errorf("of a %s device, down says %q", state, said)
		}
		if n.Run("export", w.Path(state)); string(w.ReadFile(state+"/f")) != "kept" || n.Exited() != 0 {
			t.Errorf("a %s device exited %d, and left %q", state, n.Exited(), w.ReadFile(state+"/f"))
		}
	}
	n.Save("f", "kept")
	down("running")
	n.Up()
	n.Run("lock")
	down("locked")
	n.Up()
	n.Run("lock")
	n.Run("unlock")
	down("unlocked")
	if said := n.Run("down"); !strings.Contains(said, "No device is running") {
		t.Errorf("with none running, down says %q", said)
	}
}
