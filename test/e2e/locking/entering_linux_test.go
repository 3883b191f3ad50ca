package locking

import (
	"slices"
	"strings"
	"testing"
)

func TestAnInitOrJoinThatFailsHereLeavesNoMember(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	o.Admin.Run("admin", "enrol", "ben", "--out", o.Path("ben.enrol"))
	n := o.Node("ghost")
	n.Env = append(slices.Clip(n.Env), "LOCKBOX_UNLOCK_FILE="+o.WriteFile("weak", "short"))
	for _, command := range [][]string{{"init", "--enrol", o.Path("ben.enrol")}, {"join", o.desktop.Invite()}} {
		if r := n.Try(nil, append(command, "--name", n.Name)...); r.Status != 1 || !strings.Contains(r.Stderr, "too short") {
			t.Errorf("%s gives %+v", command[0], r)
		}
	}
	if listed := o.Admin.Run("admin", "devices") + o.desktop.Run("devices"); strings.Contains(listed, n.Name) {
		t.Errorf("it is listed:\n%s", listed)
	}
}

func TestTheHubPolicyHasNoRecoveryKeyAndDoctorRunsWhileLocked(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	if r := o.laptop.Try(nil, "recovery-key"); r.Status != 1 || r.Stdout != "" || !strings.Contains(r.Stderr, "hub policy") {
		t.Errorf("recovery-key gives %+v", r)
	}
	o.laptop.Run("lock")
	o.Hubs[0].Stop()
	if r := o.laptop.Try(nil, "doctor"); r.Status != 1 || !strings.Contains(r.Stdout, "No hub answers") || strings.Contains(r.Stdout, "not running") {
		t.Errorf("doctor gives %+v", r)
	}
}
