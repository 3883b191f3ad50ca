package device

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/replica"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
)

// newOldOrg has one hub, of release 0.2.1, which reserves nothing.
func newOldOrg(t *testing.T) *admin.Admin {
	program := os.Getenv("LOCKBOX_FORMAT3")
	if program == "" {
		t.Skip("only with release 0.2.1 in LOCKBOX_FORMAT3")
	}
	t.Parallel()
	dir, free := t.TempDir(), must.Get(link.TCP{}.Listen(fmt.Sprintf("127.%d.%d.2:0", 1+rand.IntN(250), rand.IntN(250))))
	addr, config := free.Addr().String(), filepath.Join(dir, "config")
	helpdesk := must.Get(admin.Init(admin.Config{Home: t.TempDir(), Secret: identity.RawKey([32]byte{}), Network: link.TCP{}}, "org", []string{addr}))
	t.Cleanup(func() { _ = helpdesk.Close() })
	hub := exec.CommandContext(t.Context(), program, "hub", "--home", filepath.Join(dir, "hub"), "--config", config, "--listen", addr)
	must.Get(0, errors.Join(os.WriteFile(config, must.Get(helpdesk.Operator.HubConfig(addr)), 0o600), free.Close(), hub.Start()))
	t.Cleanup(func() { _ = hub.Wait() }) // The test's end kills it.
	newNode(t).eventually("the hub is ready", func() bool { return helpdesk.Fleet.Health(t.Context())[0].State == "ready" })
	return helpdesk
}

func newPlainNode(t *testing.T) *node {
	n := newNode(t)
	n.cfg.Network = link.TCP{}
	return n
}

// runsAndSeals fails unless a home that has just entered starts, and comes under the policy. Admins may not take it to be sealed before that.
func (n *node) runsAndSeals(helpdesk *admin.Admin, user string, m Membership) {
	sealed := func() bool {
		listed, _ := helpdesk.Fleet.Devices(n.ctx(), user)
		for _, d := range listed {
			if d.ID == m.Device.String() {
				return d.Seal == admin.Sealed
			}
		}
		return false
	}
	if m.Guarded == (m.Unguarded != nil) || !m.Guarded && sealed() {
		n.t.Fatalf("it enters as %+v, and admins take it to be sealed: %v", m, sealed())
	}
	n.up().awaitSealed()
	n.eventually("is known to be sealed", sealed)
}

func TestInitLeavesAHomeThatRunsOrNoMemberAtAnOldHub(t *testing.T) {
	helpdesk, late := newOldOrg(t), 0
	must.Get(0, helpdesk.Locking.SetPolicy(t.Context(), org.UnlockHub))
	for writes, cut := 1, true; cut; writes++ {
		n, user := newPlainNode(t), fmt.Sprint("user", writes)
		cfg, failed := unplugged(n.cfg, writes)
		m, _, err := Init(cfg, "n", must.Get(helpdesk.Staff.Enrol(user)))
		listed, _ := helpdesk.Fleet.Devices(n.ctx(), user)
		if cut = failed(); err != nil && len(listed) > 0 || !cut && (!m.Guarded || listed[0].Seal != admin.Sealed) {
			t.Fatalf("after %d writes init gives %v, and the hub lists %+v", writes, err, listed)
		} else if err == nil {
			if n.runsAndSeals(helpdesk, user, m); !m.Guarded {
				late++
			}
			n.down()
		}
	}
	if late == 0 {
		t.Error("the network never failed during the deposit")
	}
}

func TestCrashesInInitLeaveOneMemberAtAnOldHub(t *testing.T) {
	helpdesk := newOldOrg(t)
	must.Get(0, helpdesk.Locking.SetPolicy(t.Context(), org.UnlockHub))
	n, enrolment := newPlainNode(t), must.Get(helpdesk.Staff.Enrol("user"))
	n.untilItSurvives(func(cfg Config) error {
		_, _, err := Init(cfg, "n", enrolment)
		return err
	})
	n.up().awaitSealed()
	if listed := must.Get(helpdesk.Fleet.Devices(n.ctx(), "user")); len(listed) != 1 {
		t.Errorf("the hub lists %d devices", len(listed))
	}
}

func TestAJoinLeavesAHomeThatRunsOrNoMemberAtAnOldHub(t *testing.T) {
	for _, how := range []string{"new home", "new key", "kept key"} {
		t.Run(how, func(t *testing.T) {
			helpdesk, a, b := newOldOrg(t), newPlainNode(t), newPlainNode(t)
			if a.init("a", must.Get(helpdesk.Staff.Enrol("user"))); how == "new home" {
				a.put("note", "kept", replica.Saved)
			} else {
				settle(a, b.join(a, "b", false))
				a.down()
				b.put("note", "kept", replica.Saved) // So it must come from this disk.
				b.down()
				a.up().evict(b)
			}
			setPolicy(helpdesk, a, org.UnlockHub)
			a.awaitSealed()
			for writes := 1; ; writes++ {
				cfg, _ := unplugged(b.cfg, writes)
				cfg.Network = onlyToHubs{cfg.Network, helpdesk.Hubs()}
				m, err := Join(b.ctx(), cfg, a.invite(), "b", how == "kept key")
				if members := len(a.Log().Members()); (err == nil) != (members == 2) {
					t.Fatalf("after %d writes join gives %v, and there are %d members", writes, err, members)
				} else if err == nil {
					b.runsAndSeals(helpdesk, "user", m)
					break
				}
			}
			b.reads("note", "kept")
		})
	}
}
