//go:build linux

package e2e

import (
	"strings"
	"testing"

	"lockbox/test/proctest"
)

func TestCopyIsStillKnownInANewCircle(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a, b := w.Node("a"), w.Node("b")
	a.Init()
	a.Up()
	for _, name := range []string{"edited", "deleted", "moved", "edited here", "edited on both"} {
		a.Save("t/"+name, "old "+name)
	}
	a.Save("t/large", strings.Repeat("large ", 1<<19))
	a.Run("get", "t", w.Path("t"))
	a.Run("put", w.WriteFile("t/never synced", "old"), "t/", "--wait", "saved")
	for range 2 {
		a.Stop()
		a.Init("--new-circle")
		a.Up()
		a.Run("sync", "--wait", "saved")
	}
	b.Join(a)
	b.Up()
	w.Settle(a, b)
	for _, name := range []string{"edited", "edited on both", "large", "never synced"} {
		b.Put("t/"+name, "B's "+name)
	}
	b.Run("rm", "t/deleted", patient)
	b.Run("mv", "t/moved", "t/renamed", patient)
	w.Settle(a, b)
	w.WriteFile("t/edited here", "A's alone")
	w.WriteFile("t/edited on both", "A's too")
	if change := putCopy(a, w.Path("t"), "t"); change.Conflicts != 1 || change.Skipped != 5 {
		t.Errorf("the put reports %+v", change)
	}
	wantVersions(t, contents(t, a), "B's edited", "B's edited on both", "B's large", "B's never synced", "old moved", "A's alone", "A's too")
}
