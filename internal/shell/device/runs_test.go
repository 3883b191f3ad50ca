package device

import (
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/unlock"
)

func (n *node) awaitAnnounced() *node {
	n.t.Helper()
	hubs := unlock.Hubs{Network: n.cfg.Network, Home: n.latch.Home(), List: n.Hub().Hubs, Learn: n.Hub().Learn}
	n.eventually("told of its run", func() bool { return n.latch.runs.Tell(n.ctx(), hubs, n.keys.Load().Sign) })
	return n
}

// lockAndTell stops the device, and delivers the word of that even if the machine was too busy at first.
func (n *node) lockAndTell() {
	n.t.Helper()
	if word := n.down().latch.Unsent(); word != nil {
		n.check(n.home.report(n.ctx(), n.latch.Home(), word))
	}
}

func TestAnImageConfirmsNoLockForADeviceThatStillRuns(t *testing.T) {
	helpdesk, a, _ := newOrg(t)
	setPolicy(helpdesk, a, org.UnlockHub)
	a.awaitSealed()
	image := a.down().backUpAsCopy()
	image.check(os.Remove(filepath.Join(image.cfg.Home, birthFile))) // It now takes itself for the original.
	a.cfg.Key, image.cfg.Key = nil, nil
	want := func(state string) {
		t.Helper()
		a.eventually("been called "+state, func() bool {
			return must.Get(helpdesk.Locking.Locks(a.ctx(), "user", "a"))[0].State == state
		})
	}
	a.check(a.up().awaitAnnounced().disconnect())
	image.up().awaitAnnounced().lockAndTell()
	want(admin.Unknown)
	a.lockAndTell()
	a.up().awaitAnnounced().lockAndTell()
	want(admin.Locked)
}
