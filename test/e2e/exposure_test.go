//go:build linux

package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

func TestCrashLeavesNoMemoryOnDisk(t *testing.T) {
	t.Parallel()
	d := proctest.New(t).Circle("a")[0]
	for file, want := range map[string]string{"limits": `Max core file size +0 +0 `, "coredump_filter": `^0+\n$`} {
		got, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", d.PID(), file))
		if err != nil || !regexp.MustCompile(want).Match(got) {
			t.Errorf("%s: %s %v", file, got, err)
		}
	}
}

func TestInviteCodeNeedNotBeOnTheCommandLine(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	sponsor, newcomer := w.Circle("a")[0], w.Node("b")
	newcomer.Try(strings.NewReader(sponsor.Invite()+"\n"), "join", "--name", "b")
	if members := sponsor.Status().Members; len(members) != 2 {
		t.Errorf("the members are %q", members)
	}
}
