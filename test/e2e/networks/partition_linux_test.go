//go:build long

package networks

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// TestSilentPartition forks a circle for three minutes of real time, over the
// kernel's TCP. The lengths differ so that the heal meets the redials at
// different points of their cycle.
func TestSilentPartition(t *testing.T) {
	for _, hubs := range []int{0, 3} {
		for _, length := range []time.Duration{180 * time.Second, 181 * time.Second, 182 * time.Second} {
			t.Run(fmt.Sprintf("%d-hubs-%v", hubs, length), func(t *testing.T) {
				t.Parallel()
				silentPartition(t, hubs, length)
			})
		}
	}
}

func silentPartition(t *testing.T, hubs int, length time.Duration) {
	w := proctest.NewIsolated(t)
	found, servers := w.Circle, []*node(nil)
	if hubs > 0 {
		org := w.Org(hubs)
		found, servers = func(names ...string) []*node { return org.Circle("ada", names...) }, org.Hubs
	}
	d := found("laptop", "desktop", "server", "lost")
	laptop, desktop, server, lost, tablet := d[0], d[1], d[2], d[3], w.Node("tablet")
	lost.Kill()
	w.Partition([]*node{laptop, tablet}, append([]*node{desktop, server}, servers...))
	healAt := time.Now().Add(length)

	tablet.Join(laptop)
	tablet.Up()
	laptop.Put("left", "written on one side")
	desktop.Run("evict", "lost", "--yes")
	desktop.Put("right", "written on the other")
	time.Sleep(time.Until(healAt))
	if s := laptop.Status(); s.PeersOnline != 1 || s.HubConnected || s.Epoch == desktop.Status().Epoch {
		t.Fatalf("the sides were not apart: %+v", s)
	}

	healed := time.Now()
	w.Heal()
	members := []*node{laptop, desktop, server, tablet}
	w.Eventually("all agree", func() error {
		var first api.Status
		for i, n := range members {
			s := n.Status()
			if i == 0 {
				first = s
			}
			if s.Epoch != first.Epoch || s.RecipientDigest != first.RecipientDigest || len(s.Members) != len(members) {
				return fmt.Errorf("%s has %+v", n.Name, s)
			}
		}
		return nil
	})
	t.Logf("agreed %v after the heal", time.Since(healed).Round(time.Millisecond))
	w.Settle(members...)
	if tablet.Cat("right") != "written on the other" || server.Cat("left") != "written on one side" {
		t.Error("a file differs")
	}
}
