//go:build linux

package migration

import (
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// A package's upgrade replaces the program, and leaves the device running.
func TestADeviceThatStillRunsFormat3IsRestartedFirst(t *testing.T) {
	if *format3 == "" {
		t.Skip("only with -format3")
	}
	t.Parallel()
	w := proctest.New(t)
	upgraded := w.Binary
	w.Binary = *format3
	all := w.Circle("desktop", "laptop")
	desktop := all[0]
	desktop.Put("f", "1")
	desktop.Program = upgraded
	for _, args := range [][]string{{"rm", "f"}, {"invite"}, {"evict", "laptop", "--yes"}, {"phrase"}} {
		if r := desktop.Try(nil, args...); r.Status != 1 || !strings.Contains(r.Stderr, "Restart the device") {
			t.Errorf("%q gives %+v", args, r)
		}
	}
	for _, n := range all {
		n.Stop()
		n.Program = upgraded
		n.Up()
	}
	w.Settle(all...)
	if members := desktop.Status().Members; desktop.Cat("f") != "1" || len(members) != 2 {
		t.Errorf("a refused command changed the file, or the members: %v", members)
	}
	desktop.Run("rm", "-f", "f", "missing")
	if r := desktop.Try(nil, "cat", "f"); r.Status == 0 {
		t.Error("rm -f has left the file")
	}
	desktop.Run("invite")
	desktop.Run("evict", "laptop", "--yes")
	desktop.Await("is alone", func(s api.Status) bool { return len(s.Members) == 1 })
	var changed api.MembershipChange
	if desktop.JSON(&changed, "phrase"); changed.Phrase == "" || changed.Phrase == desktop.Phrase {
		t.Errorf("the new phrase is %q", changed.Phrase)
	}
}
